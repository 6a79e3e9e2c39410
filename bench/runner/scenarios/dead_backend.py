"""A gateway whose backend for a tenth of the calls stops."""

from functools import partial

from ..benchmark import Benchmark
from ..configuration import Configuration, format_flags
from ..processes import format_cpus
from ..report import Metrics, Table, format_number
from ..trial import run_program

RATE = 100_000


def run_gateway(benchmark: Benchmark, configuration: Configuration) -> Metrics:
    environment = benchmark.environment
    flags = format_flags({**configuration.load_flags, "cpus": format_cpus(environment.cpus)})
    environment.network.configure_link(configuration.get_link())
    metrics = run_program(environment, configuration, ["crpc-bench-api", "dead-backend", *flags])
    p99_ratio = metrics["p99_us"] / metrics["baseline_p99_us"]
    return {**metrics, "error_count": metrics["errors"], "outage_p99_ratio": p99_ratio}


def measure_gateway(benchmark: Benchmark) -> Table:
    table = Table(
        f"{format_number(RATE)} calls/s of one session; the healthy backend's, from 300 ms after the stop",
        ["p99_us", "outage_p99_ratio", "error_count"],
        benchmark.measure_rows({"crpc": Configuration({"rate": RATE})}, partial(run_gateway, benchmark)),
    )
    table.check_metric("crpc", "outage_p99_ratio", 2)
    table.check_metric("crpc", "error_count", 0)
    return table


CASES = {"gateway": measure_gateway}
