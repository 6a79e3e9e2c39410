#!/usr/bin/env python3
"""Temporary. Runs the load of replicated/full with src/util/tunable.h.

Each argument is a run: NAME=VALUE items joined by commas, then optionally variants, each after a slash.
The variants take turns within the run.
"""

import mmap
import os
import random
import re
import secrets
import struct
import subprocess
import sys
import tempfile
import time
from collections import Counter
from dataclasses import replace
from pathlib import Path
from statistics import median, quantiles

from runner.benchmark import Benchmark
from runner.cluster import read_statistics
from runner.main import SOURCE_DIRECTORY, parse_build
from runner.network import Network
from runner.scenarios.replicated import list_full_loads
from runner.shapes import ONE_CALL
from runner.trial import Environment, Trial

NAMES = re.findall(r"\w+", re.search(r"Tunable {(.*?)}", (SOURCE_DIRECTORY / "src/util/tunable.h").read_text(), re.S)[1])
WINDOW, TURN = 0.025, 10


def trim(values):
    part = sorted(values)[len(values) // 5 : -len(values) // 4]
    return sum(part) / len(part)


def parse(text):
    return dict(item.split("=") for item in text.split(",") if "=" in item)


def print_profile(path, pattern, count):
    report = subprocess.run(["perf", "script", "-i", path, "-F", "comm,ip,sym,dso"], capture_output=True, text=True)
    symbols, libraries = Counter(), Counter()
    for line in report.stdout.splitlines():
        if (match := re.match(r"\s*(.*?)\s+[0-9a-f]{6,} (.*) \((.*)\)$", line)) and re.search(pattern, match[1]):
            name = re.sub(r"<.*|\(.*", "", match[2].replace("(anonymous namespace)::", ""))
            library = Path(match[3]).name[:8]
            libraries[library] += 1
            if "IPSec" in library:
                continue
            symbols[("k:" if "kern" in library else "") + name.split("::")[-1][-22:]] += 1
    for counts, limit in ((libraries, 6), (symbols, count)):
        print(*(f"{name} {100 * value / libraries.total():.1f}" for name, value in counts.most_common(limit)), sep=",")


def print_instructions(path, pattern, count):
    report = subprocess.run(["perf", "script", "-i", path, "-F", "comm,ip,sym,symoff,dso"], capture_output=True, text=True)
    counts, total = Counter(), 0
    for line in report.stdout.splitlines():
        if (match := re.match(r"\s*(.*?)\s+[0-9a-f]{6,} (.*)\+0x(\w+) \((.*)\)$", line)) and re.search(pattern, match[1]):
            total += 1
            if "ledger" in match[4]:
                counts[re.sub(r"<.*|\(.*", "", match[2].replace("(anonymous namespace)::", "")).split("::")[-1][-16:], match[3]] += 1
    groups = {}
    for (name, offset), value in counts.most_common(count):
        groups.setdefault(name, []).append(f"{offset}:{1e4 * value / total:.0f}")
    print(*(f"{name} {' '.join(items)}" for name, items in groups.items()), sep=";")


def run(network, key_file, cpus, text):
    first, *variants = text.split("/")
    settings = parse(first)
    if "lines" in settings:
        return print_instructions("/tmp/variants.perf", settings["lines"], int(settings["n"]))
    if "report" in settings:
        return print_profile("/tmp/variants.perf", settings["report"], int(settings["n"]))
    build = parse_build(str(SOURCE_DIRECTORY.parent / settings["build"] if "build" in settings else SOURCE_DIRECTORY))
    seconds = float(settings.get("s", 3))
    environment = Environment(network, build, cpus, seconds, key_file, True, True, [], [])
    benchmark = Benchmark(environment, 1, False, [], [], re.compile(""))
    (load,) = list_full_loads(benchmark, float(settings.get("rate", 5)) / 5).values()
    if "single" in settings:
        load = replace(load, is_replicated=False, backup_cpu_count=None)
    if "disks" in settings:
        load = replace(load, has_disks=True, backup_cpu_count=None)
    if "threads" in settings:
        load = replace(load, server_threads=int(settings["threads"]))
    if "far" in settings:
        load = replace(load, backup_delay_us=1000)
    if "idle" in settings:
        load = replace(ONE_CALL, is_replicated=True, server_threads=2)
    trial, original = Trial(environment, load.with_flags(timeline_ms=1000 * WINDOW)), dict(os.environ)
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
        file.truncate(256)
        shared = mmap.mmap(file.fileno(), 0)
        os.environ.update({"CRPC_TUNABLES": file.name})
        if "stalls" in settings:
            Path("/dev/shm/stalls").write_text("")
            os.environ["CRPC_STALLS"] = "/dev/shm/stalls"
        if "lib" in settings:
            os.environ["LD_PRELOAD"] = settings["lib"]

        def select(variant):
            values = settings | parse(variant)
            shared[: 4 * len(NAMES)] = struct.pack(f"{len(NAMES)}i", *(int(values.get(n, -1)) + 1 for n in NAMES))

        def get_variant(turn):
            return random.Random(turn // len(variants)).sample(range(len(variants)), len(variants))[turn % len(variants)]

        def observe():
            start = time.monotonic()
            if "perf" in settings:
                pid = trial.servers[0]._child.pid
                target = {"1": f"-p {pid}", "2": "-a"}[settings["perf"]]
                subprocess.run(f"perf record -q -e cpu-clock -F 4000 -o /tmp/variants.perf {target} -- sleep {seconds - 1}".split())
            for turn in range(round(seconds / WINDOW / TURN) if variants else 0):
                time.sleep(max(0, start + turn * WINDOW * TURN - time.monotonic()))
                select(variants[get_variant(turn)])
            if "stats" in settings:
                time.sleep(max(0, start + seconds - time.monotonic()))
                numbers = read_statistics(trial.servers[0])
                numbers |= numbers.get("replica_counters", {}) | numbers.get("counters", {})
                print(*(f"{k}={v}" for k, v in numbers.items() if re.search(settings["stats"], k)))

        select("")
        metrics = trial.run_load(observe)
        os.environ.clear()
        os.environ.update(original)
    names = "p50_us p99_us p999_us failure_fraction client_busy_fraction calls_per_datagram retransmit_fraction"
    timeline = trial.load_result["timeline"]
    print(first, *(f"{metrics[name]:.4g}" for name in names.split()), f"w99 {median(w['p99_us'] for w in timeline):.0f}")
    if trial.load_result["errors"]:
        print(trial.load_result["errors"], trial.load_result["executions"])
    if "stalls" in settings:
        begin = trial.load_result["start_ns"]
        pids = [server._child.pid for server in trial.servers.values()]
        stalls, totals = [], {}
        for line in Path("/dev/shm/stalls").read_text().splitlines():
            pid, name, *numbers = line.split()
            when, gap, faults, preempted, slept, _ = map(int, numbers)
            role = "C" if int(pid) not in pids else "B" if int(pid) != pids[0] else "L" + name[-1] if "Log" in name else "S"
            if 0 <= when - begin < seconds * 1e9 and not (role == "B" and "Log" not in name):
                kind = role + "f" * (faults > 0) + "p" * (preempted > 0) + "s" * (slept > 0)
                stalls.append(((when - begin) / 1e9, gap, kind, faults))
                totals.setdefault(kind, []).append(gap)
        print(*(f"{k}:{len(v)}/{sum(v) // 1000}ms" for k, v in sorted(totals.items())))
        for index in sorted(sorted(range(len(timeline)), key=lambda i: -timeline[i]["p99_us"])[:int(settings["stalls"])]):
            near = sorted((s for s in stalls if -0.01 < s[0] + s[1] / 1e6 - index * WINDOW < WINDOW), key=lambda s: -s[1])
            print(f"{index}:{timeline[index]['p99_us'] / 1000:.1f}", *(f"{s[2]}{s[3] or ''}:{s[1] / 1000:.1f}" for s in near[:3]), f"n{len(near)}", end="|")
        print()
    for index, variant in enumerate(variants):
        windows = [w for i, w in enumerate(timeline) if i % TURN > 0 and get_variant(i // TURN) == index]
        print(f" {variant or '-'}", *(f"{trim([w[n] for w in windows]):.0f}" for n in ("p50_us", "p99_us")), f"q90 {quantiles([w['p99_us'] for w in windows], n=10)[8]:.0f} mean {sum(min(1e4, w['p99_us']) for w in windows) / len(windows):.0f}")


def main():
    network, cpus = Network(), sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cpus[-1:])
    with tempfile.NamedTemporaryFile("w") as key_file:
        print(secrets.token_hex(32), file=key_file, flush=True)
        for text in sys.argv[1:]:
            try:
                run(network, Path(key_file.name), cpus, text)
            except Exception as error:
                print(text[:30], "failed:", repr(error)[-300:])
            sys.stdout.flush()


main()
