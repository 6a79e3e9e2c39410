"""Many senders into a 1 Gbit/s bottleneck with a 64 KB queue, with 1% loss on top."""

from dataclasses import replace
from functools import partial

from ..benchmark import Benchmark, Configurations, Sweep
from ..configuration import Configuration
from ..network import BOTTLENECK_BITS_PER_SECOND
from ..report import Row, Table
from ..shapes import SMALLEST_CHUNK_BYTES, STANDARD_LOSS

# A full Ethernet frame, and what remains of it after the IP, UDP and datagram headers and a tag.
FRAME_BYTES = 1514
FRAME_PAYLOAD_BYTES = 1440
FRAMING_BYTES_PER_FRAGMENT = 16
MEAN_SMALL_BYTES = (32 + 512) // 2
FAN_IN_COUNTS = (3, 30, 100, 300, 1000)
SUSTAINED_METRICS = ("goodput_fraction", "queue_drop_fraction", "jain_index", "timeout_count", "p99_us")

SMALL = Configuration(
    {"endpoints": 300, "depth": 8, "request_bytes": "32-512", "response_bytes": "32-512"},
    loss=STANDARD_LOSS,
    bottleneck="to_servers",
    max_client_threads=16,
)
# At a fair share a call takes 0.17 s with 300 clients and 0.56 s with 1,000. Fairness needs several.
LARGE = replace(SMALL, minimum_seconds=2, warmup_seconds=0.6).with_flags(
    depth=1, request_bytes=SMALLEST_CHUNK_BYTES, response_bytes=32, timeout_ms=3000
)
PULL = replace(LARGE, server_count=300, bottleneck="to_clients").with_flags(
    endpoints=1, request_bytes=32, response_bytes=SMALLEST_CHUNK_BYTES
)
SHAPES = {"small": (SMALL, MEAN_SMALL_BYTES), "64k": (LARGE, SMALLEST_CHUNK_BYTES)}


def compute_capacity(message_bytes: int) -> float:
    """Returns the payload bytes per second that the link delivers in full frames, after random loss."""
    fragment_bytes = min(message_bytes, FRAME_PAYLOAD_BYTES - FRAMING_BYTES_PER_FRAGMENT)
    efficiency = (
        FRAME_PAYLOAD_BYTES / FRAME_BYTES * fragment_bytes / (fragment_bytes + FRAMING_BYTES_PER_FRAGMENT)
    )
    return BOTTLENECK_BITS_PER_SECOND / 8 * efficiency * (1 - STANDARD_LOSS)


def list_controllers(benchmark: Benchmark, configuration: Configuration) -> Configurations:
    return {
        "crpc": configuration,
        **{f"crpc {name}": replace(configuration, congestion_control=name) for name in ("timely", "none")},
        **benchmark.list_peers(configuration),
    }


def add_goodput(rows: dict[str, Row], message_bytes: int, direction: str = "request") -> dict[str, Row]:
    for row in rows.values():
        for run in row.runs:
            run["goodput_fraction"] = run[f"{direction}_bytes_per_second"] / compute_capacity(message_bytes)
    return rows


def check_sustained(table: Table, label: str) -> None:
    for metric, limit in zip(SUSTAINED_METRICS, (0.9, 0.02, 0.9, 0)):
        table.check_metric(label, metric, limit)


def measure_sustained(shape: str, benchmark: Benchmark) -> Table:
    configuration, message_bytes = SHAPES[shape]
    variants = {
        "1,000 clients: crpc": configuration.with_flags(endpoints=1000),
        "loss bursts of 8: crpc": replace(configuration, loss_burst_length=8),
    }
    rows = benchmark.measure_rows({**list_controllers(benchmark, configuration), **variants})
    table = Table("300 clients in a closed loop", SUSTAINED_METRICS, add_goodput(rows, message_bytes))
    for label in ("crpc", *variants):
        check_sustained(table, label)
    table.note_busy_clients()
    return table


def measure_waves(shape: str, call_count: int, interval_ms: int, benchmark: Benchmark) -> Table:
    configuration, message_bytes = SHAPES[shape]
    waves = configuration.with_flags(depth=None, wave_calls=call_count, wave_interval_ms=interval_ms)
    wire_time_us = 1e6 * 300 * call_count * message_bytes / compute_capacity(message_bytes)
    table = Table(
        f"300 x {call_count} calls at once, every {interval_ms} ms; wire time {wire_time_us / 1000:.3g} ms",
        ["wave_max_us", "wave_p50_us", "queue_drop_fraction", "timeout_count"],
        benchmark.measure_rows(list_controllers(benchmark, waves)),
    )
    for metric in ("wave_p50_us", "wave_max_us"):
        table.check_metric("crpc", metric, 2 * wire_time_us + 2000)
    table.check_metric("crpc", "timeout_count", 0)
    if table.rows["crpc none"].get_median("queue_drop_fraction") == 0:
        table.notes.append("even uncontrolled waves did not overflow the queue: the clients need more CPUs")
    return table


def measure_pull(benchmark: Benchmark) -> Table:
    # The peers always busy-poll, so 300 of their servers cannot share a few cores.
    rows = benchmark.measure_rows(list_controllers(replace(benchmark, includes_peers=False), PULL))
    table = Table(
        "one client reads 64 KB responses from 300 servers",
        SUSTAINED_METRICS,
        add_goodput(rows, SMALLEST_CHUNK_BYTES, "response"),
    )
    check_sustained(table, "crpc")
    return table


def measure_fan_in(benchmark: Benchmark) -> Table:
    sweep = Sweep()
    for series, configuration in list_controllers(benchmark, LARGE).items():
        for count in FAN_IN_COUNTS:
            sweep.add_point(series, count, f"x{count}", configuration.with_flags(endpoints=count))
    return Table(
        "64 KB requests against the number of clients",
        SUSTAINED_METRICS,
        add_goodput(sweep.measure_rows(benchmark), SMALLEST_CHUNK_BYTES),
    )


CASES = {
    "small": partial(measure_sustained, "small"),
    "64k": partial(measure_sustained, "64k"),
    "small-waves": partial(measure_waves, "small", 16, 50),
    "64k-waves": partial(measure_waves, "64k", 1, 600),
    "pull": measure_pull,
    "fan-in": measure_fan_in,
}
