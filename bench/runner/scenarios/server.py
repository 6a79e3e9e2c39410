"""One multi-threaded server: the fleet's load on 600 endpoints and 100,000 sessions."""

from dataclasses import replace
from functools import partial
from math import inf

from ..benchmark import Benchmark
from ..configuration import Configuration
from ..report import Table, format_number
from ..shapes import FLEET, FLEET_ENDPOINTS_PER_THREAD, TCP_WRITE_INTERVALS_US
from ..slo import REPLICATION_BYTES_PER_SECOND, Slo

TARGET_RATE = 5e6
FULL_THREAD_COUNT = 12
# With the server's, these leave 4 of 32 CPUs to the rest of the system.
FULL_CLIENT_THREAD_COUNT = 16
# The full server's endpoints and replication are this many times those of `fleet`.
FULL_SCALE = 8
SECONDS = 30
# In the unequal case, this share of the endpoints issues half of the calls.
HEAVY_ENDPOINT_FRACTION = 0.04
# A generator thread's cost follows its endpoints more than its calls.
HEAVY_CLIENT_THREAD_COUNT = 4
# The mean time of a handler that --blocking-fraction selects.
BLOCKING_SECONDS = 0.0125


def scale_fleet(thread_count: int, scale: float) -> Configuration:
    configuration = replace(
        FLEET, server_threads=thread_count, max_client_threads=FULL_CLIENT_THREAD_COUNT, shares_sockets=True
    )
    return configuration.with_flags(
        endpoints=round(FLEET_ENDPOINTS_PER_THREAD * scale),
        bulk_rate=round(REPLICATION_BYTES_PER_SECOND * scale),
    )


def make_unequal_load(thread_count: int, scale: float, rate: float) -> Configuration:
    light, heavy = (
        replace(scale_fleet(thread_count, scale * fraction), max_client_threads=count).with_rate(rate / 2)
        for fraction, count in (
            (1 - HEAVY_ENDPOINT_FRACTION, FULL_CLIENT_THREAD_COUNT - HEAVY_CLIENT_THREAD_COUNT),
            (HEAVY_ENDPOINT_FRACTION, HEAVY_CLIENT_THREAD_COUNT),
        )
    )
    return replace(light, neighbor=heavy)


def measure_scaling(benchmark: Benchmark) -> Table:
    thread_counts = [count for count in (1, 2, 4, FULL_SCALE) if count <= benchmark.get_max_server_threads()]
    table = benchmark.measure_areas(
        "capacity within the SLO, with the load of `fleet` for each server thread",
        {f"threads={count}": scale_fleet(count, count) for count in thread_counts},
    )
    for count in thread_counts[1:]:
        table.check_ratio(f"threads={count}", "threads=1", 0.8 * count)
    return table


def measure_server(
    benchmark: Benchmark,
    full_thread_count: int = FULL_THREAD_COUNT,
    full_rate: float = TARGET_RATE,
    handler_us: float = 0,
    is_unequal: bool = False,
    busy_poll: bool = True,
    blocked_share: float = 0,
) -> Table:
    """With too few CPUs, the threads, the endpoints, the replication and the rate are reduced alike."""
    cpu_share = len(benchmark.environment.cpus) / (full_thread_count + FULL_CLIENT_THREAD_COUNT)
    thread_count = max(1, int(full_thread_count * min(1, cpu_share)))
    scale = FULL_SCALE * thread_count / full_thread_count
    configurations = {}
    for thread_rate in benchmark.fixed_rates or [full_rate / full_thread_count]:
        rate = thread_rate * thread_count
        prefix = f"{format_number(rate)}/s: "
        if is_unequal:
            configurations[f"{prefix}crpc"] = make_unequal_load(thread_count, scale, rate)
        elif blocked_share:
            load = replace(scale_fleet(thread_count, scale), slo=Slo(p999_us=inf)).with_rate(rate)
            fraction = blocked_share / BLOCKING_SECONDS / thread_rate
            configurations[f"{prefix}crpc"] = load.with_flags(blocking_fraction=fraction)
        else:
            load = scale_fleet(thread_count, scale).with_rate(rate).with_flags(handler_us=handler_us)
            configurations.update(benchmark.list_systems(load, prefix, TCP_WRITE_INTERVALS_US[-1:]))
    table = benchmark.measure_slo(
        f"whole runs on {thread_count} server threads, {handler_us} us in the handler",
        {
            label: replace(variant, seconds=SECONDS, busy_poll=busy_poll, clients_busy_poll=not busy_poll)
            for label, variant in configurations.items()
        },
    )
    if is_unequal:
        table.notes.append(f"the neighbor has {HEAVY_ENDPOINT_FRACTION:.0%} of the endpoints")
    if blocked_share:
        table.notes.append(f"handlers block for 5 to 20 ms, {blocked_share:.0%} of the time")
    if thread_count < full_thread_count:
        table.notes.append(f"the load is scaled to {thread_count}/{full_thread_count}, to fit --cpus")
    table.note_busy_clients()
    return table


CASES = {
    "full": partial(measure_server),
    "8-threads": partial(measure_server, full_thread_count=8),
    "blocking": partial(measure_server, full_thread_count=10, busy_poll=False),
    "stall": partial(measure_server, blocked_share=0.02),
    "unequal": partial(measure_server, is_unequal=True),
    "handler-2us": partial(measure_server, full_rate=TARGET_RATE / 2, handler_us=2),
    "scaling": partial(measure_scaling),
}
