"""One replica of a shard fails at peak load."""

import math
import signal
import statistics
import time
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial

from ..benchmark import Benchmark
from ..configuration import Configuration
from ..incidents import Incident, Outage, pause_server
from ..metrics import decode_number
from ..report import Metrics, Table
from ..trial import REPLICA_COUNT, Trial
from .replicated import list_full_loads

FAULT_START_SECONDS = 1
OUTAGE_SECONDS = 1.5
RUN_SECONDS = 4
TIMELINE_MS = 20
# The p99 is back once the median of this many consecutive intervals is at most twice that before the fault.
SETTLED_INTERVAL_COUNT = 5


def kill_primary(trial: Trial, outage: Outage) -> None:
    """The partition keeps the kernel from answering with ICMP, as after the loss of a machine."""
    with trial.environment.network.partition_server(0):
        trial.servers[0].send_signal(signal.SIGKILL)
        outage.wait_for_end()
    trial.start_server(0).wait_for_output("listening")


def cut_off_primary(field: str, trial: Trial, outage: Outage) -> None:
    with trial.environment.network.partition_server(0, [field]):
        outage.wait_for_end()


def terminate_primary(trial: Trial, outage: Outage) -> None:
    trial.servers[0].send_signal(signal.SIGTERM)
    outage.wait_for_end()
    trial.servers[0].wait_for_success(RUN_SECONDS)
    trial.start_server(0).wait_for_output("listening")


def pause_backup(trial: Trial, outage: Outage) -> None:
    trial.servers[1].pause()
    outage.wait_for_end()
    trial.servers[1].send_signal(signal.SIGCONT)


# With the longest gap that is allowed, in microseconds.
FAULTS: dict[str, tuple[Incident, float]] = {
    "kill": (kill_primary, 100_000),
    "pause": (pause_server, 100_000),
    "no-input": (partial(cut_off_primary, "daddr"), 100_000),
    "no-output": (partial(cut_off_primary, "saddr"), 100_000),
    "handover": (terminate_primary, 20_000),
    "backup": (pause_backup, 10_000),
}


def follow_primary(trial: Trial, affinities: Mapping[str, set[int]]) -> None:
    """Moves the backup that takes over to the primary's CPUs. The gap includes the time for that."""
    deadline = time.monotonic() + OUTAGE_SECONDS
    while time.monotonic() < deadline:
        for index in range(1, REPLICA_COUNT):
            if "taking over" in trial.servers[index].read_output():
                return trial.exchange_cpus(index, affinities)
        time.sleep(0.0005)


def list_p99_values(timeline: Sequence[Metrics], start_seconds: float, end_seconds: float) -> list[float]:
    """An interval without a completion has an infinite p99."""
    return [
        decode_number(interval["p99_us"]) if interval["measured_ok"] else math.inf
        for interval in timeline
        if start_seconds <= interval["start_seconds"] < end_seconds
    ]


def find_latency_recovery(timeline: Sequence[Metrics], fault_seconds: float, gap_seconds: float) -> float:
    """Returns the seconds from the fault until the p99 is back."""
    limit = 2 * statistics.median(list_p99_values(timeline, 0, fault_seconds))
    values = list_p99_values(timeline, fault_seconds + gap_seconds, math.inf)
    for index in range(len(values) - SETTLED_INTERVAL_COUNT):
        if values[index] <= limit and statistics.median(values[index:][:SETTLED_INTERVAL_COUNT]) <= limit:
            return gap_seconds + index * TIMELINE_MS / 1000
    return math.inf


def run_with_fault(benchmark: Benchmark, apply_fault: Incident, configuration: Configuration) -> Metrics:
    trial = Trial(benchmark.environment, configuration)
    outage = Outage(OUTAGE_SECONDS)
    moves_cpus = configuration.backup_cpu_count is not None and apply_fault is not pause_backup

    def inject_fault() -> None:
        affinities = trial.servers[0].read_affinities()
        time.sleep(FAULT_START_SECONDS)
        with ThreadPoolExecutor() as executor:
            exchange = executor.submit(follow_primary, trial, affinities) if moves_cpus else None
            apply_fault(trial, outage)
            if exchange:
                exchange.result()

    metrics = trial.run_load(inject_fault)
    result = trial.load_result
    gap_seconds = result["servers"][0]["longest_gap_ms"] / 1000
    fault_seconds = outage.start_time - result["start_ns"] / 1e9
    return metrics | {
        "gap_us": 1e6 * gap_seconds,
        "latency_recovery_us": 1e6 * find_latency_recovery(result["timeline"], fault_seconds, gap_seconds),
    }


def measure_takeover(
    fault: str, benchmark: Benchmark, uses_etcd: bool = False, shares_cpus: bool = False
) -> Table:
    apply_fault, max_gap_us = FAULTS[fault]
    configurations = {
        rate: replace(
            load.with_flags(timeline_ms=TIMELINE_MS),
            backup_threads=load.server_threads,
            backup_cpu_count=None if shares_cpus else load.backup_threads,
            uses_etcd=uses_etcd,
            busy_poll=False,
            clients_busy_poll=True,
            seconds=RUN_SECONDS,
            minimum_seconds=RUN_SECONDS,
        )
        for rate, load in list_full_loads(benchmark).items()
    }
    layout = "on shared CPUs" if shares_cpus else "of which the primary has a CPU per thread"
    table = Table(
        f"three equal replicas {layout}; the fault lasts {OUTAGE_SECONDS} s",
        ["gap_us", "failure_fraction", "unknown_fraction", "latency_recovery_us", "p50_us", "p999_us"],
        benchmark.measure_rows(configurations, partial(run_with_fault, benchmark, apply_fault)),
    )
    for rate in configurations:
        table.check_metric(rate, "gap_us", max_gap_us)
        table.check_metric(rate, "failure_fraction", 0)
        table.check_metric(rate, "latency_recovery_us", 1e6)
    return table


CASES = {fault: partial(measure_takeover, fault) for fault in FAULTS}
CASES["etcd"] = partial(measure_takeover, "kill", uses_etcd=True)
CASES["shared-cpus"] = partial(measure_takeover, "kill", shares_cpus=True)
