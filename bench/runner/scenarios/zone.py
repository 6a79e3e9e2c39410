"""Many shards in three zones. The zone of etcd's leader dies at once, and returns with empty replicas."""

import json
import random
import signal
import statistics
import tempfile
import time
from collections.abc import Sequence
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

from ..benchmark import Benchmark
from ..configuration import Configuration, Flags, format_flags
from ..etcd import MEMORY_DIRECTORY, EtcdCluster
from ..metrics import LoadResult, extract_metrics
from ..network import get_server_ip
from ..processes import START_TIMEOUT_SECONDS, BenchmarkError, Process, format_cpus
from ..report import Metrics, Table
from ..shapes import STANDARD_LOSS
from ..trial import EXIT_TIMEOUT_SECONDS, REPLICATED_SERVICE, SERVER_PORT, Environment

ZONE_COUNT = 3
REPLICA_THREAD_COUNT = 2
MIN_CPU_COUNT = 4
# The random arrivals alone leave gaps of up to about 30 ms.
CALLS_PER_SECOND_PER_SHARD = 300
# A takeover waits for etcd's new leader. etcd's default is 1,000 ms.
ETCD_ELECTION_TIMEOUT_MS = 100
# More than the replicas' default election_timeout of 50 ms.
MAX_GAP_US = 50_000 + 250_000
CONNECT_SECONDS = 3
FAULT_START_SECONDS = 1
OUTAGE_SECONDS = 3
# The load continues this long after the zone has returned, or until the end of a longer --seconds.
REBUILD_SECONDS = 6

ShardStatus = dict[str, Any]


def get_replica_address(shard_index: int, zone: int) -> str:
    """A zone is one IP address, which its etcd member has too."""
    return f"{get_server_ip(zone)}:{SERVER_PORT + shard_index}"


class ZoneTrial:
    """The load has the last CPU, and etcd an eighth of the CPUs, so that the replicas cannot starve it."""

    def __init__(self, environment: Environment, shard_count: int, configuration: Configuration) -> None:
        self._environment = environment
        self._shard_count = shard_count
        self._configuration = configuration
        cpus = environment.cpus
        if len(cpus) < MIN_CPU_COUNT:
            raise BenchmarkError(f"--cpus has {len(cpus)} CPUs; this case needs at least {MIN_CPU_COUNT}")
        etcd_cpu_count = max(1, len(cpus) // 8)
        self._etcd_cpus, self._server_cpus = cpus[:etcd_cpu_count], cpus[etcd_cpu_count:-1]
        self._client_cpus = cpus[-1:]
        self._processes = ExitStack()
        # By zone and shard.
        self._replicas: dict[int, list[Process]] = {}
        self._store_flags: Flags = {}
        self._key_flags: Flags = {"key_file": str(environment.key_file)}

    def run_trial(self) -> Metrics:
        network = self._environment.network
        network.configure_link(self._configuration.get_link())
        with self._processes as processes:
            directory = Path(processes.enter_context(tempfile.TemporaryDirectory(dir=MEMORY_DIRECTORY)))
            ips = [get_server_ip(zone) for zone in range(ZONE_COUNT)]
            etcd = EtcdCluster(directory, ips, ETCD_ELECTION_TIMEOUT_MS)
            etcd_members = etcd.start_members(processes, [self._etcd_cpus] * ZONE_COUNT)
            self._store_flags = {"store": f"etcd:{etcd.format_addresses()}", "service": REPLICATED_SERVICE}
            self._create_shards()
            initial_counters = network.read_counters()
            fault_time = time.monotonic() + CONNECT_SECONDS + FAULT_START_SECONDS
            load = self._start_load()
            time.sleep(CONNECT_SECONDS)
            initial_statuses, dead_zone = self._read_statuses(), etcd.find_leader_index()
            time.sleep(max(0, fault_time - time.monotonic()))
            # The partition makes the deaths simultaneous, and keeps the kernel from answering for them.
            with network.partition_server(dead_zone):
                for process in (etcd_members[dead_zone], *self._replicas[dead_zone]):
                    process.send_signal(signal.SIGKILL)
                time.sleep(OUTAGE_SECONDS)
            return_time = time.monotonic()
            processes.enter_context(etcd.start_member(dead_zone, self._etcd_cpus))
            self._start_zone(dead_zone)
            self._wait_until_healthy()
            rebuild_seconds = time.monotonic() - return_time
            load.wait_for_success(self._environment.get_seconds(self._configuration) + EXIT_TIMEOUT_SECONDS)
            result = json.loads(load.read_last_line("{"))
            if result["start_ns"] / 1e9 > fault_time:
                raise load.make_error("started its load after the fault")
            metrics = extract_metrics(result, network.read_counter_increase(initial_counters))
            statuses = self._read_statuses()
            self._audit_balances(result, statuses)
        return {
            **metrics,
            **compute_zone_metrics(result, dead_zone, initial_statuses, statuses),
            "rebuild_us": 1e6 * rebuild_seconds,
            "busy_poll": False,
        }

    def _start_program(self, words: list[str], flags: Flags, cpus: Sequence[int]) -> Process:
        program = self._environment.get_build(self._configuration).bin_directory / words[0]
        return self._processes.enter_context(Process([str(program), *words[1:], *format_flags(flags)], cpus))

    def _get_ledger_flags(self) -> Flags:
        return {
            **self._key_flags,
            "accounts": self._configuration.account_count,
            "faults": self._configuration.format_faults(),
            "seed": random.getrandbits(31),
        }

    def _create_shards(self) -> None:
        """Each zone has a third of the first primaries."""
        words = ["crpc", "cluster", "create"]
        for index in range(self._shard_count):
            zones = [(index + offset) % ZONE_COUNT for offset in range(ZONE_COUNT)]
            words += ["--shard", ",".join(get_replica_address(index, zone) for zone in zones)]
        creation = self._start_program(words, self._store_flags, self._client_cpus)
        creation.wait_for_success(START_TIMEOUT_SECONDS)
        for zone in range(ZONE_COUNT):
            self._start_zone(zone)
        self._wait_until_healthy()

    def _start_zone(self, zone: int) -> None:
        words = ["crpc-ledger", "serve", *self._environment.extra_serve_arguments]
        flags: Flags = {**self._store_flags, "threads": REPLICA_THREAD_COUNT}
        self._replicas[zone] = [
            self._start_program(
                words,
                {**flags, **self._get_ledger_flags(), "listen": get_replica_address(index, zone)},
                self._server_cpus,
            )
            for index in range(self._shard_count)
        ]

    def _start_load(self) -> Process:
        flags: Flags = {
            **self._configuration.load_flags,
            **self._get_ledger_flags(),
            "cluster": ",".join(get_replica_address(0, zone) for zone in range(ZONE_COUNT)),
            "service": REPLICATED_SERVICE,
            "threads": len(self._client_cpus),
            "cpus": format_cpus(self._client_cpus),
            "start_at_unix_ns": round((time.time() + CONNECT_SECONDS) * 1e9),
            "seconds": self._environment.get_seconds(self._configuration),
            "json": True,
            "quiet": True,
        }
        words = ["crpc-ledger", "load", *self._environment.extra_load_arguments]
        return self._start_program(words, flags, self._client_cpus)

    def _read_statuses(self) -> list[ShardStatus]:
        flags: Flags = {**self._store_flags, **self._key_flags, "json": True}
        process = self._start_program(["crpc", "cluster", "status"], flags, self._etcd_cpus)
        process.wait_for_success(START_TIMEOUT_SECONDS)
        statuses: list[ShardStatus] = json.loads(process.read_last_line("{"))["shards"]
        return statuses

    def _wait_until_healthy(self) -> None:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while unhealthy := [status for status in self._read_statuses() if not status["is_healthy"]]:
            for replicas in self._replicas.values():
                for replica in replicas:
                    replica.check_running()
            if time.monotonic() > deadline:
                raise BenchmarkError(
                    f"{len(unhealthy)} shards are not healthy after {START_TIMEOUT_SECONDS} s: {unhealthy[0]}"
                )
            time.sleep(0.1)

    def _audit_balances(self, result: LoadResult, statuses: list[ShardStatus]) -> None:
        """The primaries' balances must be those that the responses imply, unless an outcome is unknown."""
        if result["executions"]["unknown"] > 0:
            return
        digest = 0
        for index, status in enumerate(statuses):
            addresses = [get_replica_address(index, zone) for zone in range(ZONE_COUNT)]
            if status["primary"] is None:
                raise BenchmarkError(f"shard {index} has no primary after the load: {status}")
            primary = self._replicas[addresses.index(status["primary"])][index]
            primary.send_signal(signal.SIGUSR1)
            primary.wait_for_output("balance_digest")
            digest += json.loads(primary.read_last_line("{"))["balance_digest"]
        if digest % 2**64 != result["balance_digest"]:
            raise BenchmarkError(
                f"the shards' balance_digest is {digest % 2**64}, but the load's {result['balance_digest']}"
            )


def compute_zone_metrics(
    result: LoadResult, dead_zone: int, initial_statuses: list[ShardStatus], statuses: list[ShardStatus]
) -> Metrics:
    """The other shards are those whose primary was not in `dead_zone`."""
    gaps_us, other_gaps_us, needless_takeover_count = [], [], 0
    for index, (shard, before, after) in enumerate(zip(result["servers"], initial_statuses, statuses)):
        if before["primary"] == get_replica_address(index, dead_zone):
            gaps_us.append(1000 * shard["longest_gap_ms"])
        else:
            other_gaps_us.append(1000 * shard["longest_gap_ms"])
            needless_takeover_count += after["epoch"] != before["epoch"]
    if not gaps_us or not other_gaps_us:
        raise BenchmarkError(f"the dead zone had {len(gaps_us)} of {len(statuses)} primaries")
    return {
        "gap_us": max(gaps_us),
        "median_gap_us": statistics.median(gaps_us),
        "others_gap_us": max(other_gaps_us),
        "needless_takeover_count": needless_takeover_count,
    }


def measure_zone_failure(shard_count: int, benchmark: Benchmark) -> Table:
    seconds = FAULT_START_SECONDS + OUTAGE_SECONDS + REBUILD_SECONDS
    load = Configuration(
        {"endpoints": 1, "sessions": 4, "rate": CALLS_PER_SECOND_PER_SHARD * shard_count},
        is_replicated=True,
        loss=STANDARD_LOSS,
        seconds=seconds,
        minimum_seconds=seconds,
    )
    label = f"{shard_count} shards"
    metrics = ["gap_us", "median_gap_us", "others_gap_us", "needless_takeover_count", "rebuild_us"]
    table = Table(
        f"a zone is down for {OUTAGE_SECONDS} s; etcd's election timeout is {ETCD_ELECTION_TIMEOUT_MS} ms",
        [*metrics, "failure_fraction", "unknown_fraction", "p50_us"],
        benchmark.measure_rows(
            {label: load}, lambda row: ZoneTrial(benchmark.environment, shard_count, row).run_trial()
        ),
    )
    for metric, limit in ("gap_us", MAX_GAP_US), ("needless_takeover_count", 0), ("unknown_fraction", 0):
        table.check_metric(label, metric, limit)
    return table


CASES = {"small": partial(measure_zone_failure, 6), "full": partial(measure_zone_failure, 102)}
