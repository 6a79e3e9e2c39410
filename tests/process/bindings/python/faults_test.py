"""Checks the results of a loaded client against the server's execution log, under loss and a restart."""

import asyncio
import itertools
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

import crpc
from crpc import Execution, Status
from server import ECHO, HOLD, LOG_REQUEST, LONG_TIMEOUT, Server, wait_until

FAULTS = "loss=0.05,duplicate=0.05,reorder=0.05,corrupt=0.01"
# The shortest timeout expires before a delayed response arrives, which produces unknown outcomes.
CLIENT_FAULTS = FAULTS + ",delay-us=500"
TIMEOUTS = [0.0002, 0.001, 0.01, LONG_TIMEOUT]
EXECUTIONS_PER_INCARNATION = 2000


@pytest.mark.parametrize("has_retries", [False, True])
def test_results_match_the_execution_log(server: Server, has_retries: bool) -> None:
    server.kill()
    server.start(FAULTS)
    client = crpc.Client(server.credentials, faults=CLIENT_FAULTS)
    session = client.open_session(server.address, service_name=crpc.UNNAMED)
    if has_retries:
        session = crpc.make_retrying_session(session, initial_backoff=0.0001, resolution_timeout=0.0001)
    call_indexes = itertools.count()
    is_stopped = threading.Event()
    history: list[tuple[bytes, crpc.CallResult[bytes], crpc.CallResult[bytes]]] = []

    def generate_call() -> tuple[bytes, float]:
        index = next(call_indexes)
        return str(index).encode(), TIMEOUTS[index % len(TIMEOUTS)]

    def issue_blocking_calls() -> None:
        while not is_stopped.is_set():
            request, timeout = generate_call()
            result = session.call_blocking(LOG_REQUEST, request, timeout=timeout)
            history.append((request, result, result.resolve_outcome_blocking()))

    async def issue_awaited_calls() -> None:
        while not is_stopped.is_set():
            request, timeout = generate_call()
            result = await session.call(LOG_REQUEST, request, timeout=timeout)
            history.append((request, result, await result.resolve_outcome()))

    async def run_tasks() -> None:
        await asyncio.gather(*(issue_awaited_calls() for _ in range(8)))

    with ThreadPoolExecutor(3) as executor:
        futures = [executor.submit(function) for function in
                   (issue_blocking_calls, issue_blocking_calls, lambda: asyncio.run(run_tasks()))]
        try:
            wait_until(lambda: len(server.read_logged_requests()) >= EXECUTIONS_PER_INCARNATION)
            server.kill()
            final_count = len(server.read_logged_requests()) + EXECUTIONS_PER_INCARNATION
            server.start(FAULTS)
            wait_until(lambda: len(server.read_logged_requests()) >= final_count)
        finally:
            is_stopped.set()
    for future in futures:
        future.result()

    execution_counts = Counter(server.read_logged_requests())
    allowed_counts = {Execution.EXECUTED: {1}, Execution.NOT_EXECUTED: {0}, Execution.UNKNOWN: {0, 1}}
    assert len(history) == next(call_indexes)
    for request, *results in history:
        for result in results:
            assert execution_counts[request] in allowed_counts[result.execution], (request, result)
            assert result.execution is not Execution.EXECUTED or result.response == request
    # Only the restart leaves an outcome unknown, and each of the 10 callers had at most one call in flight.
    assert sum(resolved.execution is Execution.UNKNOWN for _, _, resolved in history) <= 10
    assert any(result.execution is Execution.UNKNOWN and resolved.execution is Execution.EXECUTED
               for _, result, resolved in history)
    statistics = client.get_statistics()
    assert statistics["injected_drops"] > 0 and statistics["connections_lost"] > 0


def test_call_in_flight_at_a_crash_stays_unknown(client: crpc.Client, server: Server) -> None:
    session = client.open_session(server.address, pin_incarnation=True, service_name=crpc.UNNAMED)
    call = session.start_call(HOLD, b"debit", timeout=LONG_TIMEOUT)
    server.wait_for_held_calls(1)
    server.kill()
    server.start()
    result = call.wait_for_result_blocking().resolve_outcome_blocking()
    assert (result.status, result.execution) == (Status.SERVER_RESTARTED, Execution.UNKNOWN)
    result = session.call_blocking(ECHO, b"", timeout=LONG_TIMEOUT)
    assert (result.status, result.execution) == (Status.SERVER_RESTARTED, Execution.NOT_EXECUTED)
    server.wait_for_held_calls(0)
