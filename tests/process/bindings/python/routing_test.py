"""The wrappers of service names, mutable names and redirects. The C++ tests cover their behaviour."""

import pickle
from collections.abc import Iterator
from typing import Any

import pytest

import crpc
from crpc import Execution, Status
from server import ECHO, LOG_REQUEST, LONG_TIMEOUT, REDIRECT, Server, wait_until


@pytest.fixture
def standby(server: Server, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Server]:
    standby = Server(tmp_path_factory.mktemp("standby"))
    standby.key_file.write_text(server.key_file.read_text())
    standby.start()
    yield standby
    standby.kill()


def test_other_service_gets_no_call(client: crpc.Client, server: Server) -> None:
    session = client.open_session(server.address, service_name="test/0")
    result = session.call_blocking(ECHO, b"", timeout=LONG_TIMEOUT)
    assert (result.status, result.execution) == (Status.WRONG_SERVICE, Execution.NOT_EXECUTED)
    assert '"test/0"' in result.error_message and '"test/1"' in result.error_message
    session = client.open_session(server.address, service_name="test/1")
    assert session.call_blocking(ECHO, b"a", timeout=LONG_TIMEOUT).response == b"a"


def test_session_follows_its_mutable_name(client: crpc.Client, server: Server, standby: Server) -> None:
    name = crpc.MutableServerName([server.address])
    session = client.open_session(name, service_name=crpc.UNNAMED)
    assert session.call_blocking(LOG_REQUEST, b"first", timeout=LONG_TIMEOUT).status is Status.OK
    name.set_addresses([standby.address])
    assert session.call_blocking(LOG_REQUEST, b"second", timeout=LONG_TIMEOUT).status is Status.OK
    assert (server.read_logged_requests(), standby.read_logged_requests()) == ([b"first"], [b"second"])


def test_invalid_addresses_are_rejected() -> None:
    with pytest.raises(TypeError, match="a list of str"):
        crpc.MutableServerName("127.0.0.1:7400")
    with pytest.raises(crpc.Error, match="at least one address"):
        crpc.MutableServerName(["127.0.0.1:7400"]).set_addresses([])


def test_redirect_is_reported_and_followed(session: crpc.Session, standby: Server) -> None:
    request = standby.address.encode()
    result = pickle.loads(pickle.dumps(session.call_blocking(REDIRECT, request, timeout=LONG_TIMEOUT)))
    assert (result.status, result.redirect_address) == (Status.REDIRECTED, standby.address)
    result = crpc.make_retrying_session(session).call_blocking(REDIRECT, request, timeout=LONG_TIMEOUT)
    assert (result.response, result.redirect_address) == (request, None)


@pytest.mark.parametrize("options", [{}, {"service_name": ""}, {"service_name": None}])
def test_session_needs_a_service_name_or_the_opt_out(client: crpc.Client, options: dict[str, Any]) -> None:
    with pytest.raises(crpc.Error, match="service_name=crpc.UNNAMED"):
        client.open_session("127.0.0.1:7400", **options)


def test_balanced_session_calls_every_address(client: crpc.Client, server: Server, standby: Server) -> None:
    name = crpc.MutableServerName([server.address, standby.address])
    session = client.open_session(name, service_name=crpc.UNNAMED, balanced=True)

    def call_until_both_have_calls() -> bool:
        assert session.call_blocking(LOG_REQUEST, b"a", timeout=LONG_TIMEOUT).status is Status.OK
        return min(len(server.read_logged_requests()), len(standby.read_logged_requests())) >= 10

    wait_until(call_until_both_have_calls)
    with pytest.raises(crpc.Error, match="pin_incarnation"):
        client.open_session(name, service_name=crpc.UNNAMED, balanced=True, pin_incarnation=True)


def test_unresolved_name_is_a_down_server(server: Server) -> None:
    with crpc.Client(server.credentials) as client:
        # A label of over 63 bytes fails before any DNS query.
        session = client.open_session("a" * 70 + ":7400", service_name=crpc.UNNAMED)
        result = session.call_blocking(ECHO, b"", timeout=LONG_TIMEOUT)
        assert (result.status, result.execution) == (Status.UNAVAILABLE, Execution.NOT_EXECUTED)
        assert 'cannot resolve the host of "aaaa' in result.error_message
        for text in ("a" * 70, "a" * 70 + ":0", "a b:7400"):
            with pytest.raises(crpc.Error, match="address"):
                client.open_session(text, service_name=crpc.UNNAMED)
