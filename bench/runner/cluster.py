"""A replicated ledger of several shards in three zones, with an etcd member in each zone."""

import json
import random
import signal
import tempfile
import time
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from .configuration import Configuration, Flags, format_flags
from .etcd import DEFAULT_ELECTION_TIMEOUT_MS, MEMORY_DIRECTORY, EtcdCluster
from .metrics import LoadResult
from .network import get_server_ip
from .processes import START_TIMEOUT_SECONDS, BenchmarkError, Process
from .trial import REPLICATED_SERVICE, SERVER_PORT, Environment

ZONE_COUNT = 3
DIGEST_MODULUS = 2**64

ShardStatus = dict[str, Any]
ReplicaStatistics = dict[str, Any]


def get_replica_address(shard_index: int, zone: int) -> str:
    """A zone is one IP address, which its etcd member has too."""
    return f"{get_server_ip(zone)}:{SERVER_PORT + shard_index}"


def find_primary_zone(status: ShardStatus) -> int:
    if status["primary"] is None:
        raise BenchmarkError(f"shard {status['index']} has no primary: {status}")
    return [get_replica_address(status["index"], zone) for zone in range(ZONE_COUNT)].index(status["primary"])


def read_statistics(replica: Process) -> ReplicaStatistics:
    """Asks `replica` for its line of JSON, and waits for it."""
    offset = len(replica.read_output())
    replica.send_signal(signal.SIGUSR1)
    replica.wait_for_output("}\n", offset)
    statistics: ReplicaStatistics = json.loads(replica.read_last_line("{"))
    return statistics


def count_unresolved_calls(result: LoadResult) -> int:
    resolutions = result["resolutions"]
    return int(result["executions"]["unknown"] - resolutions["executed"] - resolutions["not_executed"])


class Cluster:
    """Leaving the `with` block kills all of its processes."""

    def __init__(
        self,
        environment: Environment,
        configuration: Configuration,
        shard_count: int,
        etcd_cpus: Sequence[int],
        replica_cpus: Sequence[int],
    ) -> None:
        self.shard_count = shard_count
        # By shard index and zone.
        self.replicas: dict[tuple[int, int], Process] = {}
        self.etcd_members: list[Process] = []
        self._environment = environment
        self._configuration = configuration
        self._etcd_cpus = etcd_cpus
        self._replica_cpus = replica_cpus
        self._resources = ExitStack()
        self._disk_directory = Path(self._resources.enter_context(tempfile.TemporaryDirectory()))
        etcd_directory = self._resources.enter_context(tempfile.TemporaryDirectory(dir=MEMORY_DIRECTORY))
        ips = [get_server_ip(zone) for zone in range(ZONE_COUNT)]
        election_timeout_ms = configuration.etcd_election_timeout_ms or DEFAULT_ELECTION_TIMEOUT_MS
        self.etcd = EtcdCluster(Path(etcd_directory), ips, election_timeout_ms)
        self._store_flags: Flags = {
            "store": f"etcd:{self.etcd.format_addresses()}",
            "service": REPLICATED_SERVICE,
        }
        self._key_flags: Flags = {"key_file": str(environment.key_file)}

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *exception: object) -> None:
        self._resources.close()

    def start_service(self) -> None:
        """Returns once all shards are healthy. Shard N's first primary is in zone N modulo ZONE_COUNT."""
        self._environment.network.configure_link(self._configuration.get_link())
        self.etcd_members = self.etcd.start_members(self._resources, [self._etcd_cpus] * ZONE_COUNT)
        words = ["cluster", "create"]
        for index in range(self.shard_count):
            zones = [(index + offset) % ZONE_COUNT for offset in range(ZONE_COUNT)]
            words += ["--shard", ",".join(get_replica_address(index, zone) for zone in zones)]
        self._run_tool(words, {})
        for zone in range(ZONE_COUNT):
            for index in range(self.shard_count):
                self.start_replica(index, zone)
        self.wait_until_healthy()

    def start_etcd_member(self, zone: int) -> None:
        self.etcd_members[zone] = self._resources.enter_context(self.etcd.start_member(zone, self._etcd_cpus))

    def get_data_directory(self, shard_index: int, zone: int) -> Path:
        return self._disk_directory / f"replica-{shard_index}-{zone}"

    def start_replica(self, shard_index: int, zone: int) -> None:
        """Starts or replaces a replica, without waiting until it listens."""
        has_disks = self._configuration.has_disks
        flags: Flags = {
            **self._store_flags,
            **self._get_ledger_flags(),
            "listen": get_replica_address(shard_index, zone),
            "threads": self._configuration.server_threads,
            "data_directory": has_disks and str(self.get_data_directory(shard_index, zone)),
        }
        words = ["crpc-ledger", "serve", *self._environment.extra_serve_arguments]
        replica = self._start_program(words, flags, self._replica_cpus)
        self.replicas[shard_index, zone] = self._resources.enter_context(replica)

    def start_load(self, flags: Flags, cpus: Sequence[int]) -> Process:
        """The caller owns the process. `flags` overrides those of the configuration."""
        flags = {
            **self._configuration.load_flags,
            **self._get_ledger_flags(),
            "cluster": ",".join(get_replica_address(0, zone) for zone in range(ZONE_COUNT)),
            "service": REPLICATED_SERVICE,
            "seconds": self._environment.get_seconds(self._configuration),
            "resolve": True,
            "json": True,
            "quiet": True,
            **flags,
        }
        words = ["crpc-ledger", "load", *self._environment.extra_load_arguments]
        return self._start_program(words, flags, cpus)

    def transfer_primary(self, shard_index: int, zone: int) -> None:
        address = get_replica_address(shard_index, zone)
        self._run_tool(["shard", "transfer"], {**self._key_flags, "shard": shard_index, "to": address})

    def read_statuses(self) -> list[ShardStatus]:
        statuses: list[ShardStatus] = self._run_tool(["cluster", "status"], self._key_flags)["shards"]
        return statuses

    def wait_until_healthy(self) -> list[ShardStatus]:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while True:
            statuses = self.read_statuses()
            unhealthy = [status for status in statuses if not status["is_healthy"]]
            if not unhealthy:
                return statuses
            for replica in self.replicas.values():
                replica.check_running()
            if time.monotonic() > deadline:
                raise BenchmarkError(
                    f"{len(unhealthy)} shards are not healthy after {START_TIMEOUT_SECONDS} s: {unhealthy[0]}"
                )
            time.sleep(0.1)

    def audit_balances(self, results: Sequence[LoadResult]) -> None:
        """The primaries must have exactly the updates that the loads saw, in responses or resolutions."""
        if unresolved_count := sum(map(count_unresolved_calls, results)):
            raise BenchmarkError(f"{unresolved_count} unknown calls were not resolved")
        primaries = [
            read_statistics(self.replicas[status["index"], find_primary_zone(status)])
            for status in self.wait_until_healthy()
        ]
        for replica_field, load_field in ("applied_commands", "answered_updates"), ("balance_digest",) * 2:
            actual = sum(primary[replica_field] for primary in primaries) % DIGEST_MODULUS
            expected = sum(result[load_field] for result in results) % DIGEST_MODULUS
            if actual != expected:
                raise BenchmarkError(
                    f"the shards' {replica_field} is {actual}, but the load's {load_field} is {expected}"
                )

    def _start_program(self, words: list[str], flags: Flags, cpus: Sequence[int]) -> Process:
        program = self._environment.get_build(self._configuration).bin_directory / words[0]
        return Process([str(program), *words[1:], *format_flags(flags)], cpus)

    def _run_tool(self, words: list[str], flags: Flags) -> Any:
        flags = {**self._store_flags, **flags, "json": True}
        with self._start_program(["crpc", *words], flags, self._etcd_cpus) as process:
            process.wait_for_success(START_TIMEOUT_SECONDS)
            return json.loads(process.read_last_line("{"))

    def _get_ledger_flags(self) -> Flags:
        return {
            **self._key_flags,
            "accounts": self._configuration.account_count,
            "faults": self._configuration.format_faults(),
            "seed": random.getrandbits(31),
        }
