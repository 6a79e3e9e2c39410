"""Measures when a process could not run, so that the checker can tell a late library from a busy machine."""

import os
import threading
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

SAMPLE_INTERVAL_NS = 10_000_000
TICK_NS = 1_000_000_000 // os.sysconf("SC_CLK_TCK")


@dataclass
class Sample:
    time_ns: int
    run_queue_wait_ns: dict[str, int]
    steal_ns: list[int]
    thread_states: set[str]
    sleeping_thread_ids: set[str]


def read_sample(process_id: int) -> Sample:
    """Raises OSError if the process has been reaped."""
    sample = Sample(time.monotonic_ns(), {}, [], set(), set())
    for task in Path(f"/proc/{process_id}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            # In this order, the counter of a sleeping thread includes all of its earlier waits.
            state = (task / "stat").read_text().rpartition(")")[2].split()[0]
            sample.run_queue_wait_ns[task.name] = int((task / "schedstat").read_text().split()[1])
            sample.thread_states.add(state)
            if state == "S":
                sample.sleeping_thread_ids.add(task.name)
    cpu_names = {f"cpu{index}" for index in os.sched_getaffinity(process_id)}
    rows = (line.split(maxsplit=9) for line in Path("/proc/stat").read_text().splitlines())
    sample.steal_ns = [int(row[8]) * TICK_NS for row in rows if row[0] in cpu_names]
    return sample


class DelayMonitor:
    """Writes rows `start_ns,end_ns,delay_ns` until the process is reaped.

    A sample interval counts whole if it ends with a thread in one of `blocked_states`, as in proc(5).
    """

    def __init__(self, process_id: int, output_path: Path, blocked_states: set[str]) -> None:
        self._process_id = process_id
        self._blocked_states = blocked_states
        self._file = output_path.open("wb", buffering=0)
        self._file.write(b"start_ns,end_ns,delay_ns\n")
        self._thread = threading.Thread(target=self._sample_until_exit, daemon=True)
        self._thread.start()

    def record_delay(self, start_ns: int, end_ns: int, delay_ns: int) -> None:
        self._file.write(f"{start_ns},{end_ns},{delay_ns}\n".encode())

    def close(self) -> None:
        """Call this after the process has been reaped."""
        self._thread.join()
        self._file.close()

    def _sample_until_exit(self) -> None:
        try:
            previous = read_sample(self._process_id)
            # By thread: a time before which all of its waits have been recorded.
            recorded_until_ns = dict.fromkeys(previous.run_queue_wait_ns, previous.time_ns)
            while True:
                time.sleep(max(0, previous.time_ns + SAMPLE_INTERVAL_NS - time.monotonic_ns()) / 1e9)
                current = read_sample(self._process_id)
                for thread_id in previous.run_queue_wait_ns.keys() - current.run_queue_wait_ns.keys():
                    # The last wait of an exited thread is unknown, so its upper bound counts.
                    del previous.run_queue_wait_ns[thread_id]
                    start_ns, end_ns = recorded_until_ns.pop(thread_id), time.monotonic_ns()
                    self.record_delay(start_ns, end_ns, end_ns - start_ns)
                for thread_id, _ in current.run_queue_wait_ns.items() - previous.run_queue_wait_ns.items():
                    recorded_until_ns[thread_id] = previous.time_ns
                recorded_until_ns |= dict.fromkeys(current.sleeping_thread_ids, current.time_ns)
                self._record_interval(previous, current)
                previous = current
        except (FileNotFoundError, ProcessLookupError):
            return

    def _record_interval(self, previous: Sample, current: Sample) -> None:
        elapsed_ns = current.time_ns - previous.time_ns
        # Summed over threads, because one thread can wait for the history file's lock that another holds.
        wait_ns = sum(current.run_queue_wait_ns.values()) - sum(previous.run_queue_wait_ns.values())
        steal_ns = max((new - old for old, new in zip(previous.steal_ns, current.steal_ns)), default=0)
        # This thread's own lateness shows a frozen or throttled cgroup and a paused virtual machine.
        stall_ns = elapsed_ns - (0 if current.thread_states & self._blocked_states else SAMPLE_INTERVAL_NS)
        # The kernel adds a wait to its counters when the wait ends, so it may predate the previous sample.
        start_ns = previous.time_ns - wait_ns - steal_ns
        self.record_delay(start_ns, time.monotonic_ns(), max(wait_ns + steal_ns, stall_ns))
