"""What scenarios use to measure: alternating runs of fixed configurations and of rate searches."""

import logging
import sys
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial

from .configuration import Configuration, Program
from .processes import BenchmarkError
from .report import LATENCY_COLUMNS, Metrics, Row, Table
from .shapes import STANDARD_LOSS, saturate_load
from .slo import COARSE_STEP, FINE_STEP, find_highest_rate
from .trial import Environment, Trial

Configurations = Mapping[str, Configuration]
# Shares of the closed-loop rate at which the first search starts and below which a search gives up.
START_RATE_FRACTION = 0.5
MINIMUM_RATE_FRACTION = 0.015
SHORT_RTO_MIN_MS = 5


@dataclass
class Benchmark:
    environment: Environment
    run_count: int
    includes_peers: bool
    # Replaces every rate search with one trial at this rate per server thread.
    fixed_rate: float | None

    def get_max_server_threads(self) -> int:
        return len(self.environment.cpus) // 2

    def list_peers(
        self, configuration: Configuration, write_intervals_us: Sequence[int] = (0,)
    ) -> dict[str, Configuration]:
        """Returns the TCP and gRPC variants of `configuration`, or nothing without --peers."""
        if not self.includes_peers:
            return {}
        tcp = replace(configuration, program=Program.TCP)
        if tcp.load_flags.get("bulk_rate"):
            tcp = tcp.with_flags(bulk_separate_sessions=True)
        peers = {}
        for interval_us in write_intervals_us:
            label = f"tcp batch {interval_us}us" if interval_us else "tcp"
            variant = peers[label] = tcp.with_flags(write_interval_us=interval_us)
            if configuration.loss:
                peers[f"{label} rto_min {SHORT_RTO_MIN_MS}ms"] = replace(
                    variant, tcp_rto_min_ms=SHORT_RTO_MIN_MS
                )
        if (self.environment.bin_directory / Program.GRPC.value).exists():
            peers["grpc"] = replace(configuration, program=Program.GRPC)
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

    def run_alternately(self, measurements: Mapping[str, Callable[[], Metrics]]) -> dict[str, Row]:
        """Runs every measurement once, then every one again, so that drift affects all rows alike."""
        rows = {label: Row(label) for label in measurements}
        for run_index in range(self.run_count):
            for label, measure in measurements.items():
                show_progress(f"run {run_index + 1}/{self.run_count}: {label}")
                rows[label].runs.append(measure())
        show_progress("")
        return rows

    def measure_rows(self, configurations: Configurations) -> dict[str, Row]:
        return self.run_alternately(
            {label: partial(self.run_trial, configuration) for label, configuration in configurations.items()}
        )

    def measure_throughput(self, title: str, configurations: Configurations) -> Table:
        return Table(title, ["calls_per_second", *LATENCY_COLUMNS], self.measure_rows(configurations))

    def measure_slo_rates(self, title: str, configurations: Configurations) -> Table:
        """Searches each configuration's highest rate within its SLO. The echo runs saturated instead."""
        rows = self.run_alternately(
            {
                label: RateSearch(self, configuration).run_search
                for label, configuration in configurations.items()
            }
        )
        table = Table(title, ["slo_rate", "calls_per_second", *LATENCY_COLUMNS, "bulk_p99_us"], rows)
        if any(row.get_worst("slo_rate") == 0 for row in rows.values()):
            table.notes.append(
                "a run in which no rate held the SLO counts as 0 and shows its lowest-p99 trial"
            )
        return table


class Sweep:
    """Rows that are points of a plot."""

    def __init__(self) -> None:
        self._configurations: dict[str, Configuration] = {}
        self._points: list[tuple[str, float]] = []

    def add_point(self, series: str, parameter: float, text: str, configuration: Configuration) -> None:
        self._configurations[f"{series} {text}"] = configuration
        self._points.append((series, parameter))

    def measure_rows(self, benchmark: Benchmark) -> dict[str, Row]:
        rows = benchmark.measure_rows(self._configurations)
        for row, point in zip(rows.values(), self._points):
            row.series, row.parameter = point
        return rows


class RateSearch:
    """Repeated searches of one configuration. Each one starts near the result of the previous one."""

    def __init__(self, benchmark: Benchmark, configuration: Configuration) -> None:
        self._benchmark = benchmark
        self._configuration = configuration
        self._slo = configuration.slo
        self._saturated_rate = 0.0
        self._previous_rate = 0.0

    def run_search(self) -> Metrics:
        if self._configuration.program is Program.ECHO:
            metrics = self._benchmark.run_trial(self._configuration)
            return {**metrics, "slo_rate": metrics["calls_per_second"]}
        if self._benchmark.fixed_rate:
            metrics = self.run_at_rate(self._benchmark.fixed_rate * self._configuration.server_threads)
            return {**metrics, "slo_rate": metrics["offered_rate"] if self._slo.is_held(metrics) else 0}
        saturated_rate = self.measure_saturated_rate()
        metrics = find_highest_rate(
            self.run_at_rate,
            self._slo,
            self._previous_rate * FINE_STEP or saturated_rate * START_RATE_FRACTION,
            saturated_rate * MINIMUM_RATE_FRACTION,
            FINE_STEP if self._previous_rate else COARSE_STEP,
        )
        self._previous_rate = metrics["slo_rate"]
        return metrics

    def measure_saturated_rate(self) -> float:
        """Returns the closed-loop rate, which is measured once."""
        if not self._saturated_rate:
            metrics = self._benchmark.run_trial(saturate_load(self._configuration))
            self._saturated_rate = metrics["calls_per_second"]
        if not self._saturated_rate:
            raise BenchmarkError(f"no call of {self._configuration.program.value} succeeded in a closed loop")
        return self._saturated_rate

    def run_at_rate(self, rate: float) -> Metrics:
        return self._benchmark.run_trial(self._configuration.with_rate(rate))


def show_progress(text: str) -> None:
    if logging.getLogger().isEnabledFor(logging.DEBUG):
        logging.debug("%s", text)
    elif sys.stderr.isatty():
        print(f"\r\x1b[K{text}", end="", file=sys.stderr, flush=True)
