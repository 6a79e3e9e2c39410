"""The processes of a cluster under test. A node keeps its address over several incarnations."""

import json
import signal
import subprocess
import threading
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from delay_monitor import DelayMonitor
from recorded_client import start_recorded_client

PROGRESS_TIMEOUT_SECONDS = 60


class ClusterError(Exception):
    """A process failed or made no progress."""


class ProgressTimeout(ClusterError):
    """The processes still run, so their record can be finished and checked."""


def wait_until(condition: Callable[[], bool], description: str,
               timeout_seconds: float = PROGRESS_TIMEOUT_SECONDS) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise ProgressTimeout(f"timed out after {timeout_seconds} s waiting for {description}")
        time.sleep(0.005)


class Relay:
    """A chaos-relay process in front of one server."""

    def __init__(self, name: str, command: list[str]) -> None:
        self.name = name
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self._lock = threading.Lock()

    def send_command(self, command: str) -> int:
        assert self.process.stdin and self.process.stdout
        with self._lock:
            try:
                print(command, file=self.process.stdin, flush=True)
                return int(self.process.stdout.readline())
            except (BrokenPipeError, ValueError):
                raise ClusterError(f"the relay of {self.name} exited with {self.process.wait()}") from None

    def wait_for_confirmed_call(self) -> None:
        """Returns when a call that was first sent after this moment has its response."""
        start_ns = time.monotonic_ns()
        wait_until(lambda: self.send_command("status") > start_ns, f"a successful call to {self.name}")

    def collect_report(self) -> dict[str, Any]:
        self.send_command("status")
        return dict(json.loads(self.process.communicate()[0]))


class Node(ABC):
    def __init__(self, name: str, command: list[str], record_directory: Path) -> None:
        self.name = name
        self.process: subprocess.Popen[bytes] | None = None
        self.command = command
        self._record_directory = record_directory
        self._output_path = Path()
        self._monitor: DelayMonitor | None = None

    @abstractmethod
    def start_process(self) -> None:
        """Starts a new incarnation and waits until it is ready."""

    def wait_for_progress(self) -> None:
        """Returns when a client has made further calls."""

    def read_output(self) -> str:
        return self._output_path.read_text(errors="replace")

    def send_signal(self, signal_number: signal.Signals) -> None:
        self._get_running_process().send_signal(signal_number)

    @contextmanager
    def pause_process(self) -> Iterator[None]:
        start_ns = time.monotonic_ns()
        self.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self.send_signal(signal.SIGCONT)
            if self._monitor:
                end_ns = time.monotonic_ns()
                self._monitor.record_delay(start_ns, end_ns, end_ns - start_ns)
        self.wait_for_progress()

    def stop_process(self, signal_number: signal.Signals) -> None:
        process = self._get_running_process()
        process.send_signal(signal_number)
        wait_until(lambda: process.poll() is not None, f"{self.name} to exit on {signal_number.name}")
        expected_exit_code = -signal.SIGKILL if signal_number == signal.SIGKILL else 0
        if process.returncode != expected_exit_code or "Sanitizer" in self.read_output():
            raise self._make_exit_error(process.returncode)
        if self._monitor:
            self._monitor.close()

    def _spawn_process(self, arguments: list[str], output_path: Path) -> subprocess.Popen[bytes]:
        self._output_path = output_path
        with output_path.open("w") as output:
            self.process = subprocess.Popen([*self.command, *arguments], stdout=output, stderr=output)
        return self.process

    def _wait_until_ready(self, is_ready: Callable[[], bool]) -> None:
        wait_until(lambda: bool(self._get_running_process()) and is_ready(), f"progress of {self.name}")

    def _get_running_process(self) -> subprocess.Popen[bytes]:
        assert self.process
        if self.process.poll() is not None:
            raise self._make_exit_error(self.process.returncode)
        return self.process

    def _make_exit_error(self, exit_code: int) -> ClusterError:
        return ClusterError(f"{self.name} exited with {exit_code}:\n{self.read_output()[-8000:]}")


class Server(Node):
    def __init__(self, name: str, command: list[str], record_directory: Path, relay: Relay) -> None:
        super().__init__(name, command, record_directory)
        self.relay = relay
        self.incarnations: list[dict[str, object]] = []

    def start_process(self) -> None:
        log_path = self._record_directory / f"{self.name}-{len(self.incarnations)}.executions"
        self.incarnations.append({"execution_log": log_path.name, "start_ns": time.monotonic_ns()})
        self._spawn_process(["--execution-log", str(log_path)], log_path.with_suffix(".log"))
        self._wait_until_ready(lambda: "listening" in self.read_output())

    def collect_manifest_entry(self) -> dict[str, object]:
        """Ends the relay."""
        return {"name": self.name, "events": f"{self.name}.events", "incarnations": self.incarnations,
                **self.relay.collect_report()}


class LedgerClient(Node):
    def __init__(self, name: str, command: list[str], record_directory: Path,
                 client_ids: Iterator[int]) -> None:
        super().__init__(name, command, record_directory)
        self.incarnations: list[str] = []
        self._client_ids = client_ids

    def start_process(self) -> None:
        client_id = next(self._client_ids)
        directory = self._record_directory / f"{self.name}-{client_id}"
        self._output_path = directory / "output.log"
        self.incarnations.append(directory.name)
        # State T is not sampled, because pause_process records the exact interval.
        self.process, self._monitor = start_recorded_client(
            [*self.command, "--client-id", str(client_id)], directory, blocked_states={"D"})
        self.wait_for_progress()

    def wait_for_progress(self) -> None:
        history_path = self._output_path.with_name("history.csv")
        expected_bytes = history_path.stat().st_size + 1000
        self._wait_until_ready(lambda: history_path.stat().st_size > expected_bytes)
