#!/usr/bin/env python3
"""Runs `crpc-ledger serve` and appends a CSV row of its statistics every second."""

import argparse
import json
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import NamedTuple


class ServerSample(NamedTuple):
    unix_seconds: float
    handler_runs: float
    cpu_seconds: float
    rss_bytes: float
    connection_count: float
    machine_busy_ticks: float
    machine_total_ticks: float


def make_sample(statistics_line: str) -> ServerSample:
    statistics = json.loads(statistics_line)
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    idle_ticks, iowait_ticks = ticks[3:5]
    return ServerSample(round(time.time(), 3), statistics["handler_runs"],
                        round(statistics["cpu_seconds"], 3), statistics["rss_bytes"],
                        statistics["counters"]["server_connections"],
                        sum(ticks) - idle_ticks - iowait_ticks, sum(ticks))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="receives server.csv")
    parser.add_argument("command", nargs=argparse.REMAINDER, help="crpc-ledger serve with its flags")
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    server = subprocess.Popen(arguments.command, stdout=subprocess.PIPE, text=True)
    assert server.stdout is not None
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda number, _: server.send_signal(number))
    signal.signal(signal.SIGALRM, lambda *_: server.send_signal(signal.SIGUSR1))
    for line in server.stdout:
        if line.startswith("listening on"):
            signal.setitimer(signal.ITIMER_REAL, 1, 1)
        elif line.startswith("{"):
            with (arguments.output_directory / "server.csv").open("a") as output:
                print(*make_sample(line), sep=",", file=output)
    signal.setitimer(signal.ITIMER_REAL, 0)
    return server.wait()


if __name__ == "__main__":
    sys.exit(main())
