"""Few connections with deep pipelines of 32 B calls."""

from dataclasses import replace

from ..benchmark import Benchmark
from ..report import Table
from ..shapes import DENSE, FLEET, SHALLOW


def measure_deep(benchmark: Benchmark) -> Table:
    large_table = replace(DENSE, account_count=FLEET.account_count)
    table = benchmark.measure_throughput(
        "7 connections x 1,024 calls in flight, one server core",
        {**benchmark.list_systems(DENSE), **benchmark.list_systems(large_table, "10M accounts: ")},
    )
    table.check_no_regression("crpc")
    return table


def measure_shallow(benchmark: Benchmark) -> Table:
    table = benchmark.measure_throughput(
        "4 connections x 32 calls in flight, one server core", benchmark.list_loss_variants(SHALLOW)
    )
    for label in ("crpc", "1% loss: crpc"):
        table.check_no_regression(label)
    return table


CASES = {"7x1024": measure_deep, "4x32": measure_shallow}
