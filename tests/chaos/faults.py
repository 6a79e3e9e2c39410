"""Draws a seeded list of faults and applies it to a cluster."""

import random
import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import TextIO

from cluster import CALLED_SERVERS, CLIENT_FLAGS, SERVER_FLAGS, Cluster

CONCURRENT_FAULT_COUNT = 2
PARTITION_DIRECTIONS = {"partition": (True, True), "drop_to_server": (True, False),
                        "drop_to_client": (False, True)}
STOP_SIGNALS = {"kill": signal.SIGKILL, "terminate": signal.SIGTERM}
PROCESS_ACTIONS = ["pause", *STOP_SIGNALS]
COMBINATIONS = [(action, target) for action in PROCESS_ACTIONS for target in CLIENT_FLAGS] + \
    [(action, target) for action in [*PROCESS_ACTIONS, *PARTITION_DIRECTIONS] for target in SERVER_FLAGS]


@dataclass
class Fault:
    action: str
    target: str
    seconds: float
    link_indexes: list[int]


def generate_faults(seed: int) -> Iterator[Fault]:
    """Yields rounds that each hold every combination of action and target once."""
    generator = random.Random(seed)
    link_count = len(CLIENT_FLAGS)
    while True:
        for action, target in generator.sample(COMBINATIONS, len(COMBINATIONS)):
            seconds = generator.uniform(0.05, 0.6)
            # An immediate restart meets the most retransmissions for the previous incarnation.
            if action in STOP_SIGNALS and generator.random() < 0.5:
                seconds = 0
            link_indexes = generator.sample(range(link_count), generator.randint(1, link_count))
            yield Fault(action, target, round(seconds, 3), [0] if target == "backup" else link_indexes)


class FaultInjector:
    def __init__(self, cluster: Cluster, log: TextIO) -> None:
        self._cluster = cluster
        self._log = log
        self._process_locks = {name: threading.Lock() for name in [*CLIENT_FLAGS, *SERVER_FLAGS]}
        self._relay_locks = {name: threading.Lock() for name in SERVER_FLAGS}
        self._restart_locks = {name: threading.Lock() for name in CALLED_SERVERS}
        self._restart_locks["backup"] = self._restart_locks["primary"]

    def apply_faults(self, faults: list[Fault], gap_seconds: float) -> None:
        with ThreadPoolExecutor(CONCURRENT_FAULT_COUNT) as executor:
            list(executor.map(lambda fault: self._apply_fault(fault, gap_seconds), faults))

    def _apply_fault(self, fault: Fault, gap_seconds: float) -> None:
        time.sleep(gap_seconds)
        is_partition = fault.action in PARTITION_DIRECTIONS
        with (self._relay_locks if is_partition else self._process_locks)[fault.target]:
            self._log.write(f"{time.monotonic_ns()} {fault}\n")
            if is_partition:
                self._partition_links(fault)
            elif fault.target in CLIENT_FLAGS:
                self._apply_client_fault(fault)
            elif fault.action == "pause":
                self._cluster.servers[fault.target].pause_process(fault.seconds)
            else:
                self._restart_server(fault)

    def _partition_links(self, fault: Fault) -> None:
        phases = [(PARTITION_DIRECTIONS[fault.action], fault.seconds), ((False, False), 0.0)]
        for directions, seconds in phases:
            for link_index in fault.link_indexes:
                self._cluster.set_partition(fault.target, link_index, *directions)
            time.sleep(seconds)

    def _apply_client_fault(self, fault: Fault) -> None:
        link_index = list(CLIENT_FLAGS).index(fault.target)
        if fault.action == "pause":
            return self._cluster.clients[link_index].pause_process(fault.seconds)
        self._cluster.stop_client(link_index, STOP_SIGNALS[fault.action])
        time.sleep(fault.seconds)
        self._cluster.clients[link_index].start_process()

    def _restart_server(self, fault: Fault) -> None:
        # The replicas hold the ledger in memory only. One may be lost once the pair has confirmed a call.
        with self._restart_locks[fault.target]:
            self._cluster.wait_for_service(fault.target)
            self._cluster.stop_server(fault.target, STOP_SIGNALS[fault.action])
            time.sleep(fault.seconds)
            self._cluster.servers[fault.target].start_process()
