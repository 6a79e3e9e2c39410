"""Records loaded clusters under overlapping faults, and checks each record against the guarantees."""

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
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

from cluster import Settings
from fault_scenarios import SCENARIOS, Scenario
from faults import FaultInjector, generate_faults
from host_network import find_skip_reason
from nodes import ClusterError, ProgressTimeout

# The cluster must recover after each phase.
FAULTS_PER_PHASE = 12
SKIP_EXIT_CODE = 77


def parse_settings() -> Settings:
    parser = argparse.ArgumentParser(prog="tests/process/chaos/run", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("scenarios", nargs="*", help=f"any of {', '.join(SCENARIOS)}; none selects all")
    parser.add_argument("--binary-directory", type=Path, help="holds crpc-ledger and the chaos programs",
                        default=Path(__file__).resolve().parents[3] / "build/release/bin")
    parser.add_argument("--old-binary-directory", type=Path,
                        help="holds the programs of an earlier release, for the scenarios that need one")
    parser.add_argument("--record-directory", type=Path,
                        help="keeps a new directory per scenario; without it, only a failed run is kept")
    parser.add_argument("--seed", type=int, default=1, help="seed of the faults and the workload")
    parser.add_argument("--seconds", type=float, default=0,
                        help="continue with faults for this long, once each of a scenario's has been applied")
    parser.add_argument("--gap-seconds", type=float, default=0.1, help="wait before each fault")
    parser.add_argument("--sessions", type=int, default=4,
                        help="sessions per thread and server of the ledger's closed-loop client")
    parser.add_argument("--min-calls", type=int, default=1, help="fail if a scenario checked fewer calls")
    parser.add_argument("--jobs", type=int, default=1, help="scenarios at a time; each uses up to 8 cores")
    parser.add_argument("--short", action="store_true",
                        help="a light load and wide time limits for API clusters, as under sanitizers")
    settings = Settings(**vars(parser.parse_args()))
    settings.binary_directory = settings.binary_directory.resolve()
    names = [name for name, scenario in SCENARIOS.items()
             if settings.old_binary_directory or not scenario.needs_old_release()]
    for name in set(settings.scenarios) - set(names):
        reason = "needs --old-binary-directory" if name in SCENARIOS else "is unknown"
        parser.error(f"scenario '{name}' {reason}")
    settings.scenarios = settings.scenarios or names
    return settings


def record_cluster(settings: Settings, scenario: Scenario, directory: Path,
                   failures: list[str]) -> dict[str, int]:
    """Returns the counts of the faults, and the cluster's own measurements.

    A missed recovery ends the faults and is added to `failures`. The record is finished all the same.
    """
    cluster = scenario.cluster_class(settings, directory, frozenset(scenario.options.split()))
    with closing(cluster), (directory / "faults.log").open("w", buffering=1) as log:
        cluster.start_processes()
        combinations = [pair for pair in scenario.combinations if pair[1] in cluster.nodes]
        faults = generate_faults(combinations, cluster.LINK_COUNT, settings.seed, settings.seconds)
        injector = FaultInjector(cluster, log)
        try:
            for first_fault in faults:
                phase_faults = itertools.chain([first_fault], itertools.islice(faults, FAULTS_PER_PHASE - 1))
                injector.apply_faults(phase_faults, scenario.concurrency, settings.gap_seconds)
                cluster.check_recovery()
        except ProgressTimeout as error:
            failures.append(str(error))
        (directory / "manifest.json").write_text(json.dumps(cluster.finish_record()))
    return {"faults": injector.counts.total(), **cluster.measurements,
            **{f"faults_{action}": count for action, count in injector.counts.items()}}


def list_count_failures(scenario: Scenario, counts: dict[str, int], min_calls: int) -> list[str]:
    minimums = dict.fromkeys(["status_ok", *scenario.required_counts.split()], 1) | {"calls": min_calls}
    allowed_names = {f"status_{status}" for status in ["ok", *scenario.allowed_statuses.split()]}
    if "status_stream_broken" in allowed_names:
        # A stream also ends with session_reset when its session moves to another server.
        allowed_names |= {f"stream_{name}" for name in [*allowed_names, "status_session_reset"]}
    forbidden_names = {name for name in counts if name.startswith(("status_", "stream_status_"))}
    forbidden_names -= allowed_names
    forbidden_names.update(scenario.forbidden_counts.split())
    return [f"{name} is {counts.get(name, 0)}; expected at least {minimum}"
            for name, minimum in minimums.items() if counts.get(name, 0) < minimum] + \
        [f"{name} is {counts[name]}; expected 0" for name in sorted(forbidden_names) if counts.get(name)]


def check_record(settings: Settings, scenario: Scenario, directory: Path,
                 counts: dict[str, int]) -> list[str]:
    """Adds the checker's counts to `counts`, and returns the failures."""
    command = [settings.binary_directory / "chaos-checker", scenario.cluster_class.CHECK_COMMAND, directory]
    result = subprocess.run(list(map(str, command)), stdout=subprocess.PIPE)
    if not result.stdout:
        return [f"chaos-checker exited with {result.returncode}"]
    findings = json.loads(result.stdout)
    counts |= findings["counts"] | {f"max_{name}": value for name, value in findings["maxima"].items()}
    return [f"{name} ({count} times): {'; '.join(findings['examples'][name])}"
            for name, count in findings["violations"].items()] + \
        list_count_failures(scenario, counts, settings.min_calls)


def run_scenario(settings: Settings, name: str) -> tuple[bool, dict[str, int]]:
    """Prints the scenario's report. Returns whether it passed, and its counts."""
    start_time = time.monotonic()
    directory = Path(tempfile.mkdtemp(prefix=f"crpc-chaos-{name}-", dir=settings.record_directory))
    counts: dict[str, int] = {}
    failures: list[str] = []
    try:
        counts = record_cluster(settings, SCENARIOS[name], directory, failures)
        failures += check_record(settings, SCENARIOS[name], directory, counts)
    except (ClusterError, OSError) as error:
        failures.append(str(error))
    is_kept = failures or settings.record_directory
    if not is_kept:
        shutil.rmtree(directory)
    print(f"{'FAILED' if failures else 'passed'} {name}, seed {settings.seed}, "
          f"{time.monotonic() - start_time:.0f} s" + (f", record in {directory}" if is_kept else ""),
          "  " + " ".join(f"{key}={value}" for key, value in sorted(counts.items())),
          *(f"  FAILURE: {failure}" for failure in failures), sep="\n", flush=True)
    return not failures, counts


def main() -> int:
    settings = parse_settings()
    needs_namespaces = any(SCENARIOS[name].cluster_class.NEEDS_NAMESPACES for name in settings.scenarios)
    if needs_namespaces and (reason := find_skip_reason()):
        print(f"SKIPPED: {reason}")
        return SKIP_EXIT_CODE
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    if settings.record_directory:
        settings.record_directory.mkdir(parents=True, exist_ok=True)
    run_named_scenario, names = partial(run_scenario, settings), settings.scenarios
    if settings.jobs == 1:
        results = list(map(run_named_scenario, names))
    else:
        # Not threads, because a delay monitor counts its wait for the GIL as a delay of its client.
        with ProcessPoolExecutor(settings.jobs) as executor:
            results = list(executor.map(run_named_scenario, names))
    failed_names = [name for name, (has_passed, _) in zip(names, results) if not has_passed]
    call_count = sum(counts.get("calls", 0) for _, counts in results)
    fault_count = sum(counts.get("faults", 0) for _, counts in results)
    print(f"{call_count:,} calls under {fault_count:,} faults:",
          f"FAILED in {', '.join(failed_names)}" if failed_names else "PASSED")
    return 1 if failed_names else 0


if __name__ == "__main__":
    sys.exit(main())
