"""Seeds bugs into a temporary copy of the sources and requires a simulation to catch each.

One build has all bugs, and an environment variable enables one at a time. It has no assertions, so that the
simulation's own checks must find them.
"""

import argparse
import functools
import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from consensus_mutations import CONSENSUS_MUTATIONS
from mutations import MUTATIONS, Mutation
from replica_mutations import REPLICA_MUTATIONS
from sharded_mutations import SHARDED_MUTATIONS

ROOT = Path(__file__).resolve().parents[3]
SEEDS_PER_RUN = {"crpc-simulate": 250, "crpc-simulate-consensus": 2_500}
MAX_RUN_COUNT = 80
RUN_TIMEOUT_SECONDS = 30
# This only ends a hang: tests run in virtual time. The longest can take over 30 s on a busy machine.
TEST_TIMEOUT_SECONDS = 300
SELECTOR = "CRPC_SEEDED_BUG"


def find_original(sources: dict[Path, str], mutation: Mutation) -> tuple[Path, int, int]:
    """Returns the file and range of the original code. White space and comments are ignored."""
    tokens = re.findall(r"\w+|\S", mutation.original)
    pattern = re.compile(r"(?<![\w.>*])" + r"(?:\s|//.*\n)*".join(map(re.escape, tokens)) + r"(?!\w)")
    matches = [(path, match.start(), match.end()) for path, text in sources.items()
               for match in pattern.finditer(text)]
    if len(matches) != 1:
        sys.exit(f"error: {mutation.name}: src contains '{mutation.original}' {len(matches)} times; "
                 "expected once")
    return matches[0]


def make_conditional(code: str, mutation: Mutation) -> str:
    is_enabled = (f'[] {{ static const bool is_enabled = std::strcmp(std::getenv("{SELECTOR}"), '
                  f'"{mutation.name}") == 0; return is_enabled; }}()')
    if mutation.original.endswith(";"):
        return f"if ({is_enabled}) {{ {mutation.replacement} }} else {{ {code} }}"
    return f"({is_enabled} ? ({mutation.replacement}) : ({code}))"


def apply_mutations(directory: Path, mutations: list[Mutation]) -> None:
    """Several mutations may have the same original code, but no other overlap."""
    sources = {path: path.read_text() for path in (directory / "src").rglob("*.[ch]*")}
    groups: dict[tuple[Path, int, int], list[Mutation]] = {}
    for mutation in mutations:
        groups.setdefault(find_original(sources, mutation), []).append(mutation)
    edited_starts: dict[Path, int] = {}
    for (path, start, end), group in sorted(groups.items(), key=lambda item: item[0], reverse=True):
        if end > edited_starts.get(path, end):
            sys.exit(f"error: {group[0].name}: its original code overlaps that of another mutation")
        text = sources[path]
        sources[path] = text[:start] + functools.reduce(make_conditional, group, text[start:end]) + text[end:]
        edited_starts[path] = start
    for path in edited_starts:
        path.write_text("#include <cstdlib>\n#include <cstring>\n" + sources[path])


def run_build_step(directory: Path, *command: str) -> None:
    result = subprocess.run(command, cwd=directory, text=True, capture_output=True,
                            env={**os.environ, "CCACHE_BASEDIR": str(directory)})
    if result.returncode != 0:
        sys.exit(f"{result.stdout}{result.stderr}error: '{' '.join(command)}' failed")


def find_violation(directory: Path, mutation: Mutation, is_enabled: bool,
                   seeds: range) -> re.Match[str] | None:
    """Stops at the first expected violation, because a seeded bug may also crash or hang other seeds."""
    check = mutation.expected_check if is_enabled else ".*"
    command = ["timeout", str(RUN_TIMEOUT_SECONDS), str(directory / "build/bin" / mutation.program),
               f"--seed={seeds.start}", f"--seed-count={len(seeds)}", f"--max-failures={len(seeds)}",
               f"--jobs={min(8, len(os.sched_getaffinity(0)))}"]
    if mutation.is_routing:
        command.append("--routing")
    if mutation.is_replication:
        command.append("--replication")
    with subprocess.Popen(command, text=True, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL,
                          env={**os.environ, SELECTOR: mutation.name if is_enabled else ""}) as process:
        for line in process.stdout or []:
            if match := re.match(rf"seed (\d+): (?:{check}): .*", line):
                process.terminate()
                return match
    return None


def passes_test(directory: Path, mutation: Mutation, is_enabled: bool) -> bool:
    result = subprocess.run([directory / "build/bin" / mutation.program,
                             f"--gtest_filter=*.{mutation.expected_check}"], text=True, capture_output=True,
                            timeout=TEST_TIMEOUT_SECONDS,
                            env={**os.environ, SELECTOR: mutation.name if is_enabled else ""})
    return "[  PASSED  ] 1 test." in result.stdout


def check_test_mutation(directory: Path, mutation: Mutation) -> bool:
    """Returns true if the expected test fails with the bug, and passes without it."""
    if not passes_test(directory, mutation, False):
        sys.exit(f"error: the test {mutation.expected_check} is missing, or fails without a seeded bug")
    is_caught = not passes_test(directory, mutation, True)
    print(f"{'caught' if is_caught else 'MISSED'}  {mutation.name:<28} {mutation.expected_check}", flush=True)
    return is_caught


def check_mutation(directory: Path, mutation: Mutation) -> bool:
    """Returns true if a seed violates the expected check with the bug, and no check without it."""
    if mutation.program.endswith("_test"):
        return check_test_mutation(directory, mutation)
    seed_count = SEEDS_PER_RUN[mutation.program]
    for first_seed in range(1, MAX_RUN_COUNT * seed_count, seed_count):
        if violation := find_violation(directory, mutation, True, range(first_seed, first_seed + seed_count)):
            seed = int(violation[1])
            if find_violation(directory, mutation, False, range(seed, seed + 1)):
                sys.exit(f"error: seed {seed} fails without a seeded bug")
            print(f"caught  {mutation.name:<28} {violation[0]}", flush=True)
            return True
    print(f"MISSED  {mutation.name}: no seed violated '{mutation.expected_check}'", flush=True)
    return False


def main() -> int:
    parser = argparse.ArgumentParser(prog="tests/simulation/mutation/run", description=__doc__)
    mutations = MUTATIONS + CONSENSUS_MUTATIONS + REPLICA_MUTATIONS + SHARDED_MUTATIONS
    groups = {"consensus": CONSENSUS_MUTATIONS, "replica": REPLICA_MUTATIONS, "sharded": SHARDED_MUTATIONS}
    parser.add_argument("--only", choices=list(groups) + [mutation.name for mutation in mutations],
                        help="the bug to seed, or those of one part of replication")
    selection = parser.parse_args().only
    if selection in groups:
        mutations = groups[selection]
    elif selection:
        mutations = [mutation for mutation in mutations if mutation.name == selection]
    with tempfile.TemporaryDirectory(prefix="crpc-mutation-") as name:
        directory = Path(name)
        shutil.copytree(ROOT, directory, dirs_exist_ok=True, ignore=shutil.ignore_patterns("build", ".git"))
        apply_mutations(directory, mutations)
        run_build_step(directory, "cmake", "-B", "build", "-G", "Ninja", "-DCRPC_BUILD_PROGRAMS=OFF",
                       "-DCMAKE_UNITY_BUILD=ON", "-DCMAKE_BUILD_TYPE=None", "-DCMAKE_CXX_FLAGS=-O1 -DNDEBUG")
        run_build_step(directory, "cmake", "--build", "build", "--target",
                       *{mutation.program for mutation in mutations})
        results = [check_mutation(directory, mutation) for mutation in mutations]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
