"""Runs crpc-bench-closed-loop: one Client and one Server with default options."""

from collections.abc import Mapping

from .benchmark import Benchmark
from .configuration import Configuration, Flags, format_flags
from .processes import format_cpus
from .report import Metrics, Table
from .trial import run_program

SECONDS = 2


def measure_closed_loops(benchmark: Benchmark, title: str, loads: Mapping[str, Flags]) -> Table:
    environment = benchmark.environment

    def run_loop(configuration: Configuration) -> Metrics:
        flags = format_flags({**configuration.load_flags, "cpus": format_cpus(environment.cpus)})
        environment.network.configure_link(configuration.get_link())
        metrics = run_program(environment, configuration, ["crpc-bench-closed-loop", *flags])
        return {**metrics, "error_count": metrics["errors"]}

    configurations = {label: Configuration(flags, seconds=SECONDS) for label, flags in loads.items()}
    return Table(title, ["calls_per_second", "error_count"], benchmark.measure_rows(configurations, run_loop))
