"""The service level objective (SLO), and the search for the highest rate that holds it."""

import math
import sys
from collections.abc import Callable
from dataclasses import dataclass

from .report import Metrics, Table

REPLICATION_BYTES_PER_SECOND = 50_000_000
LARGEST_CHUNK_BYTES = 4 << 20
# Few chunks finish in a short trial, so their byte rate is noisy. Their latency counts from the scheduled
# time and shows a backlog directly.
MAX_CHUNK_LATENCY_US = 2e6 * LARGEST_CHUNK_BYTES / REPLICATION_BYTES_PER_SECOND

SEARCH_RESOLUTION = 1.05
FINE_STEP = 1.1
COARSE_STEP = 1.45


@dataclass(frozen=True)
class Slo:
    """Upper limits, named like their metrics."""

    p99_us: float = 1000
    p999_us: float = 3000
    failure_fraction: float = 1e-5
    retransmit_fraction: float = 0.15
    bulk_p99_us: float = MAX_CHUNK_LATENCY_US

    @staticmethod
    def limit_p99(p99_us: float) -> "Slo":
        """Returns an SLO that limits only p99 and failures, of small calls and of replication."""
        return Slo(p99_us, p999_us=math.inf, retransmit_fraction=math.inf, bulk_p99_us=sys.float_info.max)

    def check_row(self, table: Table, label: str, metric_prefix: str = "") -> None:
        for name in ("p99_us", "p999_us", "failure_fraction"):
            table.check_metric(label, metric_prefix + name, getattr(self, name))

    def is_held(self, metrics: Metrics) -> bool:
        """A trial without replication has no bulk_p99_us."""
        values = {"bulk_p99_us": 0.0, **metrics}
        return all(values[name] <= limit for name, limit in vars(self).items())


def find_highest_rate(
    run_trial: Callable[[float], Metrics], slo: Slo, start_rate: float, minimum_rate: float, step: float
) -> Metrics:
    """Returns the trial at the highest rate that held `slo`, with that rate as "slo_rate".

    The search descends from `start_rate`, because tail latency is not monotonic in the rate: a failure at a
    low rate says nothing about higher ones. No rate is tried twice. If none down to `minimum_rate` holds,
    "slo_rate" is 0 and the other metrics are those of the trial with the lowest p99.
    """
    passed: dict[float, Metrics] = {}
    failed: dict[float, Metrics] = {}
    rate = start_rate
    while True:
        metrics = run_trial(rate)
        (passed if slo.is_held(metrics) else failed)[rate] = metrics
        if passed and failed:
            if min(failed) <= max(passed) * SEARCH_RESOLUTION:
                return {**passed[max(passed)], "slo_rate": max(passed)}
            rate = math.sqrt(min(failed) * max(passed))
        elif passed:
            rate *= step
        else:
            rate /= step
            if rate < minimum_rate:
                return {**min(failed.values(), key=lambda trial: trial["p99_us"]), "slo_rate": 0}
        step = min(step * step, COARSE_STEP)
