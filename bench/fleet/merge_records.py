#!/usr/bin/env python3
"""Prints Markdown tables from the records of one run of run_machine.py, and audits its balances."""

import argparse
import sys
from collections import Counter, defaultdict
from pathlib import Path
from statistics import mean
from typing import Iterable

from records import NEVER, FleetRecords, Record, count_handler_runs, get_quantile, measure_machine
from scenarios import DRAIN_SECONDS, Phase

Row = dict[str, str]
# The latency that crpc-ledger reports for a failed call.
INFINITE_LATENCY_US = 1e18


def print_table(rows: list[Row]) -> None:
    if not rows:
        return
    columns = list(dict.fromkeys(name for row in rows for name in row))
    body = [[row.get(name, "") for name in columns] for row in rows]
    for cells in [columns, ["---"] * len(columns), *body]:
        print("|", " | ".join(cells), "|")
    print()


def compute_ratio(numerator: float, denominator: float) -> float:
    return numerator / denominator if denominator else 0


def format_latency(results: list[Record], name: str, quantile: float = 0.5) -> str:
    latency_us = get_quantile((result[name] for result in results), quantile)
    return "failed" if latency_us >= INFINITE_LATENCY_US else f"{latency_us / 1000:.1f}"


def summarize_times(name: str, times: Iterable[float]) -> Row:
    values = list(times)
    return {"finished, s": name, "count": str(len(values)), "never": str(values.count(NEVER)),
            **{label: f"{get_quantile(values, quantile):.2f}"
               for label, quantile in (("first", 0), ("half", 0.5), ("90%", 0.9), ("last", 1))}}


def summarize_machines(fleet: FleetRecords, name: str, start: float, end: float) -> list[Row]:
    rows = []
    for role, records in fleet.machines.items():
        shares = [measure_machine(record, start, end) for record in records]
        if shares and (role != "store" or fleet.shards):
            rows.append({"interval": name, "role": role, **{
                column: format(mean(share[column] for share in shares),
                               ",.0f" if column in ("received", "sent") else ".1%") for column in shares[0]}})
    return rows


def compute_peak_rate(results: list[Record]) -> float:
    """Returns the calls per second of all clients in the best second, which has two timeline intervals."""
    rates: dict[int, float] = defaultdict(float)
    for result in results:
        for index, interval in enumerate(result["timeline"]):
            rates[index] += interval["calls_per_second"] / 2
            rates[index + 1] += interval["calls_per_second"] / 2
    return max(rates.values(), default=0)


def summarize_calls(fleet: FleetRecords, phase: Phase) -> Row:
    results = fleet.list_results(phase)
    row = {"phase": phase.name, "clients": str(len(results)), "p50 ms": format_latency(results, "p50_us"),
           "p99 ms": format_latency(results, "p99_us"), "worst p99 ms": format_latency(results, "p99_us", 1)}
    if fleet.scenario == "echo":
        return {**row, "datagrams/s": f"{sum(result['datagrams_per_second'] for result in results):,.0f}"}
    counters: Counter[str] = Counter()
    errors: Counter[str] = Counter()
    for result in results:
        counters.update(result["counters"])
        errors.update(result["errors"])
    call_count = counters["calls_transmitted"]
    row.update({
        "calls/s": f"{sum(result['calls_per_second'] for result in results):,.0f}",
        "ok": f"{sum(result['ok'] for result in results):,}",
        "errors": ", ".join(f"{count:,} {status}" for status, count in errors.most_common()),
        "late clients": str(sum(result["start"] > phase.load_start + 0.1 for result in results)),
        "calls/datagram": f"{compute_ratio(call_count, counters['call_datagrams_sent']):.2f}",
        "resent": f"{compute_ratio(counters['retransmissions'], call_count):.1%}",
        "probes": f"{compute_ratio(counters['probes_sent'], counters['datagrams_sent']):.1%}"})
    if fleet.shards:
        success_count = sum(result["ok"] for result in results)
        return {**row, "peak calls/s": f"{compute_peak_rate(results):,.0f}",
                **{f"{name}/call": f"{compute_ratio(counters[f'datagrams_{name}'], success_count):.3f}"
                   for name in ("sent", "received")},
                "takeovers": str(sum(fleet.list_takeovers(phase.start, phase.end + DRAIN_SECONDS)))}
    run_count = sum(count_handler_runs(record["processes"][phase.name], phase.load_start, phase.end)
                    for record in fleet.machines["server"])
    return {**row, "servers' calls/s": f"{run_count / (phase.end - phase.load_start):,.0f}"}


def summarize_waits(fleet: FleetRecords, phase: Phase) -> Row:
    totals = fleet.sum_metrics(phase)
    return {"mean ms": phase.name, **{
        name: f"{1000 * compute_ratio(totals[f'{name}_seconds_sum'], totals[f'{name}_seconds_count']):.2f}"
        for name in ("server_queue_delay", "replica_commit_latency")}}


def describe_finisher(name: str, record: Record, phase: Phase, seconds: float) -> Row:
    share = measure_machine(record, phase.load_start, phase.load_start + seconds)
    busy_us = 1e6 * record["cpu_count"] * (1 - share["idle"])
    return {"phase": phase.name, "finisher": name, "s": f"{seconds:.2f}", "idle": f"{share['idle']:.0%}",
            "stolen": f"{share['stolen']:.0%}", "received/s": f"{share['received']:,.0f}",
            "CPU us/packet": f"{compute_ratio(busy_us, share['received'] + share['sent']):.0f}"}


def summarize_finishers(fleet: FleetRecords, phase: Phase, finish_times: list[float]) -> list[Row]:
    """Compares the machines of the last three shards and clients with those of the median ones."""
    takeovers = fleet.list_takeovers(phase.start, phase.end)
    shard_rows = []
    for (index, replicas), seconds, count in zip(fleet.shards.items(), finish_times, takeovers):
        primary = max(replicas, key=lambda replica: count_handler_runs(replica, phase.load_start, phase.end))
        shard_rows.append({**describe_finisher(f"shard {index}", primary["machine"], phase, seconds),
                           "takeovers": str(count)})
    client_rows = [describe_finisher(f"client {record['index']}", record, phase, result["seconds"])
                   for record in fleet.machines["client"]
                   if (result := record["processes"].get(phase.name, {}).get("result"))]
    selected = []
    for rows in filter(None, (shard_rows, client_rows)):
        rows.sort(key=lambda row: float(row["s"]))
        selected += [rows[len(rows) // 2], *rows[-3:]]
    return selected


def print_replicated_phases(fleet: FleetRecords) -> None:
    creation, *loads = fleet.phases
    ready_times = fleet.list_ready_times(creation.start, creation.end)
    times = [summarize_times("creation: shards", ready_times)]
    shares = summarize_machines(fleet, "creation", creation.start,
                                min(creation.end, creation.start + get_quantile(ready_times, 0.9)))
    shares += summarize_machines(fleet, "before the clients", creation.end - 2, creation.end)
    finishers = []
    for phase in loads:
        results = fleet.list_results(phase)
        connect_times = [result["connect_seconds"] for result in results]
        finish_times = [fleet.find_finish_time(replicas, phase.load_start, phase.end + DRAIN_SECONDS)
                        for replicas in fleet.shards.values()]
        times += [summarize_times(f"{phase.name}: clients connected", connect_times),
                  summarize_times(f"{phase.name}: shards", finish_times),
                  summarize_times(f"{phase.name}: clients", (result["seconds"] for result in results))]
        if phase.name.startswith("work"):
            finishers += summarize_finishers(fleet, phase, finish_times)
        if phase.name == "zone":
            rebuild_times = fleet.list_ready_times((phase.load_start + phase.end) / 2, phase.end)
            times.append(summarize_times("zone: shards rebuilt", rebuild_times))
        shares += summarize_machines(fleet, f"{phase.name}: connection", phase.start,
                                     min(phase.load_start, phase.start + get_quantile(connect_times, 0.9)))
        shares += summarize_machines(fleet, phase.name, phase.load_start,
                                     phase.load_start + get_quantile(finish_times, 0.9))
    print(f"Takeovers before the first client: {sum(fleet.list_takeovers(0, creation.end))}\n")
    for rows in (times, finishers, shares, [summarize_waits(fleet, phase) for phase in loads]):
        print_table(rows)


def audit_balances(fleet: FleetRecords, results: list[Record]) -> list[str]:
    """Returns the problems. A call that stays unknown may or may not be in the shards' balances."""
    states = [{(replica["result"]["applied_commands"], replica["result"]["balance_digest"])
               for replica in replicas if replica["result"] and replica["end"] > fleet.phases[-1].end}
              for replicas in fleet.shards.values()]
    problems = [f"shard {index} has replicas with the same command count and different balances"
                for index, state in zip(fleet.shards, states) if len(state) > len(dict(state))]
    latest = [max(state, default=(0, 0)) for state in states]
    excess_count = sum(count for count, _ in latest) - sum(result["answered_updates"] for result in results)
    unknown_count = sum(result["executions"]["unknown"] - result["resolutions"]["executed"]
                        - result["resolutions"]["not_executed"] for result in results)
    missing_count = len(fleet.machines["client"]) * (len(fleet.phases) - 1) - len(results)
    is_equal = (sum(digest for _, digest in latest) - sum(result["balance_digest"] for result in results)
                ) % 2**64 == 0
    print(f"Audit: the shards applied {excess_count:,} updates beyond the answered ones; "
          f"{unknown_count:,} calls stayed unknown; {missing_count} results are missing; "
          f"digests {'match' if is_equal else 'differ'}; "
          f"{sum(len(state) > 1 for state in states)} shards have a lagging replica")
    if excess_count < 0 or (excess_count > unknown_count and missing_count == 0):
        problems.append(f"the shards applied {excess_count} updates beyond the answered ones")
    if excess_count == 0 and not is_equal:
        problems.append("the shards' balance digest differs from the clients'")
    return problems


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path, nargs="+", help="each machine's record")
    fleet = FleetRecords(parser.parse_args().records)
    print(", ".join(f"{len(records)} {role}s" for role, records in fleet.machines.items()),
          f"({fleet.late_count} started late)\n")
    loads = fleet.phases[1:] if fleet.shards else fleet.phases
    print_table([summarize_calls(fleet, phase) for phase in loads])
    results = [result for phase in loads for result in fleet.list_results(phase)]
    problems = []
    if fleet.shards:
        print_replicated_phases(fleet)
        problems = audit_balances(fleet, results)
    else:
        print_table([row for phase in loads
                     for row in summarize_machines(fleet, phase.name, phase.load_start, phase.end)])
    if wrong_count := sum(result.get("wrong_responses", 0) for result in results):
        problems.append(f"{wrong_count} responses failed verification")
    for problem in problems:
        print("error:", problem, file=sys.stderr)
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main())
