"""Failures after an incident has ended, on a server far below its capacity, with 1% loss."""

import csv
import tempfile
import time
from collections.abc import Iterable, Mapping, Sequence
from contextlib import ExitStack
from dataclasses import dataclass, replace
from functools import partial

from ..benchmark import Benchmark
from ..configuration import Configuration
from ..incidents import DelayRelay, Incident, Outage, kill_server, partition_server, pause_server, slow_link
from ..network import Bottleneck
from ..report import Metrics, Table, format_microseconds
from ..shapes import STANDARD_LOSS
from ..trial import SERVER_PORT, Trial

START_SECONDS = 1.0
# The run continues for this long after the incident, whatever --seconds is.
TAIL_SECONDS = 3.0
MAX_RECOVERY_SECONDS = 0.1
INCIDENT_SECONDS = (0.01, 0.4, 5.0)
SLOW_BITS_PER_SECOND = 10e6
# Repeated losses of one call can outlast a short timeout.
MAX_EXCESS_FAILURE_FRACTION = 1e-4

MANY_CLIENTS = Configuration(
    {"endpoints": 400, "rate": 10_000, "timeout_ms": 100}, loss=STANDARD_LOSS, max_client_threads=2
)
# A quarter of the capacity. The spike adds three times the capacity, from other clients.
BUSY_SERVER = MANY_CLIENTS.with_flags(endpoints=200, rate=20_000, handler_us=10, timeout_ms=20)
SPIKE = replace(BUSY_SERVER.with_rate(250_000), max_client_threads=3)
SLOWED_CLIENTS = replace(MANY_CLIENTS, bottleneck=Bottleneck())
ONE_CLIENT = MANY_CLIENTS.with_flags(
    endpoints=1, sessions=64, rate=30_000, timeout_ms=200, servers=f"{DelayRelay.IP}:{SERVER_PORT}"
)


@dataclass(frozen=True)
class Shape:
    configuration: Configuration
    incident: Incident = lambda trial, outage: outage.wait_for_end()
    # If set, a relay lengthens the path by this time, and the calls during the incident must succeed too.
    added_rtt_seconds: float = 0


SHAPES = {
    "pause": Shape(MANY_CLIENTS, pause_server),
    "partition": Shape(MANY_CLIENTS, partition_server),
    "restart": Shape(MANY_CLIENTS, kill_server),
    "spike": Shape(replace(BUSY_SERVER, neighbor=SPIKE)),
    "slowdown": Shape(SLOWED_CLIENTS, partial(slow_link, SLOW_BITS_PER_SECOND)),
    "path-2ms": Shape(ONE_CLIENT, added_rtt_seconds=0.002),
    "path-10ms": Shape(ONE_CLIENT, added_rtt_seconds=0.01),
}


def score_history(rows: Iterable[Mapping[str, str]], outage: Outage) -> Metrics:
    """Compares the calls that are issued after the outage with those that finished before it."""
    failures_before: list[bool] = []
    failures_after: list[bool] = []
    recovery_seconds = 0.0
    for row in rows:
        issue_time = int(row["issued_ns"]) / 1e9
        # An idle connection learns of a restart only from its next call, which must then fail.
        has_failed = row["status"] not in ("ok", "server_restarted")
        if int(row["finished_ns"]) / 1e9 < outage.start_time:
            failures_before.append(has_failed)
        if issue_time >= outage.end_time + MAX_RECOVERY_SECONDS:
            failures_after.append(has_failed)
        if has_failed:
            recovery_seconds = max(recovery_seconds, issue_time - outage.end_time)
    before, after = (sum(flags) / len(flags) if flags else 1 for flags in (failures_before, failures_after))
    return {
        "excess_failure_fraction": max(0, after - before) if failures_before else 1,
        "earlier_failure_fraction": before,
        "last_failure_us": 1e6 * recovery_seconds,
    }


def run_with_incident(benchmark: Benchmark, shape: Shape, configuration: Configuration) -> Metrics:
    outage = Outage(configuration.seconds - START_SECONDS - TAIL_SECONDS)
    incident = shape.incident
    with ExitStack() as stack:
        history = stack.enter_context(tempfile.NamedTemporaryFile("r", prefix="crpc-bench-", suffix=".csv"))
        if shape.added_rtt_seconds:
            relay = stack.enter_context(DelayRelay(benchmark.environment.cpus[-1]))
            incident = partial(relay.lengthen_path, shape.added_rtt_seconds)
        configuration = replace(configuration, neighbor_interval=(START_SECONDS, outage.seconds))
        environment = replace(benchmark.environment, seconds=None)
        trial = Trial(environment, configuration.with_flags(history=history.name))

        def run_incident() -> None:
            time.sleep(START_SECONDS)
            incident(trial, outage)

        metrics = trial.run_load(run_incident)
        metrics.update(score_history(csv.DictReader(history), outage))
    return metrics


def measure_recovery(incidents: Sequence[tuple[str, float]], benchmark: Benchmark) -> Table:
    """`incidents` are names of SHAPES with durations in seconds."""
    metrics = ["excess_failure_fraction", "last_failure_us", "earlier_failure_fraction", "failure_fraction"]
    table = Table("failures of the calls issued from 100 ms after an incident", [*metrics, "p99_us"], {})
    for name, seconds in incidents:
        shape, label = SHAPES[name], f"{name} for {format_microseconds(1e6 * seconds)}"
        configuration = replace(shape.configuration, seconds=START_SECONDS + seconds + TAIL_SECONDS)
        measure = partial(run_with_incident, benchmark, shape)
        table.rows |= benchmark.measure_rows({label: configuration}, measure)
        table.check_metric(label, "excess_failure_fraction", MAX_EXCESS_FAILURE_FRACTION)
        if shape.added_rtt_seconds:
            table.check_metric(label, "failure_fraction", MAX_EXCESS_FAILURE_FRACTION)
    return table


CASES = {
    **{name: partial(measure_recovery, [(name, seconds) for seconds in INCIDENT_SECONDS]) for name in SHAPES},
    "short": partial(measure_recovery, [("pause", 3), ("spike", 0.4), ("path-10ms", 2)]),
}
