"""The primary of a shard with up to 100,000 connections dies."""

import json
import signal
import time
from dataclasses import replace
from functools import partial

from ..benchmark import Benchmark
from ..cluster import ZONE_COUNT, Cluster, find_primary_zone, read_statistics
from ..configuration import Configuration, Flags
from ..metrics import LoadResult, decode_number, extract_metrics
from ..processes import BenchmarkError, format_cpus
from ..report import Metrics, Table
from ..shapes import STANDARD_LOSS
from ..trial import EXIT_TIMEOUT_SECONDS, Environment

MIN_CPU_COUNT = 4
MAX_SERVER_THREADS = 12
CALLS_PER_SECOND_PER_CPU = 6250
MAX_GAP_US = 100_000
TIMELINE_MS = 20
# After the load's first line of progress.
FAULT_START_SECONDS = 1
# The dead replica returns this long before the end of the load.
REBUILD_SECONDS = 3
LOAD = Configuration(
    {"share_sockets": True, "timeline_ms": TIMELINE_MS, "resolve_timeout_ms": 60_000},
    is_replicated=True,
    loss=STANDARD_LOSS,
    minimum_seconds=7,
)


def find_recovery_time(result: LoadResult, end_time: float) -> float:
    """Returns when the last call before `end_time` failed, or finished after more than MAX_GAP_US."""
    start_time: float = result["start_ns"] / 1e9
    slow_times = [
        start_time + interval["start_seconds"] + TIMELINE_MS / 1000
        for interval in result["timeline"]
        if interval["max_us"] > MAX_GAP_US and start_time + interval["start_seconds"] < end_time
    ]
    return max(slow_times, default=start_time)


def run_trial(environment: Environment, configuration: Configuration) -> Metrics:
    """The replicas and etcd share the first half of the CPUs, and the load has the second."""
    cpus, network = environment.cpus, environment.network
    if len(cpus) < MIN_CPU_COUNT:
        raise BenchmarkError(f"--cpus has {len(cpus)} CPUs; this case needs at least {MIN_CPU_COUNT}")
    server_cpu_count = len(cpus) // 2
    server_cpus, client_cpus = cpus[:server_cpu_count], cpus[server_cpu_count:]
    seconds = environment.get_seconds(configuration)
    with Cluster(environment, configuration, 1, server_cpus, server_cpus) as cluster:
        cluster.start_service()
        initial_counters = network.read_counters()
        initial_bytes = cluster.replicas[0, 1].read_memory_bytes("VmRSS")
        flags: Flags = {"threads": len(client_cpus), "cpus": format_cpus(client_cpus), "quiet": False}
        with cluster.start_load(flags, client_cpus) as load:
            rebuild_time = load.wait_for_output("calls/s") - 1 + seconds - REBUILD_SECONDS
            time.sleep(FAULT_START_SECONDS)
            initial_status = cluster.read_statuses()[0]
            dead_zone = find_primary_zone(initial_status)
            if cluster.etcd.find_leader_index() == dead_zone:
                cluster.etcd.move_leader((dead_zone + 1) % ZONE_COUNT)
            # The partition keeps the kernel from answering with ICMP.
            with network.partition_server(dead_zone):
                cluster.replicas[0, dead_zone].send_signal(signal.SIGKILL)
                fault_time = time.monotonic()
                time.sleep(max(0, rebuild_time - fault_time))
            cluster.start_replica(0, dead_zone)
            status = cluster.wait_until_healthy()[0]
            primary = cluster.replicas[0, find_primary_zone(status)]
            counters = read_statistics(primary)["replica_counters"]
            copy_counters = read_statistics(cluster.replicas[0, dead_zone])["replica_counters"]
            load.wait_for_success(seconds + EXIT_TIMEOUT_SECONDS)
            result = json.loads(load.read_last_line("{"))
        cluster.audit_balances([result])
        return {
            **extract_metrics(result, network.read_counter_increase(initial_counters)),
            "gap_us": 1000 * result["servers"][0]["longest_gap_ms"],
            "max_us": decode_number(result["max_us"]),
            "recovery_us": 1e6 * max(0, find_recovery_time(result, rebuild_time) - fault_time),
            "needless_takeover_count": cluster.read_statuses()[0]["epoch"] - 2,
            "server_rss_growth_bytes": primary.read_memory_bytes("VmHWM") - initial_bytes,
            "completion_record_bytes": counters["completion_record_bytes"],
            "snapshot_bytes": copy_counters["snapshot_bytes_read"],
            "busy_poll": False,
        }


def measure_takeover(benchmark: Benchmark) -> Table:
    rate = CALLS_PER_SECOND_PER_CPU * len(benchmark.environment.cpus)
    thread_count = min(MAX_SERVER_THREADS, benchmark.get_max_server_threads())
    load = replace(LOAD, server_threads=thread_count).with_rate(rate)
    configurations = {"100k sessions on 600 connections": load.with_flags(endpoints=600, sessions=167)}
    for count in 1000, 2000, 5000, 10_000, 30_000, 100_000:
        configurations[f"{count // 1000}k connections"] = load.with_flags(endpoints=count)
    metrics = ["max_us", "gap_us", "recovery_us", "failure_fraction", "unknown_fraction"]
    metrics += ["needless_takeover_count", "server_rss_growth_bytes", "completion_record_bytes"]
    table = Table(
        f"the primary dies at {rate} calls/s; replicas have {thread_count} threads",
        [*metrics, "snapshot_bytes", "connect_us"],
        benchmark.measure_rows(configurations, partial(run_trial, benchmark.environment)),
    )
    # A generator thread has many connections, so its gap is shorter than theirs. The slowest call bounds it.
    for label in configurations:
        table.check_metric(label, "max_us", MAX_GAP_US)
    return table


CASES = {"takeover": measure_takeover}
