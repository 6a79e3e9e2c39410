"""What every cluster under test has: servers behind relays on a loopback subnet, clients, and a record."""

import itertools
import signal
import socket
from abc import ABC, abstractmethod
from dataclasses import dataclass
from pathlib import Path

from nodes import Node, Relay

DATAGRAM_FAULTS = "loss=0.01,duplicate=0.01,corrupt=0.002,reorder=0.01"


@dataclass
class Settings:
    """The command line of run_faults.py, which describes the members."""
    scenarios: list[str]
    binary_directory: Path
    old_binary_directory: Path | None
    record_directory: Path | None
    seed: int
    seconds: float
    gap_seconds: float
    sessions: int
    min_calls: int
    jobs: int
    short: bool


class Cluster(ABC):
    CHECK_COMMAND: str
    LINK_COUNT: int
    NEEDS_NAMESPACES = False

    def __init__(self, settings: Settings, record_directory: Path, options: frozenset[str]) -> None:
        """`options` are those of the scenario, which the subclass defines."""
        self.nodes: dict[str, Node] = {}
        self.relays: dict[str, Relay] = {}
        self.measurements: dict[str, int] = {}
        self._settings = settings
        self._record_directory = record_directory
        self._options = options
        self._seeds = itertools.count(settings.seed * 1000)
        self._key_path = record_directory / "cluster.key"
        # This socket reserves the port, and with it the loopback subnet that _format_ip derives from it.
        self._reservation = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._reservation.bind(("127.0.0.1", 0))
        self._port: int = self._reservation.getsockname()[1]
        self._host_numbers: dict[tuple[str, int], int] = {}

    @abstractmethod
    def start_processes(self) -> None:
        pass

    @abstractmethod
    def stop_node(self, name: str, signal_number: signal.Signals) -> None:
        pass

    @abstractmethod
    def restart_node(self, name: str, signal_number: signal.Signals, seconds: float) -> None:
        """Leaves the node down for `seconds`."""

    @abstractmethod
    def check_recovery(self) -> None:
        """Verifies that every process works while no fault is active."""

    @abstractmethod
    def finish_record(self) -> dict[str, object]:
        """Shuts the cluster down and returns the manifest."""

    def set_partition(self, name: str, link_index: int, drops_to_server: bool, drops_to_client: bool) -> None:
        self.relays[name].send_command(f"partition {link_index} {drops_to_server:d} {drops_to_client:d}")

    def close(self) -> None:
        """Kills the processes that still run."""
        owners: list[Node | Relay] = [*self.relays.values(), *self.nodes.values()]
        for owner in owners:
            if owner.process:
                owner.process.kill()
                owner.process.wait()
        self._reservation.close()

    def _start_relay(self, name: str, server_name: str, flags: list[str]) -> Relay:
        self.relays[name] = Relay(name, [
            str(self._settings.binary_directory / "chaos-relay"), "--server-ip", self._format_ip(server_name),
            "--link-ips", *(self._format_ip(name, index) for index in range(self.LINK_COUNT)),
            "--events", str(self._record_directory / f"{name}.events"),
            "--port", str(self._port), "--seed", str(next(self._seeds)), *flags])
        self.relays[name].send_command("status")
        return self.relays[name]

    def _format_ip(self, name: str, link_index: int = -1) -> str:
        """Returns the IP of a relay's link, or by default that of the server itself."""
        host = self._host_numbers.setdefault((name, link_index), len(self._host_numbers) + 1)
        return f"127.{self._port >> 8}.{self._port & 255}.{host}"

    def _format_address(self, name: str, link_index: int = -1) -> str:
        return f"{self._format_ip(name, link_index)}:{self._port}"
