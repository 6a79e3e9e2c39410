"""`fleet` with each update confirmed only after a backup has it."""

from dataclasses import replace

from ..benchmark import Benchmark
from ..report import Table, format_number
from ..shapes import FLEET
from ..slo import Slo
from .server import FULL_SCALE, TARGET_RATE, scale_fleet

REPLICATED = replace(FLEET, has_backup=True, slo=Slo(p99_us=2 * Slo.p99_us, p999_us=2 * Slo.p999_us))
FULL_THREAD_COUNT = 8
MIN_RATE_RATIO = 0.6


def measure_area(benchmark: Benchmark) -> Table:
    table = benchmark.measure_areas(
        "capacity within the SLO, whose latency limits double with a backup",
        {"no backup": FLEET, "replicated": REPLICATED},
    )
    table.check_ratio("replicated", "no backup", MIN_RATE_RATIO)
    return table


def measure_slo(benchmark: Benchmark) -> Table:
    rates = benchmark.select_peak_rates(REPLICATED)
    return benchmark.measure_slo(
        "whole runs at p99 2 ms and p99.9 6 ms",
        {f"{format_number(rate)}/s": REPLICATED.with_rate(rate) for rate in rates},
    )


def measure_full_size(benchmark: Benchmark) -> Table:
    """With too few CPUs, the threads and the load are reduced alike."""
    thread_count = max(1, min(FULL_THREAD_COUNT, benchmark.get_max_server_threads() // 2))
    share = thread_count / FULL_THREAD_COUNT
    rate = MIN_RATE_RATIO * TARGET_RATE * share
    load = replace(scale_fleet(thread_count, FULL_SCALE * share), has_backup=True, slo=REPLICATED.slo)
    return benchmark.measure_slo(
        f"whole runs at p99 2 ms and p99.9 6 ms, on {thread_count} threads of each server",
        {f"{format_number(rate)}/s": load.with_rate(rate)},
    )


CASES = {"area": measure_area, "slo": measure_slo, "full": measure_full_size}
