"""Generated Protocol Buffers stubs with coroutines on both sides, against raw callbacks."""

from collections.abc import Mapping
from functools import partial
from itertools import pairwise

from ..benchmark import Benchmark
from ..closed_loop import measure_closed_loops
from ..configuration import Flags
from ..report import REGRESSION_TOLERANCE, Table
from ..shapes import DIRECTIONS
from ..slo import LARGEST_CHUNK_BYTES

DEPTHS = (1, 32, 64, 96, 512, 4096, 16384)
# The mean size of the main job's messages.
MEAN_ATTACHMENT_BYTES = 256


def compare_styles(
    benchmark: Benchmark, title: str, shapes: Mapping[str, Flags], min_ratios: Mapping[str, float]
) -> Table:
    """`min_ratios` has the part of the raw rate that each other style must reach."""
    loads: dict[str, Flags] = {
        f"{label}: {style}": {**flags, "style": style}
        for label, flags in shapes.items()
        for style in ("raw", *min_ratios)
    }
    table = measure_closed_loops(benchmark, title, loads)
    for label in shapes:
        for style, min_ratio in min_ratios.items():
            table.check_ratio(f"{label}: {style}", f"{label}: raw", min_ratio)
    return table


def measure_small_calls(attachment_bytes: int, benchmark: Benchmark) -> Table:
    sizes = {"request_bytes": attachment_bytes, "response_bytes": attachment_bytes}
    shapes = {f"{depth} calls": {"depth": depth, **sizes} for depth in DEPTHS}
    title = f"16 B and an attachment of {attachment_bytes} B"
    table = compare_styles(benchmark, title, shapes, {"idiomatic": 0.7})
    for fewer, more in pairwise(shapes):
        table.check_ratio(f"{more}: idiomatic", f"{fewer}: idiomatic", 1 - REGRESSION_TOLERANCE)
    return table


def measure_large_messages(benchmark: Benchmark) -> Table:
    shapes = {f"{kind}s": {"depth": 4, f"{kind}_bytes": LARGEST_CHUNK_BYTES} for kind in DIRECTIONS}
    min_ratios = {"idiomatic": 0.8, "attachment": 0.9}
    return compare_styles(benchmark, "four outstanding messages of 4 MB", shapes, min_ratios)


CASES = {
    "small": partial(measure_small_calls, MEAN_ATTACHMENT_BYTES),
    "minimal": partial(measure_small_calls, 0),
    "large": measure_large_messages,
}
