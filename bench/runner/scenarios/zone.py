"""Many shards in three zones. One zone dies at once, and returns with empty replicas."""

import csv
import json
import math
import signal
import statistics
import tempfile
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from ..benchmark import Benchmark
from ..cluster import ZONE_COUNT, Cluster, find_primary_zone
from ..configuration import Configuration, Flags
from ..etcd import MEMORY_DIRECTORY
from ..metrics import extract_metrics
from ..processes import BenchmarkError, Process, format_cpus
from ..report import Metrics, Table, format_microseconds
from ..shapes import STANDARD_LOSS
from ..trial import EXIT_TIMEOUT_SECONDS, Environment

REPLICA_THREAD_COUNT = 2
MIN_CPU_COUNT = 4
# The random arrivals alone leave gaps of up to about 30 ms.
CALLS_PER_SECOND_PER_SHARD = 300
# What the load's one thread can make.
MAX_CALLS_PER_SECOND = 32_000
# A takeover waits for etcd's new leader.
ETCD_ELECTION_TIMEOUT_MS = 100
# Beyond the replicas' election_timeout.
MAX_EXCESS_GAP_MS = 250
CONNECT_SECONDS = 3
FAULT_START_SECONDS = 1
OUTAGE_SECONDS = 3
# The load continues this long after the zone has returned, or until the end of a longer --seconds.
REBUILD_SECONDS = 6


@dataclass(frozen=True)
class Gap:
    """Between two successes of a shard, in seconds of time.monotonic()."""

    start_time: float = 0
    end_time: float = 0


def read_longest_gaps(history_path: Path) -> dict[int, Gap]:
    """Returns one for each shard index."""
    gaps: dict[int, Gap] = {}
    success_times: dict[int, float] = {}
    with history_path.open() as history:
        for row in csv.DictReader(history):
            if row["status"] == "ok":
                index, end_time = int(row["server_index"]), int(row["finished_ns"]) / 1e9
                start_time, longest = success_times.get(index, end_time), gaps.get(index, Gap())
                if end_time - start_time > longest.end_time - longest.start_time:
                    gaps[index] = Gap(start_time, end_time)
                success_times[index] = end_time
    return gaps


def watch_outputs(texts: Mapping[Process, str], end_time: float) -> dict[Process, float]:
    """Returns when each process next printed its text, for those that did before `end_time`."""
    offsets = {process: len(process.read_output()) for process in texts}
    times: dict[Process, float] = {}
    while time.monotonic() < end_time:
        for process, text in texts.items():
            if process not in times and process.read_output().find(text, offsets[process]) >= 0:
                times[process] = time.monotonic()
        time.sleep(0.002)
    return times


def measure_cores(groups: Mapping[str, Sequence[Process]], seconds: float) -> Metrics:
    def read_cpu_seconds() -> Metrics:
        return {name: sum(process.read_cpu_seconds() for process in group) for name, group in groups.items()}

    initial_seconds, start_time = read_cpu_seconds(), time.monotonic()
    time.sleep(seconds)
    elapsed_seconds = time.monotonic() - start_time
    return {
        name: (value - initial_seconds[name]) / elapsed_seconds for name, value in read_cpu_seconds().items()
    }


def format_distribution(times: Sequence[float], origin: float) -> str:
    """Returns the time from `origin` until the first, half, 90% and the last of `times`."""
    ordered = sorted(times)
    values = [ordered[max(0, math.ceil(share * len(ordered)) - 1)] for share in (0, 0.5, 0.9, 1)]
    return " / ".join(format_microseconds(1e6 * (value - origin)) for value in values)


class ZoneTrial:
    """The load has the last CPU, and etcd a quarter of the CPUs, so that the replicas cannot starve it."""

    def __init__(self, environment: Environment, shard_count: int, configuration: Configuration) -> None:
        self._environment = environment
        self._configuration = configuration
        cpus = environment.cpus
        if len(cpus) < MIN_CPU_COUNT:
            raise BenchmarkError(f"--cpus has {len(cpus)} CPUs; this case needs at least {MIN_CPU_COUNT}")
        etcd_cpu_count = len(cpus) // 4
        self._client_cpus = cpus[-1:]
        etcd_cpus, replica_cpus = cpus[:etcd_cpu_count], cpus[etcd_cpu_count:-1]
        self._cluster = Cluster(environment, configuration, shard_count, etcd_cpus, replica_cpus)
        self._dead_zone = 0
        # The shards whose primary is in the dead zone.
        self._failed_shards: list[int] = []
        self._etcd_election_time: float | None = None
        self._swap_times: list[float] = []
        self.note = ""

    def run_trial(self) -> Metrics:
        network = self._environment.network
        with self._cluster as cluster, tempfile.NamedTemporaryFile(dir=MEMORY_DIRECTORY) as history:
            cluster.start_service()
            initial_counters = network.read_counters()
            fault_time = time.monotonic() + CONNECT_SECONDS + FAULT_START_SECONDS
            with self._start_load(history.name) as load:
                groups = {"replica_cores": [*cluster.replicas.values()], "etcd_cores": cluster.etcd_members}
                metrics = measure_cores(groups, CONNECT_SECONDS)
                initial_statuses = cluster.read_statuses()
                zone_offset = 0 if self._configuration.kills_etcd_leader else 1
                self._dead_zone = (cluster.etcd.find_leader_index() + zone_offset) % ZONE_COUNT
                self._failed_shards = [
                    status["index"]
                    for status in initial_statuses
                    if find_primary_zone(status) == self._dead_zone
                ]
                time.sleep(max(0, fault_time - time.monotonic()))
                self._kill_zone()
                metrics["rebuild_us"] = 1e6 * self._rebuild_zone()
                seconds = self._environment.get_seconds(self._configuration)
                load.wait_for_success(seconds + EXIT_TIMEOUT_SECONDS)
                result = json.loads(load.read_last_line("{"))
                if result["start_ns"] / 1e9 > fault_time:
                    raise load.make_error("started its load after the fault")
            metrics |= extract_metrics(result, network.read_counter_increase(initial_counters))
            cluster.audit_balances([result])
            # One takeover replaces a dead primary.
            metrics["needless_takeover_count"] = sum(
                after["epoch"] - before["epoch"] - (before["index"] in self._failed_shards)
                for before, after in zip(initial_statuses, cluster.read_statuses())
            )
            self._describe_phases(read_longest_gaps(Path(history.name)))
        return {**metrics, **self._summarize_gaps(result["servers"]), "busy_poll": False}

    def _start_load(self, history_path: str) -> Process:
        flags: Flags = {
            "cpus": format_cpus(self._client_cpus),
            "start_at_unix_ns": round((time.time() + CONNECT_SECONDS) * 1e9),
            "history": history_path,
            "history_details": True,
        }
        return self._cluster.start_load(flags, self._client_cpus)

    def _kill_zone(self) -> None:
        cluster, dead_zone = self._cluster, self._dead_zone
        live_zones = [zone for zone in range(ZONE_COUNT) if zone != dead_zone]
        etcd_members = [cluster.etcd_members[zone] for zone in live_zones]
        backups = [[cluster.replicas[index, zone] for zone in live_zones] for index in self._failed_shards]
        texts = dict.fromkeys(etcd_members, "became leader")
        texts |= dict.fromkeys((backup for pair in backups for backup in pair), "taking over")
        # The partition makes the deaths simultaneous, and keeps the kernel from answering for them.
        with self._environment.network.partition_server(dead_zone):
            cluster.etcd_members[dead_zone].send_signal(signal.SIGKILL)
            for index in range(cluster.shard_count):
                cluster.replicas[index, dead_zone].send_signal(signal.SIGKILL)
            times = watch_outputs(texts, time.monotonic() + OUTAGE_SECONDS)
        self._etcd_election_time = min((times[item] for item in etcd_members if item in times), default=None)
        self._swap_times = [min(times.get(backup, math.inf) for backup in pair) for pair in backups]

    def _rebuild_zone(self) -> float:
        """Returns the seconds until all shards are healthy, which include the start of the processes."""
        start_time = time.monotonic()
        self._cluster.start_etcd_member(self._dead_zone)
        for index in range(self._cluster.shard_count):
            self._cluster.start_replica(index, self._dead_zone)
        self._cluster.wait_until_healthy()
        return time.monotonic() - start_time

    def _summarize_gaps(self, shards: Sequence[Metrics]) -> Metrics:
        gaps_us = {index: 1000 * shard["longest_gap_ms"] for index, shard in enumerate(shards)}
        failed_gaps_us = [gaps_us.pop(index) for index in self._failed_shards]
        if not failed_gaps_us or not gaps_us:
            raise BenchmarkError(f"the dead zone had {len(failed_gaps_us)} of {len(shards)} primaries")
        return {
            "gap_us": max(failed_gaps_us),
            "median_gap_us": statistics.median(failed_gaps_us),
            "others_gap_us": max(gaps_us.values()),
        }

    def _describe_phases(self, gaps: Mapping[int, Gap]) -> None:
        failed_gaps = [gaps[index] for index in self._failed_shards]
        fault_time = statistics.median(gap.start_time for gap in failed_gaps)
        if self._etcd_election_time:
            self.note = f"etcd leader {format_microseconds(1e6 * (self._etcd_election_time - fault_time))}; "
        self.note += f"swap {format_distribution(self._swap_times, fault_time)}; "
        self.note += f"success {format_distribution([gap.end_time for gap in failed_gaps], fault_time)}"


def measure_zone_failure(shard_count: int, election_timeout_ms: int, benchmark: Benchmark) -> Table:
    arguments = [*benchmark.environment.extra_serve_arguments, f"--election-timeout-ms={election_timeout_ms}"]
    environment = replace(benchmark.environment, extra_serve_arguments=arguments)
    rate = min(CALLS_PER_SECOND_PER_SHARD * shard_count, MAX_CALLS_PER_SECOND)
    seconds = FAULT_START_SECONDS + OUTAGE_SECONDS + REBUILD_SECONDS
    load = Configuration(
        {"endpoints": 1, "sessions": 4, "rate": rate},
        server_threads=REPLICA_THREAD_COUNT,
        is_replicated=True,
        etcd_election_timeout_ms=ETCD_ELECTION_TIMEOUT_MS,
        kills_etcd_leader=True,
        loss=STANDARD_LOSS,
        seconds=seconds,
        minimum_seconds=seconds,
    )
    judged_rows = {"etcd's leader": load, "an etcd follower": replace(load, kills_etcd_leader=False)}
    slow_load = replace(load, etcd_election_timeout_ms=None).with_flags(timeout_ms=5000)
    notes = ["from the fault until the first / half / 90% / the last of the failed shards, in each run:"]

    def measure_row(configuration: Configuration) -> Metrics:
        trial = ZoneTrial(environment, shard_count, configuration)
        metrics = trial.run_trial()
        notes.append(f"{environment.get_build(configuration).name}: {trial.note}")
        return metrics

    metrics = ["gap_us", "median_gap_us", "others_gap_us", "needless_takeover_count", "rebuild_us"]
    table = Table(
        f"a zone of {shard_count} shards is down for {OUTAGE_SECONDS} s, with one member of etcd, whose "
        f"election timeout is {ETCD_ELECTION_TIMEOUT_MS} ms",
        [*metrics, "failure_fraction", "unknown_fraction", "p50_us", "replica_cores", "etcd_cores"],
        benchmark.measure_rows({**judged_rows, "the leader, at etcd's default 1 s": slow_load}, measure_row),
        notes=notes,
    )
    for label in judged_rows:
        table.check_metric(label, "gap_us", 1000 * (election_timeout_ms + MAX_EXCESS_GAP_MS))
        table.check_metric(label, "needless_takeover_count", 0)
        table.check_metric(label, "unknown_fraction", 0)
    return table


CASES = {
    "small": partial(measure_zone_failure, 6, 50),
    "full": partial(measure_zone_failure, 102, 50),
    # At the default election_timeout, the heartbeats of 1,200 replicas alone would occupy 32 CPUs.
    "large": partial(measure_zone_failure, 400, 120),
}
