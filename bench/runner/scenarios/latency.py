"""The unloaded round trip."""

from dataclasses import replace

from ..benchmark import Benchmark
from ..configuration import Program
from ..report import LATENCY_COLUMNS, Table
from ..shapes import ONE_CALL


def measure_latency(benchmark: Benchmark) -> Table:
    rows = benchmark.measure_rows(
        {**benchmark.list_systems(ONE_CALL), "echo": replace(ONE_CALL, program=Program.ECHO)}
    )
    table = Table("one 32 B call in flight", [*LATENCY_COLUMNS, "calls_per_second"], rows)
    table.check_increase("crpc", "echo", "p50_us", 2)
    return table


CASES = {"1x1": measure_latency}
