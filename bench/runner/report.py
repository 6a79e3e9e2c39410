"""Tables of measurements, and targets judged against them."""

import math
import statistics
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

Metrics = dict[str, float]
MAX_CLIENT_BUSY_FRACTION = 0.85


def format_number(value: float) -> str:
    if not math.isfinite(value):
        return str(value)
    for scale, suffix in ((1e9, "G"), (1e6, "M"), (1e3, "k")):
        if abs(value) >= scale * 0.9995:
            return f"{value / scale:.3g}{suffix}"
    return f"{value:.3g}"


def format_microseconds(value: float) -> str:
    if not math.isfinite(value):
        return str(value)
    return f"{value:.3g}us" if abs(value) < 999.5 else f"{value / 1000:.{3 if value < 999500 else 5}g}ms"


def format_percentage(value: float) -> str:
    return f"{format_number(value * 100)}%"


def format_ratio(value: float) -> str:
    return f"{format_number(value)}x" if math.isfinite(value) else str(value)


def compute_ratio(numerator: float, denominator: float) -> float:
    """Returns NaN for 0 / 0, which misses every target."""
    if denominator == 0:
        return math.inf if numerator else math.nan
    return numerator / denominator


@dataclass(frozen=True)
class Column:
    heading: str
    format_value: Callable[[float], str] = format_number
    higher_is_better: bool = False


COLUMNS = {
    "calls_per_second": Column("calls/s", higher_is_better=True),
    "slo_rate": Column("calls/s in SLO", higher_is_better=True),
    "offered_rate": Column("offered"),
    "p50_us": Column("p50", format_microseconds),
    "p99_us": Column("p99", format_microseconds),
    "p999_us": Column("p99.9", format_microseconds),
    "failure_fraction": Column("failed", format_percentage),
    "timeout_count": Column("timeouts"),
    "bulk_bits_per_second": Column("bulk bit/s", higher_is_better=True),
    "bulk_p99_us": Column("bulk p99", format_microseconds),
    "calls_per_datagram": Column("calls/dgram", higher_is_better=True),
    "retransmit_fraction": Column("resent", format_percentage),
    "kernel_drops": Column("kernel drops"),
    "client_cores": Column("client cores"),
    "client_busy_fraction": Column("busy", format_percentage),
    "goodput_fraction": Column("goodput", format_percentage, higher_is_better=True),
    "queue_drop_fraction": Column("queue drops", format_percentage),
    "jain_index": Column("Jain", higher_is_better=True),
    "wave_p50_us": Column("median wave", format_microseconds),
    "wave_max_us": Column("longest wave", format_microseconds),
    "server_rss_growth_bytes": Column("server RSS growth"),
    "client_rss_bytes": Column("client RSS"),
    "missed_arrivals": Column("not issued"),
    "bytes_per_session": Column("B/session"),
    "recovery_us": Column("recovery", format_microseconds),
    "slo_recovery_us": Column("SLO recovery", format_microseconds),
    "others_p99_us": Column("others' p99", format_microseconds),
    "others_p999_us": Column("others' p99.9", format_microseconds),
    "others_failure_fraction": Column("others failed", format_percentage),
}
RATIO_COLUMN = Column("ratio", format_ratio, higher_is_better=True)
LATENCY_COLUMNS = ("p50_us", "p99_us", "p999_us", "failure_fraction")
COST_COLUMNS = (
    "calls_per_datagram",
    "retransmit_fraction",
    "kernel_drops",
    "client_cores",
    "client_busy_fraction",
)


@dataclass
class Row:
    """All runs of one configuration. In a sweep, `series` and `parameter` give its point in the plot."""

    label: str
    runs: list[Metrics] = field(default_factory=list)
    series: str | None = None
    parameter: float | None = None

    def get_median(self, metric: str) -> float:
        return statistics.median(run[metric] for run in self.runs)

    def get_worst(self, metric: str) -> float:
        values = [run[metric] for run in self.runs]
        return min(values) if COLUMNS[metric].higher_is_better else max(values)

    def get_group(self) -> str:
        """The ratio column compares a row with the first one of its series or of its label's prefix."""
        return self.series or self.label.rpartition(": ")[0]

    def has_metric(self, metric: str) -> bool:
        return all(metric in run for run in self.runs)


@dataclass(frozen=True)
class Target:
    description: str
    measured: str
    is_met: bool


@dataclass
class Table:
    """The result of one case. `metrics[0]` is the primary metric, which also gets its worst run printed."""

    title: str
    metrics: Sequence[str]
    rows: dict[str, Row]
    targets: list[Target] = field(default_factory=list)
    notes: list[str] = field(default_factory=list)

    def check_value(self, description: str, value: float, limit: float, column: Column) -> None:
        """Adds the target that `value` is no worse than `limit`, in the direction of `column`."""
        is_met = value >= limit if column.higher_is_better else value <= limit
        relation = ">=" if column.higher_is_better else "<="
        self.targets.append(
            Target(
                f"{description} {relation} {column.format_value(limit)}", column.format_value(value), is_met
            )
        )

    def check_metric(self, label: str, metric: str, limit: float) -> None:
        column = COLUMNS[metric]
        self.check_value(f"{label}: {column.heading}", self.rows[label].get_median(metric), limit, column)

    def check_ratio(self, label: str, reference: str, minimum: float, metric: str | None = None) -> None:
        """Adds the target that the median of row `label` is at least `minimum` times that of `reference`."""
        metric = metric or self.metrics[0]
        ratio = compute_ratio(self.rows[label].get_median(metric), self.rows[reference].get_median(metric))
        self.check_value(f"{label} / {reference}: {COLUMNS[metric].heading}", ratio, minimum, RATIO_COLUMN)

    def check_increase(self, label: str, reference: str, metric: str, limit: float) -> None:
        increase = self.rows[label].get_median(metric) - self.rows[reference].get_median(metric)
        self.check_value(
            f"{label} - {reference}: {COLUMNS[metric].heading}", increase, limit, COLUMNS[metric]
        )

    def check_against_best(self, label: str, prefix: str | tuple[str, ...], minimum: float) -> None:
        """Applies check_ratio to the best row whose label starts with `prefix`, if one was measured."""
        candidates = [row for row in self.rows.values() if row.label.startswith(prefix)]
        if candidates:
            best = max(candidates, key=lambda row: row.get_median(self.metrics[0]))
            self.check_ratio(label, best.label, minimum)

    def note_busy_clients(self) -> None:
        labels = [
            label
            for label, row in self.rows.items()
            if row.get_median("client_busy_fraction") > MAX_CLIENT_BUSY_FRACTION
        ]
        if labels:
            self.notes.append(f"the clients' cores may be the limit in: {'; '.join(labels)}")

    def _format_row(self, row: Row, metrics: Sequence[str]) -> list[str]:
        primary = metrics[0]
        medians = [
            COLUMNS[name].format_value(row.get_median(name)) if row.has_metric(name) else "-"
            for name in metrics
        ]
        worst = ratio = "-"
        if row.has_metric(primary):
            worst = COLUMNS[primary].format_value(row.get_worst(primary))
            reference = next(
                other
                for other in self.rows.values()
                if other.get_group() == row.get_group() and other.has_metric(primary)
            )
            if reference is not row:
                ratio = format_ratio(compute_ratio(row.get_median(primary), reference.get_median(primary)))
        return [row.label, medians[0], worst, ratio, *medians[1:]]

    def format_text(self) -> str:
        if not self.rows:
            return self.title
        metrics = [
            metric
            for metric in (*self.metrics, *COST_COLUMNS)
            if any(row.has_metric(metric) for row in self.rows.values())
        ]
        headings = [COLUMNS[metric].heading for metric in metrics]
        cells = [
            ["", headings[0], "worst", "ratio", *headings[1:]],
            *(self._format_row(row, metrics) for row in self.rows.values()),
        ]
        widths = [max(map(len, column)) for column in zip(*cells)]
        lines = [
            "  ".join([label.ljust(widths[0]), *map(str.rjust, values, widths[1:])])
            for label, *values in cells
        ]
        lines += [
            f"{'met   ' if target.is_met else 'MISSED'} {target.description} (measured {target.measured})"
            for target in self.targets
        ]
        lines += [f"note   {note}" for note in self.notes]
        return "\n".join([self.title, *(f"  {line}" for line in lines)])
