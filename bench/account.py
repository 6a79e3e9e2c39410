#!/usr/bin/env python3
"""Samples a running crpc-ledger with perf and prints its processor time per call, by component.

Idle polling runs the same functions as work does, so system calls tell them apart: a sample is idle if it
lies between two polls that returned nothing, with no datagram sent or received in between. Sample a load
process in a closed loop, because an open loop also submits calls between two such polls.
"""

import argparse
import re
import subprocess
import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

SAMPLE_PERIOD_NS = 100_000
TRACED_SYSTEM_CALLS = ("recv*", "send*", "epoll_*wait*")
IDLE_COMPONENT = "idle polling"
TRACING_COMPONENT = "tracing overhead"
# The first match decides. Kernel patterns apply to the whole stack, and user patterns to the leaf function.
KERNEL_COMPONENTS = {
    TRACING_COMPONENT: r"perf_|syscall_trace|syscall_exit_work",
    "kernel receive": r"sys_recv",
    "kernel send": r"sys_send",
    "kernel epoll": r"sys_epoll",
    "kernel entry, interrupts, page faults": "",
}
USER_COMPONENTS = {
    "cipher": r"aes_|aes128|AesGcmKey|PacketProtector|KeyCache",
    "clocks": r"clock_gettime|_clock::now|SteadyClock|\[vdso\]",
    "kernel entry, interrupts, page faults": r"syscall|epoll_pwait|asynccancel",
    "copies": r"memmove|memset",
    "application": r"ledger::|memcmp",
    "protocol": "",
}


@dataclass
class ThreadSamples:
    """The stacks of one thread since its last traced system call."""

    stacks: list[list[str]] = field(default_factory=list)
    follows_empty_poll: bool = False


def record_events(process_id: int, seconds: float) -> Iterator[str]:
    """Yields the lines of `perf script`."""
    events = [f"cpu-clock/period={SAMPLE_PERIOD_NS},call-graph=fp/"]
    events += [f"syscalls:sys_exit_{name}" for name in TRACED_SYSTEM_CALLS]
    with tempfile.TemporaryDirectory() as directory:
        record_command = f"perf record -q -m 8M -e {','.join(events)} -p {process_id} -o perf.data"
        subprocess.run([*record_command.split(), "--", "sleep", str(seconds)], cwd=directory, check=True)
        script_command = "perf script -i perf.data --no-inline -F sw:tid,event,ip,sym,dso"
        arguments = [*script_command.split(), "-F", "trace:tid,event,trace"]
        with subprocess.Popen(arguments, cwd=directory, text=True, stdout=subprocess.PIPE) as script:
            yield from script.stdout or ()
        if script.returncode != 0:
            raise subprocess.CalledProcessError(script.returncode, arguments)


def classify_stack(stack: list[str]) -> str:
    leaf = "".join(stack[:1])
    components, text = (KERNEL_COMPONENTS, "".join(stack)) if "[kernel" in leaf else (USER_COMPONENTS, leaf)
    return next(name for name, pattern in components.items() if re.search(pattern, text))


def count_samples(lines: Iterable[str]) -> Counter[str]:
    """An event's line starts with the thread id and the event's name, and a frame's line with a tab."""
    counts: Counter[str] = Counter()
    threads: dict[str, ThreadSamples] = defaultdict(ThreadSamples)
    stack: list[str] = []
    for line in lines:
        if line.startswith("\t"):
            stack.append(line)
        elif fields := line.split():
            thread = threads[fields[0]]
            stack = []
            if fields[1].startswith("cpu-clock"):
                thread.stacks.append(stack)
                continue
            # The return value is printed unsigned.
            is_empty_poll = "send" not in fields[1] and not 0 < int(fields[2], 16) < 1 << 63
            if is_empty_poll and thread.follows_empty_poll:
                counts[IDLE_COMPONENT] += len(thread.stacks)
            else:
                counts.update(map(classify_stack, thread.stacks))
            thread.stacks.clear()
            thread.follows_empty_poll = is_empty_poll
    for thread in threads.values():
        counts.update(map(classify_stack, thread.stacks))
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("process_id", type=int, help="a server or a load process")
    parser.add_argument("calls_per_second", type=float, help="the rate of that process")
    parser.add_argument("--seconds", type=float, default=1, help="sampling time (default: %(default)s)")
    arguments = parser.parse_args()
    for name in ("calls_per_second", "seconds"):
        if not getattr(arguments, name) > 0:
            parser.error(f"{name} is {getattr(arguments, name)}; it must be positive")
    try:
        sample_counts = count_samples(record_events(arguments.process_id, arguments.seconds))
    except (OSError, subprocess.CalledProcessError) as error:
        raise SystemExit(f"cannot sample process {arguments.process_id}: {error}") from error
    call_count = arguments.calls_per_second * arguments.seconds
    excluded = [(name, sample_counts.pop(name, 0)) for name in (IDLE_COMPONENT, TRACING_COMPONENT)]
    for name, sample_count in [*sorted(sample_counts.items()), ("total", sample_counts.total()), *excluded]:
        print(f"{sample_count * SAMPLE_PERIOD_NS / call_count:7.0f} ns  {name}")


if __name__ == "__main__":
    main()
