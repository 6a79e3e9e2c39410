"""An ordered stream against unordered calls, with one core at each end."""

from functools import partial

from ..benchmark import Benchmark
from ..configuration import Configuration, Flags, format_flags
from ..processes import Process, format_cpus
from ..report import Metrics, Table
from ..shapes import SMALLEST_CHUNK_BYTES, STANDARD_LOSS
from ..slo import LARGEST_CHUNK_BYTES
from ..trial import EXIT_TIMEOUT_SECONDS


def run_stream_program(benchmark: Benchmark, configuration: Configuration) -> Metrics:
    environment = benchmark.environment
    program = environment.get_build(configuration).bin_directory / "crpc-bench-stream"
    seconds, busy_poll = environment.get_seconds(configuration), environment.uses_busy_poll(configuration)
    flags: Flags = {
        **configuration.load_flags,
        "cpus": format_cpus(environment.cpus),
        "seconds": seconds,
        "faults": configuration.format_faults(),
        "busy_poll": busy_poll,
    }
    environment.network.configure_link(configuration.get_link())
    with Process([str(program), *format_flags(flags)], environment.cpus) as process:
        process.wait_for_success(seconds + EXIT_TIMEOUT_SECONDS)
        items = [item.split("=") for item in process.read_last_line("messages_per_second=").split()]
    return {**{name: float(value) for name, value in items}, "seconds": seconds, "busy_poll": busy_poll}


def measure_stream(message_bytes: int, depths: tuple[int, ...], benchmark: Benchmark) -> Table:
    prefixes = {"no loss: ": 0, "1% loss: ": STANDARD_LOSS}
    configurations = {}
    for prefix, loss in prefixes.items():
        stream = Configuration({"message_bytes": message_bytes}, loss=loss)
        for depth in depths:
            configurations[f"{prefix}{depth} calls"] = stream.with_flags(unordered_depth=depth)
        configurations[f"{prefix}stream"] = stream
    table = Table(
        f"messages of {message_bytes} B",
        ["messages_per_second", "bulk_bits_per_second"],
        benchmark.measure_rows(configurations, partial(run_stream_program, benchmark)),
    )
    if message_bytes == LARGEST_CHUNK_BYTES:
        for prefix in prefixes:
            for depth in depths:
                table.check_ratio(f"{prefix}stream", f"{prefix}{depth} calls", 0.9)
    return table


CASES = {
    "4MB": partial(measure_stream, LARGEST_CHUNK_BYTES, (2, 7)),
    "64KB": partial(measure_stream, SMALLEST_CHUNK_BYTES, (16, 64)),
    "1KB": partial(measure_stream, 1024, (32, 1024)),
    "64B": partial(measure_stream, 64, (32, 1024)),
}
