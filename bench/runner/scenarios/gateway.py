"""One thread-safe Client, called from other threads, to 400 servers."""

from functools import partial

from ..benchmark import Benchmark
from ..configuration import Configuration, Flags, format_flags
from ..processes import Process, format_cpus
from ..report import Metrics, Table, format_number
from ..trial import EXIT_TIMEOUT_SECONDS

TARGET_RATE = 1_000_000
PER_CORE_RATES = (100_000, 300_000, TARGET_RATE)
MAX_SERVER_THREADS = 12
METRICS = ("calls_per_second", "p50_us", "p99_us", "error_count")


def run_fan_out(benchmark: Benchmark, configuration: Configuration) -> Metrics:
    environment = benchmark.environment
    seconds = environment.get_seconds(configuration)
    program = environment.get_build(configuration).bin_directory / "crpc-bench-api"
    flags: Flags = {**configuration.load_flags, "cpus": format_cpus(environment.cpus), "seconds": seconds}
    environment.network.configure_link(configuration.get_link())
    with Process([str(program), "fan-out", *format_flags(flags)], environment.cpus) as process:
        # Status 1 reports failed calls, which are a result.
        if (status := process.wait_for_exit(seconds + EXIT_TIMEOUT_SECONDS)) not in (0, 1):
            raise process.make_error(f"exited with status {status}")
        items = [item.split("=") for item in process.read_last_line("calls_per_second=").split()]
    metrics = {name: float(value) for name, value in items}
    client_cores = metrics["producer_cores"] + metrics["endpoint_cores"]
    metrics.update(error_count=metrics["errors"], client_cores=client_cores, seconds=seconds, busy_poll=False)
    return metrics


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
    loads["saturated"] = make_load(benchmark, 2 * TARGET_RATE, 1, 1)
    loads["saturated, one session per server"] = loads["saturated"].with_flags(sessions=1)
    table = Table(
        "one producer thread and one endpoint thread; percentiles are of successful calls",
        ["calls_per_core_second", *METRICS],
        benchmark.measure_rows(loads, partial(run_fan_out, benchmark)),
    )
    table.check_speedup(target_label, 2)
    return table


def measure_slo(benchmark: Benchmark) -> Table:
    cpu_count = len(benchmark.environment.cpus)
    producer_threads, client_threads = min(max(1, cpu_count // 8), 2), min(max(1, cpu_count * 3 // 8), 8)
    load = make_load(benchmark, TARGET_RATE, producer_threads, client_threads)
    table = Table(
        f"1M calls/s from {producer_threads} producer threads through {client_threads} endpoint threads",
        ["p99_us", "p50_us", "calls_per_second", "error_count"],
        benchmark.measure_rows({"crpc": load}, partial(run_fan_out, benchmark)),
    )
    for metric, limit in (("p99_us", 1000), ("calls_per_second", 0.99 * TARGET_RATE), ("error_count", 0)):
        table.check_metric("crpc", metric, limit)
    return table


CASES = {"per-core": measure_per_core, "slo": measure_slo}
