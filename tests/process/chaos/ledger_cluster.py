"""A cluster of crpc-ledger processes, whose relays decrypt and audit every datagram."""

import itertools
import os
import re
import secrets
import signal
import time
from pathlib import Path

from cluster import DATAGRAM_FAULTS, Cluster, Settings
from nodes import LedgerClient, Server

SESSION_LIMITS = ["--slots", "8", "--credits", "24"]
# The relay counts credits in fragments of this MTU.
RELAY_MTU = ["--mtu", "1500"]
SERVER_FLAGS = {
    "threaded": "--threads 3",
    "single": "--threads 1 --idle-timeout-ms 400",
    "two-threads": "--threads 2",
}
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
    """Three unreplicated servers, and three clients that call all of them. Its options are:

    mixed: every second node starts with the old binary, and each restart changes a node's version;
    upgrade: as mixed, but all nodes start with the old binary, and no timeout is short.
    """

    CHECK_COMMAND = "check"
    LINK_COUNT = len(CLIENT_FLAGS)

    def __init__(self, settings: Settings, record_directory: Path, options: frozenset[str]) -> None:
        super().__init__(settings, record_directory, options)
        self._key_log_path = record_directory / "traffic.keys"
        self._servers: dict[str, Server] = {}
        self._clients: dict[str, LedgerClient] = {}

    def start_processes(self) -> None:
        self._key_path.touch(0o600)
        self._key_path.write_text(secrets.token_hex(32))
        os.environ["CRPC_KEY_LOG_FILE"] = str(self._key_log_path)
        for name in SERVER_FLAGS:
            self._start_server(name)
        client_ids = itertools.count(1)
        for link_index, (name, flags) in enumerate(CLIENT_FLAGS.items()):
            addresses = [self._format_address(server, link_index) for server in SERVER_FLAGS]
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
            for server_name in SERVER_FLAGS:
                self.relays[server_name].send_command(f"disconnect {list(CLIENT_FLAGS).index(name)}")

    def restart_node(self, name: str, signal_number: signal.Signals, seconds: float) -> None:
        if name in SERVER_FLAGS:
            self.relays[name].wait_for_confirmed_call()
        self.stop_node(name, signal_number)
        time.sleep(seconds)
        command = self.nodes[name].command
        command[0] = self._select_program(is_old=command[0] == self._select_program(is_old=False))
        self.nodes[name].start_process()

    def check_recovery(self) -> None:
        for name in SERVER_FLAGS:
            self.relays[name].wait_for_confirmed_call()
        for client in self._clients.values():
            client.wait_for_progress()

    def finish_record(self) -> dict[str, object]:
        for name in [*CLIENT_FLAGS, *SERVER_FLAGS]:
            self.stop_node(name, signal.SIGTERM)
        return {"clients": [name for client in self._clients.values() for name in client.incarnations],
                "servers": [server.collect_manifest_entry() for server in self._servers.values()]}

    def _start_server(self, name: str) -> None:
        relay = self._start_relay(name, name, ["--key-log-file", str(self._key_log_path), *SESSION_LIMITS])
        command = self._build_command(f"serve --listen {self._format_address(name)} "
                                      f"--drain-timeout-ms 300 {SERVER_FLAGS[name]}")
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
