"""crpc beside the kernel's TCP flows on one 1 Gbit/s bottleneck."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial

from ..benchmark import Benchmark
from ..configuration import Configuration, Program
from ..network import Bottleneck
from ..report import Metrics, Table, compute_ratio
from ..shapes import SPARSE, make_bulk_stream

FLOW_COUNTS = (1, 4, 8)
QUEUE_BYTES = {"100KB": 100_000, "1MB": 1_000_000}
MESSAGE_BYTES = 512 << 10
# The long timeout keeps a slow flow's messages in its rate.
STREAM = make_bulk_stream("request", MESSAGE_BYTES).with_flags(timeout_ms=10_000)
# Calls/s that fill the link with one request per Ethernet frame.
LINK_CALL_RATE = 350_000
MAX_CALL_RATE = 50_000
# Transfers keep progressing if one of them finishes per second.
MIN_BULK_BITS_PER_SECOND = 8 * MESSAGE_BYTES


def make_small_calls(flow_count: int) -> Configuration:
    """Returns an open loop that needs less than an equal share of the link."""
    load = SPARSE.with_flags(endpoints=1, sessions=64)
    return load.with_rate(min(MAX_CALL_RATE, 0.8 * LINK_CALL_RATE / (flow_count + 1)))


def list_loads(algorithm: str, make_load: Callable[[int], Configuration]) -> dict[str, Configuration]:
    return {
        f"{flow_count} flows, queue {queue}": replace(
            make_load(flow_count),
            bottleneck=Bottleneck(queue_bytes=queue_bytes),
            tcp_congestion_control=algorithm,
            neighbor=replace(STREAM, program=Program.TCP, max_client_threads=1).with_flags(
                endpoints=flow_count
            ),
            neighbor_has_server=True,
            warmup_seconds=1,
        )
        for queue, queue_bytes in QUEUE_BYTES.items()
        for flow_count in FLOW_COUNTS
    }


def measure_small_calls(algorithm: str, benchmark: Benchmark) -> Table:
    def run_load(configuration: Configuration) -> Metrics:
        metrics = benchmark.run_trial(configuration)
        return {**metrics, "served_fraction": metrics["calls_per_second"] / metrics["offered_rate"]}

    loads = list_loads(algorithm, make_small_calls)
    table = Table(
        f"small calls of one connection beside {algorithm} flows",
        ["served_fraction", "offered_rate", "failure_fraction", "p99_us", "neighbor_bulk_bits_per_second"],
        benchmark.measure_rows(loads, run_load),
    )
    for label in loads:
        table.check_metric(label, "served_fraction", 0.98)
        table.check_metric(label, "failure_fraction", 0)
    return table


def measure_bulk(algorithm: str, benchmark: Benchmark) -> Table:
    def run_load(configuration: Configuration) -> Metrics:
        assert configuration.neighbor
        metrics = benchmark.run_trial(configuration)
        flow_count = int(configuration.neighbor.load_flags["endpoints"] or 1)
        flow_rate = metrics["neighbor_bulk_bits_per_second"] / flow_count
        return {**metrics, "flow_rate_ratio": compute_ratio(metrics["bulk_bits_per_second"], flow_rate)}

    loads = list_loads(algorithm, lambda _: STREAM)
    table = Table(
        f"512 KB requests of one connection beside {algorithm} flows",
        ["flow_rate_ratio", "bulk_bits_per_second", "neighbor_bulk_bits_per_second", "queue_drop_fraction"],
        benchmark.measure_rows(loads, run_load),
    )
    for label in loads:
        table.check_metric(label, "timeout_count", 0)
        table.check_metric(label, "bulk_bits_per_second", MIN_BULK_BITS_PER_SECOND)
    return table


CASES = {
    f"{name}-{algorithm}": partial(measure, algorithm)
    for name, measure in (("small", measure_small_calls), ("bulk", measure_bulk))
    for algorithm in ("cubic", "bbr")
}
