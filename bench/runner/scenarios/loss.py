"""Saturated throughput against random loss."""

import statistics
from dataclasses import replace
from functools import partial

from ..benchmark import Benchmark, Sweep
from ..configuration import Configuration, format_flags
from ..metrics import LoadResult
from ..network import Bottleneck
from ..processes import format_cpus
from ..report import COLUMNS, Metrics, Table, compute_ratio
from ..shapes import DENSE, FLEET, ONE_CALL, SHALLOW, SPARSE, STANDARD_LOSS, saturate_load
from ..trial import Trial, run_program

SHAPES = {"1x1": ONE_CALL, "4x32": SHALLOW, "dense": DENSE, "sparse": SPARSE, "fleet": saturate_load(FLEET)}
LOSS_RATES = (0, 0.001, STANDARD_LOSS, 0.05, 0.1, 0.2)
METRICS = ("calls_per_second", "p50_us", "p99_us", "failure_fraction")
RATE_COLUMNS = ("lossy_rate_fraction", "loss_free_calls_per_second", "calls_per_second")
LOSS_PERIOD_US = 250_000
# The start of each period is left out, because the congestion state is still that of the previous one.
SETTLING_US = 50_000
TIMELINE_MS = 10
REPLICATED_SHARD = replace(DENSE, is_replicated=True, server_threads=3)
SLOW_LINK = Bottleneck("to_clients", 250e6)
SIXTEEN_SHARDS = Configuration({"handler": "replicated", "servers": 16, "calls": 16})
BURST_LOOPS = {
    "32 servers": Configuration({}),
    "32 servers, 200 us": Configuration({"delay_us": 200}),
    "32 servers, 500 us": Configuration({"delay_us": 500}),
    "32 servers, 2 ms": Configuration({"delay_us": 2000}),
    "32 servers, 200 us, 250 Mbit/s": Configuration({"delay_us": 200}, bottleneck=SLOW_LINK),
    "32 deferred, 200 us": Configuration({"handler": "deferred", "delay_us": 200}),
    "32 deferred, 2 ms": Configuration({"handler": "deferred", "delay_us": 2000}),
    "32 worker pools, 500 us": Configuration({"handler": "worker", "delay_us": 500}),
    "16 shards": SIXTEEN_SHARDS,
    "16 shards, 500 us": SIXTEEN_SHARDS.with_flags(delay_us=500),
    "1 server, 200 us": Configuration({"servers": 1, "delay_us": 200}),
}


def split_rates(result: LoadResult) -> tuple[float, float]:
    """Returns the mean rates without and with loss, from the timeline intervals inside one period."""
    rates: tuple[list[float], list[float]] = ([], [])
    for interval in result["timeline"]:
        start_us = result["start_ns"] / 1e3 + interval["start_seconds"] * 1e6
        period_index, offset_us = divmod(start_us, LOSS_PERIOD_US)
        if SETTLING_US <= offset_us <= LOSS_PERIOD_US - TIMELINE_MS * 1000:
            rates[int(period_index) % 2].append(interval["calls_per_second"])
    return statistics.fmean(rates[0]), statistics.fmean(rates[1])


def compare_rates(benchmark: Benchmark, lossy: Configuration) -> Metrics:
    """Switches loss within one trial. nftables, and a build without periodic loss, take two trials."""
    if lossy.uses_fault_injection() and benchmark.environment.get_build(lossy).has_periodic_loss:
        switched = replace(lossy, loss_period_us=LOSS_PERIOD_US, minimum_seconds=2 * LOSS_PERIOD_US / 1e6)
        trial = Trial(benchmark.environment, switched.with_flags(timeline_ms=TIMELINE_MS))
        metrics = trial.run_load()
        loss_free_rate, metrics["calls_per_second"] = split_rates(trial.load_result)
    else:
        loss_free_rate = benchmark.run_trial(replace(lossy, loss=0))["calls_per_second"]
        metrics = benchmark.run_trial(lossy)
    return add_rate_fraction(metrics, loss_free_rate)


def add_rate_fraction(metrics: Metrics, loss_free_rate: float) -> Metrics:
    return {
        **metrics,
        "loss_free_calls_per_second": loss_free_rate,
        "lossy_rate_fraction": compute_ratio(metrics["calls_per_second"], loss_free_rate),
    }


def check_promise(table: Table, label: str) -> None:
    if table.has_runs(label):
        worst = table.rows[label].get_worst("lossy_rate_fraction")
        table.check_value(f"{label}: rate kept in the worst run", worst, 0.8, COLUMNS["lossy_rate_fraction"])


def measure_promise(uses_wire_packets: bool, benchmark: Benchmark) -> Table:
    configurations = {}
    for shape, configuration in SHAPES.items():
        lossy = replace(configuration, loss=STANDARD_LOSS, uses_wire_packets=uses_wire_packets)
        configurations.update(benchmark.list_systems(lossy, f"{shape}: "))
    mechanism = "in nftables, offload off" if uses_wire_packets else "switched on and off within a run"
    table = Table(
        f"saturated rate at 1% loss, {mechanism}",
        [*RATE_COLUMNS, "failure_fraction"],
        benchmark.measure_rows(configurations, partial(compare_rates, benchmark)),
    )
    for shape in SHAPES:
        check_promise(table, f"{shape}: crpc")
    return table


def measure_replicated_shard(benchmark: Benchmark) -> Table:
    configurations = {"crpc": replace(REPLICATED_SHARD, loss=STANDARD_LOSS)}
    table = Table(
        "saturated rate of a shard at 1% loss, switched on and off within a run",
        [*RATE_COLUMNS, "failure_fraction"],
        benchmark.measure_rows(configurations, partial(compare_rates, benchmark)),
    )
    check_promise(table, "crpc")
    return table


def compare_burst_rates(drops_batches: bool, benchmark: Benchmark, configuration: Configuration) -> Metrics:
    """Takes two trials, because a client would go on sending copies during a short loss-free period."""
    environment = benchmark.environment

    def run_burst_loop(loss: float) -> Metrics:
        link = replace(configuration.get_link(), loss=loss if drops_batches else 0)
        environment.network.configure_link(link)
        flags = configuration.with_flags(loss=loss - link.loss, cpus=format_cpus(environment.cpus)).load_flags
        return run_program(environment, configuration, ["crpc-bench-api", "burst-loop", *format_flags(flags)])

    loss_free_rate = run_burst_loop(0)["calls_per_second"]
    metrics = run_burst_loop(STANDARD_LOSS)
    return add_rate_fraction({**metrics, "error_count": metrics["errors"]}, loss_free_rate)


def measure_burst_loops(drops_batches: bool, benchmark: Benchmark) -> Table:
    unit = "whole GSO batches, in nftables" if drops_batches else "datagrams"
    table = Table(
        f"a loop that awaits each burst of calls of 512 B, at 1% loss of {unit}",
        [*RATE_COLUMNS, "error_count"],
        benchmark.measure_rows(BURST_LOOPS, partial(compare_burst_rates, drops_batches, benchmark)),
    )
    for label in BURST_LOOPS:
        check_promise(table, label)
    return table


def measure_sweep(shape: str, benchmark: Benchmark) -> Table:
    sweep = Sweep()
    for series, configuration in benchmark.list_systems(replace(SHAPES[shape], loss=STANDARD_LOSS)).items():
        for loss in LOSS_RATES:
            sweep.add_point(series, loss, f"{loss * 100:g}%", replace(configuration, loss=loss))
    return Table("closed-loop rate against loss each way", METRICS, sweep.measure_rows(benchmark))


CASES = {
    "switched": partial(measure_promise, False),
    "nftables": partial(measure_promise, True),
    "replicated": measure_replicated_shard,
    "fan-out": partial(measure_burst_loops, False),
    "fan-out-batches": partial(measure_burst_loops, True),
    **{f"sweep-{shape}": partial(measure_sweep, shape) for shape in SHAPES},
}
