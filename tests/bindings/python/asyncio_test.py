"""Awaited calls."""

import asyncio
import gc
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

import crpc
from crpc import Execution, Status
from server import ECHO, HOLD, LONG_TIMEOUT, RELEASE, Server


async def check_concurrent_calls(session: crpc.Session, prefix: int, call_count: int) -> None:
    requests = [f"{prefix}:{index}".encode() for index in range(call_count)]
    calls = [session.call(ECHO, request, timeout=LONG_TIMEOUT) for request in requests]
    assert [result.response for result in await asyncio.gather(*calls)] == requests


def test_event_loops_of_several_threads_share_a_session(session: crpc.Session) -> None:
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda index: asyncio.run(check_concurrent_calls(session, index, 500)), range(4)))


def test_closed_event_loop_releases_its_descriptor(session: crpc.Session) -> None:
    gc.collect()
    descriptor_count = len(os.listdir("/proc/self/fd"))
    for index in range(10):
        asyncio.run(check_concurrent_calls(session, index, 1))
    assert len(os.listdir("/proc/self/fd")) <= descriptor_count + 1  # The endpoint thread may hold the last.


def test_cancelling_a_task_cancels_its_call(session: crpc.Session, server: Server) -> None:
    async def cancel_task() -> None:
        task = asyncio.create_task(session.call(HOLD, b"", timeout=10 * LONG_TIMEOUT))
        await asyncio.to_thread(server.wait_for_held_calls, 1)
        task.cancel()
        with pytest.raises(asyncio.CancelledError):
            await task
        server.wait_for_held_calls(1, cancelled_count=1)

    asyncio.run(cancel_task())


def test_started_call_outlives_a_cancelled_wait_and_its_loop(session: crpc.Session, server: Server) -> None:
    call = session.start_call(HOLD, b"debit", timeout=LONG_TIMEOUT)
    with pytest.raises(asyncio.TimeoutError):
        asyncio.run(asyncio.wait_for(call.wait_for_result(), 0.01))
    server.wait_for_held_calls(1)
    server.call_method(RELEASE)
    assert asyncio.run(call.wait_for_result()).response == b"debit"


def test_unknown_outcome_is_resolved_for_every_waiter(session: crpc.Session, server: Server) -> None:
    async def resolve_call() -> None:
        call = session.start_call(HOLD, b"debit", timeout=LONG_TIMEOUT)
        server.wait_for_held_calls(1)
        call.cancel()
        result = await call.wait_for_result()
        assert (result.status, result.execution) == (Status.CANCELLED, Execution.UNKNOWN)
        assert (await result.resolve_outcome(timeout=0.01)).execution is Execution.UNKNOWN
        first, second, _ = await asyncio.gather(result.resolve_outcome(), result.resolve_outcome(),
                                                session.call(RELEASE, b"", timeout=LONG_TIMEOUT))
        assert first.response == second.response == b"debit"

    asyncio.run(resolve_call())


def test_locally_refused_call_yields_to_other_tasks(session: crpc.Session) -> None:
    async def call_closed_session() -> None:
        other_task = asyncio.create_task(asyncio.Lock().acquire())
        assert (await session.call(ECHO, b"")).status is Status.CLOSED
        assert other_task.done()

    session.close()
    asyncio.run(call_closed_session())
