"""One of two servers fails at peak load and returns."""

import math
import time
from dataclasses import replace
from functools import partial

from ..benchmark import Benchmark
from ..configuration import Configuration
from ..incidents import Incident, Outage, kill_server, partition_server, pause_server
from ..report import Metrics, Table, format_number
from ..shapes import FLEET
from ..slo import Slo
from ..trial import Trial
from .server import scale_fleet

FAULT_START_SECONDS = 0.2
OUTAGE_SECONDS = 0.5
STALL_SECONDS = 0.1
TIMELINE_MS = 10
# The SLO has returned once this many consecutive timeline intervals hold its p99 without a failure.
SETTLED_INTERVAL_COUNT = 5
TWO_SERVERS = replace(FLEET, server_count=2, max_client_threads=12, minimum_seconds=1.5).with_flags(
    timeline_ms=TIMELINE_MS
)
FULL_THREAD_COUNT = 4
FAULTS: dict[str, tuple[Incident, float]] = {
    "kill": (kill_server, OUTAGE_SECONDS),
    "pause": (pause_server, OUTAGE_SECONDS),
    "partition": (partition_server, OUTAGE_SECONDS),
    "stall": (pause_server, STALL_SECONDS),
}


def run_with_fault(
    benchmark: Benchmark, apply_fault: Incident, outage_seconds: float, configuration: Configuration
) -> Metrics:
    trial = Trial(benchmark.environment, configuration)
    outage = Outage(outage_seconds)

    def inject_fault() -> None:
        time.sleep(FAULT_START_SECONDS)
        apply_fault(trial, outage)

    metrics = trial.run_load(inject_fault)
    result = trial.load_result
    gap_seconds = result["servers"][0]["longest_gap_ms"] / 1000
    recovery_seconds = max(0.0, gap_seconds - (outage.end_time - outage.start_time))
    first_success_seconds = outage.end_time + recovery_seconds - result["start_ns"] / 1e9
    settling_seconds = find_slo_recovery(result["timeline"], first_success_seconds)
    metrics.update(
        recovery_us=1e6 * recovery_seconds, slo_recovery_us=1e6 * (recovery_seconds + settling_seconds)
    )
    return metrics


def find_slo_recovery(timeline: list[Metrics], start_seconds: float) -> float:
    """Returns the seconds from `start_seconds` until the calls to all servers hold the SLO again."""
    settled_times: list[float] = []
    for interval in timeline:
        is_held = 0 < interval["p99_us"] <= Slo.p99_us and not interval["measured_failed"]
        if is_held and interval["start_seconds"] >= start_seconds:
            settled_times.append(interval["start_seconds"])
        else:
            settled_times.clear()
        if len(settled_times) == SETTLED_INTERVAL_COUNT:
            return settled_times[0] - start_seconds
    return math.inf


def measure_failover(fault: str, max_thread_count: int, benchmark: Benchmark) -> Table:
    _, outage_seconds = FAULTS[fault]
    thread_count = max(1, min(max_thread_count, benchmark.get_max_server_threads() // 2))
    servers = TWO_SERVERS
    if thread_count > 1:
        servers = replace(
            scale_fleet(thread_count, thread_count), server_count=2, minimum_seconds=servers.minimum_seconds
        ).with_flags(timeline_ms=TIMELINE_MS)
    configurations = {
        f"{format_number(rate * thread_count)}/s each": servers.with_rate(2 * rate * thread_count)
        for rate in benchmark.select_peak_rates(replace(TWO_SERVERS, minimum_seconds=0))
    }
    table = Table(
        f"two servers with {thread_count} threads each, the first down for {outage_seconds} s",
        ["others_p99_us", "others_p999_us", "others_failure_fraction", "recovery_us", "slo_recovery_us"],
        benchmark.measure_rows(configurations, partial(run_with_fault, benchmark, *FAULTS[fault])),
    )
    for label in configurations:
        Slo().check_row(table, label, "others_")
        table.check_metric(label, "recovery_us", 100_000)
        if fault == "stall":
            table.check_metric(label, "slo_recovery_us", 1e6)
            table.check_metric(label, "retransmit_fraction", Slo.retransmit_fraction)
    return table


CASES = {
    **{fault: partial(measure_failover, fault, 1) for fault in FAULTS},
    **{f"{fault}-pooled": partial(measure_failover, fault, FULL_THREAD_COUNT) for fault in FAULTS},
}
