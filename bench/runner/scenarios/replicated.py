"""The load of `server` on a shard of three replicas."""

import tempfile
from dataclasses import replace

from ..benchmark import Benchmark
from ..configuration import Configuration, format_flags
from ..processes import format_cpus
from ..report import Metrics, Table, format_number
from ..shapes import ONE_CALL, SPARSE, STANDARD_LOSS
from ..trial import REPLICA_COUNT, Trial, run_program
from .idiomatic import MEAN_ATTACHMENT_BYTES
from .server import FULL_SCALE, FULL_THREAD_COUNT, TARGET_RATE, scale_fleet

# With the primary's threads and the backups', these leave 3 of 32 CPUs to the rest of the system.
CLIENT_THREAD_COUNT = 15
FULL_CPU_COUNT = 32
MAX_LATENCY_RATIO = 1.5
DISK_RATE_FRACTION = 0.8
REPLICA_ROUND_TRIP_US = 1000
MIN_STUB_RATE_RATIO = 0.5
CLOSED_LOOP_SECONDS = 2
# One shard of a fleet under a light load. The warm-up outlasts the delay of a watermark.
SPARSE_SHARD = replace(
    SPARSE.with_flags(endpoints=592).with_rate(770),
    is_replicated=True,
    server_threads=2,
    loss=STANDARD_LOSS,
    uses_wire_packets=True,
    busy_poll=False,
    warmup_seconds=3,
)
MAX_DATAGRAMS_PER_CALL = 8


def list_full_loads(benchmark: Benchmark, rate_fraction: float = 1) -> dict[str, Configuration]:
    """Returns one replicated load for each rate. With too few CPUs, threads and load are reduced alike."""
    cpu_count = min(len(benchmark.environment.cpus), FULL_CPU_COUNT)
    thread_count = max(2, FULL_THREAD_COUNT * cpu_count // FULL_CPU_COUNT)
    load = scale_fleet(thread_count, FULL_SCALE * thread_count / FULL_THREAD_COUNT)
    load = replace(load, is_replicated=True, backup_cpu_count=1, max_client_threads=CLIENT_THREAD_COUNT)
    thread_rates = benchmark.fixed_rates or [rate_fraction * TARGET_RATE / FULL_THREAD_COUNT]
    rates = [rate * thread_count for rate in thread_rates]
    return {f"{format_number(rate)}/s": load.with_rate(rate) for rate in rates}


def measure_full_size(benchmark: Benchmark) -> Table:
    loads = list_full_loads(benchmark)
    configurations = {}
    for rate, load in loads.items():
        configurations[f"{rate}: unreplicated"] = replace(load, is_replicated=False, backup_cpu_count=None)
        configurations[f"{rate}: replicated"] = load
    table = benchmark.measure_slo("whole runs, on the same number of threads", configurations)
    table.metrics = [*table.metrics, "backup_cores"]
    for rate in loads:
        # The target is relative to the release, if --against names it.
        suffix = f" @{benchmark.other_builds[0].name}" if benchmark.other_builds else ""
        reference = f"{rate}: unreplicated{suffix}"
        for metric in ("p99_us", "p999_us"):
            table.check_ratio(f"{rate}: replicated", reference, MAX_LATENCY_RATIO, metric)
        table.check_metric(f"{rate}: replicated", "backup_cores", 1)
    table.note_busy_clients()
    return table


def measure_disks(benchmark: Benchmark) -> Table:
    loads = list_full_loads(benchmark, DISK_RATE_FRACTION)
    return benchmark.measure_slo(
        "whole runs, with a data directory for each replica under TMPDIR",
        {rate: replace(load, has_disks=True, backup_cpu_count=None) for rate, load in loads.items()},
    )


def measure_distance(benchmark: Benchmark) -> Table:
    loads = list_full_loads(benchmark)
    configurations = {}
    for rate, load in loads.items():
        configurations[f"{rate}: near"] = load
        configurations[f"{rate}: distant"] = replace(load, backup_delay_us=REPLICA_ROUND_TRIP_US)
    table = Table(
        f"whole runs; the round trip to distant backups is {REPLICA_ROUND_TRIP_US} us longer",
        ["p99_us", "p50_us", "p999_us", "failure_fraction", "calls_per_second"],
        benchmark.measure_rows(configurations),
    )
    for rate in loads:
        table.check_increase(f"{rate}: distant", f"{rate}: near", "p99_us", 2 * REPLICA_ROUND_TRIP_US)
    return table


def measure_stubs(benchmark: Benchmark) -> Table:
    environment = benchmark.environment
    cpu_count = min(len(environment.cpus), FULL_CPU_COUNT)
    primary_threads = max(2, FULL_THREAD_COUNT * cpu_count // FULL_CPU_COUNT)
    client_threads = min(CLIENT_THREAD_COUNT, max(1, cpu_count - primary_threads - (REPLICA_COUNT - 1)))

    def run_loop(configuration: Configuration) -> Metrics:
        environment.network.configure_link(configuration.get_link())
        with tempfile.TemporaryDirectory() as directory:
            flags = {"cpus": format_cpus(environment.cpus), "store_directory": directory}
            arguments = ["crpc-bench-replicated-loop", *format_flags({**configuration.load_flags, **flags})]
            metrics = run_program(environment, configuration, arguments)
        return {**metrics, "error_count": metrics["errors"]}

    loop = Configuration(
        {"primary_threads": primary_threads, "client_threads": client_threads}, seconds=CLOSED_LOOP_SECONDS
    )
    configurations = {
        f"{size} B: {style}": loop.with_flags(style=style, attachment_bytes=size)
        for size in (0, MEAN_ATTACHMENT_BYTES)
        for style in ("compact", "stubs")
    }
    table = Table(
        "closed loops with an attachment in each message; stubs log the whole request, and compact 16 B",
        ["calls_per_second", "error_count"],
        benchmark.measure_rows(configurations, run_loop),
    )
    for size in (0, MEAN_ATTACHMENT_BYTES):
        with table.report_only(size > 0):
            table.check_ratio(f"{size} B: stubs", f"{size} B: compact", MIN_STUB_RATE_RATIO)
    return table


def measure_idle_call(benchmark: Benchmark) -> Table:
    rows = benchmark.measure_rows(
        {"unreplicated": ONE_CALL, "replicated": replace(ONE_CALL, is_replicated=True, server_threads=2)}
    )
    table = Table("one call of 32 B at a time", ["p50_us", "p99_us", "calls_per_second"], rows)
    table.check_ratio("replicated", "unreplicated", 3)
    return table


def measure_sparse_shard(benchmark: Benchmark) -> Table:
    def run_counted_trial(configuration: Configuration) -> Metrics:
        trial = Trial(benchmark.environment, configuration)
        counts: dict[str, int] = {}
        network = benchmark.environment.network
        # The count must end before the clients close their connections.
        seconds = 0.9 * trial.seconds
        metrics = trial.run_load(lambda: counts.update(network.count_server_datagrams(seconds)))
        call_count = metrics["calls_per_second"] * seconds
        return {
            **metrics,
            **{f"{name}_per_call": count / call_count for name, count in counts.items()},
            "shard_datagrams_per_call": (sum(counts.values()) + counts["between_servers"]) / call_count,
        }

    datagram_metrics = ["to_servers_per_call", "to_clients_per_call", "between_servers_per_call"]
    table = Table(
        "770 calls/s from 592 connections at 1% loss; the datagrams that the replicas send and receive",
        ["shard_datagrams_per_call", *datagram_metrics, "p50_us", "p99_us", "failure_fraction"],
        benchmark.measure_rows({"replicated": SPARSE_SHARD}, run_counted_trial),
    )
    table.check_metric("replicated", "shard_datagrams_per_call", MAX_DATAGRAMS_PER_CALL)
    return table


CASES = {
    "full": measure_full_size,
    "disks": measure_disks,
    "distance": measure_distance,
    "stubs": measure_stubs,
    "idle": measure_idle_call,
    "sparse": measure_sparse_shard,
}
