"""Saturated throughput against random loss."""

from dataclasses import replace
from functools import partial

from ..benchmark import Benchmark, Sweep
from ..report import RATIO_COLUMN, Table, compute_ratio
from ..shapes import DENSE, FLEET, ONE_CALL, SHALLOW, SPARSE, STANDARD_LOSS, saturate_load

SHAPES = {"1x1": ONE_CALL, "4x32": SHALLOW, "dense": DENSE, "sparse": SPARSE, "fleet": saturate_load(FLEET)}
LOSS_RATES = (0, 0.001, STANDARD_LOSS, 0.05, 0.1, 0.2)
METRICS = ("calls_per_second", "p50_us", "p99_us", "failure_fraction")


def check_promise(table: Table, series: str) -> None:
    """Compares each run at 1% loss with the loss-free run of the same round."""
    runs = zip(table.rows[f"{series} 1%"].runs, table.rows[f"{series} 0%"].runs)
    ratio = min(
        compute_ratio(lossy["calls_per_second"], loss_free["calls_per_second"]) for lossy, loss_free in runs
    )
    table.check_value(f"{series} 1% / {series} 0%: worst run", ratio, 0.8, RATIO_COLUMN)


def measure_sweep(shape: str, benchmark: Benchmark) -> Table:
    sweep = Sweep()
    for series, configuration in benchmark.list_systems(replace(SHAPES[shape], loss=STANDARD_LOSS)).items():
        for loss in LOSS_RATES:
            sweep.add_point(series, loss, f"{loss * 100:g}%", replace(configuration, loss=loss))
    table = Table("closed-loop rate against loss each way", METRICS, sweep.measure_rows(benchmark))
    check_promise(table, "crpc")
    table.check_ratio("crpc 1%", "crpc 0%", 0.95)
    return table


def measure_with_nftables(benchmark: Benchmark) -> Table:
    sweep = Sweep()
    for shape, configuration in SHAPES.items():
        lossy = replace(configuration, loss=STANDARD_LOSS, uses_wire_packets=True)
        for series, variant in benchmark.list_systems(lossy, f"{shape}: ").items():
            for loss in (0, STANDARD_LOSS):
                sweep.add_point(series, loss, f"{loss * 100:g}%", replace(variant, loss=loss))
    table = Table(
        "closed-loop rate with offload off and loss in nftables", METRICS, sweep.measure_rows(benchmark)
    )
    for shape in SHAPES:
        check_promise(table, f"{shape}: crpc")
    return table


CASES = {
    **{shape: partial(measure_sweep, shape) for shape in SHAPES},
    "nftables": partial(measure_with_nftables),
}
