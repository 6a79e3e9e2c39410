"""Blocking calls, their results and their arguments."""

import ast
import asyncio
import math
import pickle
import re
import time
from pathlib import Path
from typing import Any

import pytest

import crpc
from crpc import Execution, Status
from server import (ECHO, FAIL, GET_REMAINING_TIME, HOLD, LIST_METADATA, LONG_TIMEOUT, REFUSE, REFUSE_TWICE,
                    RELEASE, REPORT_UNKNOWN, THROW, Server)

INCLUDE_DIRECTORY = Path(__file__).parents[4] / "include" / "crpc"


def test_response_equals_request(session: crpc.Session) -> None:
    for request in b"", b"a\0\xff", bytes(range(256)) * 16384:
        result = session.call_blocking(ECHO, request, timeout=LONG_TIMEOUT, priority=crpc.Priority.HIGH)
        assert (result.status, result.execution, result.error_message) == (Status.OK, Execution.EXECUTED, "")
        assert result.response == request
    assert session.call_blocking(ECHO, memoryview(b"abcd")[1:3], timeout=math.inf).response == b"bc"


def test_timing_covers_a_held_call_and_retries(session: crpc.Session, server: Server) -> None:
    assert session.call_blocking(ECHO, b"", timeout=LONG_TIMEOUT).timing is None
    call = session.start_call(HOLD, b"", timeout=LONG_TIMEOUT, record_timing=True)
    server.wait_for_held_calls(1)
    time.sleep(0.05)
    server.call_method(RELEASE)
    timing = call.wait_for_result_blocking().timing
    assert timing is not None and 0.05 <= timing.handler < LONG_TIMEOUT
    assert pickle.loads(pickle.dumps(call.wait_for_result_blocking())).timing == timing

    method = crpc.BoundMethod[bytes, bytes](crpc.make_retrying_session(session), REFUSE_TWICE, bytes, bytes)
    timing = asyncio.run(method.call(b"", timeout=LONG_TIMEOUT, record_timing=True)).timing
    assert timing is not None and timing.retry_count == 2 and timing.backoff > 0


def test_request_is_copied_at_submission(session: crpc.Session) -> None:
    request = bytearray(b"a" * 100_000)
    call = session.start_call(ECHO, request, timeout=LONG_TIMEOUT)
    request[:] = b"b"
    assert call.wait_for_result_blocking().response == b"a" * 100_000


def test_host_name_is_resolved(client: crpc.Client, server: Server) -> None:
    session = client.open_session(server.address.replace("127.0.0.1", "localhost"), service_name=crpc.UNNAMED)
    assert session.call_blocking(ECHO, b"a", timeout=LONG_TIMEOUT).response == b"a"


@pytest.mark.parametrize("method, status, execution, error_type", [
    (FAIL, "handler_error", "executed", crpc.ExecutedError),
    (REFUSE, "unavailable", "not_executed", crpc.NotExecutedError),
    (THROW, "handler_aborted", "unknown", crpc.UnknownOutcomeError),
    (REPORT_UNKNOWN, "outcome_unknown", "unknown", crpc.UnknownOutcomeError),
])
def test_each_execution_has_its_own_exception(session: crpc.Session, method: int, status: str, execution: str,
                                              error_type: type[Exception]) -> None:
    result = session.call_blocking(method, "café ".encode() + b"\xff", timeout=LONG_TIMEOUT)
    assert result.status == status and result.execution == execution
    assert "café \\xff" in result.error_message
    with pytest.raises(error_type, match=f"status {status}, execution {execution}: .*café") as raised:
        result.response
    other_types = {crpc.Error, crpc.ExecutedError, crpc.NotExecutedError, crpc.UnknownOutcomeError}
    assert not isinstance(raised.value, tuple(other_types - {error_type}))
    assert str(pickle.loads(pickle.dumps(raised.value))) == str(raised.value)
    with pytest.raises(TypeError, match="no truth value"):
        bool(result)


def test_unknown_outcome_is_resolved(session: crpc.Session, server: Server) -> None:
    result = session.call_blocking(HOLD, b"debit")
    assert (result.status, result.execution) == (Status.TIMEOUT, Execution.UNKNOWN)
    assert result.resolve_outcome_blocking(timeout=0.01).execution is Execution.UNKNOWN
    with pytest.raises(crpc.Error, match="resolve the original"):
        pickle.loads(pickle.dumps(result)).resolve_outcome_blocking()
    server.call_method(RELEASE)
    resolved_result = result.resolve_outcome_blocking()
    assert resolved_result.response == b"debit"
    assert resolved_result.resolve_outcome_blocking() is resolved_result


def test_outcome_that_the_handler_reports_as_unknown_is_final(session: crpc.Session) -> None:
    result = session.call_blocking(REPORT_UNKNOWN, b"", timeout=LONG_TIMEOUT)
    resolved_result = result.resolve_outcome_blocking(LONG_TIMEOUT)
    assert resolved_result is not result
    assert resolved_result.execution is Execution.UNKNOWN


def test_metadata_reaches_the_handler(session: crpc.Session) -> None:
    metadata: dict[str, str | bytes] = {"tenant": "café", "binary": b"\0\xff", "empty": ""}
    callers: list[Any] = [session, crpc.make_retrying_session(session),
                          crpc.BoundMethod(session, LIST_METADATA, str.encode, bytes)]
    for caller, arguments in zip(callers, [(LIST_METADATA, b""), (LIST_METADATA, bytes(100_000)), ("",)]):
        options = {"timeout": LONG_TIMEOUT, "metadata": metadata}
        for result in (caller.call_blocking(*arguments, **options),
                       asyncio.run(caller.call(*arguments, **options)),
                       caller.start_call(*arguments, **options).wait_for_result_blocking()):
            assert result.response == "tenant=café;".encode() + b"binary=\0\xff;empty=;"


def test_interceptor_adds_metadata_once_per_call(server: Server) -> None:
    methods: list[int | str] = []

    def add_trace(method: int | str, metadata: dict[str, str | bytes]) -> None:
        if method == ECHO:
            raise LookupError("no trace")
        methods.append(method)
        metadata["trace"] = "7"

    with crpc.Client(server.credentials, failure_timeout=60, interceptor=add_trace) as client:
        session = crpc.make_retrying_session(client.open_session(server.address, service_name=crpc.UNNAMED))
        metadata = {"tenant": "a"}
        result = session.call_blocking(LIST_METADATA, b"", timeout=LONG_TIMEOUT, metadata=metadata)
        assert (result.response, metadata) == (b"tenant=a;trace=7;", {"tenant": "a"})
        method = crpc.BoundMethod(session, LIST_METADATA, str.encode, bytes)
        assert asyncio.run(method.call("", timeout=LONG_TIMEOUT)).response == b"trace=7;"
        assert session.call_blocking(REFUSE_TWICE, b"", timeout=LONG_TIMEOUT).status == Status.OK
        assert methods == [LIST_METADATA, LIST_METADATA, REFUSE_TWICE]
        with pytest.raises(LookupError):
            session.start_call(ECHO, b"")


def test_observer_runs_once_for_each_call(server: Server, caplog: pytest.LogCaptureFixture) -> None:
    statuses: list[Status | None] = []

    def record_status(result: crpc.CallResult[bytes] | None) -> None:
        statuses.append(None if result is None else result.status)
        raise LookupError("no exporter")

    with crpc.Client(server.credentials, failure_timeout=60, interceptor=lambda *_: record_status) as client:
        session = crpc.make_retrying_session(client.open_session(server.address, service_name=crpc.UNNAMED))
        assert session.call_blocking(REFUSE_TWICE, b"", timeout=LONG_TIMEOUT).response == b"3"
        assert asyncio.run(session.call(FAIL, b"", timeout=LONG_TIMEOUT)).status == Status.HANDLER_ERROR
        call = session.start_call(ECHO, b"a", timeout=LONG_TIMEOUT)
        assert [call.wait_for_result_blocking().response for _ in range(2)] == [b"a", b"a"]
        assert statuses == [Status.OK, Status.HANDLER_ERROR, Status.OK]
        assert caplog.text.count("LookupError: no exporter") == 3

        statuses.clear()
        session.start_call(HOLD, b"", timeout=LONG_TIMEOUT)
        with pytest.raises(crpc.Error):
            session.start_call(ECHO, b"", metadata={"key": bytes(2000)})
        assert statuses == [None, None]

        statuses.clear()
        with pytest.raises(asyncio.TimeoutError):
            asyncio.run(asyncio.wait_for(session.call(HOLD, b"", timeout=LONG_TIMEOUT), 0.05))
        assert statuses in ([None], [Status.CANCELLED])


def test_interceptor_that_returns_no_function_submits_nothing(server: Server) -> None:
    interceptor: Any = lambda method, metadata: metadata.setdefault("trace", "7")  # noqa: E731
    with crpc.Client(server.credentials, interceptor=interceptor) as client:
        with pytest.raises(TypeError, match="interceptor returned '7'"):
            client.open_session(server.address, service_name=crpc.UNNAMED).start_call(ECHO, b"")
        assert client.get_statistics()["calls_submitted"] == 0


def test_slow_calls_are_listed(client: crpc.Client, session: crpc.Session) -> None:
    assert session.call_blocking(HOLD, b"", timeout=0.2).status == Status.TIMEOUT
    assert " timeout " in client.format_slow_calls()


def test_error_code_reaches_the_caller(session: crpc.Session) -> None:
    for method, expected_code in (FAIL, 402), (REFUSE, 402), (ECHO, 0):
        assert session.call_blocking(method, bytes(402), timeout=LONG_TIMEOUT).error_code == expected_code


def test_cancelled_call_reports_whether_it_was_transmitted(client: crpc.Client, server: Server) -> None:
    session = client.open_session(server.address, slot_count=1, service_name=crpc.UNNAMED)
    transmitted_call = session.start_call(HOLD, b"", timeout=LONG_TIMEOUT)
    server.wait_for_held_calls(1)
    queued_call = session.start_call(HOLD, b"", timeout=LONG_TIMEOUT)
    for call, execution in (queued_call, Execution.NOT_EXECUTED), (transmitted_call, Execution.UNKNOWN):
        call.cancel()
        result = call.wait_for_result_blocking()
        assert (result.status, result.execution) == (Status.CANCELLED, execution)


def test_earlier_of_timeout_and_deadline_reaches_the_server(session: crpc.Session) -> None:
    for timeout, deadline_distance, expected_seconds in (20, 60, 20), (60, 20, 20), (None, 40, 40):
        deadline = time.monotonic() + deadline_distance
        result = session.call_blocking(GET_REMAINING_TIME, b"", timeout=timeout, deadline=deadline)
        assert int(result.response) / 1000 == pytest.approx(expected_seconds, abs=9)
    result = session.call_blocking(ECHO, b"", deadline=time.monotonic() - 1)
    assert (result.status, result.execution) == (Status.TIMEOUT, Execution.NOT_EXECUTED)


def test_infinite_timeout_or_deadline_replaces_the_default_timeout(session: crpc.Session) -> None:
    for caller in session, crpc.make_retrying_session(session):
        for timeout, deadline in (math.inf, None), (None, math.inf), (None, 1e300), (math.inf, math.inf):
            result = caller.call_blocking(GET_REMAINING_TIME, b"", timeout=timeout, deadline=deadline)
            assert int(result.response) > 3_600_000


@pytest.mark.parametrize("value", [-1, 2**64])
def test_option_beyond_its_integer_type_raises_error(client: crpc.Client, server: Server, value: int) -> None:
    with pytest.raises(crpc.Error, match=f"thread_count is {value}"):
        crpc.Client(crpc.Credentials.make_insecure(), thread_count=value)
    with pytest.raises(crpc.Error, match=f"slot_count is {value}"):
        client.open_session(server.address, slot_count=value, service_name=crpc.UNNAMED)


def test_invalid_call_arguments_are_named_and_submit_nothing(client: crpc.Client, server: Server) -> None:
    session = client.open_session(server.address, service_name=crpc.UNNAMED)
    cases: list[tuple[dict[str, Any], type[Exception], str]] = [
        ({"method": 2**64}, ValueError, f"method is {2**64}, but must be from 0 to {2**64 - 1}"),
        ({"method": -1}, ValueError, "method is -1"),
        ({"method": 1.5}, TypeError, "method must be an integer, not float"),
        ({"request": "secret"}, TypeError, "request must be a bytes-like object, not str"),
        ({"request": memoryview(b"secret")[::2]}, BufferError, "contiguous"),
        ({"timeout": math.nan}, ValueError, "timeout is NaN"),
        ({"timeout": "1"}, TypeError, "timeout must be a number of seconds, not str"),
        ({"deadline": time.time() + 1}, ValueError, r"time\.monotonic"),
        ({"deadline": time.time() * 1000}, ValueError, r"time\.monotonic"),
        ({"deadline": time.time_ns()}, ValueError, r"time\.monotonic"),
        ({"record_timing": "no"}, TypeError, "record_timing must be a bool, not str"),
        ({"priority": 3}, ValueError, "priority is 3"),
        ({"metadata": [("a", "b")]}, TypeError, "metadata must be a mapping, not list"),
        ({"metadata": {1: "a"}}, TypeError, "a metadata key must be a str, not int"),
        ({"metadata": {"a": 1}}, TypeError, r"metadata\['a'\] must be a str or bytes, not int"),
        ({"metadata": {"a": bytes(1021)}}, crpc.Error, "1025 bytes, but the limit is 1024"),
    ]
    for arguments, error_type, message in cases:
        arguments = {"method": ECHO, "request": b"secret", **arguments}
        with pytest.raises(error_type, match=message) as raised:
            session.call_blocking(**arguments)
        assert "secret" not in str(raised.value)
    session.call_blocking(ECHO, b"", timeout=LONG_TIMEOUT)
    assert client.get_statistics()["calls_submitted"] == 1
    assert re.search(r"^crpc_calls_submitted\w* 1$", client.format_prometheus(), re.MULTILINE)


def test_setup_errors_name_their_cause(client: crpc.Client, server: Server, tmp_path: Path) -> None:
    with pytest.raises(crpc.Error, match="missing.key"):
        crpc.Credentials.load_file(tmp_path / "missing.key")
    with pytest.raises(crpc.Error, match="64"):
        crpc.Credentials.parse_hex("abc")
    with pytest.raises(TypeError, match="credentials must be a crpc.Credentials, not str"):
        crpc.Client("cluster.key")  # type: ignore[arg-type]
    with pytest.raises(crpc.Error, match="thread_count is 0"):
        crpc.Client(crpc.Credentials.make_insecure(), thread_count=0)
    with pytest.raises(crpc.Error, match="dscp is 64"):
        crpc.Client(crpc.Credentials.make_insecure(), dscp=64)
    with pytest.raises(crpc.Error, match="127.0.0.1"):
        client.open_session("127.0.0.1", service_name=crpc.UNNAMED)
    for name in "slot_count", "credit_count", "max_queued_calls":
        options: dict[str, Any] = {name: 2**32 - 1}
        with pytest.raises(crpc.Error, match=f"{name} is 4294967295"):
            client.open_session(server.address, service_name=crpc.UNNAMED, **options)


def test_request_beyond_the_limit_is_refused(server: Server) -> None:
    client = crpc.Client(server.credentials, max_message_bytes=2000)
    session = client.open_session(server.address, service_name=crpc.UNNAMED)
    result = session.call_blocking(ECHO, bytes(2001))
    assert (result.status, result.execution) == (Status.REQUEST_TOO_LARGE, Execution.NOT_EXECUTED)


def test_set_credentials_replaces_the_key(server: Server) -> None:
    client = crpc.Client(crpc.Credentials.parse_hex("f" * 64))
    client.set_credentials(server.credentials)
    session = client.open_session(server.address, service_name=crpc.UNNAMED)
    assert session.call_blocking(ECHO, b"a", timeout=LONG_TIMEOUT).response == b"a"


@pytest.mark.parametrize("enumeration", [Status, Execution])
def test_enumerations_match_in_all_three_languages(enumeration: type[Status] | type[Execution]) -> None:
    type_name = enumeration.__name__
    cpp_header = (INCLUDE_DIRECTORY / "status.h").read_text()
    definition = cpp_header.split(f"enum class {type_name} ")[1].split("};")[0]
    expected = [(re.sub(r"\B([A-Z])", r"_\1", name).upper(), value)
                for name, value in re.findall(r"\bk(\w+) = (\d+)", definition)]
    c_header = (INCLUDE_DIRECTORY / "crpc_c.h").read_text()
    assert re.findall(rf"CRPC_{type_name.upper()}_(\w+) = (\d+)", c_header) == expected
    assert dict(enumeration.__members__) == {name: name.lower() for name, _ in expected}


def test_type_stubs_declare_the_extension_module() -> None:
    def check_names(node: ast.Module | ast.ClassDef, value: object) -> None:
        definitions = [child for child in node.body if isinstance(child, (ast.ClassDef, ast.FunctionDef))]
        assert ({child.name for child in definitions} - {"__init__"}
                == {name for name in vars(value) if name[0] != "_" and callable(getattr(value, name))})
        for child in definitions:
            if isinstance(child, ast.ClassDef):
                check_names(child, getattr(value, child.name))

    package_directory = Path(crpc.__file__).parent
    assert (package_directory / "py.typed").exists()
    check_names(ast.parse((package_directory / "_native.pyi").read_text()), crpc._native)


def test_call_to_a_down_server_fails_unless_it_waits_for_ready(server: Server) -> None:
    server.kill()
    with crpc.Client(server.credentials, failure_timeout=0.02) as client:
        session = client.open_session(server.address, service_name=crpc.UNNAMED)
        result = session.call_blocking(ECHO, b"", timeout=LONG_TIMEOUT)
        assert (result.status, result.execution) == (Status.UNAVAILABLE, Execution.NOT_EXECUTED)
        assert session.call_blocking(ECHO, b"", timeout=0.1, wait_for_ready=True).status == Status.TIMEOUT
