"""Many senders into a bottleneck with a 64 KB queue, with 1% loss on top."""

import fnmatch
import itertools
from dataclasses import dataclass, replace
from functools import partial

from ..benchmark import Benchmark, Configurations, Sweep
from ..configuration import Configuration, format_flags
from ..metrics import compute_queue_drop_fraction
from ..network import Bottleneck
from ..report import Metrics, Table, format_microseconds, format_number
from ..shapes import DIRECTIONS, SHORT_SECONDS, SMALLEST_CHUNK_BYTES, STANDARD_LOSS, compute_link_capacity
from ..trial import run_program

MEAN_SMALL_BYTES = (32 + 512) // 2
LINK_RATES = {"250m": 250e6, "500m": 500e6, "1g": 1e9, "10g": 10e9}
# A server needs a thread for each multiple of this link rate, so that the link is the limit.
THREAD_BITS_PER_SECOND = 1.25e9
THREAD_COUNTS = (1, 12)
CLIENT_THREAD_COUNTS = (4, 12)
# Larger incasts are reported, but have no target.
SENDER_COUNT = 300
CLIENT_COUNTS = (SENDER_COUNT, 1000)
# A timeout is 4 times the wire time of all outstanding calls, but longer than a stall of a virtual machine.
MIN_TIMEOUT_MS = 100
MIN_WAVE_INTERVAL_MS = 50
WORKER_HANDLER_US = 20
FAN_IN_COUNTS = (3, 30, 100, 300, 1000)
SUSTAINED_METRICS = ("goodput_fraction", "queue_drop_fraction", "jain_index", "timeout_count", "p99_us")

SMALL = Configuration(
    {"request_bytes": "32-512", "response_bytes": "32-512"},
    loss=STANDARD_LOSS,
    bottleneck=Bottleneck(),
    max_client_threads=16,
)
LARGE = SMALL.with_flags(request_bytes=SMALLEST_CHUNK_BYTES, response_bytes=32)


@dataclass(frozen=True)
class Shape:
    configuration: Configuration
    message_bytes: int
    # Calls per client that are outstanding in a closed loop, and issued at once in a wave.
    depth: int
    wave_calls: int

    def compute_wire_seconds(self, call_count: int, bits_per_second: float) -> float:
        return call_count * self.message_bytes / compute_link_capacity(bits_per_second, self.message_bytes)

    def make_load(self, client_count: int, link: Bottleneck, has_waves: bool = False) -> Configuration:
        call_count = client_count * (self.wave_calls if has_waves else self.depth)
        wire_seconds = self.compute_wire_seconds(call_count, link.bits_per_second)
        # Fairness shows only after several calls per client.
        load = replace(
            self.configuration,
            bottleneck=link,
            minimum_seconds=4 * wire_seconds,
            warmup_seconds=max(Configuration.warmup_seconds, wire_seconds),
        ).with_flags(endpoints=client_count, timeout_ms=max(MIN_TIMEOUT_MS, round(4000 * wire_seconds)))
        if not has_waves:
            return load.with_flags(depth=self.depth)
        interval_ms = max(MIN_WAVE_INTERVAL_MS, round(3000 * wire_seconds))
        return load.with_flags(wave_calls=self.wave_calls, wave_interval_ms=interval_ms)

    def run_sustained(self, benchmark: Benchmark, configuration: Configuration) -> Metrics:
        link = configuration.bottleneck
        assert link
        metrics = benchmark.run_trial(configuration)
        direction = "request" if link.direction == "to_servers" else "response"
        capacity = compute_link_capacity(link.bits_per_second, self.message_bytes)
        return {**metrics, "goodput_fraction": metrics[f"{direction}_bytes_per_second"] / capacity}


SHAPES = {"small": Shape(SMALL, MEAN_SMALL_BYTES, 8, 16), "64k": Shape(LARGE, SMALLEST_CHUNK_BYTES, 1, 1)}


def check_closed_loop(table: Table, label: str) -> None:
    for metric, limit in (("goodput_fraction", 0.9), ("queue_drop_fraction", 0.02), ("timeout_count", 0)):
        table.check_metric(label, metric, limit)


def measure_closed_loops(title: str, shape: Shape, loads: Configurations, benchmark: Benchmark) -> Table:
    rows = benchmark.measure_rows(loads, partial(shape.run_sustained, benchmark))
    table = Table(title, SUSTAINED_METRICS, rows)
    for label, load in loads.items():
        if label.endswith("crpc"):
            with table.report_only(int(load.load_flags["endpoints"] or 1) > SENDER_COUNT):
                check_closed_loop(table, label)
    if any(load.bottleneck and load.bottleneck.bits_per_second > 1e9 for load in loads.values()):
        table.notes.append("the emulated link runs on one core, and reaches this rate only with GSO batches")
    table.note_busy_clients()
    return table


def list_loads(benchmark: Benchmark, shape: Shape, bits_per_second: float, has_waves: bool) -> Configurations:
    loads = {}
    for client_count, thread_count in itertools.product(CLIENT_COUNTS, THREAD_COUNTS):
        if bits_per_second <= thread_count * THREAD_BITS_PER_SECOND:
            load = shape.make_load(client_count, Bottleneck(bits_per_second=bits_per_second), has_waves)
            prefix = f"{client_count} clients, threads={thread_count}: "
            loads.update(benchmark.list_systems(replace(load, server_threads=thread_count), prefix))
    return loads


def measure_sustained(shape: Shape, bits_per_second: float, benchmark: Benchmark) -> Table:
    title = f"closed loops into {format_number(bits_per_second)}bit/s"
    return measure_closed_loops(title, shape, list_loads(benchmark, shape, bits_per_second, False), benchmark)


def measure_short(benchmark: Benchmark) -> Table:
    load = replace(SHAPES["small"].make_load(SENDER_COUNT, Bottleneck()), seconds=SHORT_SECONDS)
    loads = {f"threads={count}: crpc": replace(load, server_threads=count) for count in THREAD_COUNTS}
    return measure_closed_loops("300 clients, small calls, 1Gbit/s", SHAPES["small"], loads, benchmark)


def measure_late_responses(is_replicated: bool, benchmark: Benchmark) -> Table:
    """The responses follow a commit, or else a turn on the worker pool."""
    shape, loads = SHAPES["small"], {}
    # The worker pool cannot fill a faster link.
    rates = (250e6, 1e9) if is_replicated else (250e6,)
    for direction, rate in itertools.product(DIRECTIONS, rates):
        link = Bottleneck.for_messages(direction, rate, Bottleneck.queue_bytes)
        link = replace(link, is_for_first_server=True)
        load = replace(shape.make_load(SENDER_COUNT, link), server_threads=4, is_replicated=is_replicated)
        if not is_replicated:
            load = load.with_flags(slow_fraction=1, slow_handler_us=WORKER_HANDLER_US)
        loads[f"{direction}s, {format_number(rate)}bit/s: crpc"] = load
    handlers = "replicated" if is_replicated else "worker-pool"
    return measure_closed_loops(f"300 clients, small calls, {handlers} handlers", shape, loads, benchmark)


def measure_waves(shape: Shape, bits_per_second: float, benchmark: Benchmark) -> Table:
    loads = list_loads(benchmark, shape, bits_per_second, True)
    table = Table(
        f"{shape.wave_calls} calls per client at once into {format_number(bits_per_second)}bit/s",
        ["wave_max_us", "wave_p50_us", "queue_drop_fraction", "timeout_count"],
        benchmark.measure_rows(loads),
    )
    for count in CLIENT_COUNTS:
        wire_us = 1e6 * shape.compute_wire_seconds(count * shape.wave_calls, bits_per_second)
        table.notes.append(f"the wire time of {count} clients is {format_microseconds(wire_us)}")
    for label in fnmatch.filter(loads, f"{SENDER_COUNT} clients, *crpc"):
        table.check_metric(label, "timeout_count", 0)
    return table


def measure_loss_bursts(shape: Shape, benchmark: Benchmark) -> Table:
    load = replace(shape.make_load(300, Bottleneck()), loss_burst_length=8)
    return measure_closed_loops("300 clients, 1Gbit/s, loss bursts of 8", shape, {"crpc": load}, benchmark)


def measure_pull(shape: Shape, benchmark: Benchmark) -> Table:
    # The peers always busy-poll, so 300 of their servers cannot share a few cores.
    load = replace(shape.make_load(300, Bottleneck("to_clients")), server_count=300).with_flags(
        endpoints=1, request_bytes=32, response_bytes=shape.message_bytes
    )
    return measure_closed_loops("one client reads from 300 servers", shape, {"crpc": load}, benchmark)


def run_gather(benchmark: Benchmark, configuration: Configuration) -> Metrics:
    network, link = benchmark.environment.network, configuration.bottleneck
    assert link
    flags = {
        "servers": SENDER_COUNT,
        "client_threads": configuration.max_client_threads,
        "response_bytes": SMALLEST_CHUNK_BYTES,
        "timeout_ms": configuration.load_flags["timeout_ms"],
        "warmup_seconds": configuration.warmup_seconds,
        "faults": configuration.format_faults(),
    }
    network.configure_link(configuration.get_link())
    initial_counters = network.read_counters()
    metrics = run_program(benchmark.environment, configuration, ["crpc-bench-gather", *format_flags(flags)])
    capacity = compute_link_capacity(link.bits_per_second)
    return {
        **metrics,
        "goodput_fraction": metrics["response_bytes_per_second"] / capacity,
        "queue_drop_fraction": compute_queue_drop_fraction(network.read_counter_increase(initial_counters)),
        "timeout_count": metrics["errors"],
    }


def measure_gather(shape: Shape, benchmark: Benchmark) -> Table:
    loads = {
        f"{format_number(rate)}bit/s, threads={thread_count}": replace(
            shape.make_load(SENDER_COUNT, Bottleneck("to_clients", rate)), max_client_threads=thread_count
        )
        for rate, thread_count in itertools.product((250e6, 1e9, 10e9), CLIENT_THREAD_COUNTS)
    }
    table = Table(
        "one multi-threaded Client reads 64 KB from each of 300 servers",
        SUSTAINED_METRICS,
        benchmark.measure_rows(loads, partial(run_gather, benchmark)),
    )
    for label in loads:
        check_closed_loop(table, label)
    return table


def measure_fan_in(shape: Shape, benchmark: Benchmark) -> Table:
    sweep = Sweep()
    for count in FAN_IN_COUNTS:
        load = shape.make_load(count, Bottleneck())
        for series, variant in benchmark.list_systems(load).items():
            sweep.add_point(series, count, f"x{count}", variant)
    return Table(
        "64 KB requests into 1Gbit/s against the number of clients",
        SUSTAINED_METRICS,
        sweep.measure_rows(benchmark, partial(shape.run_sustained, benchmark)),
    )


CASES = {
    **{
        f"{prefix}{name}-{link}": partial(measure, shape, bits_per_second)
        for prefix, measure in (("", measure_sustained), ("waves-", measure_waves))
        for name, shape in SHAPES.items()
        for link, bits_per_second in LINK_RATES.items()
    },
    **{f"bursts-{name}": partial(measure_loss_bursts, shape) for name, shape in SHAPES.items()},
    "pull": partial(measure_pull, SHAPES["64k"]),
    "gather": partial(measure_gather, SHAPES["64k"]),
    "deferred": partial(measure_late_responses, False),
    "replicated": partial(measure_late_responses, True),
    "short": partial(measure_short),
    "fan-in": partial(measure_fan_in, SHAPES["64k"]),
}
