"""Small calls beside back-to-back 4 MB messages on the same connection."""

from dataclasses import replace
from functools import partial

from ..benchmark import Benchmark
from ..configuration import Configuration
from ..report import Table
from ..shapes import DIRECTIONS, STANDARD_LOSS, make_bulk_stream
from ..slo import LARGEST_CHUNK_BYTES

SMALL_CALLS = Configuration(
    {"endpoints": 1, "rate": 20_000, "request_bytes": "32-512", "response_bytes": "32-512"},
    tcp_chunk_bytes=64 << 10,
)


def measure_isolation(direction: str, loss: float, benchmark: Benchmark) -> Table:
    small = replace(SMALL_CALLS, loss=loss)
    bulk = replace(make_bulk_stream(direction, LARGEST_CHUNK_BYTES), loss=loss)
    mixed = small.with_flags(**bulk.load_flags)
    separate = benchmark.list_systems(mixed.with_flags(bulk_separate_sessions=True), "other session: ")
    # gRPC has no sessions: each call is a stream of its own.
    separate.pop("other session: grpc", None)
    rows = benchmark.measure_rows(
        {
            "small only": small,
            "bulk only": bulk,
            **benchmark.list_systems(mixed, "same session: "),
            **separate,
        }
    )
    table = Table(
        f"20,000 small calls/s beside 4 MB {direction}s, {loss:.0%} loss",
        ["p99_us", "p50_us", "p999_us", "failure_fraction", "bulk_bits_per_second"],
        rows,
    )
    for label in ("same session: crpc", "other session: crpc"):
        if loss:
            table.check_metric(label, "p99_us", 1000)
        else:
            table.check_increase(label, "small only", "p99_us", 100)
        table.check_ratio(label, "bulk only", 0.5, "bulk_bits_per_second")
    return table


CASES = {
    f"{direction}s{suffix}": partial(measure_isolation, direction, loss)
    for direction in DIRECTIONS
    for suffix, loss in (("", 0), ("-loss", STANDARD_LOSS))
}
