"""Throughput on a path without a bottleneck, against the round-trip time."""

from dataclasses import replace
from functools import partial

from ..benchmark import Benchmark
from ..configuration import Configuration
from ..report import Table
from ..shapes import SHALLOW, make_bulk_stream

# Loopback's own round trip is about 10 us.
BASE_RTTS_US = (10, 100, 1000, 5000)


def measure_throughput(configuration: Configuration, metric: str, benchmark: Benchmark) -> Table:
    configurations = {
        f"RTT {rtt_us}us": replace(configuration, one_way_delay_us=(rtt_us - BASE_RTTS_US[0]) / 2)
        for rtt_us in BASE_RTTS_US
    }
    return Table("throughput against the round-trip time", [metric], benchmark.measure_rows(configurations))


CASES = {
    "4x256": partial(measure_throughput, SHALLOW.with_flags(depth=256), "calls_per_second"),
    "bulk": partial(measure_throughput, make_bulk_stream("request", 1 << 20), "bulk_bits_per_second"),
}
