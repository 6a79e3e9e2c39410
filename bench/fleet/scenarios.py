"""What each machine of a fleet does, and when. The machines share only a start time."""

import argparse
import random
import shlex
import signal
import sys
from pathlib import Path
from typing import NamedTuple

from layout import FIRST_PORT, Layout
from machine import Machine, Process

# The depth and the datagrams per request of each trial of the echo.
ECHO_SHAPES = ((0, 1), (2, 1), (1, 4), (1, 8))
STORE_START_SECONDS = 3
# Time for the calls that are outstanding when a load ends.
DRAIN_SECONDS = 3
FAILED_ZONE = 0


class Phase(NamedTuple):
    """Processes start at `start`, and their load lasts from `load_start` to at most `end`."""

    name: str
    start: float
    load_start: float
    end: float


class Scenario:
    def __init__(self, arguments: argparse.Namespace, layout: Layout, machine: Machine) -> None:
        self.arguments = arguments
        self.layout = layout
        self.machine = machine
        self.role, self.index = layout.find_host(arguments.address)
        self.phases: list[Phase] = []

    def add_phase(self, name: str, start: float, connect_seconds: float, seconds: float) -> Phase:
        self.phases.append(Phase(name, start, start + connect_seconds, start + connect_seconds + seconds))
        self.machine.sleep_until(start)
        return self.phases[-1]

    def format_servers(self) -> str:
        """Each client has another order, so that the clients do not all start with the same server."""
        servers = [f"{host}:{FIRST_PORT}" for host in self.layout.hosts["server"]]
        random.Random(self.index).shuffle(servers)
        return ",".join(servers)

    def list_common_flags(self, loss: float) -> list[object]:
        return ["--key-file", self.arguments.key_file, "--accounts", self.arguments.accounts,
                "--seed", 10_000 * len(self.phases) + self.index,
                *(["--faults", f"loss={loss}"] if loss else [])]

    def run_load(self, phase: Phase, program: Path, *flags: object) -> None:
        process = self.machine.start_process(
            phase.name, program, "load", "--json", "--quiet", "--endpoints", self.arguments.endpoints,
            "--client-id", self.index + 1, "--start-at-unix-ns",
            round((self.machine.start_time + phase.load_start) * 1e9), *flags)
        self.machine.wait_for_process(process, phase.end + DRAIN_SECONDS - 0.5)

    def run_echo(self) -> None:
        if self.role == "server":
            self.machine.start_process("echo", self.arguments.program_directory / "bench-udp-echo", "serve",
                                       "--listen", f"{self.arguments.address}:{FIRST_PORT}")
        for index, (depth, datagram_count) in enumerate(ECHO_SHAPES):
            phase = self.add_phase(f"depth {depth}, batches of {datagram_count}", 8 * index, 3, 4)
            if self.role == "client":
                self.machine.start_process(
                    phase.name, sys.executable, Path(__file__).with_name("echo_client.py"), "--servers",
                    self.format_servers(), "--start-at", self.machine.start_time + phase.start + 1,
                    "--depth", depth, "--batch-datagrams", datagram_count)
            self.machine.sleep_until(phase.end + 1)

    def run_loss(self) -> None:
        """Alternates the programs and the loss rates, and reverses their order in every second round."""
        trials = [(program, loss) for loss in (0, self.arguments.loss) for program in self.arguments.ledgers]
        start, warmup_seconds, seconds = 0.0, 2, 4
        for round_index in range(self.arguments.rounds):
            for program, loss in trials[::-1] if round_index % 2 else trials:
                phase = self.add_phase(f"{program} loss={loss} #{round_index + 1}", start,
                                       self.arguments.connect_seconds + warmup_seconds, seconds)
                path = self.arguments.program_directory / program
                if self.role == "server":
                    server = self.machine.start_process(
                        phase.name, path, "serve", *self.list_common_flags(loss),
                        "--listen", f"{self.arguments.address}:{FIRST_PORT}")
                    self.machine.sleep_until(phase.end + DRAIN_SECONDS - 0.5)
                    server.stop(signal.SIGKILL, 0)
                elif self.role == "client":
                    self.machine.sleep_until(start + 0.5)
                    self.run_load(phase._replace(load_start=phase.load_start - warmup_seconds), path,
                                  *self.list_common_flags(loss), "--servers", self.format_servers(),
                                  "--warmup-seconds", warmup_seconds, "--seconds", seconds, "--depth", 16,
                                  "--timeout-ms", 2000)
                start = phase.end + DRAIN_SECONDS


class ReplicatedScenario(Scenario):
    def __init__(self, arguments: argparse.Namespace, layout: Layout, machine: Machine) -> None:
        super().__init__(arguments, layout, machine)
        self.ledger = arguments.program_directory / arguments.ledger
        shard_count = arguments.shards_per_server * len(layout.hosts["server"])
        self.shards = [layout.list_replicas(index) for index in range(shard_count)]
        self.service_flags = ["--service", "ledger", "--store",
                              "etcd:" + ",".join(f"{host}:2379" for host in layout.hosts["store"])]
        # The processes of a server or store, by their address.
        self.services: dict[str, Process] = {}

    def start_store(self, suffix: str = "") -> None:
        address = self.arguments.address
        members = ",".join(f"{host}=http://{host}:2380" for host in self.layout.hosts["store"])
        self.services[address] = self.machine.start_process(
            f"etcd{suffix}", self.arguments.program_directory / "etcd", "--name", address,
            "--initial-cluster", members, "--data-dir", self.arguments.data_directory / "etcd",
            "--listen-peer-urls", f"http://{address}:2380",
            "--initial-advertise-peer-urls", f"http://{address}:2380",
            "--listen-client-urls", f"http://{address}:2379",
            "--advertise-client-urls", f"http://{address}:2379",
            "--election-timeout", self.arguments.etcd_election_timeout_ms,
            "--heartbeat-interval", self.arguments.etcd_election_timeout_ms // 10)

    def start_replicas(self, suffix: str = "") -> None:
        """The replica that starts as a primary also sends chunks to its first backup."""
        for shard_index, replicas in enumerate(self.shards):
            for address in (name for name in replicas if name.startswith(f"{self.arguments.address}:")):
                flags = self.list_common_flags(self.arguments.loss)
                if address == replicas[0] and self.arguments.chunk_rate:
                    flags += ["--chunk-peers", replicas[1], "--chunk-rate", self.arguments.chunk_rate]
                if self.arguments.durable:
                    flags += ["--data-directory", self.arguments.data_directory / f"{address}{suffix}"]
                if self.arguments.election_timeout_ms:
                    flags += ["--election-timeout-ms", self.arguments.election_timeout_ms]
                self.services[address] = self.machine.start_process(
                    f"shard {shard_index}{suffix}", self.ledger, "serve", *self.service_flags, *flags,
                    "--listen", address, "--http-listen", address)

    def scrape_replicas(self, label: str) -> None:
        for address in self.services if self.role == "server" else ():
            self.machine.scrape_metrics(label, address)

    def create_service(self) -> Phase:
        self.machine.sleep_until(0)
        if self.role == "store":
            self.start_store()
            if self.index == 0:
                self.machine.sleep_until(STORE_START_SECONDS)
                self.machine.start_process(
                    "create", self.arguments.program_directory / "crpc", "cluster", "create",
                    *self.service_flags, *(f"--shard={','.join(replicas)}" for replicas in self.shards))
        phase = self.add_phase("creation", STORE_START_SECONDS + 1 + len(self.shards) / 50, 0,
                               self.arguments.creation_seconds)
        if self.role == "server":
            self.start_replicas()
        return phase

    def fail_zone(self, phase: Phase) -> None:
        """Stops the zone's replicas and etcd member without ICMP. The replicas later restart empty."""
        duration = phase.end - phase.load_start
        self.machine.sleep_until(phase.load_start + duration / 8)
        for process in self.services.values():
            process.child.send_signal(signal.SIGSTOP)
        self.machine.sleep_until(phase.load_start + duration / 2)
        for process in self.services.values():
            process.stop(signal.SIGKILL, 0)
        (self.start_store if self.role == "store" else self.start_replicas)(" restarted")

    def run_replicated(self) -> None:
        start = self.create_service().end
        for name, seconds, flags in self.arguments.phase:
            phase = self.add_phase(name, start, self.arguments.connect_seconds, float(seconds))
            if self.role == "client":
                seeds = self.shards[self.index % min(self.arguments.seed_shards, len(self.shards))]
                self.run_load(phase, self.ledger, *self.list_common_flags(self.arguments.loss), "--cluster",
                              ",".join(seeds), "--service", "ledger", "--resolve", "--seconds", seconds,
                              "--timeline-ms", 500, *shlex.split(flags))
            else:
                self.machine.sleep_until(phase.load_start - 0.5)
                self.scrape_replicas(f"{name} start")
                if name == "zone" and self.layout.get_zone(self.role, self.index) == FAILED_ZONE:
                    self.fail_zone(phase)
                self.machine.sleep_until(phase.end + 0.5)
                self.scrape_replicas(f"{name} end")
            start = phase.end + DRAIN_SECONDS
        self.machine.sleep_until(start + 2)
