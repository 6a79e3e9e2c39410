from collections.abc import Iterator
from pathlib import Path

import pytest

import crpc
from server import ECHO, LONG_TIMEOUT, Server


@pytest.fixture
def server(tmp_path: Path) -> Iterator[Server]:
    server = Server(tmp_path)
    server.start()
    yield server
    server.kill()


@pytest.fixture
def client(server: Server) -> Iterator[crpc.Client]:
    with crpc.Client(credentials=server.credentials) as client:
        yield client


@pytest.fixture
def session(client: crpc.Client, server: Server) -> crpc.Session:
    """A session whose connection is established."""
    session = client.open_session(server.address, service_name=crpc.UNNAMED)
    assert session.call_blocking(ECHO, b"", timeout=LONG_TIMEOUT).response == b""
    return session
