"""5,000 endpoints with one call in flight each, so that nothing can be batched."""

from dataclasses import replace

from ..benchmark import Benchmark
from ..configuration import Program
from ..report import Table
from ..shapes import SPARSE


def measure_sparse(benchmark: Benchmark) -> Table:
    table = benchmark.measure_throughput(
        "5,000 endpoints, one call per datagram, one server core",
        {**benchmark.list_loss_variants(SPARSE), "echo": replace(SPARSE, program=Program.ECHO)},
    )
    table.check_ratio("1% loss: crpc", "echo", 0.9)
    table.check_against_best("crpc", "tcp", 1.5)
    return table


CASES = {"5000x1": measure_sparse}
