"""The headline: one server thread's share of the fleet, in an open loop."""

from dataclasses import replace

from ..benchmark import Benchmark, Sweep
from ..configuration import Program
from ..report import Table, format_number
from ..shapes import FLEET, TCP_WRITE_INTERVALS_US, saturate_load

LOSS_FREE = replace(FLEET, loss=0)
SWEEP_RATES = (20e3, 100e3, 300e3, 500e3, 750e3, 1000e3, 1500e3)
MAX_GRPC_SWEEP_RATE = 20e3


def measure_area(benchmark: Benchmark) -> Table:
    table = benchmark.measure_areas(
        "capacity within the SLO on one server core, 1% loss",
        benchmark.list_systems(FLEET, "", TCP_WRITE_INTERVALS_US[:1]),
    )
    table.check_no_regression("crpc")
    return table


def measure_slo(benchmark: Benchmark) -> Table:
    configurations = {}
    for rate in benchmark.select_peak_rates(FLEET):
        prefix = f"{format_number(rate)}/s: "
        configurations.update(benchmark.list_systems(FLEET.with_rate(rate), prefix, TCP_WRITE_INTERVALS_US))
    return benchmark.measure_slo("whole runs on one server core, 1% loss", configurations)


def measure_blocking(benchmark: Benchmark) -> Table:
    table = benchmark.measure_areas(
        "capacity within the SLO, with and without busy polling",
        {
            "busy polling": FLEET,
            "blocking": replace(FLEET, busy_poll=False),
            "only the server blocking": replace(FLEET, busy_poll=False, clients_busy_poll=True),
        },
    )
    table.check_no_regression("blocking")
    return table


def measure_server_core(benchmark: Benchmark) -> Table:
    table = benchmark.measure_throughput(
        "one saturated server core, 64 calls in flight per connection, 1% loss",
        benchmark.list_systems(saturate_load(FLEET)),
    )
    table.check_no_regression("crpc")
    table.note_busy_clients()
    return table


def measure_client_core(benchmark: Benchmark) -> Table:
    table = benchmark.measure_throughput(
        "one saturated client core against two server cores, 64 calls in flight per connection, 1% loss",
        benchmark.list_systems(replace(saturate_load(FLEET), server_threads=2, max_client_threads=1)),
    )
    table.check_no_regression("crpc")
    return table


def measure_loss_free(benchmark: Benchmark) -> Table:
    table = benchmark.measure_throughput(
        "one saturated server core, 64 calls in flight per connection, no loss",
        benchmark.list_systems(saturate_load(LOSS_FREE)),
    )
    table.check_no_regression("crpc")
    with table.report_only():
        table.check_against_best("crpc", "tls", 2)
        table.check_against_best("crpc", "tcp", 1)
    table.note_busy_clients()
    return table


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
    "area": measure_area,
    "slo": measure_slo,
    "blocking": measure_blocking,
    "server-core": measure_server_core,
    "client-core": measure_client_core,
    "loss-free": measure_loss_free,
    "sweep": measure_sweep,
}
