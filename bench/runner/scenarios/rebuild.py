"""A backup restarts empty at peak load, and copies the shard's state."""

import signal
import statistics
import time
from dataclasses import replace
from functools import partial

from ..benchmark import Benchmark
from ..configuration import Configuration
from ..report import Metrics, Table
from ..trial import Trial
from .replicated import list_full_loads
from .takeover import FAULT_START_SECONDS, TIMELINE_MS, list_p99_values

BYTES_PER_ACCOUNT = 8
TARGET_BYTES_PER_SECOND = 500e6


def run_with_restart(benchmark: Benchmark, configuration: Configuration) -> Metrics:
    trial = Trial(benchmark.environment, configuration)
    # From when the new process listens until it is a member.
    copy_times: list[float] = []

    def restart_backup() -> None:
        time.sleep(FAULT_START_SECONDS)
        trial.servers[1].send_signal(signal.SIGKILL)
        trial.servers[1].wait_for_exit(trial.seconds)
        copy_times.append(trial.start_server(1).wait_for_output("listening"))
        trial.wait_for_member(1)
        copy_times.append(time.monotonic())

    metrics = trial.run_load(restart_backup)
    timeline = trial.load_result["timeline"]
    start_seconds, end_seconds = (value - trial.load_result["start_ns"] / 1e9 for value in copy_times)
    copy_p99_values = list_p99_values(timeline, start_seconds - TIMELINE_MS / 1000, end_seconds)
    earlier_p99_values = list_p99_values(timeline, 0, FAULT_START_SECONDS)
    state_bytes = configuration.account_count * BYTES_PER_ACCOUNT
    return metrics | {
        "copy_bytes_per_second": state_bytes / (end_seconds - start_seconds),
        "copy_p99_ratio": statistics.median(copy_p99_values) / statistics.median(earlier_p99_values),
    }


def measure_rebuild(state_bytes: float, benchmark: Benchmark) -> Table:
    seconds = 4 + 2 * state_bytes / TARGET_BYTES_PER_SECOND
    configurations = {
        rate: replace(
            load.with_flags(timeline_ms=TIMELINE_MS),
            account_count=round(state_bytes / BYTES_PER_ACCOUNT),
            # A copy also keeps a backup's server thread and snapshot thread busy.
            backup_cpu_count=None,
            seconds=seconds,
            minimum_seconds=seconds,
        )
        for rate, load in list_full_loads(benchmark).items()
    }
    table = Table(
        f"{state_bytes / 1e6:.0f} MB of state; p99 is the median of intervals of {TIMELINE_MS} ms",
        ["copy_bytes_per_second", "copy_p99_ratio", "p99_us", "failure_fraction"],
        benchmark.measure_rows(configurations, partial(run_with_restart, benchmark)),
    )
    for rate in configurations:
        table.check_metric(rate, "copy_bytes_per_second", TARGET_BYTES_PER_SECOND)
        table.check_metric(rate, "copy_p99_ratio", 2)
    return table


CASES = {"80mb": partial(measure_rebuild, 80e6), "8gb": partial(measure_rebuild, 8e9)}
