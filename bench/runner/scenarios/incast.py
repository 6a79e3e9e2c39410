"""Many senders into a bottleneck with a 64 KB queue, with 1% loss on top."""

from dataclasses import dataclass, replace
from functools import partial

from ..benchmark import Benchmark, Configurations, Sweep
from ..configuration import Configuration
from ..network import Bottleneck
from ..report import Metrics, Table, format_microseconds, format_number
from ..shapes import SMALLEST_CHUNK_BYTES, STANDARD_LOSS

# A full Ethernet frame, and what remains of it after the IP, UDP and datagram headers and a tag.
FRAME_BYTES = 1514
FRAME_PAYLOAD_BYTES = 1440
FRAMING_BYTES_PER_FRAGMENT = 8
MEAN_SMALL_BYTES = (32 + 512) // 2
LINK_RATES = {"250m": 250e6, "500m": 500e6, "1g": 1e9, "10g": 10e9}
# The server gets a thread for each multiple of this link rate, so that the link is the limit.
THREAD_BITS_PER_SECOND = 1.25e9
CLIENT_COUNTS = (300, 1000)
# A timeout is 4 times the wire time of all outstanding calls, but longer than a stall of a virtual machine.
MIN_TIMEOUT_MS = 100
MIN_WAVE_INTERVAL_MS = 50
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

    def compute_capacity(self, bits_per_second: float) -> float:
        """Returns the payload bytes per second that the link delivers in full frames, after random loss."""
        fragment_bytes = min(self.message_bytes, FRAME_PAYLOAD_BYTES - FRAMING_BYTES_PER_FRAGMENT)
        efficiency = (
            FRAME_PAYLOAD_BYTES / FRAME_BYTES * fragment_bytes / (fragment_bytes + FRAMING_BYTES_PER_FRAGMENT)
        )
        return bits_per_second / 8 * efficiency * (1 - STANDARD_LOSS)

    def compute_wire_seconds(self, call_count: int, bits_per_second: float) -> float:
        return call_count * self.message_bytes / self.compute_capacity(bits_per_second)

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
        capacity = self.compute_capacity(link.bits_per_second)
        return {**metrics, "goodput_fraction": metrics[f"{direction}_bytes_per_second"] / capacity}


SHAPES = {"small": Shape(SMALL, MEAN_SMALL_BYTES, 8, 16), "64k": Shape(LARGE, SMALLEST_CHUNK_BYTES, 1, 1)}


def measure_closed_loops(title: str, shape: Shape, loads: Configurations, benchmark: Benchmark) -> Table:
    rows = benchmark.measure_rows(loads, partial(shape.run_sustained, benchmark))
    table = Table(title, SUSTAINED_METRICS, rows)
    for label in loads:
        if label.endswith("crpc"):
            for metric, limit in zip(SUSTAINED_METRICS, (0.9, 0.02, 0.9, 0)):
                table.check_metric(label, metric, limit)
    if any(load.server_threads > 1 for load in loads.values()):
        table.notes.append("the emulated link runs on one core, and reaches this rate only with GSO batches")
    table.note_busy_clients()
    return table


def list_loads(benchmark: Benchmark, shape: Shape, bits_per_second: float, has_waves: bool) -> Configurations:
    thread_count = min(int(bits_per_second / THREAD_BITS_PER_SECOND), benchmark.get_max_server_threads())
    loads = {}
    for count in CLIENT_COUNTS:
        load = shape.make_load(count, Bottleneck(bits_per_second=bits_per_second), has_waves)
        load = replace(load, server_threads=max(1, thread_count))
        loads.update(benchmark.list_systems(load, f"{count} clients: "))
    return loads


def measure_sustained(shape: Shape, bits_per_second: float, benchmark: Benchmark) -> Table:
    title = f"closed loops into {format_number(bits_per_second)}bit/s"
    return measure_closed_loops(title, shape, list_loads(benchmark, shape, bits_per_second, False), benchmark)


def measure_waves(shape: Shape, bits_per_second: float, benchmark: Benchmark) -> Table:
    table = Table(
        f"{shape.wave_calls} calls per client at once into {format_number(bits_per_second)}bit/s",
        ["wave_max_us", "wave_p50_us", "queue_drop_fraction", "timeout_count"],
        benchmark.measure_rows(list_loads(benchmark, shape, bits_per_second, True)),
    )
    for count in CLIENT_COUNTS:
        wire_us = 1e6 * shape.compute_wire_seconds(count * shape.wave_calls, bits_per_second)
        table.notes.append(f"the wire time of {count} clients is {format_microseconds(wire_us)}")
        for metric in ("wave_p50_us", "wave_max_us"):
            table.check_metric(f"{count} clients: crpc", metric, 2 * wire_us + 2000)
        table.check_metric(f"{count} clients: crpc", "timeout_count", 0)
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
    "fan-in": partial(measure_fan_in, SHAPES["64k"]),
}
