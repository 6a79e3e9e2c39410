"""The cost of encryption."""

from dataclasses import replace

from ..benchmark import Benchmark, Configurations
from ..configuration import Configuration
from ..report import Table
from ..shapes import DENSE, FLEET, make_bulk_stream
from ..slo import LARGEST_CHUNK_BYTES


def list_variants(configuration: Configuration) -> Configurations:
    return {
        "insecure": replace(configuration, is_encrypted=False),
        "encrypted": replace(configuration, is_encrypted=True),
    }


def check_cost(table: Table, max_cost: float) -> Table:
    table.check_ratio("encrypted", "insecure", 1 - max_cost)
    return table


def measure_fleet(benchmark: Benchmark) -> Table:
    return check_cost(benchmark.measure_areas("capacity within the SLO", list_variants(FLEET)), 0.05)


def measure_dense(benchmark: Benchmark) -> Table:
    return check_cost(benchmark.measure_throughput("7 x 1,024 calls in flight", list_variants(DENSE)), 0.25)


def measure_bulk(benchmark: Benchmark) -> Table:
    rows = benchmark.measure_rows(list_variants(make_bulk_stream("request", LARGEST_CHUNK_BYTES)))
    return check_cost(Table("4 MB requests", ["bulk_bits_per_second"], rows), 0.25)


CASES = {"fleet": measure_fleet, "dense": measure_dense, "bulk": measure_bulk}
