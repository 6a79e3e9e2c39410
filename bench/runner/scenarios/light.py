"""The server's processor time at low rates, without busy polling."""

import itertools
import time
from dataclasses import replace
from functools import partial

from ..benchmark import Benchmark
from ..configuration import Configuration, Program
from ..report import LATENCY_COLUMNS, Metrics, Table
from ..shapes import SPARSE
from ..trial import Trial

RATES = {"1k": 1000, "10k": 10_000, "50k": 50_000}
# A cgroup is throttled when it uses its quota within one period, whose default length this is.
QUOTA_PERIOD_SECONDS = 0.1
QUOTA_CORES = 0.5
MAX_RATE_WITHIN_QUOTA = 10_000
# On loopback the server would pay for waking a blocked client. The echo's clients never block either.
LIGHT = replace(
    SPARSE,
    busy_poll=False,
    clients_busy_poll=True,
    max_client_threads=2,
    minimum_seconds=QUOTA_PERIOD_SECONDS,
)


def run_with_cpu_samples(benchmark: Benchmark, configuration: Configuration) -> Metrics:
    trial = Trial(benchmark.environment, configuration)
    samples: list[tuple[float, float]] = []

    def sample_cpu_time() -> None:
        for _ in range(int(trial.seconds / QUOTA_PERIOD_SECONDS) + 1):
            samples.append((time.monotonic(), trial.servers[0].read_cpu_seconds()))
            time.sleep(QUOTA_PERIOD_SECONDS)

    def compute_cores(first: tuple[float, float], last: tuple[float, float]) -> float:
        return (last[1] - first[1]) / (last[0] - first[0])

    return {
        **trial.run_load(sample_cpu_time),
        "server_cores": compute_cores(samples[0], samples[-1]),
        "peak_server_cores": max(itertools.starmap(compute_cores, itertools.pairwise(samples))),
    }


def measure_cpu_time(rate: int, benchmark: Benchmark) -> Table:
    load = LIGHT.with_rate(rate).with_flags(endpoints=10)
    table = Table(
        f"{rate:,} calls/s from 10 busy-polling clients",
        ["server_cores", "peak_server_cores", *LATENCY_COLUMNS],
        benchmark.measure_rows(
            {"crpc": load, "blocking echo": replace(load, program=Program.ECHO)},
            partial(run_with_cpu_samples, benchmark),
        ),
    )
    table.check_no_regression("crpc")
    with table.report_only():
        table.check_ratio("crpc", "blocking echo", 1.5)
    if rate <= MAX_RATE_WITHIN_QUOTA:
        table.check_metric("crpc", "peak_server_cores", QUOTA_CORES)
    return table


CASES = {name: partial(measure_cpu_time, rate) for name, rate in RATES.items()}
