"""The headline: one server thread's share of the fleet, in an open loop."""

from dataclasses import replace

from ..benchmark import Benchmark, RateSearch, Sweep
from ..configuration import Program
from ..report import Table, format_microseconds
from ..shapes import FLEET, FLEET_ECHO, TCP_WRITE_INTERVALS_US, saturate_load
from ..slo import Slo

LOSS_FREE = replace(FLEET, loss=0)
SWEEP_RATES = (20e3, 100e3, 250e3, 400e3, 550e3, 750e3, 1000e3)
MAX_GRPC_SWEEP_RATE = 20e3
# Shares of a peer's closed-loop rate at which its lowest p99 is sought.
PEER_LOAD_FRACTIONS = (0.1, 0.4)
# Headroom over that p99, so that the peer can hold it repeatedly.
PEER_P99_MARGIN = 1.5


def measure_with_loss(benchmark: Benchmark) -> Table:
    table = benchmark.measure_slo_rates(
        "highest rate within the SLO on one server core, 1% loss",
        {"crpc": FLEET, "echo": FLEET_ECHO, **benchmark.list_peers(FLEET, TCP_WRITE_INTERVALS_US[-1:])},
    )
    table.check_ratio("crpc", "echo", 3)
    return table


def measure_loss_free(benchmark: Benchmark) -> Table:
    table = benchmark.measure_slo_rates(
        "highest rate within the SLO on one server core, no loss",
        {"crpc": LOSS_FREE, "echo": FLEET_ECHO, **benchmark.list_peers(LOSS_FREE, TCP_WRITE_INTERVALS_US)},
    )
    table.check_against_best("crpc", "tcp", 1.5)
    table.check_against_best("crpc", "grpc", 10)
    return table


def measure_at_peer_latency(benchmark: Benchmark) -> Table:
    if not benchmark.includes_peers:
        return Table("skipped without --peers", [], {})
    peers = benchmark.list_peers(FLEET, TCP_WRITE_INTERVALS_US)
    searches = [RateSearch(benchmark, configuration) for configuration in peers.values()]
    lowest_p99_us = min(
        search.run_at_rate(search.measure_saturated_rate() * fraction)["p99_us"]
        for search in searches
        for fraction in PEER_LOAD_FRACTIONS
    )
    slo = Slo.limit_p99(max(Slo.p99_us, lowest_p99_us * PEER_P99_MARGIN))
    table = benchmark.measure_slo_rates(
        f"highest rate at p99 <= {format_microseconds(slo.p99_us)}, which the best peer can hold at 1% loss",
        {label: replace(variant, slo=slo) for label, variant in {"crpc": FLEET, **peers}.items()},
    )
    table.check_against_best("crpc", ("tcp", "grpc"), 2)
    return table


def measure_saturated(benchmark: Benchmark) -> Table:
    return benchmark.measure_throughput(
        "closed loop with 64 calls in flight per connection, at any latency",
        benchmark.list_loss_variants(saturate_load(FLEET)),
    )


def measure_sweep(benchmark: Benchmark) -> Table:
    series = {
        **benchmark.list_systems(FLEET, "", TCP_WRITE_INTERVALS_US[-1:]),
        **benchmark.list_systems(LOSS_FREE, "no loss: ", TCP_WRITE_INTERVALS_US[-1:]),
    }
    sweep = Sweep()
    for name, configuration in series.items():
        for rate in SWEEP_RATES:
            if configuration.program is not Program.GRPC or rate <= MAX_GRPC_SWEEP_RATE:
                sweep.add_point(name, rate, f"{rate / 1000:g}k/s", configuration.with_rate(rate))
    return Table(
        "latency against offered load, at 1% loss unless stated",
        ["p99_us", "p50_us", "p999_us", "calls_per_second", "failure_fraction"],
        sweep.measure_rows(benchmark),
    )


CASES = {
    "slo": measure_with_loss,
    "loss-free": measure_loss_free,
    "peer-p99": measure_at_peer_latency,
    "saturated": measure_saturated,
    "sweep": measure_sweep,
}
