#!/usr/bin/env python3
"""Runs `crpc-ledger serve` behind a chaos-relay and records everything that chaos-checker needs from it.

SIGUSR1 kills and restarts the server, SIGUSR2 drains and restarts it, and SIGTERM completes the record.
"""

import argparse
import json
import os
import queue
import signal
import socket
from pathlib import Path

from ledger_cluster import RELAY_MTU, SESSION_LIMITS
from nodes import Relay, Server

RESTART_SIGNALS: dict[int, signal.Signals] = {signal.SIGUSR1: signal.SIGKILL, signal.SIGUSR2: signal.SIGTERM}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="receives files whose names start with `host`")
    parser.add_argument("host", help="this machine, as the clients' --servers spells it")
    parser.add_argument("port", type=int, help="for clients; the server itself listens on `port` + 1")
    parser.add_argument("key_file")
    parser.add_argument("command", nargs=argparse.REMAINDER,
                        help="crpc-ledger serve without --listen and --key-file; chaos-relay is beside it")
    arguments = parser.parse_args()
    directory, host, port = arguments.output_directory, arguments.host, arguments.port
    directory.mkdir(parents=True, exist_ok=True)
    received_signals: queue.SimpleQueue[int] = queue.SimpleQueue()
    for signal_number in (*RESTART_SIGNALS, signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda number, _: received_signals.put(number))

    key_flags = ["--key-file", arguments.key_file]
    key_log_path = os.environ["CRPC_KEY_LOG_FILE"] = str(directory / f"{host}.keys")
    ip = socket.gethostbyname(host)
    relay = Relay(host, [str(Path(arguments.command[0]).with_name("chaos-relay")), "--server-ip", ip,
                         "--server-port", str(port + 1), "--port", str(port), "--link-ips", ip,
                         "--key-log-file", key_log_path,
                         "--events", str(directory / f"{host}.events"), *SESSION_LIMITS])
    server = Server(host, [*arguments.command, "--listen", f"{ip}:{port + 1}", *key_flags, *RELAY_MTU],
                    directory, relay)
    relay.send_command("status")
    server.start_process()
    while (received_signal := received_signals.get()) in RESTART_SIGNALS:
        server.stop_process(RESTART_SIGNALS[received_signal])
        server.start_process()
    server.stop_process(signal.SIGTERM)
    (directory / f"{host}.server.json").write_text(json.dumps(server.collect_manifest_entry()))


if __name__ == "__main__":
    main()
