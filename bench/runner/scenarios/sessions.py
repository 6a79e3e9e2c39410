"""Server memory per session, while every session has made calls and calls continue."""

from dataclasses import replace

from ..benchmark import Benchmark
from ..configuration import Configuration
from ..report import LATENCY_COLUMNS, Table

# 1% of the datagrams arrive twice, and reordering holds some for 20 ms.
BASE = Configuration(
    {
        "endpoints": 1,
        "rate": 50_000,
        "churn_rate": 1000,
        "request_bytes": "32-512",
        "response_bytes": "32-512",
    },
    minimum_seconds=3,
    other_faults="duplicate=0.01,reorder=0.002,reorder-us=20000",
)
# One server under 400 addresses gives 100,000 connections without 100,000 client sockets.
CONNECTION_EACH = replace(BASE, alias_count=400).with_flags(endpoints=250)
# Label: (configuration, session count, limit in bytes per session).
SHAPES = {
    "100k on 600 connections": (BASE.with_flags(endpoints=600, sessions=167), 600 * 167, 32),
    "100k on a connection each": (CONNECTION_EACH, 250 * 400, 512),
    "1M on 600 connections": (BASE.with_flags(endpoints=600, sessions=1667), 600 * 1667, None),
}
# A scan of 1M sessions would add milliseconds; a few more cache misses add under a microsecond.
MAX_P50_INCREASE_US = 10


def measure_memory(benchmark: Benchmark) -> Table:
    rows = benchmark.measure_rows(
        {
            "1 session": replace(BASE.with_flags(churn_rate=None), minimum_seconds=0),
            **{label: shape[0] for label, shape in SHAPES.items()},
        }
    )
    table = Table(
        "growth of the server's peak RSS at 50,000 calls/s, with churn and late duplicates",
        ["server_rss_growth_bytes", "bytes_per_session", "connect_us", "calls_per_second", *LATENCY_COLUMNS],
        rows,
    )
    for label, (_, session_count, limit) in SHAPES.items():
        for row in rows.values():
            if label in (row.label, row.compared_label):
                # Without the row of one session, the fixed memory counts against the sessions.
                base_row = rows["1 session" + row.label.removeprefix(label)]
                fixed_bytes = base_row.summarize_metric("server_rss_growth_bytes") if base_row.runs else 0
                for run in row.runs:
                    run["bytes_per_session"] = (run["server_rss_growth_bytes"] - fixed_bytes) / session_count
        if limit:
            table.check_metric(label, "bytes_per_session", limit)
            table.check_metric(label, "failure_fraction", 0)
    table.check_increase("1M on 600 connections", "100k on 600 connections", "p50_us", MAX_P50_INCREASE_US)
    return table


CASES = {"memory": measure_memory}
