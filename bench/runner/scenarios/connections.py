"""The primary of a shard with up to 100,000 connections dies."""

import csv
import json
import math
import signal
import tempfile
import time
from dataclasses import replace
from functools import partial

from ..benchmark import Benchmark
from ..cluster import ZONE_COUNT, Cluster, find_primary_zone, read_statistics
from ..configuration import Configuration, Flags
from ..etcd import MEMORY_DIRECTORY
from ..metrics import extract_metrics
from ..processes import BenchmarkError, format_cpus
from ..report import Metrics, Table
from ..shapes import STANDARD_LOSS
from ..trial import EXIT_TIMEOUT_SECONDS, Environment

MIN_CPU_COUNT = 4
MAX_SERVER_THREADS = 12
CALLS_PER_SECOND_PER_CPU = 6250
MAX_GAP_US = 100_000
ELECTION_TIMEOUT_SECONDS = 0.05
WAIT_PERCENTILES = (50, 90, 99, 100)
MAX_RECOVERED_LATENCY_SECONDS = 0.5
# After the load's first line of progress.
FAULT_START_SECONDS = 1
# The dead replica returns this long before the end of the load.
REBUILD_SECONDS = 3
LOAD = Configuration(
    {"share_sockets": True, "resolve_timeout_ms": 60_000},
    is_replicated=True,
    loss=STANDARD_LOSS,
    minimum_seconds=7,
)


def score_history(path: str, fault_time: float, end_time: float) -> Metrics:
    """Scores the calls that were issued from `fault_time` until `end_time`."""
    waits_us, recovery_time = [], fault_time
    with open(path) as history:
        for row in csv.DictReader(history):
            issue_time, finish_time = int(row["issued_ns"]) / 1e9, int(row["finished_ns"]) / 1e9
            if not fault_time <= issue_time < end_time:
                continue
            is_ok = row["status"] == "ok"
            if issue_time < fault_time + ELECTION_TIMEOUT_SECONDS:
                waits_us.append(1e6 * (finish_time - fault_time) if is_ok else math.inf)
            if not is_ok or finish_time - issue_time > MAX_RECOVERED_LATENCY_SECONDS:
                recovery_time = max(recovery_time, finish_time)
    waits_us.sort()
    last_index = len(waits_us) - 1
    metrics = {f"wait_p{share}_us": waits_us[last_index * share // 100] for share in WAIT_PERCENTILES}
    return {**metrics, "recovery_us": 1e6 * (recovery_time - fault_time)}


def run_trial(environment: Environment, configuration: Configuration) -> Metrics:
    """The replicas and etcd share the first half of the CPUs, and the load has the second."""
    cpus, network = environment.cpus, environment.network
    if len(cpus) < MIN_CPU_COUNT:
        raise BenchmarkError(f"--cpus has {len(cpus)} CPUs; this case needs at least {MIN_CPU_COUNT}")
    server_cpu_count = len(cpus) // 2
    server_cpus, client_cpus = cpus[:server_cpu_count], cpus[server_cpu_count:]
    seconds = environment.get_seconds(configuration)
    with (
        Cluster(environment, configuration, 1, server_cpus, server_cpus) as cluster,
        tempfile.NamedTemporaryFile(dir=MEMORY_DIRECTORY) as history,
    ):
        cluster.start_service()
        initial_counters = network.read_counters()
        initial_bytes = cluster.replicas[0, 1].read_memory_bytes("VmRSS")
        flags: Flags = {"threads": len(client_cpus), "cpus": format_cpus(client_cpus), "quiet": False}
        with cluster.start_load({**flags, "history": history.name}, client_cpus) as load:
            rebuild_time = load.wait_for_output("calls/s") - 1 + seconds - REBUILD_SECONDS
            time.sleep(FAULT_START_SECONDS)
            initial_status = cluster.read_statuses()[0]
            dead_zone = find_primary_zone(initial_status)
            if cluster.etcd.find_leader_index() == dead_zone:
                cluster.etcd.move_leader((dead_zone + 1) % ZONE_COUNT)
            fault_time = time.monotonic()
            # A paused process causes no ICMP errors, and neither does a dead one behind the partition.
            cluster.replicas[0, dead_zone].pause()
            with network.partition_server(dead_zone):
                cluster.replicas[0, dead_zone].send_signal(signal.SIGKILL)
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
            **score_history(history.name, fault_time, rebuild_time),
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
    sessions = load.with_flags(endpoints=600, sessions=167)
    configurations = {"100k sessions on 600": sessions, "the same without loss": replace(sessions, loss=0)}
    for count in 100, 300, 1000, 3000, 10_000, 30_000, 100_000:
        configurations[f"{count} connections"] = load.with_flags(endpoints=count)
    metrics = [f"wait_p{share}_us" for share in reversed(WAIT_PERCENTILES)]
    metrics += ["gap_us", "recovery_us", "failure_fraction", "unknown_fraction"]
    metrics += ["needless_takeover_count", "server_rss_growth_bytes", "completion_record_bytes"]
    table = Table(
        f"the primary dies at {rate} calls/s; replicas have {thread_count} threads",
        [*metrics, "snapshot_bytes", "connect_us"],
        benchmark.measure_rows(configurations, partial(run_trial, benchmark.environment)),
    )
    table.notes.append("served: from the fault until the success of the calls of its first 50 ms")
    # The gap of a generator thread ends with the first success of any of its connections.
    for label in configurations:
        table.check_metric(label, "wait_p100_us", MAX_GAP_US)
    return table


CASES = {"takeover": measure_takeover}
