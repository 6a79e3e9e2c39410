"""A cluster of crpc-ledger processes, whose relays decrypt and audit every datagram."""

import itertools
import re
import secrets
import signal
import subprocess
import threading
import time
from pathlib import Path

from cluster import DATAGRAM_FAULTS, Cluster, Settings
from nodes import ClusterError, LedgerClient, Server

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


class LedgerCluster(Cluster):
    """Four servers, and three clients that call every server except the backup. Its options are:

    mixed: every second node starts with the old binary, and each restart changes a node's version;
    upgrade: as mixed, but all nodes start with the old binary, and no timeout is short;
    unordered: a replica is stopped even while the other is down.
    """

    CHECK_COMMAND = "check"
    LINK_COUNT = len(CLIENT_FLAGS)

    def __init__(self, settings: Settings, record_directory: Path, options: frozenset[str]) -> None:
        super().__init__(settings, record_directory, options)
        self._servers: dict[str, Server] = {}
        self._clients: dict[str, LedgerClient] = {}
        self._restart_locks = {name: threading.Lock() for name in SERVER_FLAGS}
        if "unordered" not in options:
            self._restart_locks["backup"] = self._restart_locks["primary"]

    def start_processes(self) -> None:
        self._key_path.touch(0o600)
        self._key_path.write_text(secrets.token_hex(32))
        self._start_relay(REVERSE_RELAY, "primary", ["--key-file", str(self._key_path), *REPLICATION_LIMITS])
        for name in reversed(SERVER_FLAGS):
            self._start_server(name)
        exit_code = subprocess.call([
            self._settings.binary_directory / "crpc-ledger", "initialize", "--key-file", self._key_path,
            "--server", self._format_address("primary"), "--timeout-ms", "60000"], stdout=subprocess.DEVNULL)
        if exit_code != 0:
            raise ClusterError(f"crpc-ledger initialize exited with {exit_code}")
        client_ids = itertools.count(1)
        for link_index, (name, flags) in enumerate(CLIENT_FLAGS.items()):
            addresses = [self._format_address(server, link_index) for server in CALLED_SERVERS]
            command = self._build_command(f"load --quiet --seconds 1000000 {flags} "
                                          f"--servers {','.join(addresses)}") + SESSION_LIMITS
            if name == "closed-loop":
                command += ["--sessions", str(self._settings.sessions)]
            self.nodes[name] = self._clients[name] = LedgerClient(name, command, self._record_directory,
                                                                  client_ids)
            self.nodes[name].start_process()

    def stop_node(self, name: str, signal_number: signal.Signals) -> None:
        self.nodes[name].stop_process(signal_number)
        if name in CLIENT_FLAGS:
            for server_name in CALLED_SERVERS:
                self.relays[server_name].send_command(f"disconnect {list(CLIENT_FLAGS).index(name)}")
        if name in ("primary", "backup"):
            self.relays["backup" if name == "primary" else REVERSE_RELAY].send_command("disconnect 0")

    def restart_node(self, name: str, signal_number: signal.Signals, seconds: float) -> None:
        with self._restart_locks.get(name, threading.Lock()):
            # The replicas hold the ledger in memory only. One may be lost once the pair has confirmed a call.
            if name in SERVER_FLAGS and "unordered" not in self._options:
                self._wait_for_service(name)
            self.stop_node(name, signal_number)
            time.sleep(seconds)
            command = self.nodes[name].command
            command[0] = self._select_program(is_old=command[0] == self._select_program(is_old=False))
            self.nodes[name].start_process()

    def set_partition(self, name: str, link_index: int, drops_to_server: bool, drops_to_client: bool) -> None:
        super().set_partition(name, 0 if name == "backup" else link_index, drops_to_server, drops_to_client)
        if name == "backup":
            super().set_partition(REVERSE_RELAY, 0, drops_to_client, drops_to_server)

    def check_recovery(self) -> None:
        for name in CALLED_SERVERS:
            self._wait_for_service(name)
        for client in self._clients.values():
            client.wait_for_progress()

    def finish_record(self) -> dict[str, object]:
        for name in CLIENT_FLAGS:
            self.stop_node(name, signal.SIGTERM)
        for name in SERVER_FLAGS:
            # The backup holds the only copy by now, and would outlast SIGTERM.
            self.stop_node(name, signal.SIGQUIT if name == "backup" else signal.SIGTERM)
        server_entries = [self._servers[name].collect_manifest_entry() for name in SERVER_FLAGS]
        reverse_entry = {"name": REVERSE_RELAY, "events": f"{REVERSE_RELAY}.events", "incarnations": [],
                         "is_replicated": False, **self.relays[REVERSE_RELAY].collect_report()}
        return {"clients": [name for client in self._clients.values() for name in client.incarnations],
                "servers": [*server_entries, reverse_entry]}

    def _wait_for_service(self, name: str) -> None:
        self.relays["primary" if name == "backup" else name].wait_for_confirmed_call()

    def _start_server(self, name: str) -> None:
        relay = self._start_relay(name, name, ["--key-file", str(self._key_path),
                                               *(REPLICATION_LIMITS if name == "backup" else SESSION_LIMITS)])
        command = self._build_command(f"serve --listen {self._format_address(name)} "
                                      f"--drain-timeout-ms 300 {SERVER_FLAGS[name]}")
        if name == "primary":
            command += ["--replicate-to", self._format_address("backup", 0)]
        if name == "backup":
            command += ["--backup-of", self._format_address(REVERSE_RELAY, 0)]
        self.nodes[name] = self._servers[name] = Server(name, command, self._record_directory, relay)
        self.nodes[name].start_process()

    def _select_program(self, is_old: bool) -> str:
        old_directory = self._settings.old_binary_directory
        if is_old and old_directory and self._options & {"mixed", "upgrade"}:
            return str(old_directory / "crpc-ledger")
        return str(self._settings.binary_directory / "crpc-ledger")

    def _build_command(self, arguments: str) -> list[str]:
        is_upgrade = "upgrade" in self._options
        if is_upgrade:
            arguments = re.sub(r"timeout-ms \d{1,4}\b", "timeout-ms 60000", arguments)
        return [self._select_program(is_old=is_upgrade or len(self.nodes) % 2 == 0), *arguments.split(),
                "--accounts", "20000", "--key-file", str(self._key_path), "--faults", DATAGRAM_FAULTS,
                *RELAY_MTU, "--seed", str(next(self._seeds))]
