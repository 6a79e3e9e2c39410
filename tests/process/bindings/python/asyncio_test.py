"""Awaited calls."""

import asyncio
import gc
import math
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from types import FrameType
from typing import Any

import pytest

import crpc
from crpc import Execution, Status
from server import ECHO, HOLD, LIST_METADATA, LONG_TIMEOUT, RELEASE, REPORT_UNKNOWN, Server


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


def test_arguments_are_copied_before_the_task_starts(session: crpc.Session) -> None:
    async def call_with_reused_arguments() -> None:
        method = crpc.BoundMethod[bytearray, bytes](session, ECHO, lambda request: request, bytes)
        buffer, metadata = bytearray(1), {"index": ""}
        tasks = []
        for digit in "012":
            buffer[:], metadata["index"] = digit.encode(), digit
            tasks += [asyncio.create_task(call) for call in (
                session.call(ECHO, buffer, timeout=LONG_TIMEOUT),
                method.call(buffer, timeout=LONG_TIMEOUT),
                session.call(LIST_METADATA, b"", timeout=LONG_TIMEOUT, metadata=metadata))]
        responses = [result.response for result in await asyncio.gather(*tasks)]
        assert b" ".join(responses) == b"0 0 index=0; 1 1 index=1; 2 2 index=2;"

    asyncio.run(call_with_reused_arguments())


def run_with_interrupt(session: crpc.Session, interrupted_opcode: int) -> bool:
    """Raises KeyboardInterrupt at one instruction of the package's event loop callbacks, and checks that
    every call still completes. Returns whether the callbacks had that many instructions."""
    opcode_count = 0

    def trace_callback(frame: FrameType, event: str, argument: object) -> Any:
        nonlocal opcode_count
        if frame.f_globals["__name__"] != "crpc._event_loop" or asyncio.current_task(loop) is not None:
            return None
        frame.f_trace_opcodes = True
        opcode_count += event == "opcode"
        if opcode_count > interrupted_opcode:
            raise KeyboardInterrupt  # This also ends the tracing.
        return trace_callback

    calls = [session.start_call(ECHO, b"a", timeout=LONG_TIMEOUT) for _ in range(3)]
    for call in calls:
        call.wait_for_result_blocking()
    with closing(asyncio.new_event_loop()) as loop:
        tasks = [loop.create_task(call.wait_for_result()) for call in calls]
        waiting_task = loop.create_task(asyncio.wait(tasks, timeout=LONG_TIMEOUT))
        sys.settrace(trace_callback)
        try:
            loop.run_until_complete(waiting_task)
        except KeyboardInterrupt:
            loop.run_until_complete(waiting_task)
        finally:
            sys.settrace(None)
        assert [task.result().response for task in tasks] == 3 * [b"a"]
    return opcode_count > interrupted_opcode


def test_calls_complete_after_ctrl_c_in_the_dispatcher(session: crpc.Session) -> None:
    interrupted_opcode = 0
    while run_with_interrupt(session, interrupted_opcode):
        interrupted_opcode += 1
    assert interrupted_opcode > 20


def test_resolution_timeout_is_validated(session: crpc.Session) -> None:
    result = session.call_blocking(REPORT_UNKNOWN, b"", timeout=LONG_TIMEOUT)
    with pytest.raises(ValueError, match="timeout is NaN"):
        asyncio.run(result.resolve_outcome(timeout=math.nan))
    assert asyncio.run(result.resolve_outcome(timeout=math.inf)).status is Status.OUTCOME_UNKNOWN
