"""`fleet` with each update confirmed only after a backup has it."""

from dataclasses import replace

from ..benchmark import Benchmark
from ..report import Table
from ..shapes import FLEET
from ..slo import Slo


def measure_replicated(benchmark: Benchmark) -> Table:
    replicated = replace(FLEET, has_backup=True, slo=Slo(p99_us=2 * Slo.p99_us, p999_us=2 * Slo.p999_us))
    table = benchmark.measure_slo_rates(
        "highest rate within the SLO, whose latency limits double with a backup",
        {"no backup": FLEET, "replicated": replicated},
    )
    table.check_ratio("replicated", "no backup", 0.5)
    return table


CASES = {"slo": measure_replicated}
