#!/usr/bin/env python3
"""Tests DelayMonitor on a real process."""

import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path

from delay_monitor import DelayMonitor
from nodes import wait_until

# The second thread exits after one line of input, and the process at the end of input.
PROGRAM = "import sys, threading; t = threading.Thread(target=input); t.start(); t.join(); sys.stdin.read()"


class DelayMonitorTest(unittest.TestCase):
    def test_samples_after_a_thread_exits(self) -> None:
        with tempfile.TemporaryDirectory() as directory, \
                subprocess.Popen([sys.executable, "-c", PROGRAM], stdin=subprocess.PIPE,
                                 bufsize=0) as process:
            output_path = Path(directory, "delays.csv")

            def read_end_times() -> list[int]:
                return [int(row.split(",")[1]) for row in output_path.read_text().split("\n")[1:-1]]

            def wait_for_samples(thread_count: int) -> None:
                wait_until(lambda: len(list(Path(f"/proc/{process.pid}/task").iterdir())) == thread_count,
                           f"{thread_count} threads")
                start_ns = time.monotonic_ns()
                wait_until(lambda: sum(end_ns > start_ns for end_ns in read_end_times()) >= 3,
                           f"samples of {thread_count} threads")

            monitor = DelayMonitor(process.pid, output_path, set())
            wait_for_samples(2)
            assert process.stdin
            process.stdin.write(b"\n")
            wait_for_samples(1)
            process.communicate()
            monitor.close()
            self.assertGreaterEqual(len(read_end_times()), 6)


if __name__ == "__main__":
    unittest.main()
