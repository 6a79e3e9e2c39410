"""The service level objective (SLO)."""

from collections.abc import Sequence
from dataclasses import dataclass

from .report import Metrics, Table, Target

REPLICATION_BYTES_PER_SECOND = 50_000_000
LARGEST_CHUNK_BYTES = 4 << 20
# Few chunks finish in a short trial, so their byte rate is noisy. Their latency counts from the scheduled
# time and shows a backlog directly.
MAX_CHUNK_LATENCY_US = 2e6 * LARGEST_CHUNK_BYTES / REPLICATION_BYTES_PER_SECOND

WINDOW_MS = 100
# The limits that apply to each window. The others apply to a whole run.
WINDOW_METRICS = ("p99_us", "p999_us", "failure_fraction")


@dataclass(frozen=True)
class Slo:
    """Upper limits, named like their metrics."""

    p99_us: float = 1000
    p999_us: float = 3000
    failure_fraction: float = 1e-5
    retransmit_fraction: float = 0.15
    bulk_p99_us: float = MAX_CHUNK_LATENCY_US

    def check_row(self, table: Table, label: str, metric_prefix: str = "") -> None:
        for name in WINDOW_METRICS:
            table.check_metric(label, metric_prefix + name, getattr(self, name))

    def check_runs(self, table: Table, label: str) -> None:
        """Adds the target that every whole run of row `label` holds the SLO."""
        if runs := table.rows[label].runs:
            count = sum(map(self.is_held, runs))
            table.targets.append(
                Target(f"{label}: the SLO in every run", f"{count} of {len(runs)}", count == len(runs))
            )

    def is_held(self, metrics: Metrics) -> bool:
        """A trial without replication has no bulk_p99_us. The limits also apply to a neighbor."""
        values = {"bulk_p99_us": 0.0, **metrics}
        return all(
            max(values[name], values.get(f"neighbor_{name}", 0)) <= limit
            for name, limit in vars(self).items()
        )

    def compute_window_fraction(self, metrics: Metrics, timeline: Sequence[Metrics]) -> float:
        """Returns the share of windows within the SLO. A window without a completion misses it."""
        return sum(
            window["measured_ok"] > 0
            and self.is_held({**metrics, **{name: window[name] for name in WINDOW_METRICS}})
            for window in timeline
        ) / len(timeline)
