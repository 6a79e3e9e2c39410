"""What congestion control costs on a path without a bottleneck."""

from dataclasses import replace
from functools import partial

from ..benchmark import Benchmark
from ..configuration import Configuration
from ..report import Table
from ..shapes import SHALLOW, make_bulk_stream

# Loopback's own round trip is about 10 us.
BASE_RTTS_US = (10, 100, 1000, 5000)


def measure_cost(configuration: Configuration, metric: str, benchmark: Benchmark) -> Table:
    configurations = {
        f"RTT {rtt_us}us: {name}": replace(
            configuration, congestion_control=control, one_way_delay_us=(rtt_us - BASE_RTTS_US[0]) / 2
        )
        for rtt_us in BASE_RTTS_US
        for name, control in (("none", "none"), ("default", None))
    }
    table = Table(
        "the default congestion control against none", [metric], benchmark.measure_rows(configurations)
    )
    for rtt_us in BASE_RTTS_US:
        table.check_ratio(f"RTT {rtt_us}us: default", f"RTT {rtt_us}us: none", 0.9)
    return table


CASES = {
    "4x256": partial(measure_cost, SHALLOW.with_flags(depth=256), "calls_per_second"),
    "bulk": partial(measure_cost, make_bulk_stream("request", 1 << 20), "bulk_bits_per_second"),
}
