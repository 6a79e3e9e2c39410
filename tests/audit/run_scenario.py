"""Records a loaded cluster under one scenario's faults, and checks the record. See README.md."""

import argparse
import json
import random
import secrets
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from itertools import repeat
from pathlib import Path
from signal import SIGHUP, SIGINT, SIGKILL, SIGTERM, SIGUSR1, Signals

from topology import Host, ProcessRecord, create_router, drop_packets, run_shell

DATAGRAM_FAULTS = "loss=0.01,duplicate=0.01,reorder=0.01,corrupt=0.001"


class Cluster:
    def __init__(self, directory: Path, binary_directory: Path, scenario: "Scenario") -> None:
        self.directory = directory
        self.process_records: list[ProcessRecord] = []
        self.hosts: list[Host] = []
        self._binary_directory = binary_directory
        self._key = secrets.token_hex(32)
        self._write_keys([self._key])
        limits = "--small-limits" if scenario.has_small_limits else ""
        self._add_program("server0", "audit-server --server-index 0 --threads 3")
        self._add_program("server1", f"audit-server --server-index 1 {limits}")
        serve = (f"{binary_directory}/crpc-ledger serve --key-file {directory}/key --listen 0.0.0.0:7400 "
                 f"--accounts 200000 --threads 2 --faults {DATAGRAM_FAULTS}")
        self._add_host("primary", lambda index: f"{serve} --seed {index} --replicate-to 10.9.3.2:7400")
        self._add_host("backup", lambda index: f"{serve} --seed {index} --backup-of 10.9.2.2:7400")
        self._add_program("client", "audit-client --threads 2")
        self._add_program("endpoint", f"audit-client --threads 0 {limits}")
        timeouts = "0.0005 0.005 0.2 1 1" if Cluster.abandon_calls in scenario.faults else "10"
        self._add_host("python", lambda index: f"{sys.executable} {Path(__file__).parent}/python_client.py "
                                               f"{directory} {index} {DATAGRAM_FAULTS} {timeouts}")
        self.servers, self.replicas, self.clients = self.hosts[:2], self.hosts[2:4], self.hosts[4:]

    def start_processes(self) -> None:
        for host in self.servers + self.replicas:
            host.start_process()
        run_shell(f"{self._binary_directory}/crpc-ledger initialize --key-file {self.directory}/key "
                  "--server 10.9.2.2:7400 > /dev/null")
        for host in self.clients:
            host.start_process()
        time.sleep(1.5)

    def log_fault(self, text: str) -> None:
        with (self.directory / "faults.log").open("a") as log:
            print(time.monotonic_ns() // 10**6, text, file=log)

    def restart_server(self) -> None:
        self._restart_host(random.choice(self.servers), random.choice([SIGKILL, SIGKILL, SIGTERM]))

    def drain_server(self) -> None:
        self._restart_host(random.choice(self.servers), SIGTERM)

    def restart_client(self) -> None:
        host = random.choice(self.clients)
        self._restart_host(host, SIGKILL if host.name == "python" else random.choice([SIGKILL, SIGINT]))
        time.sleep(2)

    def restart_replica(self) -> None:
        """Returns when both replicas hold the ledger again, which the next restart requires."""
        host = random.choice(self.replicas)
        self._restart_host(host, random.choice([SIGKILL, SIGKILL, SIGTERM]))
        deadline = time.monotonic() + 30
        while '"ready":true' not in host.log_path.read_text():
            if time.monotonic() > deadline:
                raise RuntimeError(f"the replica is not ready after 30 s: {host.log_path}")
            if "listening" in host.log_path.read_text():
                host.process.send_signal(SIGUSR1)
            time.sleep(0.1)

    def terminate_replica(self) -> None:
        self._restart_host(random.choice(self.replicas), SIGTERM)

    def pause_host(self) -> None:
        host = random.choice(self.hosts)
        if host.lock.acquire(blocking=False):
            seconds = random.choice([0.05, 0.3, 0.7, 2])
            self.log_fault(f"pause {host.name} for {seconds} s")
            host.pause_process(seconds)
            host.lock.release()

    def partition_host(self) -> None:
        first, second = (host.address for host in random.sample(self.hosts, 2))
        pair = f"{{ {first}, {second} }}"
        match = random.choice([f"ip saddr {first}", f"ip daddr {first}", f"ip saddr {pair} ip daddr {pair}"])
        seconds = random.choice([0.05, 0.3, 0.7, 2])
        self.log_fault(f"drop {match} for {seconds} s")
        with drop_packets(match):
            time.sleep(seconds)

    def change_mtu(self) -> None:
        host, mtu = random.choice(self.hosts), random.choice([576, 1280, 1450, 1500, 4000, 9000])
        self.log_fault(f"MTU {mtu} towards {host.name}")
        host.set_path_mtu(mtu)

    def filter_icmp(self) -> None:
        self.log_fault("drop ICMP for 2 s")
        with drop_packets("ip protocol icmp", "postrouting"):
            time.sleep(2)

    def rebind_nat(self) -> None:
        self.log_fault("flush the NAT table")
        run_shell("conntrack --flush 2> /dev/null")
        time.sleep(0.5)

    def overload_servers(self) -> None:
        (self.directory / "overloads").touch()

    def abandon_calls(self) -> None:
        (self.directory / "abandons_calls").touch()

    def rotate_key(self) -> None:
        old_key, self._key = self._key, secrets.token_hex(32)
        for step, keys in enumerate([[old_key, self._key], [self._key, old_key], [self._key]], 1):
            self.log_fault(f"rotation step {step}")
            self._write_keys(keys)
            for host in self.hosts:
                host.process.send_signal(SIGHUP)
            time.sleep(1)

    def _write_keys(self, keys: list[str]) -> None:
        path = self.directory / "next-key"
        path.write_text("".join(f"{key} audit\n" for key in keys))
        path.replace(self.directory / "key")

    def _add_host(self, name: str, build_command: Callable[[int], str]) -> None:
        self.hosts.append(Host(name, len(self.hosts), build_command, self.directory, self.process_records))

    def _add_program(self, name: str, command: str) -> None:
        self._add_host(name, lambda index: f"{self._binary_directory}/{command} --process-index {index} "
                                           f"--directory {self.directory} --faults {DATAGRAM_FAULTS}")

    def _restart_host(self, host: Host, number: Signals) -> None:
        with host.lock:
            self.log_fault(f"{number.name} {host.name}")
            host.stop_process(number)
            time.sleep(random.choice([0, 0, 0.5]))
            host.start_process()
            self.log_fault(f"started {host.log_path.stem}")
            time.sleep(0.5)


@dataclass
class Scenario:
    faults: Sequence[Callable[[Cluster], None]]  # Each repeats on its own thread.
    allowed_errors: tuple[str, ...] = ()  # Prefixes of "status/execution".
    has_small_limits: bool = False
    fault_seconds: float = 8


NETWORK_FAULTS = [Cluster.change_mtu, Cluster.filter_icmp, Cluster.rebind_nat]
PROCESS_FAULTS = [Cluster.restart_server, Cluster.restart_replica, Cluster.restart_client, Cluster.pause_host,
                  Cluster.pause_host, Cluster.partition_host, Cluster.partition_host]
OVERLOAD_ERRORS = ("timeout", "cancelled", "closed", "queue_full", "server_overloaded", "unavailable",
                   "response_too_large", "outcome_unknown")
FAULT_ERRORS = (*OVERLOAD_ERRORS, "session_reset", "server_restarted", "server_draining", "unresolved")
ALL_FAULTS = PROCESS_FAULTS + NETWORK_FAULTS
OVERLOAD = [Cluster.overload_servers, Cluster.abandon_calls]
SCENARIOS = {
    "faults": Scenario(ALL_FAULTS + [Cluster.abandon_calls], FAULT_ERRORS, has_small_limits=True),
    "long-timeouts": Scenario(ALL_FAULTS, FAULT_ERRORS),
    "overload": Scenario(OVERLOAD, OVERLOAD_ERRORS, has_small_limits=True, fault_seconds=30),
    "overload-faults": Scenario(ALL_FAULTS + OVERLOAD, FAULT_ERRORS, has_small_limits=True),
    "termination": Scenario(2 * [Cluster.terminate_replica, Cluster.pause_host, Cluster.partition_host]
                            + NETWORK_FAULTS, FAULT_ERRORS),
    "rotation-faults": Scenario([Cluster.rotate_key, Cluster.pause_host, Cluster.partition_host,
                                 Cluster.abandon_calls, *NETWORK_FAULTS],
                                (*FAULT_ERRORS, "authentication_failed")),
    "network": Scenario(NETWORK_FAULTS),
    "rotation": Scenario([Cluster.rotate_key]),
    # The checker accepts the last error only on a pinned session.
    "drain": Scenario([Cluster.drain_server],
                      ("server_draining", "unavailable", "server_restarted/not_executed")),
}


def repeat_fault(cluster: Cluster, fault: Callable[[Cluster], None], end_time: float) -> None:
    while time.monotonic() < end_time:
        fault(cluster)
        time.sleep(random.uniform(0, 0.6))


def record_cluster(cluster: Cluster, scenario: Scenario, round_count: int) -> None:
    cluster.start_processes()
    fault_free_intervals = []
    with ThreadPoolExecutor(16) as executor:
        for _ in range(round_count):
            end_time = time.monotonic() + scenario.fault_seconds
            list(executor.map(lambda fault: repeat_fault(cluster, fault, end_time), scenario.faults))
            for flag in "overloads", "abandons_calls":
                (cluster.directory / flag).unlink(missing_ok=True)
            cluster.log_fault("no faults")
            start_time = time.monotonic_ns()
            time.sleep(5)
            fault_free_intervals.append((start_time, time.monotonic_ns()))
        list(executor.map(Host.stop_process, cluster.clients, repeat(SIGTERM)))
        time.sleep(6 if scenario.has_small_limits else 1)  # Unconfirmed connections expire after 5 s.
        list(executor.map(Host.stop_process, cluster.servers, repeat(SIGINT)))
        list(executor.map(Host.stop_process, cluster.replicas, repeat(SIGKILL)))
    (cluster.directory / "manifest.json").write_text(json.dumps({
        "processes": [asdict(record) for record in cluster.process_records],
        "fault_free_intervals": fault_free_intervals}))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--binary-directory", type=Path, required=True)
    parser.add_argument("--rounds", type=int, default=2, help="each has faults, then 5 s without")
    parser.add_argument("--keep-record", action="store_true")
    arguments = parser.parse_args()
    scenario = SCENARIOS[arguments.scenario]
    directory = Path(tempfile.mkdtemp(prefix="crpc-audit-", dir="/dev/shm"))
    print(f"{arguments.scenario}: recording in {directory}", flush=True)
    create_router(["10.9.4.2", "10.9.6.2"])
    record_cluster(Cluster(directory, arguments.binary_directory, scenario), scenario, arguments.rounds)
    report = json.loads(subprocess.check_output([arguments.binary_directory / "audit-checker", directory]))
    report["violations"] |= {result: count for result, count in report["results"].items()
                             if not result.startswith(("ok/", *scenario.allowed_errors))}
    if not report["counts"].get("confirmed_credits"):
        report["violations"]["no_confirmed_credit"] = 1
    for name, value in report.items():
        print(f"{name}: {json.dumps(value)}")
    if not report["violations"] and not arguments.keep_record:
        shutil.rmtree(directory)
    return 1 if report["violations"] else 0


if __name__ == "__main__":
    sys.exit(main())
