"""The unloaded round trip."""

from dataclasses import replace
from functools import partial

from ..benchmark import Benchmark
from ..configuration import Program
from ..report import LATENCY_COLUMNS, Table
from ..shapes import ONE_CALL, make_bulk_stream

LONG_RTT_US = 2000


def measure_latency(benchmark: Benchmark) -> Table:
    rows = benchmark.measure_rows(
        {**benchmark.list_systems(ONE_CALL), "echo": replace(ONE_CALL, program=Program.ECHO)}
    )
    table = Table("one 32 B call in flight", [*LATENCY_COLUMNS, "calls_per_second"], rows)
    table.check_no_regression("crpc")
    with table.report_only():
        table.check_increase("crpc", "echo", "p50_us", 2)
    return table


def measure_large_call(message_bytes: int, benchmark: Benchmark) -> Table:
    call = make_bulk_stream("request", message_bytes).with_flags(
        bulk_response_bytes=message_bytes, bulk_depth=1
    )
    echo = replace(call, program=Program.ECHO, is_encrypted=True)
    delayed_label = f"RTT {LONG_RTT_US}us: crpc"
    delayed = replace(call, one_way_delay_us=LONG_RTT_US / 2)
    table = Table(
        f"one call in flight, {message_bytes >> 10} KB each way",
        ["bulk_p50_us", "bulk_p99_us"],
        benchmark.measure_rows({**benchmark.list_systems(call), "sealed echo": echo, delayed_label: delayed}),
    )
    table.check_no_regression("crpc")
    with table.report_only():
        table.check_ratio("crpc", "sealed echo", 1.5)
    # A second round trip would take twice LONG_RTT_US.
    table.check_metric(delayed_label, "bulk_p50_us", 1.5 * LONG_RTT_US)
    return table


CASES = {
    "1x1": partial(measure_latency),
    "4k": partial(measure_large_call, 4 << 10),
    "64k": partial(measure_large_call, 64 << 10),
}
