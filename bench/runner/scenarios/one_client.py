"""One heavy Client, and a server whose handlers are the limit."""

from ..benchmark import Benchmark
from ..closed_loop import measure_closed_loops
from ..report import Table

SHAPES = {
    "32 calls": {"depth": 32},
    "512 calls": {"depth": 512},
    "16 sessions": {"depth": 512, "sessions": 16},
}


def measure_threads(benchmark: Benchmark) -> Table:
    loads = {
        f"{label}: {count} threads": {**flags, "handler_us": 20, "server_threads": count}
        for label, flags in SHAPES.items()
        for count in (1, 4)
    }
    table = measure_closed_loops(benchmark, "handlers of 20 us", loads)
    for label in SHAPES:
        table.check_ratio(f"{label}: 4 threads", f"{label}: 1 threads", 3)
    return table


CASES = {"threads": measure_threads}
