"""A shard beside Redis with WAIT and etcd: three replicas each, in memory, on equal CPUs, at 1% loss."""

import json
import logging
import random
import shutil
import signal
import tempfile
import time
from collections.abc import Sequence
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

from ..benchmark import SHORT_RTO_MIN_MS, Benchmark
from ..configuration import Configuration, Flags, Program, format_flags
from ..etcd import MEMORY_DIRECTORY, EtcdCluster
from ..metrics import LoadResult, extract_metrics
from ..network import get_server_ip
from ..processes import BenchmarkError, Process, format_cpus
from ..redis import RedisCluster
from ..report import Metrics, Table, format_number
from ..shapes import STANDARD_LOSS
from ..trial import EXIT_TIMEOUT_SECONDS, REPLICA_COUNT, Environment, Trial

SERVER_PROGRAMS = {Program.REDIS: "redis-server", Program.ETCD: "etcd"}
MAX_CPUS_PER_REPLICA = 4
# Sentinel's down-after-milliseconds and etcd's --election-timeout. The first is etcd's default.
FAILURE_TIMEOUT_MS = 1000
TUNED_FAILURE_TIMEOUT_MS = 100
# No call fails only because it is slow.
CALL_TIMEOUT_MS = 20_000
# For the peer's client to find the primary and to create the accounts.
PEER_START_SECONDS = 2.5
# Every system sustains the first. etcd does not sustain the second.
LATENCY_RATES = (5000, 100_000)
# Calls in flight on each of 32 connections. The second exceeds etcd's limit of 5,000 pending updates.
CONNECTION_DEPTHS = (128, 1024)
CALLS_PER_SESSION = 32
FAULT_START_SECONDS = 1
TAKEOVER_RUN_SECONDS = 8


def make_load(benchmark: Benchmark) -> Configuration:
    cpu_count = max(2, min(MAX_CPUS_PER_REPLICA, benchmark.get_max_server_threads() // REPLICA_COUNT))
    return Configuration(
        {"request_bytes": 32, "response_bytes": 32, "zipf": 0.99, "timeout_ms": CALL_TIMEOUT_MS},
        account_count=1_000_000,
        is_replicated=True,
        server_threads=cpu_count,
        backup_threads=cpu_count,
        max_client_threads=4,
        busy_poll=False,
        clients_busy_poll=True,
        loss=STANDARD_LOSS,
    )


def list_systems(benchmark: Benchmark, load: Configuration, prefix: str = "") -> dict[str, Configuration]:
    systems = {f"{prefix}crpc": load}
    for program, server in SERVER_PROGRAMS.items() if benchmark.includes_peers else ():
        client_path = benchmark.environment.build.bin_directory / program.value
        if not client_path.exists() or not shutil.which(server):
            logging.warning("%s is left out: it needs %s and %s", program.name.lower(), program.value, server)
            continue
        peer = systems[prefix + program.name.lower()] = replace(load, program=program)
        systems[f"{prefix}{program.name.lower()} tuned"] = replace(peer, tcp_rto_min_ms=SHORT_RTO_MIN_MS)
    return systems


def kill_machine(environment: Environment, index: int, victims: Sequence[Process], outage: ExitStack) -> None:
    """Until `outage` closes, the kernel does not answer for the dead processes with ICMP or a reset."""
    outage.enter_context(environment.network.partition_server(index))
    for process in victims:
        process.send_signal(signal.SIGKILL)


def compute_gap_us(result: LoadResult) -> float:
    return 1000 * float(result["servers"][0]["longest_gap_ms"])


def run_crpc(environment: Environment, configuration: Configuration, kills_primary: bool) -> Metrics:
    trial = Trial(environment, configuration)

    def kill_primary() -> None:
        time.sleep(FAULT_START_SECONDS)
        with ExitStack() as outage:
            kill_machine(environment, 0, [trial.servers[0]], outage)
            time.sleep(trial.seconds - FAULT_START_SECONDS)
        trial.start_server(0).wait_for_output("listening")

    metrics = trial.run_load(kill_primary if kills_primary else None)
    return metrics | {"gap_us": compute_gap_us(trial.load_result)}


def start_peer_load(
    environment: Environment, configuration: Configuration, addresses: str, cpus: Sequence[int]
) -> Process:
    flags: Flags = {
        **configuration.load_flags,
        "servers": addresses,
        "accounts": configuration.account_count,
        "threads": len(cpus),
        "cpus": format_cpus(cpus),
        "seed": random.getrandbits(31),
        "start_at_unix_ns": round((time.time() + PEER_START_SECONDS) * 1e9),
        "warmup_seconds": configuration.warmup_seconds,
        "seconds": environment.get_seconds(configuration),
    }
    program = environment.build.bin_directory / configuration.program.value
    return Process([str(program), "load", *format_flags(flags)], cpus)


def run_peer(environment: Environment, configuration: Configuration, kills_primary: bool) -> Metrics:
    """The CPUs are those that a Trial gives to crpc's replicas and clients."""
    network, cpu_count = environment.network, configuration.server_threads
    server_cpus = environment.cpus[: min(REPLICA_COUNT * cpu_count, len(environment.cpus) // 2)]
    client_cpus = environment.cpus[len(server_cpus):][: configuration.count_client_threads()]
    cpu_sets = [
        sorted({server_cpus[(index * cpu_count + offset) % len(server_cpus)] for offset in range(cpu_count)})
        for index in range(REPLICA_COUNT)
    ]
    ips = [get_server_ip(index) for index in range(REPLICA_COUNT)]
    is_tuned = configuration.tcp_rto_min_ms == SHORT_RTO_MIN_MS
    timeout_ms = TUNED_FAILURE_TIMEOUT_MS if is_tuned else FAILURE_TIMEOUT_MS
    network.configure_link(configuration.get_link())
    with ExitStack() as processes:
        directory = Path(processes.enter_context(tempfile.TemporaryDirectory(dir=MEMORY_DIRECTORY)))
        if configuration.program is Program.REDIS:
            redis = RedisCluster(directory, ips, timeout_ms)
            machines, addresses = redis.start_members(processes, cpu_sets), redis.format_addresses()
            find_primary_index = redis.find_primary_index
        else:
            etcd = EtcdCluster(directory, ips, timeout_ms)
            machines = [[member] for member in etcd.start_members(processes, cpu_sets)]
            addresses, find_primary_index = etcd.format_addresses(), etcd.find_leader_index
        initial_counters = network.read_counters()
        start_time = time.monotonic() + PEER_START_SECONDS + configuration.warmup_seconds
        load = processes.enter_context(start_peer_load(environment, configuration, addresses, client_cpus))
        if kills_primary:
            time.sleep(start_time + FAULT_START_SECONDS - time.monotonic())
            index = find_primary_index()
            kill_machine(environment, index, machines[index], processes)
        load.wait_for_success(environment.get_seconds(configuration) + EXIT_TIMEOUT_SECONDS)
        result = json.loads(load.read_last_line("{"))
        if kills_primary and result["start_ns"] / 1e9 > start_time + FAULT_START_SECONDS:
            raise BenchmarkError(f"{configuration.program.value} started its load after the fault")
        metrics = extract_metrics(result, network.read_counter_increase(initial_counters))
    for name in ("calls_per_datagram", "retransmit_fraction"):  # gRPC does not expose its sockets.
        del metrics[name]
    return metrics | {
        "gap_us": compute_gap_us(result),
        "wrong_accounts": result["wrong_accounts"],
        "busy_poll": False,
    }


def measure_systems(
    benchmark: Benchmark, title: str, metrics: Sequence[str], systems: dict[str, Configuration]
) -> Table:
    """The primary is killed if the first metric is the gap."""

    def run_system(configuration: Configuration) -> Metrics:
        run = run_crpc if configuration.program is Program.CRPC else run_peer
        return run(benchmark.environment, configuration, metrics[0] == "gap_us")

    thread_count = REPLICA_COUNT * next(iter(systems.values())).server_threads
    cpu_count = min(thread_count, benchmark.get_max_server_threads())
    table = Table(
        f"{title}; the three replicas have {cpu_count} CPUs",
        [*metrics, "failure_fraction", "wrong_accounts"],
        benchmark.measure_rows(systems, run_system),
    )
    table.notes.append(
        f"tuned: TCP's rto_min is {SHORT_RTO_MIN_MS} ms, and the failure timeout "
        f"{TUNED_FAILURE_TIMEOUT_MS} ms instead of {FAILURE_TIMEOUT_MS} ms"
    )
    return table


def measure_rate(benchmark: Benchmark) -> Table:
    load = make_load(benchmark).with_flags(endpoints=32, depth=CALLS_PER_SESSION)
    systems = {
        label: system
        for depth in CONNECTION_DEPTHS
        for label, system in list_systems(
            benchmark, load.with_flags(sessions=depth // CALLS_PER_SESSION), f"32 x {depth}: "
        ).items()
        if system.program is not Program.ETCD or depth == CONNECTION_DEPTHS[0]
    }
    title = "closed loop, by connections x calls in flight"
    return measure_systems(benchmark, title, ["calls_per_second", "p99_us"], systems)


def measure_latency(benchmark: Benchmark) -> Table:
    load = make_load(benchmark).with_flags(endpoints=4, sessions=32)
    systems = {
        label: system
        for rate in LATENCY_RATES
        for label, system in list_systems(
            benchmark, load.with_rate(rate), f"{format_number(rate)}/s: "
        ).items()
        if system.program is not Program.ETCD or rate == LATENCY_RATES[0]
    }
    metrics = ["p99_us", "p50_us", "p999_us", "calls_per_second"]
    return measure_systems(benchmark, "open loop on 4 connections", metrics, systems)


def measure_gap(benchmark: Benchmark) -> Table:
    load = make_load(benchmark).with_flags(endpoints=4, sessions=32).with_rate(LATENCY_RATES[0])
    load = replace(load, seconds=TAKEOVER_RUN_SECONDS, minimum_seconds=TAKEOVER_RUN_SECONDS)
    title = f"the primary's machine dies at {format_number(LATENCY_RATES[0])} calls/s"
    return measure_systems(benchmark, title, ["gap_us", "p50_us"], list_systems(benchmark, load))


CASES = {"rate": measure_rate, "latency": measure_latency, "gap": measure_gap}
