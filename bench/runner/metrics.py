"""The metrics of a trial, from the JSON of its load process and the kernel's counters."""

import math
import statistics
from typing import Any

from .report import Metrics

LoadResult = dict[str, Any]
# The load generators print this value for an infinite latency.
INFINITE_LATENCY_US = 1e18
COPIED_FIELDS = (
    "calls_per_second",
    "p50_us",
    "p99_us",
    "p999_us",
    "failure_fraction",
    "calls_per_datagram",
    "retransmit_fraction",
    "request_bytes_per_second",
    "response_bytes_per_second",
    "jain_index",
    "missed_arrivals",
)


def decode_number(value: float) -> float:
    return math.inf if value >= INFINITE_LATENCY_US else value


def compute_queue_drop_fraction(counters: dict[str, int]) -> float:
    # Packets that the previous trial left in the queue depart without an arrival.
    return max(0, counters["queue_drops"]) / max(1, counters["queue_arrivals"])


def extract_metrics(result: LoadResult, counters: dict[str, int]) -> Metrics:
    """Combines the JSON of a load process with the increase of the kernel's counters.

    With several servers, fairness is among the servers, and "others_" is the worst of all but the first.
    """
    metrics = {
        "seconds": result["seconds"],
        "client_cores": result["cpu_seconds"] / result["seconds"],
        "client_busy_fraction": result["busy_fraction"],
        "client_rss_bytes": result["peak_rss_bytes"],
        "timeout_count": result["errors"].get("timeout", 0) + result["bulk_errors"].get("timeout", 0),
        "kernel_drops": counters["Udp:RcvbufErrors"] + counters["Udp:SndbufErrors"],
    }
    if result["issued"]:
        metrics.update({name: result[name] for name in COPIED_FIELDS})
    if result["issued"] and "executions" in result:
        metrics["unknown_fraction"] = result["executions"]["unknown"] / result["issued"]
    if "connect_seconds" in result:
        is_connected = result["unconnected_sessions"] == 0
        metrics["connect_us"] = 1e6 * result["connect_seconds"] if is_connected else math.inf
    if timeline := result.get("timeline"):
        middle = len(timeline) // 2
        metrics["steady_calls_per_second"] = statistics.fmean(
            interval["calls_per_second"] for interval in timeline[middle:]
        )
    if result["calls_per_datagram"] == 0 and "fragment_retransmit_fraction" in result:
        metrics.pop("calls_per_datagram", None)
        metrics["retransmit_fraction"] = result["fragment_retransmit_fraction"]
    if result["bulk_issued"]:
        metrics.update(
            bulk_bits_per_second=8 * result["bulk_bytes_per_second"],
            bulk_p50_us=result["bulk_p50_us"],
            bulk_p99_us=result["bulk_p99_us"],
        )
    if len(result["servers"]) > 1:
        rates = [server["calls_per_second"] for server in result["servers"]]
        metrics["jain_index"] = sum(rates) ** 2 / (len(rates) * sum(rate**2 for rate in rates) or 1)
        for name in ("p99_us", "p999_us", "failure_fraction"):
            metrics[f"others_{name}"] = max(server[name] for server in result["servers"][1:])
    if durations := sorted(result.get("wave_durations_us", [])):
        metrics.update(wave_p50_us=durations[len(durations) // 2], wave_max_us=durations[-1])
    if "queue_drops" in counters:
        metrics["queue_drop_fraction"] = compute_queue_drop_fraction(counters)
    return {name: decode_number(value) for name, value in metrics.items()}
