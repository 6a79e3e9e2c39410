"""Tables of measurements, and targets judged against them."""

import math
import statistics
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field, replace

Metrics = dict[str, float]
MAX_CLIENT_BUSY_FRACTION = 0.85
MIN_PUBLISHED_SECONDS = 10
# Medians of alternating runs of one build differ by about this fraction.
REGRESSION_TOLERANCE = 0.05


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
    summarize_runs: Callable[[Sequence[float]], float] = statistics.median


COLUMNS = {
    "calls_per_second": Column("calls/s", higher_is_better=True),
    "messages_per_second": Column("messages/s", higher_is_better=True),
    "slo_area": Column("SLO area, calls/s", higher_is_better=True, summarize_runs=statistics.fmean),
    "slo_window_fraction": Column("windows in SLO", format_percentage, higher_is_better=True),
    "steady_calls_per_second": Column("steady calls/s", higher_is_better=True),
    "calls_per_core_second": Column("calls/s per core", higher_is_better=True),
    "lossy_rate_fraction": Column("rate kept", format_percentage, higher_is_better=True),
    "loss_free_calls_per_second": Column("loss-free calls/s", higher_is_better=True),
    "unknown_fraction": Column("unknown", format_percentage),
    "server_cores": Column("server cores"),
    "peak_server_cores": Column("in the busiest 100 ms"),
    "server_rss_retained_bytes": Column("RSS retained"),
    "served_fraction": Column("served", format_percentage, higher_is_better=True),
    "flow_rate_ratio": Column("of one TCP flow", format_ratio, higher_is_better=True),
    "neighbor_calls_per_second": Column("neighbor calls/s", higher_is_better=True),
    "neighbor_bulk_bits_per_second": Column("neighbor bit/s", higher_is_better=True),
    "neighbor_p99_us": Column("neighbor p99", format_microseconds),
    "offered_rate": Column("offered"),
    "p50_us": Column("p50", format_microseconds),
    "p99_us": Column("p99", format_microseconds),
    "p999_us": Column("p99.9", format_microseconds),
    "failure_fraction": Column("failed", format_percentage),
    "timeout_count": Column("timeouts"),
    "outage_p99_ratio": Column("p99 / p99 before", format_ratio),
    "error_count": Column("errors"),
    "bulk_bits_per_second": Column("bulk bit/s", higher_is_better=True),
    "bulk_p50_us": Column("bulk p50", format_microseconds),
    "bulk_p99_us": Column("bulk p99", format_microseconds),
    "calls_per_datagram": Column("calls/dgram", higher_is_better=True),
    "shard_datagrams_per_call": Column("dgrams/call"),
    "to_servers_per_call": Column("from clients"),
    "to_clients_per_call": Column("to clients"),
    "between_servers_per_call": Column("between replicas"),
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
    "connect_us": Column("time to connect", format_microseconds),
    "spare_rate_fraction": Column("of the spare rate", format_percentage, higher_is_better=True),
    "excess_failure_fraction": Column("more failures after", format_percentage),
    "earlier_failure_fraction": Column("failed before", format_percentage),
    "last_failure_us": Column("last failure", format_microseconds),
    "recovery_us": Column("recovery", format_microseconds),
    "slo_recovery_us": Column("SLO recovery", format_microseconds),
    "backup_cores": Column("backup cores"),
    "gap_us": Column("gap", format_microseconds),
    "wrong_accounts": Column("wrong accounts", summarize_runs=max),
    "median_gap_us": Column("median gap", format_microseconds),
    "others_gap_us": Column("others' gap", format_microseconds),
    "needless_takeover_count": Column("needless takeovers", summarize_runs=max),
    "growing_series_count": Column("growing series", summarize_runs=max),
    "replica_cores": Column("replicas' cores"),
    "etcd_cores": Column("etcd's cores"),
    "wait_p50_us": Column("half served", format_microseconds),
    "wait_p90_us": Column("90% served", format_microseconds),
    "wait_p99_us": Column("99% served", format_microseconds),
    "wait_p100_us": Column("all served", format_microseconds),
    "completion_record_bytes": Column("records"),
    "snapshot_bytes": Column("snapshot"),
    "rebuild_us": Column("healthy after", format_microseconds),
    "latency_recovery_us": Column("p99 back after", format_microseconds),
    "copy_bytes_per_second": Column("copied B/s", higher_is_better=True),
    "copy_p99_ratio": Column("p99 during the copy", format_ratio),
    "others_p99_us": Column("others' p99", format_microseconds),
    "others_p999_us": Column("others' p99.9", format_microseconds),
    "others_failure_fraction": Column("others failed", format_percentage),
}
VERDICTS = {True: "met", False: "MISSED", None: "info"}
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
    """All runs of one configuration: none if --rows leaves it out."""

    label: str
    runs: list[Metrics] = field(default_factory=list)
    # In a row of another build, the label of this build's row.
    compared_label: str | None = None
    # In a sweep, the row's point in the plot.
    series: str | None = None
    parameter: float | None = None

    def summarize_metric(self, metric: str) -> float:
        return COLUMNS[metric].summarize_runs([run[metric] for run in self.runs])

    def get_worst(self, metric: str) -> float:
        values = [run[metric] for run in self.runs]
        return min(values) if COLUMNS[metric].higher_is_better else max(values)

    def divide_by(self, other: "Row", metric: str) -> float:
        return compute_ratio(self.summarize_metric(metric), other.summarize_metric(metric))

    def get_group(self) -> str:
        """The ratio column compares a row with the first one of its series or of its label's prefix."""
        return self.series or self.label.rpartition(": ")[0]

    def has_metric(self, metric: str) -> bool:
        return bool(self.runs) and all(metric in run for run in self.runs)


@dataclass(frozen=True)
class Target:
    description: str
    measured: str
    # None for a comparison that is only reported.
    is_met: bool | None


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

    @contextmanager
    def report_only(self, condition: bool = True) -> Iterator[None]:
        """If `condition` holds, the checks inside the `with` block are printed without a verdict."""
        first_index = len(self.targets)
        yield
        if condition:
            self.targets[first_index:] = [replace(item, is_met=None) for item in self.targets[first_index:]]

    def has_runs(self, *labels: str) -> bool:
        """A target is judged only if --rows selected all of its rows."""
        return all([self.rows[label].runs for label in labels])

    def list_measured_rows(self) -> list[Row]:
        return [row for row in self.rows.values() if row.runs]

    def check_metric(self, label: str, metric: str, limit: float, column: Column | None = None) -> None:
        column = column or COLUMNS[metric]
        if self.has_runs(label):
            value = self.rows[label].summarize_metric(metric)
            self.check_value(f"{label}: {column.heading}", value, limit, column)

    def check_ratio(self, label: str, reference: str, limit: float, metric: str | None = None) -> None:
        """Adds the target that row `label` is no worse than `limit` times row `reference`."""
        metric = metric or self.metrics[0]
        if self.has_runs(label, reference):
            column = replace(COLUMNS[metric], format_value=format_ratio)
            ratio = self.rows[label].divide_by(self.rows[reference], metric)
            self.check_value(f"{label} / {reference}: {column.heading}", ratio, limit, column)

    def check_no_regression(self, label: str) -> None:
        """Applies check_ratio to the same row of the first build of --against, if there is one."""
        sign = -1 if COLUMNS[self.metrics[0]].higher_is_better else 1
        if references := [row for row in self.rows.values() if row.compared_label == label]:
            self.check_ratio(label, references[0].label, 1 + sign * REGRESSION_TOLERANCE)

    def check_increase(self, label: str, reference: str, metric: str, limit: float) -> None:
        if self.has_runs(label, reference):
            column = COLUMNS[metric]
            value, base = (self.rows[name].summarize_metric(metric) for name in (label, reference))
            self.check_value(f"{label} - {reference}: {column.heading}", value - base, limit, column)

    def check_against_best(self, label: str, prefix: str, minimum: float) -> None:
        """Applies check_ratio to the best row whose label starts with `prefix`, if one was measured."""
        if candidates := [row for row in self.list_measured_rows() if row.label.startswith(prefix)]:
            best = max(candidates, key=lambda row: row.summarize_metric(self.metrics[0]))
            self.check_ratio(label, best.label, minimum)

    def note_busy_clients(self) -> None:
        labels = [
            row.label
            for row in self.list_measured_rows()
            if row.summarize_metric("client_busy_fraction") > MAX_CLIENT_BUSY_FRACTION
        ]
        if labels:
            self.notes.append(f"the clients' cores may be the limit in: {'; '.join(labels)}")

    def _format_row(self, row: Row, metrics: Sequence[str]) -> list[str]:
        primary = metrics[0]
        medians = [
            COLUMNS[name].format_value(row.summarize_metric(name)) if row.has_metric(name) else "-"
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
            if row.compared_label:
                ratio = "this build " + format_ratio(self.rows[row.compared_label].divide_by(row, primary))
            elif reference is not row:
                ratio = format_ratio(row.divide_by(reference, primary))
        return [row.label, medians[0], worst, ratio, *medians[1:]]

    def _format_method(self) -> str:
        rows = self.list_measured_rows()
        seconds = min(row.runs[0]["seconds"] for row in rows)
        blocking_labels = [row.label for row in rows if not row.runs[0]["busy_poll"]]
        text = f"method {len(rows[0].runs)} x {seconds:.3g} s"
        if seconds < MIN_PUBLISHED_SECONDS:
            text += f" (under {MIN_PUBLISHED_SECONDS} s: for comparisons only)"
        if len(blocking_labels) == len(rows):
            return f"{text}, no busy polling"
        exceptions = f" except in: {'; '.join(blocking_labels)}" if blocking_labels else ""
        return f"{text}, busy polling{exceptions}"

    def format_text(self) -> str:
        if not self.list_measured_rows():
            return f"--rows matches none of: {'; '.join(self.rows)}"
        metrics = [
            metric
            for metric in (*self.metrics, *COST_COLUMNS)
            if any(row.has_metric(metric) for row in self.rows.values())
        ]
        headings = [COLUMNS[metric].heading for metric in metrics]
        cells = [
            ["", headings[0], "worst", "ratio", *headings[1:]],
            *(self._format_row(row, metrics) for row in self.list_measured_rows()),
        ]
        widths = [max(map(len, column)) for column in zip(*cells)]
        lines = [
            "  ".join([label.ljust(widths[0]), *map(str.rjust, values, widths[1:])])
            for label, *values in cells
        ]
        lines.append(self._format_method())
        lines += [
            f"{VERDICTS[target.is_met]:6} {target.description} (measured {target.measured})"
            for target in self.targets
        ]
        lines += [f"note   {note}" for note in self.notes]
        return "\n".join([self.title, *(f"  {line}" for line in lines)])
