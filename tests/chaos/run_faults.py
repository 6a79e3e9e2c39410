"""Runs a loaded crpc-ledger cluster under crashes, pauses, restarts and partitions, and checks its record."""

import argparse
import itertools
import json
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import closing
from pathlib import Path

from cluster import Cluster
from faults import COMBINATIONS, FaultInjector, generate_faults
from nodes import ClusterError

# A run in which one of these counts is zero did not exercise a check, and fails.
REQUIRED_COUNTS = """
    status_ok status_timeout status_server_restarted outcomes_unknown outcomes_not_executed resolved_executed
    resolved_not_executed deadlines_reached retransmitted_requests late_copies partition_drops reset_datagrams
    pending_frames fragmented_responses slot_limit_reached credit_limit_reached bulk_calls_ok clients_killed
    copies_after_cancel updates_verified_after_restart""".split()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="tests/chaos/run", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--binary-directory", type=Path, help="holds crpc-ledger and the chaos programs",
                        default=Path(__file__).resolve().parents[2] / "build/release/bin")
    parser.add_argument("--seed", type=int, default=1, help="seed of the faults and the workload")
    parser.add_argument("--faults", type=int, default=len(COMBINATIONS),
                        help="number of faults; the default applies every action to every target once")
    parser.add_argument("--gap-seconds", type=float, default=0.1, help="wait before each fault")
    parser.add_argument("--sessions", type=int, default=4,
                        help="sessions per thread and server of the closed-loop client")
    parser.add_argument("--min-calls", type=int, default=1, help="fail if fewer calls were checked")
    parser.add_argument("--record-directory", type=Path,
                        help="a new directory that keeps the record; without it, only a failed run is kept")
    return parser.parse_args()


def record_cluster(arguments: argparse.Namespace, record_directory: Path) -> None:
    faults = list(itertools.islice(generate_faults(arguments.seed), arguments.faults))
    start_time = time.monotonic()
    cluster = Cluster(arguments.binary_directory, record_directory, arguments.seed)
    with closing(cluster), (record_directory / "faults.log").open("w", buffering=1) as log:
        cluster.start_processes(arguments.sessions)
        FaultInjector(cluster, log).apply_faults(faults, arguments.gap_seconds)
        cluster.finish_record()
    counts = ", ".join(f"{count} {action}" for action, count in Counter(f.action for f in faults).items())
    print(f"{len(faults)} faults in {time.monotonic() - start_time:.0f} s: {counts}")


def check_record(arguments: argparse.Namespace, record_directory: Path) -> list[str]:
    """Prints the checker's counts and returns the failures."""
    checker_path = arguments.binary_directory.resolve() / "chaos-checker"
    result = subprocess.run([checker_path, "check", record_directory], stdout=subprocess.PIPE)
    if not result.stdout:
        return [f"chaos-checker exited with {result.returncode}"]
    findings = json.loads(result.stdout)
    counts = findings["counts"] | {f"max_{name}": value for name, value in findings["maxima"].items()}
    for name, count in counts.items():
        print(f"{name:32}{count:16,}")
    minimums = dict.fromkeys(REQUIRED_COUNTS, 1) | {"calls": arguments.min_calls}
    return [f"{name} ({count} times): {'; '.join(findings['examples'][name])}"
            for name, count in findings["violations"].items()] + \
        [f"{name} is {counts.get(name, 0)}; expected at least {minimum}"
         for name, minimum in minimums.items() if counts.get(name, 0) < minimum]


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    record_directory = arguments.record_directory or Path(tempfile.mkdtemp(prefix="crpc-chaos-"))
    print(f"seed {arguments.seed}, recording to {record_directory}", flush=True)
    try:
        record_directory.mkdir(parents=True, exist_ok=not arguments.record_directory)
        record_cluster(arguments, record_directory)
        failures = check_record(arguments, record_directory)
    except (ClusterError, OSError, KeyboardInterrupt) as error:
        failures = [str(error) or "interrupted"]
    for failure in failures:
        print(f"FAILED: {failure}")
    if failures:
        return 1
    if not arguments.record_directory:
        shutil.rmtree(record_directory)
    print("PASSED: no violation")
    return 0


if __name__ == "__main__":
    sys.exit(main())
