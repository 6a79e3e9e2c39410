"""More load than a server, or a client's thread, can take."""

import itertools
from collections.abc import Sequence
from dataclasses import replace
from functools import partial

from ..benchmark import Benchmark
from ..configuration import Configuration, Flags
from ..network import Bottleneck
from ..processes import BenchmarkError
from ..report import LATENCY_COLUMNS, Table, format_number
from ..shapes import DIRECTIONS, FLEET, SHORT_SECONDS, STANDARD_LOSS, make_bulk_stream, saturate_load
from ..slo import REPLICATION_BYTES_PER_SECOND, Slo
from ..trial import Trial
from . import gateway

BASE = Configuration(
    {"endpoints": 10, "depth": 8, "request_bytes": "32-512", "response_bytes": "32-512"},
    loss=STANDARD_LOSS,
    seconds=30,
    idle_seconds=2,
)
# The handlers lower the capacity, so that a few client cores can offer 10 times it.
INLINE = BASE.with_flags(handler_us=40, timeout_ms=100)
HANDLERS = {
    "inline": ("a 40 us inline handler, 100 ms timeout", INLINE),
    "replicated": (
        "a 40 us handler that awaits its commit, 100 ms timeout",
        replace(INLINE, is_replicated=True, server_threads=2),
    ),
    "workers": (
        "a 10 ms handler on the worker pool, 1 s timeout",
        BASE.with_flags(slow_fraction=1, slow_handler_us=10_000),
    ),
}
OVERLOAD = FLEET.with_flags(handler_us=10, timeout_ms=100)
OVERLOAD_FACTORS = (1.1, 2, 10)
CLIENT_COUNTS = (10, 200, 2000)
TIMEOUTS_MS = (3, 20, 100, 1000)
# Up to this multiple of the capacity, no call may fail.
MAX_FEASIBLE_FACTOR = 0.9
MIN_GOODPUT_FRACTION = 0.8
# Multiples of the capacity and numbers of clients. A third element replaces the timeout in ms.
Load = tuple[float, int, int | None]
LOADS: Sequence[Load] = list(itertools.product((0.7, *OVERLOAD_FACTORS), CLIENT_COUNTS, [None]))
TIMEOUT_LOADS: Sequence[Load] = list(itertools.product((0.7, 0.85, 2.3, 10), CLIENT_COUNTS, TIMEOUTS_MS))
SHORT_LOADS: Sequence[Load] = ((0.72, 400, 100), (2.3, 200, 3), (2.3, 200, 100), (5, 10, 20))
FAST_HANDLER = replace(BASE, seconds=10).with_flags(handler_us=10)
SHORT_FAST_HANDLER = replace(FAST_HANDLER, seconds=SHORT_SECONDS, idle_seconds=0)
CLIENT_RATES = (250e3, 500e3, 1e6, 2e6, 4e6)
RETRYING_RATES = (500e3, 700e3, 900e3, 1.2e6, 2e6, 5e6)
ONE_RETRYING_SESSION: Flags = {
    "servers": 1,
    "sessions": 1,
    "server_threads": 1,
    "retrying": True,
    "timeout_ms": 100,
}
# The load of a server that is not overloaded, as a share of its capacity.
NORMAL_LOAD = 0.3
# The default of Limits::max_server_memory_bytes, and what may stay resident after the load.
MEMORY_LIMITS = {"server_rss_growth_bytes": 512 << 20, "server_rss_retained_bytes": 64 << 20}


def measure_capacity(benchmark: Benchmark, closed_loop: Configuration) -> float:
    environment = replace(benchmark.environment, seconds=1)
    rate = Trial(environment, replace(closed_loop, idle_seconds=0)).run_load()["calls_per_second"]
    if not rate:
        raise BenchmarkError("no call succeeded in the closed loop that measures the capacity")
    return rate


def check_overloaded_row(table: Table, label: str) -> None:
    table.check_ratio(label, "peak", MIN_GOODPUT_FRACTION)
    for metric, limit in MEMORY_LIMITS.items():
        table.check_metric(label, metric, limit)


def measure_goodput(
    description: str, closed_loop: Configuration, shapes: Sequence[Load], benchmark: Benchmark
) -> Table:
    capacity = measure_capacity(benchmark, closed_loop)
    closed_loop = closed_loop.with_flags(timeline_ms=250)
    loads, factors = {}, {}
    for factor, client_count, timeout_ms in shapes:
        label = f"{factor}x, {client_count} clients" + (f", timeout {timeout_ms}ms" if timeout_ms else "")
        load = closed_loop.with_rate(capacity * factor).with_flags(endpoints=client_count)
        loads[label] = load.with_flags(timeout_ms=timeout_ms) if timeout_ms else load
        factors[label] = factor
    metrics = ["steady_calls_per_second", "offered_rate", "failure_fraction", "unknown_fraction"]
    table = Table(
        f"multiples of the capacity of {description}",
        [*metrics, "missed_arrivals", *MEMORY_LIMITS],
        benchmark.measure_rows({"peak": closed_loop, **loads}),
    )
    for label, factor in factors.items():
        if factor <= MAX_FEASIBLE_FACTOR:
            table.check_metric(label, "failure_fraction", 0)
        else:
            check_overloaded_row(table, label)
            table.check_metric(label, "unknown_fraction", 0.01)
    return table


def measure_client_thread(
    description: str, rates: Sequence[float], flags: Flags, benchmark: Benchmark
) -> Table:
    loads = {
        f"{format_number(rate)}/s": gateway.make_load(benchmark, rate, 2, 1).with_flags(**flags)
        for rate in rates
    }
    table = Table(
        f"two producer threads into the one endpoint thread of a Client, {description}",
        gateway.METRICS,
        benchmark.measure_rows(loads, partial(gateway.run_fan_out, benchmark)),
    )
    if rows := [table.rows[label] for label in loads if table.has_runs(label)]:
        peak = max(rows, key=lambda row: row.summarize_metric("calls_per_second"))
        for row in rows[rows.index(peak):][1:]:
            table.check_ratio(row.label, peak.label, MIN_GOODPUT_FRACTION)
    return table


def measure_transfers(direction: str, benchmark: Benchmark) -> Table:
    link = Bottleneck.for_messages(direction, 1e9, 1_000_000)
    stream = replace(BASE, load_flags=make_bulk_stream(direction, 8_000_000).load_flags, bottleneck=link)
    loads = {f"{count} clients": stream.with_flags(endpoints=count, bulk_depth=1) for count in (20, 50, 200)}
    table = Table(
        f"8 MB {direction}s through 1 Gbit/s, which carries 14 of them within the 1 s timeout",
        ["bulk_bits_per_second", "timeout_count", "queue_drop_fraction", *MEMORY_LIMITS],
        benchmark.measure_rows({"peak": stream, **loads}),
    )
    for label in loads:
        check_overloaded_row(table, label)
    return table


def measure_greedy_client(benchmark: Benchmark) -> Table:
    base = replace(BASE, idle_seconds=0).with_flags(handler_us=2)
    light = replace(base.with_rate(5000), max_client_threads=1)
    greedy = base.with_flags(endpoints=64, depth=512)
    table = Table(
        "10 light clients beside 64 connections with 512 calls in flight each, 2 us handler",
        ["p99_us", "p50_us", "failure_fraction", "neighbor_calls_per_second"],
        benchmark.measure_rows({"alone": light, "beside greedy": replace(light, neighbor=greedy)}),
    )
    table.check_metric("beside greedy", "p99_us", 5000)
    return table


def measure_hot_shard(benchmark: Benchmark) -> Table:
    capacity = measure_capacity(benchmark, saturate_load(OVERLOAD))
    configurations = {
        f"first shard at {factor}x": replace(OVERLOAD, server_count=2)
        .with_rate(capacity * (factor + NORMAL_LOAD))
        .with_flags(hot_server_fraction=round(factor / (factor + NORMAL_LOAD), 4))
        for factor in (NORMAL_LOAD, *OVERLOAD_FACTORS)
    }
    table = Table(
        f"two shards behind the same clients, the other at {NORMAL_LOAD}x its capacity",
        ["others_p99_us", "others_p999_us", "others_failure_fraction", "calls_per_second"],
        benchmark.measure_rows(configurations),
    )
    for factor in OVERLOAD_FACTORS:
        Slo().check_row(table, f"first shard at {factor}x", "others_")
    return table


def measure_replication(benchmark: Benchmark) -> Table:
    capacity = measure_capacity(benchmark, saturate_load(OVERLOAD))
    loads = {
        f"{factor}x": replace(OVERLOAD, seconds=30).with_rate(capacity * factor).with_flags(timeout_ms=1000)
        for factor in OVERLOAD_FACTORS
    }
    table = Table(
        "replication chunks beside small calls that overload a 10 us handler, 1 s timeout",
        ["bulk_bits_per_second", "bulk_p50_us", "calls_per_second", "unknown_fraction"],
        benchmark.measure_rows(loads),
    )
    for label in loads:
        table.check_metric(label, "bulk_bits_per_second", 0.9 * 8 * REPLICATION_BYTES_PER_SECOND)
    return table


def measure_slow_handlers(benchmark: Benchmark) -> Table:
    normal = FLEET.with_rate(max(benchmark.fixed_rates, default=100_000))
    rows = benchmark.measure_rows(
        {
            "no slow calls": normal,
            "1 in 10,000": normal.with_flags(slow_fraction=1e-4, slow_handler_us=50_000),
        }
    )
    table = Table(
        "latency of the other calls beside rare 50 ms handlers", [*LATENCY_COLUMNS, "calls_per_second"], rows
    )
    Slo().check_row(table, "1 in 10,000")
    return table


CASES = {
    **{name: partial(measure_goodput, *handler, LOADS) for name, handler in HANDLERS.items()},
    "timeouts": partial(measure_goodput, "a 10 us inline handler", FAST_HANDLER, TIMEOUT_LOADS),
    "short": partial(measure_goodput, "a 10 us inline handler", SHORT_FAST_HANDLER, SHORT_LOADS),
    "client": partial(measure_client_thread, "400 servers", CLIENT_RATES, {}),
    "retrying": partial(
        measure_client_thread, "one retrying session, 100 ms timeout", RETRYING_RATES, ONE_RETRYING_SESSION
    ),
    **{f"large-{direction}s": partial(measure_transfers, direction) for direction in DIRECTIONS},
    "greedy": partial(measure_greedy_client),
    "hot-shard": partial(measure_hot_shard),
    "replication": partial(measure_replication),
    "slow-handlers": partial(measure_slow_handlers),
}
