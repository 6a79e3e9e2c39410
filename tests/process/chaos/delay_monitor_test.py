#!/usr/bin/env python3
"""Tests DelayMonitor on a real process."""

import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path

from delay_monitor import DelayMonitor, read_sample
from nodes import wait_until

# The second thread exits after one line of input, and the process at the end of input.
PROGRAM = "import sys, threading; t = threading.Thread(target=input); t.start(); t.join(); sys.stdin.read()"


class DelayMonitorTest(unittest.TestCase):
    def test_exit_of_a_thread_neither_ends_sampling_nor_excuses_its_sleep(self) -> None:
        with tempfile.TemporaryDirectory() as directory, \
                subprocess.Popen([sys.executable, "-c", PROGRAM], stdin=subprocess.PIPE,
                                 bufsize=0) as process:
            output_path = Path(directory, "delays.csv")

            def read_rows() -> list[list[int]]:
                return [list(map(int, row.split(","))) for row in output_path.read_text().split("\n")[1:-1]]

            def wait_for_samples(thread_count: int) -> None:
                wait_until(lambda: len(list(Path(f"/proc/{process.pid}/task").iterdir())) == thread_count,
                           f"{thread_count} threads")
                wait_until(lambda: read_sample(process.pid).thread_states == {"S"}, "sleeping threads")
                start_ns = time.monotonic_ns()
                wait_until(lambda: sum(end_ns > start_ns for _, end_ns, _ in read_rows()) >= 3,
                           f"samples of {thread_count} threads")

            monitor = DelayMonitor(process.pid, output_path, set())
            wait_for_samples(2)
            sleep_time_ns = time.monotonic_ns()
            wait_for_samples(2)
            exit_time_ns = time.monotonic_ns()
            assert process.stdin
            process.stdin.write(b"\n")
            wait_for_samples(1)
            process.communicate()
            monitor.close()
            excused_start_times = [start_ns for start_ns, end_ns, delay_ns in read_rows()
                                   if end_ns > exit_time_ns and delay_ns == end_ns - start_ns]
            self.assertGreater(min(excused_start_times), sleep_time_ns)


if __name__ == "__main__":
    unittest.main()
