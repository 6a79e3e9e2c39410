#!/usr/bin/env python3
"""Runs `crpc-ledger load` and records everything that chaos-checker needs from a client."""

import argparse
import json
import signal
import subprocess
import sys
from pathlib import Path

from delay_monitor import DelayMonitor


def parse_settings(command: list[str]) -> dict[str, object]:
    parser = argparse.ArgumentParser(prog="the load command", allow_abbrev=False, add_help=False)
    parser.add_argument("--client-id", type=int, required=True)
    parser.add_argument("--servers", "--cluster", required=True)
    parser.add_argument("--timeout-ms", type=float, required=True)
    parser.add_argument("--threads", type=int, default=1)
    flags = parser.parse_known_args(command)[0]
    return {"client_id": flags.client_id, "servers": flags.servers.split(","),
            "timeout_ns": round(flags.timeout_ms * 1e6), "thread_count": flags.threads}


def start_recorded_client(command: list[str], output_directory: Path,
                          blocked_states: set[str]) -> tuple[subprocess.Popen[bytes], DelayMonitor]:
    """`output_directory` must not exist. `blocked_states` is passed to DelayMonitor."""
    settings = parse_settings(command)
    output_directory.mkdir(parents=True)
    (output_directory / "client.json").write_text(json.dumps(settings))
    command = command + [flag for flag in ("--json", "--history-details") if flag not in command]
    for name in ("history", "resolutions"):
        path = output_directory / f"{name}.csv"
        path.touch()
        command += [f"--{name}", str(path)]
    with (output_directory / "totals.json").open("w") as stdout, \
            (output_directory / "output.log").open("w") as stderr:
        process = subprocess.Popen(command, stdout=stdout, stderr=stderr)
    return process, DelayMonitor(process.pid, output_directory / "delays.csv", blocked_states)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="a new directory for this process's record")
    parser.add_argument("command", nargs=argparse.REMAINDER,
                        help="crpc-ledger load with --client-id, --servers, --timeout-ms and any other flags")
    arguments = parser.parse_args()
    try:
        process, monitor = start_recorded_client(arguments.command, arguments.output_directory, {"D", "T"})
    except OSError as error:
        parser.error(str(error))
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda number, _: process.send_signal(number))
    exit_code = process.wait()
    monitor.close()
    if exit_code > 0:
        sys.stderr.write((arguments.output_directory / "output.log").read_text())
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
