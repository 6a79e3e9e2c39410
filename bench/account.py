#!/usr/bin/env python3
"""Samples a running crpc-ledger with perf and prints its processor time per call, by component."""

import argparse
import re
import subprocess
import tempfile
from collections import Counter

SAMPLE_PERIOD_NS = 500_000
# The first match decides. Kernel patterns apply to the whole stack, and user patterns to the leaf function.
KERNEL_COMPONENTS = {
    "kernel receive": r"sys_recvm",
    "kernel send": r"sys_send",
    "kernel epoll": r"sys_epoll",
    "kernel entry, interrupts, page faults": "",
}
USER_COMPONENTS = {
    "cipher": r"aes_|AesGcmKey|PacketProtector|KeyCache",
    "clocks": r"clock_gettime|_clock::now|SteadyClock|\[vdso\]",
    "kernel entry, interrupts, page faults": r"syscall|epoll_pwait|asynccancel",
    "copies": r"memmove|memset",
    "application": r"ledger::|memcmp",
    "protocol": "",
}


def record_stacks(process_id: int, seconds: float) -> list[str]:
    with tempfile.TemporaryDirectory() as directory:
        record_command = f"perf record -q -g -e cpu-clock -c {SAMPLE_PERIOD_NS} -p {process_id} -o perf.data"
        subprocess.run([*record_command.split(), "--", "sleep", str(seconds)], cwd=directory, check=True)
        script_command = "perf script -i perf.data --no-inline -F ip,sym,dso"
        output = subprocess.check_output(script_command.split(), cwd=directory, text=True)
    return [stack.strip() for stack in output.split("\n\n") if stack.strip()]


def classify_stack(stack: str) -> str:
    leaf = stack.splitlines()[0]
    components, text = (KERNEL_COMPONENTS, stack) if "[kernel" in leaf else (USER_COMPONENTS, leaf)
    return next(name for name, pattern in components.items() if re.search(pattern, text))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("process_id", type=int, help="a server or a load process")
    parser.add_argument("calls_per_second", type=float, help="the rate of that process")
    parser.add_argument("--seconds", type=float, default=3, help="sampling time (default: %(default)s)")
    arguments = parser.parse_args()
    for name in ("calls_per_second", "seconds"):
        if not getattr(arguments, name) > 0:
            parser.error(f"{name} is {getattr(arguments, name)}; it must be positive")
    try:
        sample_counts = Counter(map(classify_stack, record_stacks(arguments.process_id, arguments.seconds)))
    except (OSError, subprocess.CalledProcessError) as error:
        raise SystemExit(f"cannot sample process {arguments.process_id}: {error}") from error
    call_count = arguments.calls_per_second * arguments.seconds
    for name, sample_count in [*sorted(sample_counts.items()), ("total", sample_counts.total())]:
        print(f"{sample_count * SAMPLE_PERIOD_NS / call_count:7.0f} ns  {name}")


if __name__ == "__main__":
    main()
