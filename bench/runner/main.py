"""The command line of bench/run."""

import argparse
import contextlib
import dataclasses
import fnmatch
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
import textwrap
import time
from pathlib import Path
from typing import Any

from .benchmark import Benchmark
from .builds import Build
from .configuration import Program
from .network import Network
from .processes import BenchmarkError, format_cpus
from .scenarios import SCENARIOS
from .trial import Environment

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
RELEASE_BIN_DIRECTORY = "build/release/bin"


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


def parse_build(text: str) -> Build:
    """Parses [NAME=]DIR, where DIR is a checkout with a release build or a directory of programs."""
    name, _, path = text.partition("=") if re.match(r"[^/=]+=", text) else ("", "", text)
    root = Path(path).resolve()
    for directory in (root, root / RELEASE_BIN_DIRECTORY):
        if (directory / Program.CRPC.value).is_file():
            return Build(name or root.name, directory)
    raise argparse.ArgumentTypeError(
        f"{Program.CRPC.value} is neither in {root} nor in its {RELEASE_BIN_DIRECTORY}; "
        "build the release preset"
    )


def parse_positive_number(text: str) -> float:
    with contextlib.suppress(ValueError):
        if 0 < float(text) < math.inf:
            return float(text)
    raise argparse.ArgumentTypeError(f"{text!r} is not a positive, finite number")


def parse_pattern(text: str) -> re.Pattern[str]:
    try:
        return re.compile(text)
    except re.error as error:
        raise argparse.ArgumentTypeError(f"{text!r} is not a regular expression: {error}") from error


def parse_selection(text: str) -> list[tuple[str, str]]:
    """Returns the (scenario, case) pairs that SCENARIO, SCENARIO/PATTERN or "all" selects."""
    if text == "all":
        return [(scenario, case) for scenario, cases in SCENARIOS.items() for case in cases]
    scenario, _, pattern = text.partition("/")
    if scenario not in SCENARIOS:
        raise argparse.ArgumentTypeError(f"{scenario!r} is not one of: {', '.join(SCENARIOS)}, all")
    cases = fnmatch.filter(SCENARIOS[scenario], pattern or "*")
    if not cases:
        raise argparse.ArgumentTypeError(f"{pattern!r} matches none of: {', '.join(SCENARIOS[scenario])}")
    return [(scenario, case) for case in cases]


def parse_arguments() -> argparse.Namespace:
    wrapper = textwrap.TextWrapper(width=100, subsequent_indent=" " * 15, break_on_hyphens=False)
    listing = "\n".join(wrapper.fill(f"  {name:12} {' '.join(cases)}") for name, cases in SCENARIOS.items())
    parser = argparse.ArgumentParser(
        description="Runs benchmark scenarios in a private network namespace and judges their targets.",
        epilog=f"scenarios and their cases:\n{listing}",
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument(
        "scenarios",
        nargs="+",
        type=parse_selection,
        metavar="SCENARIO[/CASE]",
        help="a scenario listed below, or all; CASE may have wildcards",
    )
    parser.add_argument(
        "--rows", type=parse_pattern, default="", metavar="REGEX", help="run only the rows that match"
    )
    parser.add_argument(
        "--against",
        type=parse_build,
        action="append",
        default=[],
        metavar="[NAME=]DIR",
        help="alternate every crpc row with this checkout or directory of programs; may be repeated, and "
        "regressions are judged against the first",
    )
    parser.add_argument(
        "--cpus",
        type=parse_cpus,
        default=sorted(os.sched_getaffinity(0)),
        metavar="LIST",
        help="CPUs such as 2-5,8; servers take the first ones (default: all)",
    )
    parser.add_argument("--runs", type=int, help="runs of each row (default: 3, and 8 rounds for an area)")
    parser.add_argument(
        "--seconds",
        type=parse_positive_number,
        help="measured time per run (default: 10; 30 in server and overload; 1 per rate of an area)",
    )
    parser.add_argument(
        "--rate",
        type=parse_positive_number,
        action="append",
        default=[],
        help="calls/s per server thread for the cases that judge the SLO at one rate; may be repeated",
    )
    parser.add_argument("--peers", action="store_true", help="also measure TCP, TLS, gRPC, Redis and etcd")
    parser.add_argument("--no-busy-poll", action="store_true", help="run crpc without busy polling")
    parser.add_argument("--insecure", action="store_true", help="run crpc without encryption")
    parser.add_argument("--json", type=Path, metavar="FILE", help="write every run's metrics to FILE")
    parser.add_argument(
        "--bin-directory", dest="build", type=parse_build, default=str(SOURCE_DIRECTORY), metavar="DIR"
    )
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

    if arguments.runs is not None and arguments.runs < 1:
        parser.error(f"--runs is {arguments.runs}; it must be positive")
    if len(arguments.cpus) < 2:
        parser.error(f"--cpus is {format_cpus(arguments.cpus)}; servers and clients need at least 2 CPUs")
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
    mode = "insecure" if arguments.insecure else "encrypted"
    print(f"CPUs {format_cpus(arguments.cpus)}; crpc {mode}", flush=True)
    for scenario, case in dict.fromkeys(pair for selection in arguments.scenarios for pair in selection):
        start_time = time.monotonic()
        try:
            table = SCENARIOS[scenario][case](benchmark)
            text = table.format_text()
            table.rows = {row.label: row for row in table.list_measured_rows()}
            fields = dataclasses.asdict(table)
        except BenchmarkError as error:
            text, fields = f"ERROR: {error}", {"error": str(error), "rows": {}, "targets": []}
        print(f"\n{scenario}/{case} ({time.monotonic() - start_time:.0f} s): {text}", flush=True)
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
    if arguments.peers and not (arguments.build.bin_directory / Program.GRPC.value).exists():
        logging.warning("%s is not built, so gRPC is left out", Program.GRPC.value)
    try:
        network = Network()
        # The runner is active during a trial only to inject a fault into the server on this CPU.
        os.sched_setaffinity(0, arguments.cpus[:1])
        with tempfile.NamedTemporaryFile("w", prefix="crpc-bench-", suffix=".key") as key_file:
            print(secrets.token_hex(32), file=key_file, flush=True)
            environment = Environment(
                network,
                arguments.build,
                arguments.cpus,
                arguments.seconds,
                Path(key_file.name),
                not arguments.insecure,
                not arguments.no_busy_poll,
                arguments.serve_flags,
                arguments.load_flags,
            )
            benchmark = Benchmark(
                environment,
                arguments.runs,
                arguments.peers,
                arguments.rate,
                arguments.against,
                arguments.rows,
            )
            return run_cases(benchmark, arguments)
    except (BenchmarkError, OSError) as error:
        logging.error("error: %s", error)
        return 1
    except KeyboardInterrupt:
        logging.error("\ninterrupted")
        return 128 + signal.SIGINT
