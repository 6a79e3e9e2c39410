"""The command line of bench/run."""

import argparse
import dataclasses
import json
import logging
import math
import os
import platform
import re
import secrets
import shlex
import signal
import tempfile
from pathlib import Path
from typing import Any

from .benchmark import Benchmark
from .configuration import Program
from .network import Network
from .processes import BenchmarkError, format_cpus
from .scenarios import SCENARIOS
from .trial import Environment

DEFAULT_BIN_DIRECTORY = Path(__file__).resolve().parents[2] / "build/release/bin"


def parse_cpus(text: str) -> list[int]:
    cpus: set[int] = set()
    highest_cpu = (os.cpu_count() or 1) - 1
    for item in text.split(","):
        match = re.fullmatch(r"(\d+)(?:-(\d+))?", item.strip())
        if not match or not int(match[1]) <= int(match[2] or match[1]) <= highest_cpu:
            raise argparse.ArgumentTypeError(
                f"{item!r} is not a CPU or a range of CPUs from 0 to {highest_cpu}"
            )
        cpus.update(range(int(match[1]), int(match[2] or match[1]) + 1))
    return sorted(cpus)


def parse_arguments() -> argparse.Namespace:
    listing = "\n".join(f"  {name:12} {' '.join(cases)}" for name, cases in SCENARIOS.items())
    parser = argparse.ArgumentParser(
        description="Runs benchmark scenarios in a private network namespace and judges their targets.",
        epilog=f"scenarios and their cases:\n{listing}",
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument(
        "scenarios",
        nargs="+",
        choices=[*SCENARIOS, "all"],
        metavar="SCENARIO",
        help="a scenario listed below, or all",
    )
    parser.add_argument("--case", action="append", default=[], help="run only this case; may be repeated")
    parser.add_argument(
        "--cpus",
        type=parse_cpus,
        default=sorted(os.sched_getaffinity(0)),
        metavar="LIST",
        help="CPUs such as 2-5,8; servers take the first ones (default: all)",
    )
    parser.add_argument("--runs", type=int, default=3, help="runs of each row (default: %(default)s)")
    parser.add_argument(
        "--seconds", type=float, default=1, help="measured time per trial (default: %(default)s)"
    )
    parser.add_argument(
        "--rate", type=float, help="calls/s per server thread to try instead of a rate search"
    )
    parser.add_argument("--peers", action="store_true", help="also measure TCP and gRPC")
    parser.add_argument("--insecure", action="store_true", help="run crpc without encryption")
    parser.add_argument("--json", type=Path, metavar="FILE", help="write every run's metrics to FILE")
    parser.add_argument("--bin-directory", type=Path, default=DEFAULT_BIN_DIRECTORY, metavar="DIR")
    for command in ("serve", "load"):
        parser.add_argument(
            f"--{command}-flags",
            type=shlex.split,
            default=[],
            metavar="'FLAGS'",
            help=f"further flags for `crpc-ledger {command}`",
        )
    parser.add_argument("--verbose", action="store_true", help="print each command and each trial's metrics")
    arguments = parser.parse_args()

    if "all" in arguments.scenarios:
        arguments.scenarios = list(SCENARIOS)
    for name in ("runs", "seconds", "rate"):
        value = getattr(arguments, name)
        if value is not None and not 0 < value < math.inf:
            parser.error(f"--{name} is {value}; it must be positive and finite")
    if len(arguments.cpus) < 2:
        parser.error(f"--cpus is {format_cpus(arguments.cpus)}; servers and clients need at least 2 CPUs")
    known_cases = [case for scenario in arguments.scenarios for case in SCENARIOS[scenario]]
    for case in arguments.case:
        if case not in known_cases:
            parser.error(f"--case {case} is not one of: {', '.join(known_cases)}")
    if not (arguments.bin_directory / Program.CRPC.value).exists():
        parser.error(f"{Program.CRPC.value} is not in {arguments.bin_directory}; build the release preset")
    return arguments


def replace_non_finite(value: Any) -> Any:
    """Replaces infinity, which JSON lacks, with None."""
    if isinstance(value, dict):
        return {key: replace_non_finite(item) for key, item in value.items()}
    if isinstance(value, (list, tuple)):
        return [replace_non_finite(item) for item in value]
    return None if isinstance(value, float) and not math.isfinite(value) else value


def write_results(arguments: argparse.Namespace, cases: list[dict[str, Any]]) -> None:
    if arguments.json:
        settings = {
            name: getattr(arguments, name)
            for name in ("cpus", "runs", "seconds", "rate", "insecure", "serve_flags", "load_flags")
        }
        document = {"kernel": platform.release(), **settings, "cases": replace_non_finite(cases)}
        arguments.json.write_text(json.dumps(document, indent=1) + "\n")


def run_cases(benchmark: Benchmark, arguments: argparse.Namespace) -> int:
    """Returns 1 if a case could not be measured. A missed target is a result, not an error."""
    results: list[dict[str, Any]] = []
    write_results(arguments, results)
    print(
        f"CPUs {format_cpus(arguments.cpus)}; crpc {'insecure' if arguments.insecure else 'encrypted'}; "
        f"medians of {arguments.runs} x {arguments.seconds:g} s",
        flush=True,
    )
    for scenario in arguments.scenarios:
        for case, measure in SCENARIOS[scenario].items():
            if arguments.case and case not in arguments.case:
                continue
            try:
                table = measure(benchmark)
                text, fields = table.format_text(), dataclasses.asdict(table)
            except BenchmarkError as error:
                text, fields = f"ERROR: {error}", {"error": str(error), "rows": {}, "targets": []}
            print(f"\n{scenario}/{case}: {text}", flush=True)
            results.append({"scenario": scenario, "case": case, **fields})
            write_results(arguments, results)
    outcomes = [target["is_met"] for result in results for target in result["targets"]]
    error_count = sum("error" in result for result in results)
    print(f"\ntargets met: {outcomes.count(True)}, missed: {outcomes.count(False)}; errors: {error_count}")
    return 1 if error_count else 0


def main() -> int:
    arguments = parse_arguments()
    logging.basicConfig(level=logging.DEBUG if arguments.verbose else logging.INFO, format="%(message)s")
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.default_int_handler)
    if arguments.peers and not (arguments.bin_directory / Program.GRPC.value).exists():
        logging.warning("%s is not built, so gRPC is left out", Program.GRPC.value)
    try:
        network = Network()
        # The runner is active during a trial only to inject a fault into the server on this CPU.
        os.sched_setaffinity(0, arguments.cpus[:1])
        with tempfile.NamedTemporaryFile("w", prefix="crpc-bench-", suffix=".key") as key_file:
            print(secrets.token_hex(32), file=key_file, flush=True)
            environment = Environment(
                network,
                arguments.bin_directory.resolve(),
                arguments.cpus,
                arguments.seconds,
                Path(key_file.name),
                not arguments.insecure,
                arguments.serve_flags,
                arguments.load_flags,
            )
            return run_cases(
                Benchmark(environment, arguments.runs, arguments.peers, arguments.rate), arguments
            )
    except (BenchmarkError, OSError) as error:
        logging.error("error: %s", error)
        return 1
    except KeyboardInterrupt:
        logging.error("\ninterrupted")
        return 128 + signal.SIGINT
