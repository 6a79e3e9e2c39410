"""What scenarios use to measure: alternating runs of configurations, of peers and of other builds."""

import logging
import re
import sys
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace

from . import area
from .builds import Build
from .configuration import Configuration, Program
from .report import LATENCY_COLUMNS, Metrics, Row, Table, format_number
from .shapes import STANDARD_LOSS
from .slo import WINDOW_MS
from .trial import Environment, Trial

Configurations = Mapping[str, Configuration]
Measurement = Callable[[Configuration], Metrics]
DEFAULT_RUN_COUNT = 3
SHORT_RTO_MIN_MS = 5
# TLS encrypts a chunk before it sends any of it, so large chunks would leave the receiver idle.
TLS_CHUNK_BYTES = 64 << 10
# Peak load, as a share of the SLO area. At the area's own rate, about half of all windows miss the SLO.
PEAK_FRACTION = 0.8


@dataclass
class Benchmark:
    environment: Environment
    # None selects the default of each method.
    run_count: int | None
    includes_peers: bool
    # Calls/s per server thread for the cases that run at one rate. If empty, each case selects its own.
    fixed_rates: Sequence[float]
    other_builds: Sequence[Build]
    row_pattern: re.Pattern[str]

    def get_max_server_threads(self) -> int:
        return len(self.environment.cpus) // 2

    def list_peers(
        self, configuration: Configuration, write_intervals_us: Sequence[int] = (0,)
    ) -> dict[str, Configuration]:
        """Returns the TCP, TLS and gRPC variants of `configuration`, or nothing without --peers."""
        if not self.includes_peers:
            return {}
        tcp = replace(configuration, program=Program.TCP, busy_poll=True)
        if tcp.load_flags.get("bulk_rate"):
            tcp = tcp.with_flags(bulk_separate_sessions=True)
        tls = replace(tcp, is_encrypted=True, tcp_chunk_bytes=tcp.tcp_chunk_bytes or TLS_CHUNK_BYTES)
        peers = {}
        for name, base in (("tcp", tcp), ("tls", tls)):
            for interval_us in write_intervals_us:
                label = f"{name} batch {interval_us}us" if interval_us else name
                variant = peers[label] = base.with_flags(write_interval_us=interval_us)
                if configuration.loss:
                    peers[f"{label} rto_min {SHORT_RTO_MIN_MS}ms"] = replace(
                        variant, tcp_rto_min_ms=SHORT_RTO_MIN_MS
                    )
        if (self.environment.build.bin_directory / Program.GRPC.value).exists():
            peers["grpc"] = replace(configuration, program=Program.GRPC, busy_poll=True)
        return peers

    def list_systems(
        self, configuration: Configuration, prefix: str = "", write_intervals_us: Sequence[int] = (0,)
    ) -> dict[str, Configuration]:
        """Returns crpc and list_peers, with `prefix` before each label."""
        systems = {"crpc": configuration, **self.list_peers(configuration, write_intervals_us)}
        return {prefix + label: variant for label, variant in systems.items()}

    def list_loss_variants(self, configuration: Configuration) -> dict[str, Configuration]:
        return {
            **self.list_systems(replace(configuration, loss=0)),
            **self.list_systems(replace(configuration, loss=STANDARD_LOSS), "1% loss: "),
        }

    def run_trial(self, configuration: Configuration) -> Metrics:
        return Trial(self.environment, configuration).run_load()

    def plan_rows(self, configurations: Configurations) -> tuple[dict[str, Row], Configurations]:
        """Returns empty rows, with one per other build after each crpc row, and those that --rows selects."""
        rows, selected = {}, {}
        for label, configuration in configurations.items():
            variants = [(Row(label), configuration)]
            if configuration.program is Program.CRPC:
                variants += [
                    (Row(f"{label} @{build.name}", compared_label=label), replace(configuration, build=build))
                    for build in self.other_builds
                    if not configuration.is_replicated or build.has_load_flag("--cluster")
                    if not configuration.load_flags.get("retry") or build.has_load_flag("--retry")
                ]
            for row, variant in variants:
                rows[row.label] = row
                if self.row_pattern.search(label):
                    selected[row.label] = variant
        return rows, selected

    def measure_rows(
        self, configurations: Configurations, measure: Measurement | None = None
    ) -> dict[str, Row]:
        """Runs every row once, then every one again, so that drift affects all rows alike."""
        rows, selected = self.plan_rows(configurations)
        run_count = self.run_count or DEFAULT_RUN_COUNT
        for run_index in range(run_count):
            for label, configuration in selected.items():
                show_progress(f"run {run_index + 1}/{run_count}: {label}")
                rows[label].runs.append(measure(configuration) if measure else self.run_trial(configuration))
        show_progress("")
        return rows

    def measure_throughput(self, title: str, configurations: Configurations) -> Table:
        return Table(title, ["calls_per_second", *LATENCY_COLUMNS], self.measure_rows(configurations))

    def measure_slo(self, title: str, configurations: Configurations) -> Table:
        """Judges whole runs of open loops against their SLO."""
        rows = self.measure_rows(
            {label: variant.with_flags(timeline_ms=WINDOW_MS) for label, variant in configurations.items()}
        )
        metrics = ["p99_us", "p50_us", "p999_us", "failure_fraction", "calls_per_second"]
        metrics += ["slo_window_fraction", "bulk_p99_us", "neighbor_calls_per_second", "neighbor_p99_us"]
        table = Table(title, metrics, rows)
        for label, configuration in configurations.items():
            if configuration.program is Program.CRPC:
                configuration.slo.check_runs(table, label)
        return table

    def measure_areas(self, title: str, configurations: Configurations) -> Table:
        rows, selected = self.plan_rows(configurations)
        rounds = [self._measure_curves(selected) for _ in range(self.run_count or area.ROUND_COUNT)]
        table = Table(title, ["slo_area"], rows)
        for label, configuration in selected.items():
            step = get_rate_step(configuration)
            curves = [curves[label] for curves in rounds]
            conditions = {
                "seconds": self.environment.get_seconds(replace(configuration, seconds=area.TRIAL_SECONDS)),
                "busy_poll": self.environment.uses_busy_poll(configuration),
            }
            rows[label].runs = [
                {"slo_area": area.compute_area(curve, step), **conditions} for curve in curves
            ]
            table.notes.append(f"{label}: {area.format_mean_curve(curves, step)}")
        return table

    def select_peak_rates(self, configuration: Configuration) -> Sequence[float]:
        """Returns --rate, or else the peak load per server thread from one round of the area method."""
        if self.fixed_rates:
            return self.fixed_rates
        curve = self._measure_curves({"peak load": configuration})["peak load"]
        rate = round(PEAK_FRACTION * area.compute_area(curve, area.RATE_STEP), -4)
        return [max(rate, area.get_rate(0, area.RATE_STEP))]

    def _measure_curves(self, configurations: Configurations) -> dict[str, area.Curve]:
        def measure_share(label: str, index: int) -> float:
            configuration = replace(configurations[label], seconds=area.TRIAL_SECONDS)
            rate = area.get_rate(index, get_rate_step(configuration))
            show_progress(f"{label}: {format_number(rate)} calls/s")
            metrics = self.run_trial(configuration.with_rate(rate).with_flags(timeline_ms=WINDOW_MS))
            show_progress("")
            return metrics["slo_window_fraction"]

        return area.measure_curves(configurations, measure_share)


class Sweep:
    """Rows that are points of a plot."""

    def __init__(self) -> None:
        self._configurations: dict[str, Configuration] = {}
        self._points: dict[str, tuple[str, float]] = {}

    def add_point(self, series: str, parameter: float, text: str, configuration: Configuration) -> None:
        self._configurations[f"{series} {text}"] = configuration
        self._points[f"{series} {text}"] = (series, parameter)

    def measure_rows(self, benchmark: Benchmark, measure: Measurement | None = None) -> dict[str, Row]:
        rows = benchmark.measure_rows(self._configurations, measure)
        for row in rows.values():
            label = row.compared_label or row.label
            series, row.parameter = self._points[label]
            row.series = series + row.label.removeprefix(label)
        return rows


def get_rate_step(configuration: Configuration) -> float:
    return area.RATE_STEP * configuration.server_threads * configuration.server_count


def show_progress(text: str) -> None:
    if logging.getLogger().isEnabledFor(logging.DEBUG):
        logging.debug("%s", text)
    elif sys.stderr.isatty():
        print(f"\r\x1b[K{text}", end="", file=sys.stderr, flush=True)
