"""One thread-safe Client, called from other threads, to 400 servers."""

from functools import partial

from ..benchmark import Benchmark
from ..configuration import Configuration, Flags, format_flags
from ..processes import format_cpus
from ..report import Metrics, Table, format_number
from ..shapes import STANDARD_LOSS
from ..trial import run_program

TARGET_RATE = 3_300_000
# The target's cores, of which a quarter run producers.
CLIENT_CORE_COUNT = 8
PER_CORE_RATES = (100_000, 300_000, 1_000_000)
MAX_SERVER_THREADS = 12
METRICS = ("calls_per_second", "p50_us", "p99_us", "error_count")


def run_fan_out(benchmark: Benchmark, configuration: Configuration) -> Metrics:
    environment = benchmark.environment
    flags: Flags = {**configuration.load_flags, "cpus": format_cpus(environment.cpus)}
    environment.network.configure_link(configuration.get_link())
    metrics = run_program(environment, configuration, ["crpc-bench-api", "fan-out", *format_flags(flags)])
    client_cores = metrics["producer_cores"] + metrics["endpoint_cores"]
    return {**metrics, "error_count": metrics["errors"], "client_cores": client_cores}


def make_load(benchmark: Benchmark, rate: float, producer_threads: int, client_threads: int) -> Configuration:
    free_cpu_count = len(benchmark.environment.cpus) - producer_threads - client_threads
    return Configuration(
        {
            "rate": rate,
            "producer_threads": producer_threads,
            "client_threads": client_threads,
            "server_threads": min(max(1, free_cpu_count), MAX_SERVER_THREADS),
        }
    )


def measure_per_core(benchmark: Benchmark) -> Table:
    loads = {f"{format_number(rate)}/s": make_load(benchmark, rate, 1, 1) for rate in PER_CORE_RATES}
    target_label = list(loads)[-1]
    loads["saturated"] = make_load(benchmark, 2 * PER_CORE_RATES[-1], 1, 1)
    loads["saturated, one session per server"] = loads["saturated"].with_flags(sessions=1)
    table = Table(
        "one producer thread and one endpoint thread; percentiles are of successful calls",
        ["calls_per_core_second", *METRICS],
        benchmark.measure_rows(loads, partial(run_fan_out, benchmark)),
    )
    table.check_no_regression(target_label)
    return table


def measure_slo(benchmark: Benchmark) -> Table:
    """With too few CPUs, the threads and the rate are reduced alike."""
    core_count = min(max(2, len(benchmark.environment.cpus) // 2), CLIENT_CORE_COUNT)
    producer_threads = max(1, core_count // 4)
    client_threads = core_count - producer_threads
    rate = TARGET_RATE * core_count / CLIENT_CORE_COUNT
    # The producers have cores of their own. Their sleeping would add 200 us to the mean latency.
    load = make_load(benchmark, rate, producer_threads, client_threads).with_flags(
        loss=STANDARD_LOSS, busy_poll_producers=True
    )
    loads = {"crpc": load, "retrying": load.with_flags(retrying=True)}
    table = Table(
        f"{format_number(rate)} calls/s from {producer_threads} producer threads "
        f"through {client_threads} endpoint threads of a new Client, with 1% loss",
        ["p99_us", "p50_us", "p999_us", "calls_per_second", "error_count", "retransmit_fraction"],
        benchmark.measure_rows(loads, partial(run_fan_out, benchmark)),
    )
    limits = {
        "p99_us": 1000,
        "p999_us": 3000,
        "calls_per_second": 0.99 * rate,
        "error_count": rate * benchmark.environment.get_seconds(load) / 100_000,
        "retransmit_fraction": 0.15,
    }
    for label in loads:
        for metric, limit in limits.items():
            table.check_metric(label, metric, limit)
    return table


CASES = {"per-core": measure_per_core, "slo": measure_slo}
