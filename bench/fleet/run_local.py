#!/usr/bin/env python3
"""Runs an all-to-all fleet as processes on loopback: start-up, idleness, and a restart of all servers.

Datagram counts cover the whole network namespace, so run this in a new one.
"""

import argparse
import json
import secrets
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path
from statistics import mean, median

Process = subprocess.Popen[bytes]
FIRST_PORT = 7001
IDLE_SECONDS = 5
RESTART_SECOND = 5
LOAD_SECONDS = 20


def read_field(path: str, prefix: str, index: int = 1) -> int:
    """Returns word `index` of the last line that starts with `prefix`."""
    lines = [line for line in Path(path).read_text().splitlines() if line.startswith(prefix)]
    return int(lines[-1].split()[index])


def count_sent_datagrams() -> int:
    return read_field("/proc/net/snmp", "Udp:", 4)


def sum_cpu_seconds(processes: list[Process]) -> float:
    return sum(int(path.read_text().split()[0]) for process in processes
               for path in Path(f"/proc/{process.pid}/task").glob("*/schedstat")) / 1e9


def compute_mean_memory_kib(processes: list[Process]) -> float:
    return mean(read_field(f"/proc/{process.pid}/status", "RssAnon:") for process in processes)


def sleep_until(unix_seconds: float) -> None:
    time.sleep(max(0, unix_seconds - time.time()))


def kill_processes(processes: list[Process]) -> None:
    for process in processes:
        process.kill()
    for process in processes:
        process.wait()


class LocalFleet:
    def __init__(self, arguments: argparse.Namespace, stack: ExitStack) -> None:
        self.arguments = arguments
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.key_path = self.directory / "key"
        self.key_path.touch(0o600)
        self.key_path.write_text(secrets.token_hex(32))
        self.addresses = [f"127.0.0.1:{FIRST_PORT + index}" for index in range(arguments.servers)]
        self.output_paths: dict[Process, Path] = {}
        stack.callback(lambda: kill_processes(list(self.output_paths)))

    def start_process(self, *flags: object) -> Process:
        serial = len(self.output_paths)
        command = [self.arguments.program, *flags, "--key-file", self.key_path, "--accounts", 1000,
                   "--faults", "loss=0.01", "--seed", serial]
        output_path = self.directory / str(serial)
        with output_path.open("w") as output:
            process = subprocess.Popen(list(map(str, command)), stdout=output)
        self.output_paths[process] = output_path
        return process

    def start_servers(self) -> list[Process]:
        servers = [self.start_process("serve", "--listen", address) for address in self.addresses]
        for address, server in zip(self.addresses, servers):
            while "listening on" not in self.output_paths[server].read_text():
                if server.poll() is not None:
                    sys.exit(f"error: the server for {address} exited with {server.returncode}")
                time.sleep(0.01)
        return servers

    def start_clients(self, load_time: float) -> list[Process]:
        """Returns when they have connected, which shows as a second without datagrams."""
        start_time, initial_count = time.time(), count_sent_datagrams()
        clients = [self.start_process("load", "--servers", ",".join(self.addresses), "--client-id", index,
                                      "--rate", self.arguments.rate, "--seconds", LOAD_SECONDS, "--json",
                                      "--quiet", "--timeline-ms", 1000, "--start-at-unix-ns",
                                      int(load_time * 1e9)) for index in range(self.arguments.clients)]
        count, change_time = initial_count, time.time()
        while time.time() < change_time + 1:
            if time.time() > load_time - IDLE_SECONDS - 2:
                sys.exit(f"error: --startup-seconds is {self.arguments.startup_seconds}; start-up needs more")
            time.sleep(0.1)
            if (new_count := count_sent_datagrams()) != count:
                count, change_time = new_count, time.time()
        print(f"start-up: {change_time - start_time:.1f} s, {count - initial_count:,} datagrams")
        return clients

    def print_results(self, clients: list[Process]) -> int:
        """Returns the number of responses that failed verification."""
        for client in clients:
            client.wait()
        results = [json.loads(self.output_paths[client].read_text()) for client in clients]
        for second, intervals in enumerate(zip(*(result["timeline"] for result in results))):
            print(f"second {second}: {sum(interval['measured_ok'] for interval in intervals):,} ok, "
                  f"{sum(interval['measured_failed'] for interval in intervals):,} failed, "
                  f"p50 {median(interval['p50_us'] for interval in intervals):.3g} us")
        print("errors:", dict(sum((Counter(result["errors"]) for result in results), Counter[str]())))
        return sum(int(result["wrong_responses"]) for result in results)

    def run_phases(self) -> None:
        servers = self.start_servers()
        empty_kib = compute_mean_memory_kib(servers)
        load_time = time.time() + self.arguments.startup_seconds
        clients = self.start_clients(load_time)
        print(f"anonymous memory: server {empty_kib:.0f} KiB without and "
              f"{compute_mean_memory_kib(servers):.0f} KiB with peers, "
              f"client {compute_mean_memory_kib(clients):.0f} KiB")

        cpu_seconds, count = sum_cpu_seconds(servers), count_sent_datagrams()
        time.sleep(IDLE_SECONDS)
        print(f"idle for {IDLE_SECONDS} s: {count_sent_datagrams() - count} datagrams, "
              f"{sum_cpu_seconds(servers) - cpu_seconds:.3f} CPU seconds in all servers")

        sleep_until(load_time + RESTART_SECOND)
        count = count_sent_datagrams()
        kill_processes(servers)
        self.start_servers()
        print(f"restart: from second {RESTART_SECOND} to {time.time() - load_time:.1f}, "
              f"{count_sent_datagrams() - count:,} datagrams")
        if wrong_count := self.print_results(clients):
            sys.exit(f"error: {wrong_count} responses failed verification")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("program", help="the path of crpc-ledger")
    parser.add_argument("--servers", type=int, default=400, help="server processes")
    parser.add_argument("--clients", type=int, default=600, help="client processes")
    parser.add_argument("--rate", type=float, default=100, help="calls per second of each client")
    parser.add_argument("--startup-seconds", type=float, default=30, help="time before the load starts")
    arguments = parser.parse_args()
    for name in ("servers", "clients", "rate"):
        if not getattr(arguments, name) > 0:
            parser.error(f"--{name} is {getattr(arguments, name)}; it must be positive")
    with ExitStack() as stack:
        LocalFleet(arguments, stack).run_phases()


if __name__ == "__main__":
    main()
