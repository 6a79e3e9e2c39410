"""One saturated client core in a closed loop, with raw and with retrying sessions."""

from dataclasses import replace
from functools import partial

from ..benchmark import Benchmark
from ..configuration import Configuration
from ..report import Table
from ..shapes import FLEET_ENDPOINTS_PER_THREAD, FLEET_SESSIONS_PER_ENDPOINT

# Enough that the client is the bottleneck.
SERVER_THREAD_COUNT = 3
SHARD_THREAD_COUNT = 10
MIN_RETRYING_RATIO = 0.85
SIZES = {"request_bytes": "32-512", "response_bytes": "32-512"}


def measure_client(endpoint_count: int, session_count: int, depth: int, benchmark: Benchmark) -> Table:
    raw = Configuration(
        {"endpoints": endpoint_count, "sessions": session_count, "depth": depth, **SIZES},
        server_threads=min(SERVER_THREAD_COUNT, benchmark.get_max_server_threads()),
        max_client_threads=1,
    )
    table = benchmark.measure_throughput(
        f"one client core: {endpoint_count} connections x {session_count} sessions x {depth} calls",
        {
            "raw": raw,
            "retrying": raw.with_flags(retry=True),
            "one socket: raw": replace(raw, shares_sockets=True),
        },
    )
    table.check_no_regression("raw")
    table.check_ratio("retrying", "raw", MIN_RETRYING_RATIO)
    return table


def measure_sharded_client(benchmark: Benchmark) -> Table:
    """The calls in flight cover the longer round trip of a replicated shard."""
    shape = {"endpoints": FLEET_ENDPOINTS_PER_THREAD, "sessions": FLEET_SESSIONS_PER_ENDPOINT, "depth": 1}
    raw = Configuration(
        {**shape, **SIZES},
        server_threads=max(2, min(SHARD_THREAD_COUNT, benchmark.get_max_server_threads())),
        max_client_threads=1,
    )
    table = benchmark.measure_throughput(
        "one client core into a plain server, and through sharded sessions into three replicas",
        {"raw": raw, "sharded": replace(raw, is_replicated=True)},
    )
    table.check_ratio("sharded", "raw", MIN_RETRYING_RATIO)
    return table


CASES = {
    "75x167": partial(measure_client, FLEET_ENDPOINTS_PER_THREAD, FLEET_SESSIONS_PER_ENDPOINT, 1),
    "4x32x8": partial(measure_client, 4, 32, 8),
    "sharded": measure_sharded_client,
}
