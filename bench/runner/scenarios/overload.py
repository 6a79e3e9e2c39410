"""More load than a server can take."""

from dataclasses import replace

from ..benchmark import Benchmark, RateSearch
from ..report import LATENCY_COLUMNS, Table
from ..shapes import FLEET, saturate_load
from ..slo import Slo

# The handler lowers the capacity to under 100,000 calls/s, so that a few client cores can offer 10 times it.
OVERLOAD = FLEET.with_flags(handler_us=10, timeout_ms=100)
# The default of Limits::max_server_memory_bytes.
MAX_SERVER_MEMORY_BYTES = 512 << 20
OVERLOAD_FACTORS = (2, 10)
# The load of a server that is not overloaded, as a share of its capacity.
NORMAL_LOAD = 0.3


def measure_capacity(benchmark: Benchmark) -> float:
    return RateSearch(benchmark, OVERLOAD).measure_saturated_rate()


def measure_goodput(benchmark: Benchmark) -> Table:
    capacity = measure_capacity(benchmark)
    configurations = {"peak": saturate_load(OVERLOAD).with_flags(timeout_ms=None)}
    for factor in OVERLOAD_FACTORS:
        configurations.update(benchmark.list_systems(OVERLOAD.with_rate(capacity * factor), f"{factor}x: "))
    table = Table(
        "2 and 10 times the capacity of a 10 us handler, 100 ms timeout",
        [
            "calls_per_second",
            "offered_rate",
            "failure_fraction",
            "timeout_count",
            "missed_arrivals",
            "server_rss_growth_bytes",
            "client_rss_bytes",
        ],
        benchmark.measure_rows(configurations),
    )
    for factor in OVERLOAD_FACTORS:
        table.check_ratio(f"{factor}x: crpc", "peak", 0.9)
        table.check_metric(f"{factor}x: crpc", "server_rss_growth_bytes", MAX_SERVER_MEMORY_BYTES)
    return table


def measure_hot_shard(benchmark: Benchmark) -> Table:
    capacity = measure_capacity(benchmark)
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


def measure_slow_handlers(benchmark: Benchmark) -> Table:
    normal = FLEET.with_rate(benchmark.fixed_rate or 100_000)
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


CASES = {"goodput": measure_goodput, "hot-shard": measure_hot_shard, "slow-handlers": measure_slow_handlers}
