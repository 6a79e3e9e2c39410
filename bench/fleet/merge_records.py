#!/usr/bin/env python3
"""Prints a Markdown table with one row per trial from the records of run_client.py and run_server.py."""

import argparse
import json
import sys
from collections import defaultdict
from pathlib import Path
from statistics import mean, median, median_high
from typing import Any

from run_server import ServerSample

ClientRecord = dict[str, Any]
# The latency that crpc-ledger reports for a failed call.
INFINITE_LATENCY_US = 1e18


def compute_ratio(numerator: float, denominator: float) -> float:
    return numerator / denominator if denominator else 0


def format_latency(latency_us: float) -> str:
    return "failed" if latency_us >= INFINITE_LATENCY_US else f"{latency_us / 1000:.1f}"


def summarize_clients(records: list[ClientRecord]) -> dict[str, str]:
    def list_values(name: str) -> list[float]:
        return [record[name] for record in records]

    def divide_totals(numerator_name: str, denominator_name: str) -> float:
        return compute_ratio(sum(list_values(numerator_name)), sum(list_values(denominator_name)))

    rates = list_values("calls_per_second")
    shares = rates if any(rates) else list_values("bulk_bytes_per_second")
    start_times = list_values("start_unix_seconds")
    return {
        "clients": str(len(records)),
        "start spread s": f"{max(start_times) - min(start_times):.1f}",
        "calls/s": f"{sum(rates):,.0f}",
        **{f"{name} ms": format_latency(median_high(list_values(f"{name}_us")))
           for name in ("p50", "p99", "p999")},
        "worst p99 ms": format_latency(max(list_values("p99_us"))),
        "failed": str(sum(list_values("measured_failed"))),
        "Jain": f"{compute_ratio(mean(shares) ** 2, mean(share ** 2 for share in shares)):.2f}",
        "calls/datagram": f"{divide_totals('calls_transmitted', 'call_datagrams_sent'):.2f}",
        "resent": f"{divide_totals('retransmissions', 'calls_transmitted'):.1%}",
        "probes": f"{divide_totals('probes_sent', 'datagrams_sent'):.1%}",
        "bulk MB/s": f"{sum(list_values('bulk_bytes_per_second')) / 1e6:,.1f}",
        "bulk p50 ms": format_latency(median_high(list_values("bulk_p50_us"))),
        "bulk failed": str(sum(sum(record["bulk_errors"].values()) for record in records)),
        "client CPU": f"{divide_totals('cpu_seconds', 'seconds'):.0%}",
        "client MB": f"{max(list_values('peak_rss_bytes')) / 1e6:.0f}",
    }


def summarize_servers(servers: list[list[ServerSample]], start: float, end: float) -> dict[str, str]:
    """Covers the servers that ran handlers, without a restart, between the Unix times `start` and `end`."""
    changes, peaks = [], []
    for all_samples in servers:
        samples = [sample for sample in all_samples if start <= sample.unix_seconds <= end]
        run_counts = [sample.handler_runs for sample in samples]
        if len(set(run_counts)) > 1 and run_counts == sorted(run_counts):
            changes.append(ServerSample(*(last - first for first, last in zip(samples[0], samples[-1]))))
            peaks.append(ServerSample(*(max(column) for column in zip(*samples))))
    if not changes:
        return {}
    total = ServerSample(*(sum(column) for column in zip(*changes)))
    return {
        "servers": str(len(changes)),
        "runs/s per server": f"{total.handler_runs / total.unix_seconds:,.0f}",
        "server CPU": f"{total.cpu_seconds / total.unix_seconds:.0%}",
        "server machine CPU": f"{compute_ratio(total.machine_busy_ticks, total.machine_total_ticks):.0%}",
        "server MB": f"{max(sample.rss_bytes for sample in peaks) / 1e6:.0f}",
        "fewest connections": f"{min(sample.connection_count for sample in peaks):,.0f}",
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input_directory", type=Path, help="holds each machine's output directory")
    input_directory = parser.parse_args().input_directory
    trials: dict[str, list[ClientRecord]] = defaultdict(list)
    for path in sorted(input_directory.rglob("client.jsonl")):
        for record in map(json.loads, path.read_text().splitlines()):
            trials[record["trial"]].append(record)
    if not trials:
        parser.error(f"no client.jsonl under {input_directory} holds a record")
    servers = [[ServerSample(*map(float, line.split(","))) for line in path.read_text().splitlines()]
               for path in input_directory.rglob("server.csv")]

    rows = []
    for trial, records in trials.items():
        start = median(record["start_unix_seconds"] for record in records)
        end = start + median(record["seconds"] for record in records)
        rows.append({"trial": trial, **summarize_clients(records), **summarize_servers(servers, start, end)})
    columns = list(dict.fromkeys(name for row in rows for name in row))
    body = [[row.get(name, "") for name in columns] for row in rows]
    for cells in [columns, ["---"] * len(columns), *body]:
        print("|", " | ".join(cells), "|")

    wrong_count = sum(record["wrong_responses"] for records in trials.values() for record in records)
    if wrong_count:
        print(f"error: {wrong_count} responses failed verification", file=sys.stderr)
    return 1 if wrong_count else 0


if __name__ == "__main__":
    sys.exit(main())
