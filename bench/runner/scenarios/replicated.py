"""`fleet` with each update confirmed only after a backup has it."""

from dataclasses import replace

from ..benchmark import Benchmark
from ..report import Table, format_number
from ..shapes import FLEET
from ..slo import Slo

REPLICATED = replace(FLEET, has_backup=True, slo=Slo(p99_us=2 * Slo.p99_us, p999_us=2 * Slo.p999_us))


def measure_area(benchmark: Benchmark) -> Table:
    table = benchmark.measure_areas(
        "capacity within the SLO, whose latency limits double with a backup",
        {"no backup": FLEET, "replicated": REPLICATED},
    )
    table.check_ratio("replicated", "no backup", 0.6)
    return table


def measure_slo(benchmark: Benchmark) -> Table:
    rates = benchmark.select_peak_rates(REPLICATED)
    return benchmark.measure_slo(
        "whole runs at p99 2 ms and p99.9 6 ms",
        {f"{format_number(rate)}/s": REPLICATED.with_rate(rate) for rate in rates},
    )


CASES = {"area": measure_area, "slo": measure_slo}
