#!/usr/bin/env python3
"""Temporary. Runs the load of replicated/full with include/crpc/call_trace.h, and prints where the time goes.

Each argument is a variant: NAME=VALUE items, joined by commas. They become environment variables, except for
replicated, trace, perf, rate, seconds and build.
"""

import bisect
import mmap
import os
import re
import secrets
import struct
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from dataclasses import replace
from pathlib import Path
from statistics import fmean

from runner.benchmark import Benchmark
from runner.main import SOURCE_DIRECTORY, parse_build
from runner.network import Network
from runner.scenarios.replicated import list_full_loads
from runner.trial import Environment, Trial

THREAD_BYTES = 32768
CALLS_OFFSET = 64 + 64 * THREAD_BYTES
TRACE_BYTES = CALLS_OFFSET + (128 << 20)
STAGES = "generator batch request-loss kernel socket prepare entry commit apply answer response-loss send client"


def divide_call(times):
    scheduled, submitted, received, completed = times[:4]
    arrived, read, prepared, gathered, committed, applied, answered, repeated = times[8:]
    sent = max((sent for sent in times[4:8] if 0 < sent <= arrived), default=times[4])
    if not answered:
        gathered = committed = applied = answered = prepared
    resent = repeated if answered < repeated <= received else answered
    points = [scheduled, submitted, times[4], sent, arrived, read, prepared, gathered, committed, applied]
    points += [answered, resent, received, completed]
    for index in range(1, len(points)):
        points[index] = max(points[index], points[index - 1])
    return points


def read_threads(trace):
    count = min(64, struct.unpack_from("q", trace)[0])
    return time.monotonic_ns(), [struct.unpack_from("16s11q", trace, 64 + i * THREAD_BYTES) for i in range(count)]


def print_trace(settings, trace, snapshots, process_ids):
    (start, before), (end, after) = snapshots
    groups, stalls = defaultdict(list), defaultdict(list)
    for index, (old, new) in enumerate(zip(before, after)):
        name = old[0].rstrip(b"\0").decode()
        role = "client" if old[1] not in process_ids else "backup" if old[1] != process_ids[0] else ""
        if role == "backup" or name == "crpc-ledger" and not role or role == "client" and "TOGGLE" in settings:
            continue
        role = role or (name if "og" in name else "endpoint")
        groups[role].append([(b - a) / (end - start) for a, b in zip(old[2:], new[2:])])
        for slot in range(min(2040, new[-1])):
            stalls[role].append(struct.unpack_from("2q", trace, 64 + index * THREAD_BYTES + 128 + 16 * slot))
    for role, rows in groups.items():
        mean = [fmean(column) for column in zip(*rows)]
        shares = "/".join(f"{100 * value:.0f}" for value in (mean[0] - sum(mean[1:4]), *mean[1:4], 1 - mean[0]))
        rates = "/".join(f"{1e6 * value * len(rows):.0f}" for value in mean[4:9])
        print(f" {role}x{len(rows)} user/send/recv/poll/idle {shares} k/s {rates} stalls {1e9 * mean[9]:.0f}/s")
    calls = [t for t in struct.iter_unpack("16q", trace[CALLS_OFFSET:-256]) if start < t[0] < end and t[8] and t[2]]
    calls = sorted(map(divide_call, calls), key=lambda points: points[-1] - points[0])
    for phase in (0, 1) if "TOGGLE" in settings else ():
        part = [points for points in calls if 5 <= (points[0] // 10**6 - 50 * phase) % 100 < 48]
        latencies = (part[int(share * len(part))] for share in (0.5, 0.99, 0.999))
        print(f" phase{phase}", *((points[-1] - points[0]) // 1000 for points in latencies), "s99", sorted(p[5] - p[4] for p in part)[int(0.99 * len(part))] // 1000, end="")
    for label, low, high in (("p50", 0.45, 0.55), ("top1", 0.99, 1)):
        band = calls[int(low * len(calls)) : int(high * len(calls))]
        means = [fmean(points[i + 1] - points[i] for points in band) / 1000 for i in range(13)]
        print(f" {label} {sum(means):.0f}:", *(f"{mean:.0f}" for mean in means))
    totals = struct.unpack("32q", trace[-256:])
    print(" long", totals[8], *(f"{n} {totals[i] / max(1, totals[8]):.1f}" for n, i in dict(us=9, send=10, recv=11, ans=4, task=5, steal=0, postp=1, msgs=2, kb=3).items()), "steals", totals[16], "postp", totals[17])
    causes = Counter()
    log_stalls = sorted(stall for role in stalls if "og" in role for stall in stalls[role])
    for points in band:
        index = bisect.bisect(log_stalls, (points[9],))
        if index and log_stalls[index - 1][1] > points[6]:
            causes["log-stall"] += 1
        elif points[3] > points[2] or points[11] > points[10]:
            causes["request-loss" if points[3] > points[2] else "response-loss"] += 1
        else:
            excess = {i: points[i + 1] - points[i] for i in range(13)}
            causes[STAGES.split()[max(excess, key=excess.get)]] += 1
    lost = sum(points[3] > points[2] or points[11] > points[10] for points in calls)
    print(f" n {len(calls)} lost {lost / len(calls):.1%}", *(f"{k} {v / len(band):.0%}" for k, v in causes.most_common(5)))


def print_profile(path, pattern, count):
    report = subprocess.run(["perf", "script", "-i", path, "-F", "comm,ip,sym,dso"], capture_output=True, text=True)
    symbols, libraries = Counter(), Counter()
    for line in report.stdout.splitlines():
        if (match := re.match(r"\s*(.*?)\s+[0-9a-f]{6,} (.*) \((.*)\)$", line)) and re.search(pattern, match[1]):
            name = re.sub(r"<.*|\(.*", "", match[2].replace("(anonymous namespace)::", ""))
            symbols["::".join(name.split("::")[-2:])[-34:]] += 1
            libraries[Path(match[3]).name[:12]] += 1
    for counts, limit in ((libraries, 6), (symbols, count)):
        print(*(f"{name} {100 * value / counts.total():.1f}" for name, value in counts.most_common(limit)), sep=",")


def run_variant(network, key_file, cpus, variant):
    settings = dict(item.split("=") for item in variant.split(","))
    build = parse_build(settings.get("build", str(SOURCE_DIRECTORY)))
    seconds = float(settings.get("seconds", 3))
    environment = Environment(network, build, cpus, seconds, key_file, True, True, [], [])
    benchmark = Benchmark(environment, 1, False, [], [], re.compile(""))
    (load,) = list_full_loads(benchmark, float(settings.get("rate", 5)) / 5).values()
    if settings.get("replicated") == "0":
        load = replace(load, is_replicated=False, backup_cpu_count=None)
    trial, snapshots, original = Trial(environment, load), [], dict(os.environ)
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file, tempfile.TemporaryDirectory() as directory:
        file.truncate(TRACE_BYTES)
        trace = mmap.mmap(file.fileno(), 0)
        os.environ.update(settings | ({"CRPC_TRACE_FILE": file.name} if "trace" in settings else {}))

        def observe():
            time.sleep(0.2)
            snapshots.append(read_threads(trace))
            command = ["sleep", str(seconds - 0.4)]
            if "perf" in settings:
                record = f"perf record -q -e cpu-clock -F 4000 -o {directory}/perf -p {trial.servers[0]._child.pid}"
                command = [*record.split(), "--", "sleep", str(seconds - 1)]
            subprocess.run(command)
            snapshots.append(read_threads(trace))

        metrics = trial.run_load(observe)
        os.environ.clear()
        os.environ.update(original)
        names = "p50_us p99_us p999_us failure_fraction client_busy_fraction calls_per_datagram bulk_p99_us"
        print(variant, *(f"{metrics[name]:.4g}" for name in names.split()))
        if "trace" in settings:
            print_trace(settings, trace, snapshots, [server._child.pid for server in trial.servers.values()])
        if "perf" in settings:
            print_profile(f"{directory}/perf", "^(?!.*og)", int(settings["perf"]))
            print_profile(f"{directory}/perf", "og", int(settings["perf"]) // 3)
        sys.stdout.flush()
        return metrics["p99_us"]


def main():
    network, cpus = Network(), sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cpus[-1:])
    with tempfile.NamedTemporaryFile("w") as key_file:
        print(secrets.token_hex(32), file=key_file, flush=True)
        rate, overload_count = 5, 0
        for variant in sys.argv[1:]:
            overload_count += run_variant(network, Path(key_file.name), cpus, f"rate={rate},{variant}") > 20_000
            if overload_count == 4:
                rate, overload_count = rate - 0.5, 0


main()
