"""An hour at load, with restarts and short-lived clients. No process may keep growing."""

import json
import logging
import shutil
import signal
import statistics
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from itertools import count, cycle
from pathlib import Path

from ..benchmark import Benchmark
from ..cluster import Cluster, find_primary_zone, read_statistics
from ..configuration import Configuration, Flags
from ..metrics import LoadResult
from ..processes import START_TIMEOUT_SECONDS, BenchmarkError, Process
from ..report import Metrics, Table, format_number
from ..shapes import FLEET, STANDARD_LOSS
from ..trial import EXIT_TIMEOUT_SECONDS, Environment

# Shard 0 has the incidents, and its replica in zone 0 survives them. Shard 1 has none.
SHARD_COUNT = 2
INCIDENT_COUNT = 24
SAMPLE_COUNT = 360
OUTAGE_SECONDS = 2
LOAD = Configuration(
    {
        "endpoints": 8,
        "sessions": 32,
        "rate": 100_000,
        "churn_rate": 100,
        "bulk_request_bytes": FLEET.load_flags["bulk_request_bytes"],
        "bulk_rate": 10e6,
        "timeout_ms": 5000,
    },
    account_count=1_000_000,
    server_threads=2,
    is_replicated=True,
    has_disks=True,
    loss=STANDARD_LOSS,
    seconds=3600,
)
SHORT_CLIENT_FLAGS: Flags = {"endpoints": 50, "sessions": 2, "rate": 5000, "bulk_rate": 1e6, "seconds": 2}
# The last quarter may exceed the second by this factor, plus the slack of its resource.
MAX_GROWTH_FACTOR = 1.1
SLACK_BY_RESOURCE = {
    "rss_bytes": 8 << 20,
    "descriptors": 4,
    "threads": 1,
    # One segment of the log.
    "directory_bytes": 64 << 20,
    "connections": 1000,
    "completion_record_bytes": 1 << 20,
}


@dataclass(frozen=True)
class Trend:
    """One resource of one process. Each quarter of the run has the same incidents."""

    name: str
    # Of each quarter. A peak would depend on whether a sample meets a replica that replays its log.
    medians: Sequence[float]
    peak: float
    slack: float

    @staticmethod
    def from_samples(name: str, samples: Sequence[tuple[float, float]], slack: float) -> "Trend":
        """A sample is the elapsed share of the run, and a value."""
        quarters = [[value for share, value in samples if int(4 * share) == index] for index in range(4)]
        if not all(quarters):
            raise BenchmarkError("a quarter of the run has no sample; raise --seconds")
        medians = [statistics.median(values) for values in quarters]
        return Trend(name, medians, max(value for _, value in samples), slack)

    def is_growing(self) -> bool:
        """The first quarter fills the logs, and precedes the first expiry of a connection."""
        return self.medians[3] > MAX_GROWTH_FACTOR * self.medians[1] + self.slack

    def format_text(self) -> str:
        medians = " ".join(map(format_number, self.medians))
        return f"{self.name}: {medians}; peak {format_number(self.peak)}{'; GROWS' * self.is_growing()}"


def measure_directory_bytes(directory: Path) -> int:
    total = 0
    for path in directory.rglob("*"):
        with suppress(FileNotFoundError):
            total += path.stat().st_blocks * 512
    return total


def restart_replica(zone: int, number: signal.Signals, keeps_disk: bool, cluster: Cluster) -> None:
    cluster.replicas[0, zone].send_signal(number)
    cluster.replicas[0, zone].wait_for_exit(START_TIMEOUT_SECONDS)
    if not keeps_disk:
        shutil.rmtree(cluster.get_data_directory(0, zone))
    time.sleep(OUTAGE_SECONDS)
    cluster.start_replica(0, zone)


def pause_replica(zone: int, cluster: Cluster) -> None:
    cluster.replicas[0, zone].pause()
    time.sleep(OUTAGE_SECONDS)
    cluster.replicas[0, zone].send_signal(signal.SIGCONT)


# With the zone that has the primary at the start of the incident.
INCIDENTS: Sequence[tuple[int, Callable[[Cluster], None]]] = (
    (1, partial(restart_replica, 1, signal.SIGKILL, True)),
    (0, partial(restart_replica, 2, signal.SIGKILL, False)),
    (0, partial(pause_replica, 0)),
    (2, partial(restart_replica, 2, signal.SIGTERM, True)),
    (1, partial(restart_replica, 1, signal.SIGKILL, False)),
    (0, partial(pause_replica, 1)),
)


class SoakTrial:
    """All processes share all CPUs."""

    def __init__(self, environment: Environment, configuration: Configuration) -> None:
        self._cpus = environment.cpus
        self._seconds = environment.get_seconds(configuration)
        self._cluster = Cluster(environment, configuration, SHARD_COUNT, self._cpus, self._cpus)
        self._client_ids = count(1)
        self._results: list[LoadResult] = []
        # By process and resource.
        self._samples: dict[tuple[str, str], list[tuple[float, float]]] = defaultdict(list)

    def run_trial(self) -> tuple[Metrics, list[Trend]]:
        with self._cluster as cluster:
            cluster.start_service()
            with cluster.start_load({}, self._cpus) as load:
                self._disturb_cluster(load)
                self._collect_result(load)
            cluster.audit_balances(self._results)
            epochs = [status["epoch"] for status in cluster.read_statuses()]
        trends = [
            Trend.from_samples(f"{process}, {resource}", samples, SLACK_BY_RESOURCE[resource])
            for (process, resource), samples in self._samples.items()
        ]
        issued_count = sum(result["issued"] for result in self._results)
        logging.debug("%d calls of %d clients; epochs %s", issued_count, len(self._results), epochs)
        return {
            "growing_series_count": sum(trend.is_growing() for trend in trends),
            "calls_per_second": issued_count / self._seconds,
            "failure_fraction": 1 - sum(result["ok"] for result in self._results) / issued_count,
            "error_count": sum(sum(result["bulk_errors"].values()) for result in self._results),
            "gap_us": 1000 * self._results[-1]["servers"][0]["longest_gap_ms"],
            "seconds": self._seconds,
            "busy_poll": False,
        }, trends

    def _disturb_cluster(self, load: Process) -> None:
        start_time, incidents = time.monotonic(), cycle(INCIDENTS)
        next_sample_fraction, next_incident_fraction = 0.0, 0.5 / INCIDENT_COUNT
        while (fraction := (time.monotonic() - start_time) / self._seconds) < 1:
            if fraction >= next_sample_fraction:
                self._take_samples(fraction, load)
                next_sample_fraction = fraction + 1 / SAMPLE_COUNT
            flags: Flags = {**SHORT_CLIENT_FLAGS, "client_id": next(self._client_ids)}
            # The second client only connects, and is killed, so that its connections have to expire.
            abandoned_flags: Flags = {"endpoints": 10, "start_at_unix_ns": time.time_ns() + 600 * 10**9}
            with (
                self._cluster.start_load(flags, self._cpus) as client,
                self._cluster.start_load(abandoned_flags, self._cpus),
            ):
                if fraction >= next_incident_fraction:
                    self._run_incident(*next(incidents))
                    next_incident_fraction += 1 / INCIDENT_COUNT
                self._collect_result(client)

    def _run_incident(self, primary_zone: int, incident: Callable[[Cluster], None]) -> None:
        if find_primary_zone(self._cluster.wait_until_healthy()[0]) != primary_zone:
            self._cluster.transfer_primary(0, primary_zone)
            self._cluster.wait_until_healthy()
        incident(self._cluster)
        self._cluster.wait_until_healthy()

    def _collect_result(self, load: Process) -> None:
        load.wait_for_success(EXIT_TIMEOUT_SECONDS)
        result = json.loads(load.read_last_line("{"))
        if result["error_examples"]:
            logging.debug("errors %s", [result[name] for name in ("errors", "bulk_errors", "error_examples")])
        self._results.append(result)

    def _take_samples(self, fraction: float, load: Process) -> None:
        cluster = self._cluster
        values = {"client": load.read_resource_use()}
        for (index, zone), replica in cluster.replicas.items():
            counters = read_statistics(replica)["replica_counters"]
            values[f"shard {index} zone {zone}"] = {
                **replica.read_resource_use(),
                "directory_bytes": measure_directory_bytes(cluster.get_data_directory(index, zone)),
                **{name: counters[name] for name in ("connections", "completion_record_bytes")},
            }
            logging.debug("counters %.4f shard %d zone %d %s", fraction, index, zone, json.dumps(counters))
        for zone, member in enumerate(cluster.etcd_members):
            values[f"etcd {zone}"] = {
                **member.read_resource_use(),
                "directory_bytes": measure_directory_bytes(cluster.etcd.get_data_directory(zone)),
            }
        logging.debug("sample %.4f %s", fraction, json.dumps(values))
        for process, resources in values.items():
            for resource, value in resources.items():
                self._samples[process, resource].append((fraction, value))


def measure_soak(benchmark: Benchmark) -> Table:
    notes: list[str] = []

    def measure_row(configuration: Configuration) -> Metrics:
        metrics, trends = SoakTrial(benchmark.environment, configuration).run_trial()
        notes.extend(trend.format_text() for trend in trends)
        return metrics

    label = f"{SHARD_COUNT} shards"
    table = Table(
        f"{INCIDENT_COUNT} restarts and pauses; the notes have the median of each quarter of the run",
        ["growing_series_count", "calls_per_second", "failure_fraction", "error_count", "gap_us"],
        replace(benchmark, run_count=benchmark.run_count or 1).measure_rows({label: LOAD}, measure_row),
        notes=notes,
    )
    table.check_metric(label, "growing_series_count", 0)
    table.check_metric(label, "failure_fraction", 0)
    return table


CASES = {"hour": measure_soak}
