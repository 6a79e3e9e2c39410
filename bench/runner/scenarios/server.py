"""One multi-threaded server: the fleet's load on 600 endpoints and 100,000 sessions."""

from dataclasses import replace
from functools import partial

from ..benchmark import Benchmark
from ..configuration import Configuration
from ..report import Table
from ..shapes import FLEET, FLEET_ENDPOINTS_PER_THREAD, TCP_WRITE_INTERVALS_US
from ..slo import REPLICATION_BYTES_PER_SECOND

TARGET_RATE = 5e6
# The full server's load is this many times that of `fleet`.
FULL_SCALE = 8


def scale_fleet(thread_count: int, scale: float) -> Configuration:
    configuration = replace(
        FLEET, server_threads=thread_count, max_client_threads=round(FLEET.max_client_threads * scale) or 1
    )
    return configuration.with_flags(
        endpoints=round(FLEET_ENDPOINTS_PER_THREAD * scale),
        bulk_rate=round(REPLICATION_BYTES_PER_SECOND * scale),
    )


def measure_scaling(benchmark: Benchmark) -> Table:
    thread_counts = [count for count in (1, 2, 4, FULL_SCALE) if count <= benchmark.get_max_server_threads()]
    table = benchmark.measure_slo_rates(
        "highest rate within the SLO, with the load of `fleet` for each server thread",
        {f"threads={count}": scale_fleet(count, count) for count in thread_counts},
    )
    for count in thread_counts[1:]:
        table.check_ratio(f"threads={count}", "threads=1", 0.8 * count)
    table.note_busy_clients()
    return table


def measure_capacity(handler_us: float, full_thread_count: int, divisor: int, benchmark: Benchmark) -> Table:
    """`divisor` reduces the threads, the endpoints, the replication and the target rate alike."""
    thread_count = min(full_thread_count // divisor, benchmark.get_max_server_threads())
    share = thread_count / full_thread_count
    configuration = scale_fleet(thread_count, FULL_SCALE * share).with_flags(handler_us=handler_us)
    table = benchmark.measure_slo_rates(
        f"highest rate within the SLO on {thread_count} server threads, {handler_us} us in the handler",
        {"crpc": configuration, **benchmark.list_peers(configuration, TCP_WRITE_INTERVALS_US[-1:])},
    )
    table.check_metric("crpc", "slo_rate", TARGET_RATE * share)
    if share < 1:
        table.notes.append(
            f"load and target are scaled down to {thread_count}/{full_thread_count}, "
            "to leave CPUs for the clients"
        )
    table.note_busy_clients()
    return table


CASES = {
    "scaling": measure_scaling,
    "full": partial(measure_capacity, 0, 12, 1),
    "handler-2us": partial(measure_capacity, 2, 20, 1),
    "quarter": partial(measure_capacity, 0, 12, 4),
    "quarter-handler-2us": partial(measure_capacity, 2, 20, 4),
}
