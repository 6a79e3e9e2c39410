"""Replicated crpc-ledger shards, with each replica on a host of its own."""

import itertools
import json
import os
import secrets
import shutil
import signal
import subprocess
import threading
import time
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from cluster import DATAGRAM_FAULTS, Cluster, Settings
from host_network import HUB, HostNetwork
from nodes import ClusterError, LedgerClient, Node, wait_until

SERVICE = "ledger"
PORT = 7400
SHARDS = [[f"replica-{shard}{letter}" for letter in "abc"] for shard in range(2)]
REPLICAS = [name for shard in SHARDS for name in shard]
OLD_NODES = [shard[0] for shard in SHARDS]
ETCD_MEMBERS = [f"etcd-{index}" for index in range(3)]
# By the prefix of each chaos-tap's findings. The clients have the defaults of crpc-ledger for these loads.
# A replica's sessions have up to 4,096 slots, and up to 7,936 shared credits.
TAP_FLAGS = {"": f"--port={PORT} --slots=32 --credits=1056",
             "replica_": "--forwarded --slots=4096 --credits=12032"}
CLIENT_FLAGS = {
    # Most calls outlast a takeover.
    "closed-loop": "--threads 2 --endpoints 4 --sessions 2 --depth 4 --timeout-ms 1000 --churn-rate 20 "
                   "--bulk-request-bytes 65536-1000000 --bulk-rate 2000000",
    # Calls time out during a takeover, and are resolved afterwards.
    "open-loop": "--endpoints 3 --rate 3000 --timeout-ms 40",
    "large-messages": "--depth 2 --timeout-ms 5000 --request-bytes 32-30000 --response-bytes 32-30000",
}


class Replica(Node):
    def __init__(self, name: str, command: list[str], record_directory: Path) -> None:
        super().__init__(name, command, record_directory)
        self._start_counter = itertools.count()

    def start_process(self) -> None:
        self._spawn_process([], self._record_directory / f"{self.name}-{next(self._start_counter)}.log")
        self._wait_until_ready(lambda: "listening" in self.read_output())

    def query_statistics(self) -> dict[str, Any]:
        def list_reports() -> list[str]:
            return [line for line in self.read_output().split("\n")[:-1] if line.startswith("{")]

        report_count = len(list_reports())
        self.send_signal(signal.SIGUSR1)
        self._wait_until_ready(lambda: len(list_reports()) > report_count)
        return dict(json.loads(list_reports()[-1]))


class EtcdMember(Node):
    def start_process(self) -> None:
        self._spawn_process([], self._record_directory / f"{self.name}.log")


class ShardCluster(Cluster):
    """Two shards, and three clients on the hub. A replica's links are to the clients, to each other replica
    and to etcd. The options are:

    disks: replicas have a data directory, and any number of them may be killed at once;
    etcd: the store is three etcd members, instead of a directory;
    unordered: SIGTERM does not wait until the shard is healthy;
    long_timeouts: no call times out during a takeover;
    offload: GSO batches cross the network whole, so chaos-tap, which needs single datagrams, does not run;
    upgrade: the earlier release creates the service and starts every node, and the current one restarts it;
    mixed: the same, but each restart changes a node's release, and OLD_NODES keep the earlier one.
    """

    CHECK_COMMAND = "check-shards"
    LINK_COUNT = 4
    NEEDS_NAMESPACES = True

    def __init__(self, settings: Settings, record_directory: Path, options: frozenset[str]) -> None:
        super().__init__(settings, record_directory, options)
        self._network = HostNetwork(has_segmentation_offload="offload" in options)
        self._taps: dict[str, subprocess.Popen[str]] = {}
        self._replicas: dict[str, Replica] = {}
        self._clients: dict[str, LedgerClient] = {}
        self._store = f"file:{record_directory / 'store'}"
        # Held while a replica loses its state. A shard tolerates one such replica at a time.
        self._loss_locks = [threading.Lock() for _ in SHARDS]
        self._restart_locks: defaultdict[str, threading.Lock] = defaultdict(threading.Lock)

    def start_processes(self) -> None:
        self._key_path.touch(0o600)
        self._key_path.write_text(secrets.token_hex(32))
        for name in REPLICAS:
            self._network.add_host(name)
        if "offload" not in self._options:
            self._start_taps()
        if "etcd" in self._options:
            self._start_etcd()
        shard_flags = [f"--shard={','.join(map(self._get_address, shard))}" for shard in SHARDS]
        wait_until(lambda: self._run_tool("create", *shard_flags).returncode == 0, "the shards' records")
        for index, name in enumerate(REPLICAS):
            arguments = f"serve --listen {self._get_address(name)} --store {self._store} " \
                        f"--threads {2 + index % 2} --drain-timeout-ms 300"
            if "disks" in self._options:
                arguments += f" --data-directory {self._get_data_directory(name)}"
            self.nodes[name] = self._replicas[name] = Replica(name, self._build_command(name, arguments),
                                                              self._record_directory)
            self.nodes[name].start_process()
        self._wait_for_health(*range(len(SHARDS)))
        client_ids = itertools.count(1)
        for name, flags in CLIENT_FLAGS.items():
            if "long_timeouts" in self._options:
                flags = flags.replace("--timeout-ms 40", "--timeout-ms 1000").replace("ms 1000", "ms 60000")
            seeds = ",".join(map(self._get_address, SHARDS[0]))
            command = self._build_command(HUB, f"load --quiet --seconds 1000000 {flags} --cluster {seeds} "
                                               "--resolve-timeout-ms 50000")
            self.nodes[name] = self._clients[name] = LedgerClient(name, command, self._record_directory,
                                                                  client_ids)
            self.nodes[name].start_process()

    def stop_node(self, name: str, signal_number: signal.Signals) -> None:
        self.nodes[name].stop_process(signal_number)
        self._select_next_release(name)

    def restart_node(self, name: str, signal_number: signal.Signals, seconds: float) -> None:
        must_be_healthy = name in REPLICAS and not self._options & {"disks", "unordered"}
        loss_lock = self._loss_locks[self._get_shard_index(name)] if must_be_healthy else threading.Lock()
        with loss_lock, self._restart_locks[name]:
            if must_be_healthy:
                self._wait_for_health(self._get_shard_index(name))
            self.stop_node(name, signal_number)
            time.sleep(seconds)
            self.nodes[name].start_process()

    def restart_shard(self, name: str, signal_number: signal.Signals, seconds: float) -> None:
        """Stops all replicas of the shard of `name`, so that they continue from their directories alone."""
        shard_index = self._get_shard_index(name)
        self._wait_for_health(shard_index)
        for replica in SHARDS[shard_index]:
            self.stop_node(replica, signal_number)
        time.sleep(seconds)
        for replica in SHARDS[shard_index]:
            self.nodes[replica].start_process()

    def replace_disk(self, name: str, keeps_old_copy: bool, seconds: float) -> None:
        """Restarts a replica on an empty directory, or on a copy from `seconds` before.

        A cold start needs all three directories. While one is missing, no other replica therefore restarts.
        """
        shard_index = self._get_shard_index(name)
        directory = self._get_data_directory(name)
        old_copy = directory.with_suffix(".old")
        with self._loss_locks[shard_index], ExitStack() as locks:
            for locked_name in [] if keeps_old_copy else SHARDS[shard_index]:
                locks.enter_context(self._restart_locks[locked_name])
            self._wait_for_health(shard_index)
            if keeps_old_copy:
                self.stop_node(name, signal.SIGKILL)
                shutil.copytree(directory, old_copy)
                self.nodes[name].start_process()
                time.sleep(seconds)
                self._wait_for_health(shard_index)
            self.stop_node(name, signal.SIGKILL)
            shutil.rmtree(directory)
            if keeps_old_copy:
                old_copy.rename(directory)
            self.nodes[name].start_process()
            self._wait_for_health(shard_index)

    def set_partition(self, name: str, link_index: int, drops_to_server: bool, drops_to_client: bool) -> None:
        peers = [peer for peer in SHARDS[self._get_shard_index(name)] if peer != name]
        peer, protocol = [(HUB, "udp"), (peers[0], "udp"), (peers[1], "udp"), (HUB, "tcp")][link_index]
        self._network.set_drop((name, link_index), peer, name, protocol, drops_to_server)
        self._network.set_drop((name, link_index), name, peer, protocol, drops_to_client)

    def check_recovery(self) -> None:
        self._wait_for_health(*range(len(SHARDS)))
        for client in self._clients.values():
            client.wait_for_progress()

    def finish_record(self) -> dict[str, object]:
        for name in CLIENT_FLAGS:
            self.stop_node(name, signal.SIGTERM)
        self._wait_for_health(*range(len(SHARDS)))
        self.measurements["takeovers"] = sum(shard["epoch"] - 1 for shard in self._read_status())
        for replica in self._replicas.values():
            if "Sanitizer" in (output := replica.read_output()):
                raise ClusterError(f"{replica.name} has a sanitizer report:\n{output[-8000:]}")
        for path in self._record_directory.glob("*.log"):
            if "the shard was rolled back" in path.read_text(errors="replace"):
                raise ClusterError(f"{path.name} reports a rollback, but no fault is one")
        return {"wire_findings": self._finish_taps(),
                "clients": [name for client in self._clients.values() for name in client.incarnations],
                "shards": [{"balance_digests": self._collect_digests(shard)} for shard in SHARDS]}

    def close(self) -> None:
        super().close()
        for tap in self._taps.values():
            tap.kill()
            tap.wait()
        self._network.close()

    def _start_taps(self) -> None:
        key_log_path = os.environ["CRPC_KEY_LOG_FILE"] = str(self._record_directory / "traffic.keys")
        for prefix, flags in TAP_FLAGS.items():
            tap = self._taps[prefix] = subprocess.Popen(
                [*self._network.get_command_prefix(HUB), str(self._settings.binary_directory / "chaos-tap"),
                 "--interface=eth0", f"--key-log-file={key_log_path}", *flags.split()],
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            if not (tap.stdout and tap.stdout.readline()):
                raise ClusterError(f"chaos-tap {flags} exited with {tap.wait()}")

    def _finish_taps(self) -> dict[str, dict[str, Any]]:
        findings: dict[str, dict[str, Any]] = {"violations": {}, "examples": {}, "counts": {}, "maxima": {}}
        for prefix, tap in self._taps.items():
            if not (output := tap.communicate()[0]):
                raise ClusterError(f"chaos-tap {TAP_FLAGS[prefix]} exited with {tap.returncode}")
            for section, values in json.loads(output).items():
                findings[section] |= {prefix + name: value for name, value in values.items()}
        return findings

    def _collect_digests(self, shard: list[str]) -> list[int]:
        """Waits for the backups, which learn of the last commit after the clients have."""
        reports: list[dict[str, Any]] = []

        def have_same_position() -> bool:
            reports[:] = [self._replicas[name].query_statistics() for name in shard]
            return len({report["applied_commands"] for report in reports}) == 1

        wait_until(have_same_position, f"{shard} to apply the same number of commands")
        return [report["balance_digest"] for report in reports]

    def _start_etcd(self) -> None:
        ip = self._network.get_ip(HUB)
        peer_urls = {name: f"http://{ip}:{2380 + 10 * index}" for index, name in enumerate(ETCD_MEMBERS)}
        addresses = [f"{ip}:{2379 + 10 * index}" for index in range(len(ETCD_MEMBERS))]
        for (name, peer_url), address in zip(peer_urls.items(), addresses):
            self.nodes[name] = EtcdMember(name, [
                *self._network.get_command_prefix(HUB), "etcd", f"--name={name}",
                f"--data-dir={self._get_data_directory(name)}", f"--listen-peer-urls={peer_url}",
                f"--initial-advertise-peer-urls={peer_url}", f"--listen-client-urls=http://{address}",
                f"--advertise-client-urls=http://{address}",
                f"--initial-cluster={','.join(map('='.join, peer_urls.items()))}"], self._record_directory)
            self.nodes[name].start_process()
        self._store = f"etcd:{','.join(addresses)}"

    def _get_program(self, name: str, is_old: bool) -> str:
        old_directory = self._settings.old_binary_directory
        if is_old and old_directory and self._options & {"mixed", "upgrade"}:
            return str(old_directory / name)
        return str(self._settings.binary_directory / name)

    def _select_next_release(self, name: str) -> None:
        if name in ETCD_MEMBERS or ("mixed" in self._options and name in OLD_NODES):
            return
        command = self.nodes[name].command
        index = next(index for index, word in enumerate(command) if word.endswith("/crpc-ledger"))
        was_old = command[index] != self._get_program("crpc-ledger", is_old=False)
        command[index] = self._get_program("crpc-ledger", is_old="mixed" in self._options and not was_old)
        if was_old and name in REPLICAS:
            self.measurements["upgrades"] = self.measurements.get("upgrades", 0) + 1

    def _run_tool(self, verb: str, *arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([*self._network.get_command_prefix(HUB),
                               self._get_program("crpc", is_old=verb == "create"), "cluster", verb, "--store",
                               self._store, "--service", SERVICE, *arguments], capture_output=True, text=True)

    def _read_status(self) -> list[dict[str, Any]]:
        """Returns no shards if the store is unreachable."""
        output = self._run_tool("status", "--key-file", str(self._key_path), "--json").stdout
        (self._record_directory / "last-status.json").write_text(output)
        return list(json.loads(output).get("shards", [])) if output else []

    def _wait_for_health(self, *shard_indexes: int) -> None:
        def are_healthy() -> bool:
            shards = self._read_status()
            return bool(shards) and all(shards[index]["is_healthy"] for index in shard_indexes)

        wait_until(are_healthy, f"three current members in shards {shard_indexes}")

    def _build_command(self, host: str, arguments: str) -> list[str]:
        return [*self._network.get_command_prefix(host), self._get_program("crpc-ledger", is_old=True),
                *arguments.split(), "--service", SERVICE, "--accounts", "20000", "--key-file",
                str(self._key_path), "--faults", DATAGRAM_FAULTS, "--seed", str(next(self._seeds))]

    def _get_address(self, name: str) -> str:
        return f"{self._network.get_ip(name)}:{PORT}"

    def _get_data_directory(self, name: str) -> Path:
        return self._record_directory / f"{name}.data"

    @staticmethod
    def _get_shard_index(name: str) -> int:
        return REPLICAS.index(name) // len(SHARDS[0])
