"""Draws a seeded sequence of faults and applies it to a cluster."""

import random
import signal
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from typing import TextIO

from api_cluster import SERVER_FLAGS, STUCK_MESSAGE, ApiCluster
from cluster import Cluster
from nodes import ClusterError, wait_until
from shard_cluster import ShardCluster

PARTITION_DIRECTIONS = {"partition": (True, True), "drop_to_server": (True, False),
                        "drop_to_client": (False, True)}
STOP_SIGNALS = {"kill": signal.SIGKILL, "terminate": signal.SIGTERM, "interrupt": signal.SIGINT}
DISK_FAULTS = ("empty_disk", "old_disk")


@dataclass
class Fault:
    action: str
    target: str
    seconds: float
    link_indexes: list[int]
    mtu: int


def generate_faults(combinations: list[tuple[str, str]], link_count: int, seed: int,
                    seconds: float) -> Iterator[Fault]:
    """Yields each combination of action and target once, and further rounds until `seconds` have passed."""
    generator = random.Random(seed)
    end_time = time.monotonic() + seconds
    is_first_round = True
    while True:
        for action, target in generator.sample(combinations, len(combinations)):
            if not is_first_round and time.monotonic() > end_time:
                return
            duration = generator.uniform(0.05, 0.6) if is_first_round or generator.random() < 0.8 else 2
            # An immediate restart meets the most retransmissions for the previous incarnation.
            if action in STOP_SIGNALS and generator.random() < 0.5:
                duration = 0
            yield Fault(action, target, round(duration, 3),
                        generator.sample(range(link_count), generator.randint(1, link_count)),
                        generator.choice([576, 1280, 1450, 1500, 4000, 9000]))
        is_first_round = False


class FaultInjector:
    """Faults of one kind and target exclude each other. All others may overlap."""

    def __init__(self, cluster: Cluster, log: TextIO) -> None:
        self.counts: Counter[str] = Counter()
        self._cluster = cluster
        self._log = log
        self._lock = threading.Lock()
        self._target_locks: dict[tuple[str, str], threading.Lock] = {}

    def apply_faults(self, faults: Iterator[Fault], concurrency: int, gap_seconds: float) -> None:
        has_ended = threading.Event()

        def apply_next_faults(_: int) -> None:
            try:
                while not has_ended.wait(gap_seconds):
                    with self._lock:
                        if not (fault := next(faults, None)):
                            return
                        self.counts[fault.action] += 1
                    self._apply_fault(fault)
            finally:
                has_ended.set()

        with ThreadPoolExecutor(concurrency) as executor:
            try:
                list(executor.map(apply_next_faults, range(concurrency)))
            finally:
                has_ended.set()

    def _apply_fault(self, fault: Fault) -> None:
        cluster = self._cluster
        kind = "partition" if fault.action in PARTITION_DIRECTIONS else \
            "pause" if fault.action in (*STOP_SIGNALS, *DISK_FAULTS) else fault.action
        with self._target_locks.setdefault((kind, fault.target), threading.Lock()):
            self._log.write(f"{time.monotonic_ns() // 10**6} {fault}\n")
            if fault.action in PARTITION_DIRECTIONS:
                phases = [(PARTITION_DIRECTIONS[fault.action], fault.seconds), ((False, False), 0.0)]
                for directions, seconds in phases:
                    for link_index in fault.link_indexes:
                        cluster.set_partition(fault.target, link_index, *directions)
                    time.sleep(seconds)
            elif fault.action in STOP_SIGNALS:
                cluster.restart_node(fault.target, STOP_SIGNALS[fault.action], fault.seconds)
            elif fault.action == "pause":
                with cluster.nodes[fault.target].pause_process():
                    time.sleep(fault.seconds)
            elif fault.action == "kill_shard":
                assert isinstance(cluster, ShardCluster)
                cluster.restart_shard(fault.target, signal.SIGKILL, fault.seconds)
            elif fault.action in DISK_FAULTS:
                assert isinstance(cluster, ShardCluster)
                cluster.replace_disk(fault.target, fault.action == "old_disk", fault.seconds)
            else:
                assert isinstance(cluster, ApiCluster)
                apply_api_fault(cluster, fault)
            self._log.write(f"{time.monotonic_ns() // 10**6} end of {fault.action} {fault.target}\n")


@contextmanager
def set_flag(cluster: ApiCluster, name: str) -> Iterator[None]:
    cluster.toggle_flag(name)
    try:
        yield
    finally:
        cluster.toggle_flag(name)


def apply_api_fault(cluster: ApiCluster, fault: Fault) -> None:
    """The target is a server; `promote` and `reverse` concern its shard."""
    names = list(SERVER_FLAGS)
    index = names.index(fault.target)
    match fault.action:
        case "stall" | "hang":
            with set_flag(cluster, f"{fault.action}-{index}"):
                time.sleep(2 * fault.seconds)
        case "hang_until_recovery":
            node = cluster.nodes[fault.target]
            report_count = node.read_output().count(STUCK_MESSAGE)
            with set_flag(cluster, f"hang-{index}"):
                wait_until(lambda: node.read_output().count(STUCK_MESSAGE) > report_count,
                           f"{fault.target} to log its stuck thread")
                if "unavailable" not in (output := cluster.run_tool("ping", fault.target, "--count", "1")):
                    raise ClusterError(f"{fault.target} is stuck, but did not refuse a ping: {output}")
                cluster.wait_for_recovery("hang")
        case "pause_until_expiry":
            cluster.check_expiry(fault.target)
        case "exchange":
            pair = [fault.target, names[(index + 2) % len(names)]]
            for server_names, seconds in (pair[::-1], fault.seconds), (pair, 0):
                for relay_name, server_name in zip(pair, server_names):
                    cluster.forward_address(relay_name, server_name)
                time.sleep(seconds)
        case "promote":
            cluster.toggle_flag(f"promoted-{index // 2}")
        case "reverse":
            cluster.toggle_flag(f"reversed-{index // 2}")
        case "change_mtu":
            cluster.relays[fault.target].send_command(f"mtu {fault.mtu}")
        case "rebind":
            cluster.relays[fault.target].send_command("rebind 0")
        case "rotate_key":
            cluster.rotate_key()
        case _:
            raise ValueError(f"unknown action '{fault.action}'")
    if fault.action in ("promote", "reverse", "change_mtu", "rebind"):
        time.sleep(fault.seconds)
