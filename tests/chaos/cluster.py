"""The topology and workload of the cluster under test."""

import itertools
import json
import secrets
import signal
import socket
import subprocess
from pathlib import Path

from nodes import Client, ClusterError, Node, Relay, Server

DATAGRAM_FAULTS = "loss=0.01,duplicate=0.01,corrupt=0.002,reorder=0.01"
SESSION_LIMITS = ["--slots", "8", "--credits", "24"]
# Those of the largest session between the replicas.
REPLICATION_LIMITS = ["--slots", "512", "--credits", "1536"]
# The relay counts credits in fragments of this MTU.
RELAY_MTU = ["--mtu", "1500"]
SERVER_FLAGS = {
    "threaded": "--threads 3",
    "single": "--threads 1 --idle-timeout-ms 400",
    "primary": "--threads 2",
    "backup": "--threads 2",
}
CALLED_SERVERS = [name for name in SERVER_FLAGS if name != "backup"]
# The relay through which the backup calls the primary. The relay "primary" enforces SESSION_LIMITS.
REVERSE_RELAY = "backup-to-primary"
RELAY_NAMES = [*SERVER_FLAGS, REVERSE_RELAY]
CLIENT_FLAGS = {
    # More calls than slots, beside bulk calls and session churn.
    "closed-loop": "--threads 2 --depth 10 --timeout-ms 150 --slow-fraction 0.0002 --slow-handler-us 5000 "
                   "--bulk-request-bytes 65536-1000000 --bulk-response-bytes 65536-1000000 "
                   "--bulk-rate 10000000 --churn-rate 20",
    # Worker-pool handlers that outlast the timeout, and a queue that overflows.
    "open-loop": "--endpoints 3 --sessions 2 --rate 5000 --timeout-ms 40 --max-queued-calls 8 "
                 "--slow-fraction 0.005 --slow-handler-us 60000",
    # Fragmented calls that never time out, so that the relay can count a session's credits exactly.
    "large-messages": "--depth 3 --timeout-ms 600000 --request-bytes 32-30000 --response-bytes 32-30000 "
                      "--slow-fraction 0.5 --slow-handler-us 10000 --bulk-request-bytes 65536-4194304 "
                      "--bulk-response-bytes 65536-4194304 --bulk-rate 2000000",
}


class Cluster:
    """Four servers, each behind a relay, and three clients that call every server except the backup."""

    def __init__(self, binary_directory: Path, record_directory: Path, seed: int) -> None:
        self.servers: dict[str, Server] = {}
        self.clients: list[Client] = []
        self._relays: dict[str, Relay] = {}
        self._binary_directory = binary_directory.resolve()
        self._record_directory = record_directory
        self._seeds = itertools.count(seed * 1000)
        self._key_path = record_directory / "cluster.key"
        # This socket reserves the port, and with it the loopback subnet that _format_ip derives from it.
        self._reservation = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._reservation.bind(("127.0.0.1", 0))
        self._port: int = self._reservation.getsockname()[1]

    def start_processes(self, session_count: int) -> None:
        self._key_path.touch(0o600)
        self._key_path.write_text(secrets.token_hex(32))
        self._start_relay(REVERSE_RELAY, "primary")
        for name in reversed(SERVER_FLAGS):
            self._add_server(name).start_process()
        self._initialize_ledger()
        client_ids = itertools.count(1)
        for link_index, (name, flags) in enumerate(CLIENT_FLAGS.items()):
            addresses = [self._format_link(server, link_index) for server in CALLED_SERVERS]
            command = self._build_ledger_command(f"load --quiet --seconds 1000000 {flags} "
                                                 f"--servers {','.join(addresses)}") + SESSION_LIMITS
            if name == "closed-loop":
                command += ["--sessions", str(session_count)]
            self.clients.append(Client(name, command, self._record_directory, client_ids))
            self.clients[-1].start_process()

    def stop_client(self, link_index: int, signal_number: signal.Signals) -> None:
        self.clients[link_index].stop_process(signal_number)
        for name in CALLED_SERVERS:
            self.servers[name].relay.send_command(f"disconnect {link_index}")

    def stop_server(self, name: str, signal_number: signal.Signals) -> None:
        self.servers[name].stop_process(signal_number)
        if name == "primary":
            self.servers["backup"].relay.send_command("disconnect 0")
        if name == "backup":
            self._relays[REVERSE_RELAY].send_command("disconnect 0")

    def set_partition(self, name: str, link_index: int, drops_to_server: bool, drops_to_client: bool) -> None:
        self._relays[name].send_command(f"partition {link_index} {drops_to_server:d} {drops_to_client:d}")
        if name == "backup":
            self._relays[REVERSE_RELAY].send_command(f"partition 0 {drops_to_client:d} {drops_to_server:d}")

    def wait_for_service(self, name: str) -> None:
        self.servers["primary" if name == "backup" else name].relay.wait_for_confirmed_call()

    def finish_record(self) -> None:
        """Verifies that every process works, shuts the cluster down and writes manifest.json."""
        for name in SERVER_FLAGS:
            self.wait_for_service(name)
        for link_index, client in enumerate(self.clients):
            client.wait_for_completions()
            self.stop_client(link_index, signal.SIGTERM)
        for name in SERVER_FLAGS:
            # The backup holds the only copy by now, and would outlast SIGTERM.
            self.stop_server(name, signal.SIGQUIT if name == "backup" else signal.SIGTERM)
        server_entries = [self.servers[name].collect_manifest_entry() for name in SERVER_FLAGS]
        reverse_entry = {"name": REVERSE_RELAY, "events": f"{REVERSE_RELAY}.events", "incarnations": [],
                         "is_replicated": False, **self._relays[REVERSE_RELAY].collect_report()}
        manifest = {
            "clients": [name for client in self.clients for name in client.incarnations],
            "servers": [*server_entries, reverse_entry],
        }
        (self._record_directory / "manifest.json").write_text(json.dumps(manifest))

    def close(self) -> None:
        """Kills the processes that still run."""
        owners: list[Node | Relay] = [*self._relays.values(), *self.clients, *self.servers.values()]
        for owner in owners:
            if owner.process:
                owner.process.kill()
                owner.process.wait()
        self._reservation.close()

    def _start_relay(self, name: str, server_name: str) -> Relay:
        self._relays[name] = Relay(name, [
            str(self._binary_directory / "chaos-relay"), "--server-ip", self._format_server_ip(server_name),
            "--link-ips", *(self._format_ip(name, index) for index in range(len(CLIENT_FLAGS))),
            "--key-file", str(self._key_path), "--events", str(self._record_directory / f"{name}.events"),
            "--port", str(self._port), "--seed", str(next(self._seeds)),
            *(SESSION_LIMITS if name in CALLED_SERVERS else REPLICATION_LIMITS)])
        self._relays[name].send_command("status")
        return self._relays[name]

    def _add_server(self, name: str) -> Server:
        relay = self._start_relay(name, name)
        command = self._build_ledger_command(f"serve --listen {self._format_server_ip(name)}:{self._port} "
                                             f"--drain-timeout-ms 300 {SERVER_FLAGS[name]}")
        if name == "primary":
            command += ["--replicate-to", self._format_link("backup", 0)]
        if name == "backup":
            command += ["--backup-of", self._format_link(REVERSE_RELAY, 0)]
        self.servers[name] = Server(name, command, self._record_directory, relay)
        return self.servers[name]

    def _initialize_ledger(self) -> None:
        exit_code = subprocess.call([
            self._binary_directory / "crpc-ledger", "initialize", "--key-file", self._key_path,
            "--server", f"{self._format_server_ip('primary')}:{self._port}", "--timeout-ms", "60000"])
        if exit_code != 0:
            raise ClusterError(f"crpc-ledger initialize exited with {exit_code}")

    def _build_ledger_command(self, arguments: str) -> list[str]:
        return [str(self._binary_directory / "crpc-ledger"), *arguments.split(), "--accounts", "20000",
                "--key-file", str(self._key_path), "--faults", DATAGRAM_FAULTS, *RELAY_MTU,
                "--seed", str(next(self._seeds))]

    def _format_server_ip(self, server_name: str) -> str:
        return self._format_ip(server_name, len(CLIENT_FLAGS))

    def _format_ip(self, relay_name: str, host_index: int) -> str:
        host = 1 + 10 * RELAY_NAMES.index(relay_name) + host_index
        return f"127.{self._port >> 8}.{self._port & 255}.{host}"

    def _format_link(self, relay_name: str, link_index: int) -> str:
        return f"{self._format_ip(relay_name, link_index)}:{self._port}"
