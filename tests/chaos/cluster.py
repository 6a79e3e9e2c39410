"""The topology and workload of the cluster under test."""

import itertools
import json
import secrets
import signal
import socket
from pathlib import Path

from nodes import Client, Node, Relay, Server

DATAGRAM_FAULTS = "loss=0.01,duplicate=0.01,corrupt=0.002,reorder=0.01"
SESSION_LIMITS = ["--slots", "8", "--credits", "24"]
SERVER_FLAGS = {
    "threaded": "--threads 3",
    "single": "--threads 1 --idle-timeout-ms 400",
    "primary": "--threads 2",
    "backup": "--threads 2 --backup",
}
CALLED_SERVERS = [name for name in SERVER_FLAGS if name != "backup"]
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

    def __init__(self, binary_directory: Path, record_directory: Path, seed: int,
                 congestion_control: str) -> None:
        self.servers: dict[str, Server] = {}
        self.clients: list[Client] = []
        self._binary_directory = binary_directory.resolve()
        self._record_directory = record_directory
        self._congestion_control = congestion_control
        self._seeds = itertools.count(seed * 1000)
        self._key_path = record_directory / "cluster.key"
        # This socket reserves the port, and with it the loopback subnet that _format_ip derives from it.
        self._reservation = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._reservation.bind(("127.0.0.1", 0))
        self._port: int = self._reservation.getsockname()[1]

    def start_processes(self, session_count: int) -> None:
        self._key_path.touch(0o600)
        self._key_path.write_text(secrets.token_hex(32))
        for name in reversed(SERVER_FLAGS):
            self._add_server(name).start_process()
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
            self.stop_server(name, signal.SIGTERM)
        manifest = {
            "clients": [life for client in self.clients for life in client.lives],
            "servers": [self.servers[name].collect_manifest_entry() for name in SERVER_FLAGS],
        }
        (self._record_directory / "manifest.json").write_text(json.dumps(manifest))

    def close(self) -> None:
        """Kills the processes that still run."""
        servers = self.servers.values()
        owners: list[Node | Relay] = [*(server.relay for server in servers), *self.clients, *servers]
        for owner in owners:
            if owner.process:
                owner.process.kill()
                owner.process.wait()
        self._reservation.close()

    def _add_server(self, name: str) -> Server:
        server_ip = self._format_ip(name, len(CLIENT_FLAGS))
        relay = Relay(name, [
            str(self._binary_directory / "chaos-relay"), "--server-ip", server_ip, "--port", str(self._port),
            "--link-ips", *(self._format_ip(name, index) for index in range(len(CLIENT_FLAGS))),
            "--key-file", str(self._key_path), "--events", str(self._record_directory / f"{name}.events"),
            "--seed", str(next(self._seeds)), *([] if name == "backup" else SESSION_LIMITS)])
        command = self._build_ledger_command(
            f"serve --listen {server_ip}:{self._port} --drain-timeout-ms 300 {SERVER_FLAGS[name]}")
        if name == "primary":
            command += ["--replicate-to", self._format_link("backup", 0)]
        self.servers[name] = Server(name, command, self._record_directory, relay)
        relay.send_command("status")
        return self.servers[name]

    def _build_ledger_command(self, arguments: str) -> list[str]:
        return [str(self._binary_directory / "crpc-ledger"), *arguments.split(), "--accounts", "20000",
                "--key-file", str(self._key_path), "--faults", DATAGRAM_FAULTS,
                "--congestion-control", self._congestion_control, "--seed", str(next(self._seeds))]

    def _format_ip(self, server_name: str, host_index: int) -> str:
        host = 1 + 10 * list(SERVER_FLAGS).index(server_name) + host_index
        return f"127.{self._port >> 8}.{self._port & 255}.{host}"

    def _format_link(self, server_name: str, link_index: int) -> str:
        return f"{self._format_ip(server_name, link_index)}:{self._port}"
