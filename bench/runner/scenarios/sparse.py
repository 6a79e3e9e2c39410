"""5,000 endpoints with one call in flight each, so that nothing can be batched."""

from dataclasses import replace

from ..benchmark import Benchmark
from ..configuration import Program
from ..report import Table, format_number
from ..shapes import SPARSE, STANDARD_LOSS

ECHO = replace(SPARSE, program=Program.ECHO)
ECHO_RATE_FRACTION = 0.85


def measure_sparse(benchmark: Benchmark) -> Table:
    table = benchmark.measure_throughput(
        "5,000 endpoints, one call per datagram, one server core",
        {**benchmark.list_loss_variants(SPARSE), "echo": ECHO},
    )
    table.check_no_regression("1% loss: crpc")
    with table.report_only():
        table.check_ratio("1% loss: crpc", "echo", ECHO_RATE_FRACTION)
    return table


def measure_slo(benchmark: Benchmark) -> Table:
    rates = benchmark.fixed_rates or [
        benchmark.run_trial(replace(ECHO, seconds=1))["calls_per_second"] * ECHO_RATE_FRACTION / 2
    ]
    return benchmark.measure_slo(
        "5,000 endpoints at 1% loss; by default at 42% of the saturated echo's rate",
        {f"{format_number(rate)}/s": replace(SPARSE, loss=STANDARD_LOSS).with_rate(rate) for rate in rates},
    )


CASES = {"saturated": measure_sparse, "slo": measure_slo}
