"""Seeds bugs into a temporary copy of the sources and requires crpc-simulate to catch each.

One build has all bugs, and an environment variable enables one at a time. It has no assertions, so that the
simulation's own checks must find them.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from mutations import MUTATIONS, Mutation

ROOT = Path(__file__).resolve().parents[2]
SEEDS_PER_RUN = 250
MAX_SEED_COUNT = 20_000
RUN_TIMEOUT_SECONDS = 30
SELECTOR = "CRPC_SEEDED_BUG"


def apply_mutation(directory: Path, mutation: Mutation) -> None:
    """Makes the one occurrence of the original code conditional. White space and comments are ignored."""
    tokens = re.findall(r"\w+|\S", mutation.original)
    pattern = re.compile(r"(?<![\w.>*])" + r"(?:\s|//.*\n)*".join(map(re.escape, tokens)) + r"(?!\w)")
    matches = [(path, match) for path in (directory / "src").rglob("*.[ch]*")
               for match in pattern.finditer(path.read_text())]
    if len(matches) != 1:
        sys.exit(f"error: {mutation.name}: src contains '{mutation.original}' {len(matches)} times; "
                 "expected once")
    [(path, match)] = matches
    is_enabled = (f'[] {{ static const bool is_enabled = std::strcmp(std::getenv("{SELECTOR}"), '
                  f'"{mutation.name}") == 0; return is_enabled; }}()')
    if mutation.original.endswith(";"):
        code = f"if ({is_enabled}) {{ {mutation.replacement} }} else {{ {mutation.original} }}"
    else:
        code = f"({is_enabled} ? ({mutation.replacement}) : ({mutation.original}))"
    path.write_text("#include <cstdlib>\n#include <cstring>\n" +
                    match.string[:match.start()] + code + match.string[match.end():])


def run_build_step(directory: Path, *command: str) -> None:
    result = subprocess.run(command, cwd=directory, text=True, capture_output=True,
                            env={**os.environ, "CCACHE_BASEDIR": str(directory)})
    if result.returncode != 0:
        sys.exit(f"{result.stdout}{result.stderr}error: '{' '.join(command)}' failed")


def find_violation(directory: Path, mutation_name: str, check: str, seeds: range,
                   is_routing: bool) -> re.Match[str] | None:
    """Stops at the first violation of `check`, because a seeded bug may also crash or hang other seeds."""
    command = ["timeout", str(RUN_TIMEOUT_SECONDS), str(directory / "build/bin/crpc-simulate"),
               f"--seed={seeds.start}", f"--seed-count={len(seeds)}", f"--max-failures={len(seeds)}",
               f"--jobs={min(8, len(os.sched_getaffinity(0)))}"] + (["--routing"] if is_routing else [])
    with subprocess.Popen(command, text=True, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL,
                          env={**os.environ, SELECTOR: mutation_name}) as process:
        for line in process.stdout or []:
            if match := re.match(rf"seed (\d+): (?:{check}): .*", line):
                process.terminate()
                return match
    return None


def check_mutation(directory: Path, mutation: Mutation) -> bool:
    """Returns true if a seed violates the expected check with the bug, and no check without it."""
    for first_seed in range(1, MAX_SEED_COUNT, SEEDS_PER_RUN):
        seeds = range(first_seed, first_seed + SEEDS_PER_RUN)
        if violation := find_violation(directory, mutation.name, mutation.expected_check, seeds,
                                       mutation.is_routing):
            seed = int(violation[1])
            if find_violation(directory, "", ".*", range(seed, seed + 1), mutation.is_routing):
                sys.exit(f"error: seed {seed} fails without a seeded bug")
            print(f"caught  {mutation.name:<28} {violation[0]}", flush=True)
            return True
    print(f"MISSED  {mutation.name}: no seed violated '{mutation.expected_check}'", flush=True)
    return False


def main() -> int:
    parser = argparse.ArgumentParser(prog="tests/mutation/run", description=__doc__)
    parser.add_argument("--only", choices=[mutation.name for mutation in MUTATIONS], help="the bug to seed")
    selected_name = parser.parse_args().only
    mutations = [mutation for mutation in MUTATIONS if selected_name in (None, mutation.name)]
    with tempfile.TemporaryDirectory(prefix="crpc-mutation-") as name:
        directory = Path(name)
        shutil.copytree(ROOT, directory, dirs_exist_ok=True, ignore=shutil.ignore_patterns("build", ".git"))
        for mutation in mutations:
            apply_mutation(directory, mutation)
        run_build_step(directory, "cmake", "-B", "build", "-G", "Ninja", "-DCRPC_BUILD_PROGRAMS=OFF",
                       "-DCMAKE_UNITY_BUILD=ON", "-DCMAKE_BUILD_TYPE=None", "-DCMAKE_CXX_FLAGS=-O1 -DNDEBUG")
        run_build_step(directory, "cmake", "--build", "build", "--target", "crpc-simulate")
        results = [check_mutation(directory, mutation) for mutation in mutations]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
