#!/usr/bin/env python3
"""Runs a load generator and appends its results, without the per-server lists, as one line of JSON."""

import argparse
import json
import subprocess
import sys
import time
from pathlib import Path

RESULT_NAMES = ("seconds", "calls_per_second", "p50_us", "p99_us", "p999_us", "measured_failed", "errors",
                "wrong_responses", "bulk_bytes_per_second", "bulk_p50_us", "bulk_errors", "cpu_seconds",
                "peak_rss_bytes")
COUNTER_NAMES = ("calls_transmitted", "call_datagrams_sent", "datagrams_sent", "retransmissions",
                 "probes_sent")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="receives client.jsonl")
    parser.add_argument("trial", help="a name that all clients of one measurement share")
    parser.add_argument("command", nargs=argparse.REMAINDER, help="crpc-ledger load or bench-udp-echo load")
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    client = subprocess.run([*arguments.command, "--json", "--quiet"], stdout=subprocess.PIPE, text=True)
    if client.stdout:
        results = json.loads(client.stdout)
        counters = results.get("counters", dict.fromkeys(COUNTER_NAMES, 0))
        record = {"trial": arguments.trial,
                  "start_unix_seconds": results["start_ns"] / 1e9 + time.time() - time.monotonic(),
                  **{name: results[name] for name in RESULT_NAMES},
                  **{name: counters[name] for name in COUNTER_NAMES}}
        with (arguments.output_directory / "client.jsonl").open("a") as output:
            print(json.dumps(record), file=output)
    return client.returncode


if __name__ == "__main__":
    sys.exit(main())
