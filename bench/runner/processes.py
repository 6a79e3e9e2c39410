"""Child processes that never outlive the runner."""

import ctypes
import logging
import os
import re
import select
import shlex
import signal
import subprocess
import tempfile
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path

LIBC = ctypes.CDLL(None, use_errno=True)
PR_SET_PDEATHSIG = 1
START_TIMEOUT_SECONDS = 60


class BenchmarkError(Exception):
    """A failure that invalidates a measurement, as opposed to a missed target."""


def run_command(command: str) -> str:
    """Runs `command` without a shell and returns its standard output."""
    logging.debug("+ %s", command)
    try:
        result = subprocess.run(shlex.split(command), capture_output=True, text=True)
    except FileNotFoundError as error:
        raise BenchmarkError(f"{error.filename} not found: install iproute2, nftables and ethtool") from error
    if result.returncode != 0:
        raise BenchmarkError(f"`{command}` exited with status {result.returncode}: {result.stderr.strip()}")
    return result.stdout


def format_cpus(cpus: Sequence[int]) -> str:
    return ",".join(map(str, cpus))


class Process:
    """A child pinned to `cpus`, with captured output. Leaving the `with` block kills it."""

    def __init__(self, arguments: Sequence[str], cpus: Sequence[int]) -> None:
        arguments = ["taskset", "-c", format_cpus(cpus), *arguments]
        self._command = shlex.join(arguments)
        logging.debug("+ %s", self._command)
        self._output = tempfile.TemporaryFile()
        # The parent-death signal covers the exits that run no cleanup, such as SIGKILL.
        self._child = subprocess.Popen(
            arguments,
            stdin=subprocess.DEVNULL,
            stdout=self._output,
            stderr=subprocess.STDOUT,
            start_new_session=True,
            preexec_fn=lambda: LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL),
        )

    def __enter__(self) -> "Process":
        return self

    def __exit__(self, *exception: object) -> None:
        self._child.kill()
        self._child.wait()
        self._output.close()

    def send_signal(self, number: signal.Signals) -> None:
        self._child.send_signal(number)

    def pause(self) -> None:
        """Returns once every thread has stopped. SIGCONT resumes them."""
        self.check_running()
        self.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self._child.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def read_affinities(self) -> dict[str, set[int]]:
        """Returns the CPUs of each thread, by its name."""
        return {
            (task / "comm").read_text(): os.sched_getaffinity(int(task.name))
            for task in Path(f"/proc/{self._child.pid}/task").iterdir()
        }

    def set_affinities(self, affinities: Mapping[str, set[int]], default_cpus: Sequence[int]) -> None:
        """Threads that are not in `affinities` get `default_cpus`."""
        for task in Path(f"/proc/{self._child.pid}/task").glob("*"):
            with suppress(FileNotFoundError, ProcessLookupError):  # The thread has ended.
                name = (task / "comm").read_text()
                os.sched_setaffinity(int(task.name), affinities.get(name, default_cpus))

    def read_output(self) -> str:
        descriptor = self._output.fileno()
        return os.pread(descriptor, os.fstat(descriptor).st_size, 0).decode(errors="replace")

    def make_error(self, problem: str) -> BenchmarkError:
        return BenchmarkError(f"`{self._command}` {problem}. Its output ends:\n{self.read_output()[-2000:]}")

    def check_running(self) -> None:
        if self._child.poll() is not None:
            raise self.make_error(f"exited early with status {self._child.returncode}")

    def wait_for_output(self, text: str, offset: int = 0) -> float:
        """Returns the last time.monotonic() at which the output from `offset` on still lacked `text`."""
        start_time = absent_time = check_time = time.monotonic()
        while text not in self.read_output()[offset:]:
            absent_time = check_time
            self.check_running()
            if absent_time - start_time > START_TIMEOUT_SECONDS:
                raise self.make_error(f"did not print {text!r} within {START_TIMEOUT_SECONDS} s")
            time.sleep(0.002)
            check_time = time.monotonic()
        return absent_time

    def wait_for_exit(self, timeout_seconds: float) -> int:
        # Popen.wait polls when it has a timeout, which would preempt a measured thread.
        with open(os.pidfd_open(self._child.pid), "rb") as exit_event:
            poller = select.poll()
            poller.register(exit_event, select.POLLIN)
            if not poller.poll(1000 * timeout_seconds):
                raise self.make_error(f"did not exit within {timeout_seconds:.0f} s")
        return self._child.wait()

    def wait_for_success(self, timeout_seconds: float) -> None:
        if status := self.wait_for_exit(timeout_seconds):
            raise self.make_error(f"exited with status {status}")

    def read_last_line(self, prefix: str) -> str:
        for line in reversed(self.read_output().splitlines()):
            if line.startswith(prefix):
                return line
        raise self.make_error(f"printed no line that starts with {prefix!r}")

    def read_memory_bytes(self, field: str) -> int:
        """`field` names a line of /proc/PID/status, such as VmRSS."""
        self.check_running()
        status = Path(f"/proc/{self._child.pid}/status").read_text()
        return int(re.findall(rf"{field}:\s*(\d+) kB", status)[0]) * 1024

    def read_resource_use(self) -> dict[str, int]:
        return {
            "rss_bytes": self.read_memory_bytes("VmRSS"),
            "descriptors": len(os.listdir(f"/proc/{self._child.pid}/fd")),
            "threads": len(os.listdir(f"/proc/{self._child.pid}/task")),
        }

    def read_cpu_seconds(self) -> float:
        """Returns the user and kernel time of all threads."""
        clock = ctypes.c_int()
        if error := LIBC.clock_getcpuclockid(self._child.pid, ctypes.byref(clock)):
            raise self.make_error(f"has no CPU clock: {os.strerror(error)}")
        return time.clock_gettime(clock.value)
