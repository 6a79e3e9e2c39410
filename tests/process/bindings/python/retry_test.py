"""The wrapper of the retrying session. The C++ tests cover its policy."""

import asyncio
from typing import Any

import pytest

import crpc
from crpc import Execution, Status
from server import HOLD, LONG_TIMEOUT, REFUSE_TWICE, RELEASE, Server


def test_refused_call_is_repeated(session: crpc.Session) -> None:
    session = crpc.make_retrying_session(session)
    assert session.call_blocking(REFUSE_TWICE, b"", timeout=LONG_TIMEOUT).response == b"3"
    assert asyncio.run(session.call(REFUSE_TWICE, b"", timeout=LONG_TIMEOUT)).response == b"6"


@pytest.mark.parametrize("options", [{"max_attempts": 2}, {"budget_ratio": 0, "budget_burst": 1}])
def test_retries_end_at_a_limit(session: crpc.Session, options: dict[str, Any]) -> None:
    retrying_session = crpc.make_retrying_session(session, **options)
    result = retrying_session.call_blocking(REFUSE_TWICE, b"", timeout=LONG_TIMEOUT)
    assert (result.status, result.execution) == (Status.UNAVAILABLE, Execution.NOT_EXECUTED)
    assert session.call_blocking(REFUSE_TWICE, b"", timeout=LONG_TIMEOUT).response == b"3"


def test_unknown_outcome_is_resolved_and_not_repeated(session: crpc.Session, server: Server) -> None:
    call = crpc.make_retrying_session(session, resolution_timeout=LONG_TIMEOUT).start_call(HOLD, b"debit")
    server.wait_for_held_calls(1, cancelled_count=1)
    server.call_method(RELEASE)
    assert call.wait_for_result_blocking().response == b"debit"
    server.wait_for_held_calls(0)


def test_invalid_option_is_named(session: crpc.Session) -> None:
    for name in ("max_attempts", "initial_backoff", "max_backoff", "budget_ratio", "budget_burst",
                 "resolution_timeout"):
        options: dict[str, Any] = {name: -1}
        with pytest.raises(crpc.Error, match=f"^{name} .*-1"):
            crpc.make_retrying_session(session, **options)


@pytest.mark.parametrize("method", [HOLD, RELEASE])
def test_only_idempotent_method_is_repeated_after_a_restart(session: crpc.Session, server: Server,
                                                            method: int) -> None:
    session = crpc.make_retrying_session(session, idempotent_methods=["bank.Shard/Echo", method])
    call = session.start_call(HOLD, b"read", timeout=LONG_TIMEOUT)
    server.wait_for_held_calls(1)
    server.kill()
    server.start()
    if method == HOLD:
        server.wait_for_held_calls(1)
        server.call_method(RELEASE)
    expected_status = Status.OK if method == HOLD else Status.SERVER_RESTARTED
    assert call.wait_for_result_blocking().status is expected_status


def test_idempotent_methods_must_be_a_collection(session: crpc.Session) -> None:
    with pytest.raises(TypeError, match="a collection of methods"):
        crpc.make_retrying_session(session, idempotent_methods="bank.Shard/Echo")
