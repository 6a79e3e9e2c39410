"""Large messages on one connection, with one core at each end."""

from dataclasses import replace
from functools import partial

from ..benchmark import Benchmark
from ..configuration import Configuration, Program
from ..report import Table
from ..shapes import DIRECTIONS, SMALLEST_CHUNK_BYTES, make_bulk_stream
from ..slo import LARGEST_CHUNK_BYTES

MESSAGE_BYTES = {"64 KB": SMALLEST_CHUNK_BYTES, "512 KB": 512 << 10, "4 MB": LARGEST_CHUNK_BYTES}
# GSO batches of 44 datagrams, the most that one send takes. The echo carries its rate in both directions.
ECHO = replace(make_bulk_stream("request", 44 * 1472), program=Program.ECHO).with_flags(bulk_depth=4)


def measure_bulk(direction: str, benchmark: Benchmark) -> Table:
    configurations: dict[str, Configuration] = {}
    for size, message_bytes in MESSAGE_BYTES.items():
        variants = benchmark.list_loss_variants(make_bulk_stream(direction, message_bytes))
        configurations.update({f"{size}: {label}": variant for label, variant in variants.items()})
    table = Table(
        f"back-to-back {direction}s",
        ["bulk_bits_per_second", "bulk_p99_us"],
        benchmark.measure_rows({**configurations, "64 KB: echo": ECHO}),
    )
    for size in MESSAGE_BYTES:
        table.check_no_regression(f"{size}: crpc")
        table.check_no_regression(f"{size}: 1% loss: crpc")
    return table


CASES = {f"{direction}s": partial(measure_bulk, direction) for direction in DIRECTIONS}
