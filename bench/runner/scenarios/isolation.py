"""Small calls beside back-to-back 4 MB messages, on loopback and through a bottleneck."""

import itertools
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import partial

from ..benchmark import Benchmark
from ..configuration import Configuration
from ..network import Bottleneck
from ..report import Metrics, Table, format_number
from ..shapes import DIRECTIONS, SHORT_SECONDS, STANDARD_LOSS, compute_link_capacity, make_bulk_stream
from ..slo import LARGEST_CHUNK_BYTES

SMALL_CALLS = Configuration(
    {"endpoints": 1, "rate": 20_000, "request_bytes": "32-512", "response_bytes": "32-512"},
    tcp_chunk_bytes=64 << 10,
)
LIGHT_CALLS = replace(SMALL_CALLS.with_rate(2000), loss=STANDARD_LOSS, max_client_threads=2)
MANY_CALLERS_RATE = 20_000
CALLER_COUNTS = (4, 40, 600)
# A light call in a frame of its own.
LIGHT_CALL_BYTES = 390
LINK_RATES = {"1g": 1e9, "10g": 10e9}
QUEUE_BYTES = (64_000, 500_000, 4_000_000)
SENDER_COUNTS = (1, 8, 32)
MAX_LINK_INCREASE_US = 500
MAX_LOOPBACK_INCREASE_US = 200
MIN_SPARE_RATE_FRACTION = 0.7
METRICS = ("p99_us", "p50_us", "p999_us", "failure_fraction", "bulk_bits_per_second")


def measure_one_connection(direction: str, loss: float, benchmark: Benchmark) -> Table:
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
    table = Table(f"20,000 small calls/s beside 4 MB {direction}s, {loss:.0%} loss", METRICS, rows)
    for label in ("same session: crpc", "other session: crpc"):
        table.check_increase(label, "small only", "p99_us", MAX_LOOPBACK_INCREASE_US)
        table.check_ratio(label, "bulk only", MIN_SPARE_RATE_FRACTION, "bulk_bits_per_second")
    return table


@dataclass(frozen=True)
class Shape:
    direction: str
    sender_count: int
    # The small calls use the senders' connections, or else one of another process.
    shares_connections: bool
    # Zero selects loopback without a bottleneck.
    bits_per_second: float = 0
    queue_bytes: int = 0
    # The connections of another process, which make MANY_CALLERS_RATE small calls/s if there are several.
    caller_count: int = 1

    def get_path(self) -> str:
        link = f"{format_number(self.bits_per_second)}bit/s" if self.bits_per_second else "loopback"
        callers = f", callers={self.caller_count}" if self.caller_count > 1 else ""
        return f"{self.direction}s, {link}{callers}"

    def get_label(self) -> str:
        queue = f"queue {format_number(self.queue_bytes)}B, " if self.queue_bytes else ""
        connections = "own" if self.shares_connections else "other"
        return f"{self.get_path()}: {queue}senders={self.sender_count}, {connections} connection"

    def make_small_calls(self) -> Configuration:
        calls = LIGHT_CALLS
        if self.caller_count > 1:
            calls = calls.with_rate(MANY_CALLERS_RATE).with_flags(endpoints=self.caller_count)
        if not self.bits_per_second:
            return calls
        link = Bottleneck.for_messages(self.direction, self.bits_per_second, self.queue_bytes)
        return replace(calls, bottleneck=link)

    def make_transfers(self) -> Configuration:
        stream = make_bulk_stream(self.direction, LARGEST_CHUNK_BYTES)
        stream = stream.with_flags(endpoints=self.sender_count, bulk_depth=1, timeout_ms=10_000)
        return replace(self.make_small_calls(), load_flags=stream.load_flags)

    def make_load(self) -> Configuration:
        small, transfers = self.make_small_calls(), self.make_transfers()
        load = replace(small, neighbor=transfers)
        if self.shares_connections:
            senders = replace(small, load_flags={**LIGHT_CALLS.load_flags, **transfers.load_flags})
            load = replace(small, neighbor=senders) if self.caller_count > 1 else senders
        if not self.bits_per_second:
            return load
        # The rate counts whole messages, so each sender must finish several.
        round_seconds = self.sender_count * LARGEST_CHUNK_BYTES / compute_link_capacity(self.bits_per_second)
        return replace(
            load,
            # One thread shows whether the transfers leave it to many callers.
            server_threads=1 if self.caller_count > 1 else min(4, self.sender_count),
            warmup_seconds=max(1, 1.5 * round_seconds),
            minimum_seconds=4 * round_seconds,
        )


def run_beside_transfers(benchmark: Benchmark, configuration: Configuration) -> Metrics:
    metrics = benchmark.run_trial(configuration)
    if configuration.neighbor:
        metrics["bulk_bits_per_second"] = metrics["neighbor_bulk_bits_per_second"]
        if configuration.neighbor.load_flags.get("rate"):
            for name in ("p99_us", "failure_fraction"):
                metrics[name] = max(metrics[name], metrics[f"neighbor_{name}"])
    if configuration.bottleneck and "bulk_bits_per_second" in metrics:
        small_rate = LIGHT_CALL_BYTES * float(configuration.load_flags.get("rate") or 0)
        spare_rate = compute_link_capacity(configuration.bottleneck.bits_per_second) - small_rate
        metrics["spare_rate_fraction"] = metrics["bulk_bits_per_second"] / 8 / spare_rate
    return metrics


def measure_shapes(shapes: Sequence[Shape], seconds: float, benchmark: Benchmark) -> Table:
    loads = {}
    for shape in shapes:
        loads[f"{shape.get_path()}: small only"] = shape.make_small_calls()
        if not shape.bits_per_second:
            loads[f"{shape.get_path()}: senders={shape.sender_count}, bulk only"] = shape.make_transfers()
        loads[shape.get_label()] = shape.make_load()
    rows = benchmark.measure_rows(
        {label: replace(load, seconds=seconds) for label, load in loads.items()},
        partial(run_beside_transfers, benchmark),
    )
    metrics = [*METRICS, "spare_rate_fraction", "queue_drop_fraction"]
    title = "2,000 small calls/s, or 20,000 of many callers, beside 4 MB messages, 1% loss"
    table = Table(title, metrics, rows)
    for shape in shapes:
        label, path = shape.get_label(), shape.get_path()
        limit_us = MAX_LINK_INCREASE_US if shape.bits_per_second else MAX_LOOPBACK_INCREASE_US
        table.check_increase(label, f"{path}: small only", "p99_us", limit_us)
        table.check_metric(label, "failure_fraction", 0)
        if shape.bits_per_second:
            table.check_metric(label, "spare_rate_fraction", MIN_SPARE_RATE_FRACTION)
        else:
            reference = f"{path}: senders={shape.sender_count}, bulk only"
            table.check_ratio(label, reference, MIN_SPARE_RATE_FRACTION, "bulk_bits_per_second")
    return table


def list_shapes(direction: str, bits_per_second: float) -> list[Shape]:
    return [
        Shape(direction, sender_count, shares_connections, bits_per_second, queue_bytes)
        for queue_bytes, sender_count, shares_connections in itertools.product(
            QUEUE_BYTES if bits_per_second else [0], SENDER_COUNTS, (False, True)
        )
    ]


def list_caller_shapes(direction: str, bits_per_second: float) -> list[Shape]:
    queue_sizes = (QUEUE_BYTES[0], QUEUE_BYTES[-1]) if bits_per_second else (0,)
    return [
        Shape(direction, sender_count, shares_connections, bits_per_second, queue_bytes, caller_count)
        for caller_count, queue_bytes, (sender_count, shares_connections) in itertools.product(
            CALLER_COUNTS, queue_sizes, ((1, False), (3, False), (8, True), (32, False))
        )
    ]


SHORT_SHAPES = (
    Shape("request", 1, False, 1e9, 4_000_000),
    Shape("request", 8, True, 1e9, 4_000_000),
    Shape("response", 8, False, 1e9, 500_000),
    Shape("response", 3, False, 2e9, 4_000_000, caller_count=100),
    Shape("request", 8, True, 2e9, 4_000_000, caller_count=600),
)

CASES = {
    **{
        f"{direction}s{suffix}": partial(measure_one_connection, direction, loss)
        for direction in DIRECTIONS
        for suffix, loss in (("", 0), ("-loss", STANDARD_LOSS))
    },
    **{
        f"{direction}s-{link}{suffix}": partial(
            measure_shapes, select_shapes(direction, rate), Configuration.seconds
        )
        for suffix, select_shapes in (("", list_shapes), ("-callers", list_caller_shapes))
        for direction in DIRECTIONS
        for link, rate in {"loopback": 0.0, **LINK_RATES}.items()
    },
    "short": partial(measure_shapes, SHORT_SHAPES, SHORT_SECONDS),
}
