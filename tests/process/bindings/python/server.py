"""Runs the server of ../test_server.cc, whose path is in the environment variable CRPC_TEST_SERVER."""

import os
import secrets
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import crpc

# The methods of ../test_service.h.
ECHO = 1
LOG_REQUEST = 2
HOLD = 3
RELEASE = 4
COUNT_HELD = 5
FAIL = 6
REFUSE = 7
REPORT_UNKNOWN = 8
GET_REMAINING_TIME = 9
REFUSE_TWICE = 10
LIST_METADATA = 11
THROW = 20
REDIRECT = 30
BUILTIN_CONNECTIONS = 0xFF02

# For waits that are not expected to expire, even on a loaded machine.
LONG_TIMEOUT = 30.0


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + LONG_TIMEOUT
    while not condition():
        assert time.monotonic() < deadline, f"the condition was still false after {LONG_TIMEOUT} s"
        time.sleep(0.002)


class Server:
    def __init__(self, directory: Path) -> None:
        self.key_file = directory / "cluster.key"
        self.key_file.touch(mode=0o600)
        self.key_file.write_text(secrets.token_hex(32))
        self.credentials = crpc.Credentials.load_file(self.key_file)
        self.address = "127.0.0.1:0"
        self._output_paths: list[Path] = []

    def start(self, faults: str = "") -> None:
        """Starts a new incarnation, on the port of the previous one."""
        output_path = self.key_file.with_name(f"server-{len(self._output_paths)}.log")
        self._output_paths.append(output_path)
        with output_path.open("w") as output:
            command = [os.environ["CRPC_TEST_SERVER"], self.address, str(self.key_file), faults]
            self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output)
        wait_until(lambda: "\n" in output_path.read_text())
        self.address = output_path.read_text().splitlines()[0]

    def pause(self) -> None:
        self._process.send_signal(signal.SIGSTOP)

    def kill(self) -> None:
        self._process.kill()
        self._process.communicate()

    def read_logged_requests(self) -> list[bytes]:
        """Returns the request of every execution of LOG_REQUEST, by all incarnations."""
        return [line for path in self._output_paths for line in path.read_bytes().splitlines()[1:]]

    def call_method(self, method: int) -> str:
        with crpc.Client(self.credentials) as client:
            session = client.open_session(self.address, service_name=crpc.UNNAMED)
            return session.call_blocking(method, b"", timeout=LONG_TIMEOUT).response.decode()

    def wait_for_held_calls(self, held_count: int, cancelled_count: int = 0) -> None:
        wait_until(lambda: self.call_method(COUNT_HELD) == f"{held_count} {cancelled_count}")

    def count_connections(self) -> int:
        """Counts confirmed connections, except that of this query."""
        return self.call_method(BUILTIN_CONNECTIONS).count(" incoming ") - 1
