"""The load of `server` on a shard of three replicas."""

from dataclasses import replace

from ..benchmark import Benchmark
from ..configuration import Configuration
from ..report import Table, format_number
from ..shapes import ONE_CALL
from .server import FULL_SCALE, FULL_THREAD_COUNT, TARGET_RATE, scale_fleet

# With the primary's threads and the backups', these leave 3 of 32 CPUs to the rest of the system.
CLIENT_THREAD_COUNT = 13
FULL_CPU_COUNT = 32
MAX_LATENCY_RATIO = 1.5


def list_full_loads(benchmark: Benchmark) -> dict[str, Configuration]:
    """Returns one replicated load for each rate. With too few CPUs, threads and load are reduced alike."""
    cpu_count = min(len(benchmark.environment.cpus), FULL_CPU_COUNT)
    thread_count = max(2, FULL_THREAD_COUNT * cpu_count // FULL_CPU_COUNT)
    load = scale_fleet(thread_count, FULL_SCALE * thread_count / FULL_THREAD_COUNT)
    load = replace(load, is_replicated=True, max_client_threads=CLIENT_THREAD_COUNT)
    rates = [rate * thread_count for rate in benchmark.fixed_rates or [TARGET_RATE / FULL_THREAD_COUNT]]
    return {f"{format_number(rate)}/s": load.with_rate(rate) for rate in rates}


def measure_full_size(benchmark: Benchmark) -> Table:
    loads = list_full_loads(benchmark)
    configurations = {}
    for rate, load in loads.items():
        configurations[f"{rate}: unreplicated"] = replace(load, is_replicated=False)
        configurations[f"{rate}: replicated"] = load
    table = benchmark.measure_slo("whole runs, on the same number of threads", configurations)
    table.metrics = [*table.metrics, "backup_cores"]
    for rate in loads:
        for metric in ("p99_us", "p999_us"):
            table.check_ratio(f"{rate}: replicated", f"{rate}: unreplicated", MAX_LATENCY_RATIO, metric)
        table.check_metric(f"{rate}: replicated", "backup_cores", 1)
    table.note_busy_clients()
    return table


def measure_disks(benchmark: Benchmark) -> Table:
    loads = list_full_loads(benchmark)
    return benchmark.measure_slo(
        "whole runs, with a data directory for each replica under TMPDIR",
        {rate: replace(load, has_disks=True) for rate, load in loads.items()},
    )


def measure_idle_call(benchmark: Benchmark) -> Table:
    rows = benchmark.measure_rows(
        {"unreplicated": ONE_CALL, "replicated": replace(ONE_CALL, is_replicated=True, server_threads=2)}
    )
    table = Table("one call of 32 B at a time", ["p50_us", "p99_us", "calls_per_second"], rows)
    table.check_ratio("replicated", "unreplicated", 3)
    return table


CASES = {"full": measure_full_size, "disks": measure_disks, "idle": measure_idle_call}
