"""One trial: fresh servers, their load processes, and the metrics of both."""

import json
import logging
import random
import re
import signal
import tempfile
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack
from dataclasses import dataclass, replace
from itertools import cycle, islice
from pathlib import Path

from .builds import Build
from .configuration import Configuration, Flags, FlagValue, Program, format_flags
from .etcd import run_etcd
from .metrics import LoadResult, extract_metrics
from .network import Network, get_server_ip
from .processes import START_TIMEOUT_SECONDS, BenchmarkError, Process, format_cpus
from .report import Metrics, format_number

SERVER_PORT = 7400
REPLICATED_SERVICE = "ledger"
REPLICA_COUNT = 3
# Bounds the time that a load process takes to connect and to finish its outstanding calls.
EXIT_TIMEOUT_SECONDS = 120
# The time that a load process gets to connect when its measured interval must start at a given time.
SCHEDULED_START_SECONDS = 1.0
MAX_START_ERROR_SECONDS = 0.01


@dataclass(frozen=True)
class Environment:
    """What all trials of one invocation share."""

    network: Network
    build: Build
    cpus: Sequence[int]
    # Overrides Configuration.seconds.
    seconds: float | None
    key_file: Path
    is_encrypted: bool
    allows_busy_poll: bool
    extra_serve_arguments: Sequence[str]
    extra_load_arguments: Sequence[str]

    def get_seconds(self, configuration: Configuration) -> float:
        return max(self.seconds or configuration.seconds, configuration.minimum_seconds)

    def uses_busy_poll(self, configuration: Configuration) -> bool:
        is_peer = configuration.program is not Program.CRPC
        return configuration.busy_poll and (self.allows_busy_poll or is_peer)

    def get_build(self, configuration: Configuration) -> Build:
        return configuration.build or self.build


def get_server_address(index: int) -> str:
    return f"{get_server_ip(index)}:{SERVER_PORT}"


def format_replica_addresses() -> str:
    return ",".join(map(get_server_address, range(REPLICA_COUNT)))


def run_program(environment: Environment, configuration: Configuration, arguments: Sequence[str]) -> Metrics:
    """Runs a program that has both clients and servers, and that prints a line of NAME=VALUE items."""
    seconds = environment.get_seconds(configuration)
    program = environment.get_build(configuration).bin_directory / arguments[0]
    with Process([str(program), *arguments[1:], "--seconds", str(seconds)], environment.cpus) as process:
        # Status 1 reports failed calls, which are a result.
        if (status := process.wait_for_exit(seconds + EXIT_TIMEOUT_SECONDS)) not in (0, 1):
            raise process.make_error(f"exited with status {status}")
        items = re.findall(r"(\w+)=([-\d.]+|nan|inf)(?=\s)", process.read_output())
        metrics = {name: float(value) for name, value in items}
        if "errors" not in metrics:
            raise process.make_error("printed no results")
    return {**metrics, "seconds": seconds, "busy_poll": False}


class Trial:
    """Servers take the first CPUs, at most half of them, then the neighbor's threads, then the clients'."""

    def __init__(self, environment: Environment, configuration: Configuration) -> None:
        self.environment = environment
        self.configuration = configuration
        self.seconds = environment.get_seconds(configuration)
        self.servers: dict[int, Process] = {}
        self.load_result: LoadResult = {}
        self._build = environment.get_build(configuration)
        self._processes = ExitStack()
        self._neighbor = configuration.neighbor
        if self._neighbor and self._neighbor.program is Program.CRPC:
            self._neighbor = replace(self._neighbor, build=configuration.build)
        self._server_configurations = [configuration] * configuration.server_count
        if configuration.is_replicated:
            backup = replace(configuration, server_threads=configuration.backup_threads, busy_poll=False)
            if configuration.backup_delay_us:
                backup = replace(backup, one_way_delay_us=configuration.backup_delay_us)
            self._server_configurations += [backup] * (REPLICA_COUNT - 1)
        self._shard_directory = Path()
        self._store = ""
        self._backup_cores: float | None = None
        self._neighbor_server_index = 0
        if self._neighbor and configuration.neighbor_has_server:
            self._neighbor_server_index = len(self._server_configurations)
            self._server_configurations.append(self._neighbor)

        cpus = environment.cpus
        cpu_counts = [server.server_threads for server in self._server_configurations]
        if configuration.backup_cpu_count:
            cpu_counts[1:REPLICA_COUNT] = [configuration.backup_cpu_count] * (REPLICA_COUNT - 1)
        self._server_cpus = cpus[: min(sum(cpu_counts), len(cpus) // 2)]
        self._servers_share_cpus = sum(cpu_counts) > len(self._server_cpus)
        next_cpus = cycle(self._server_cpus)
        self._cpus_by_server = [list(islice(next_cpus, count)) for count in cpu_counts]
        free_cpus = [cpu for cpu in cpus if cpu not in self._server_cpus]
        neighbor_count = self._neighbor.count_client_threads() if self._neighbor else 0
        self._neighbor_cpus = free_cpus[: min(neighbor_count, max(1, len(free_cpus) // 2))]
        free_cpus = [cpu for cpu in free_cpus if cpu not in self._neighbor_cpus]
        self._client_cpus = free_cpus[: configuration.count_client_threads()]
        if self._neighbor and (self._servers_share_cpus or not self._client_cpus):
            raise BenchmarkError(f"--cpus has {len(cpus)} CPUs; two load processes need at least 4")

    def run_load(self, on_start: Callable[[], None] | None = None) -> Metrics:
        """Runs the trial. `on_start` is called at the start of the measured interval."""
        configuration, network = self.configuration, self.environment.network
        network.configure_link(configuration.get_link())
        with self._processes:
            self._start_servers()
            initial_peak_bytes = self.servers[0].read_memory_bytes("VmHWM")
            initial_counters = network.read_counters()
            self.load_result, *neighbor_results = self._run_load_processes(on_start)
            counters = network.read_counter_increase(initial_counters)
            time.sleep(configuration.idle_seconds)
            for server in self.servers.values():
                server.check_running()
            metrics = extract_metrics(self.load_result, counters)
            if self._backup_cores is not None:
                metrics["backup_cores"] = self._backup_cores
            metrics.update(
                server_rss_growth_bytes=self.servers[0].read_memory_bytes("VmHWM") - initial_peak_bytes,
                server_rss_retained_bytes=self.servers[0].read_memory_bytes("VmRSS") - initial_peak_bytes,
                busy_poll=self.environment.uses_busy_poll(configuration),
            )
        for result in neighbor_results:
            metrics.update(
                {f"neighbor_{name}": value for name, value in extract_metrics(result, counters).items()}
            )
        if rate := configuration.load_flags.get("rate"):
            metrics["offered_rate"] = float(rate)
        if timeline := self.load_result.get("timeline"):
            metrics["slo_window_fraction"] = configuration.slo.compute_window_fraction(metrics, timeline)
        logging.debug("  %s", " ".join(f"{name}={format_number(value)}" for name, value in metrics.items()))
        return metrics

    def start_server(self, index: int) -> Process:
        """Starts or replaces server `index`, without waiting until it listens."""
        configuration = self._server_configurations[index]
        cpus = list(islice(cycle(self._cpus_by_server[index]), configuration.server_threads))
        address = f"0.0.0.0:{SERVER_PORT}" if configuration.alias_count > 1 else get_server_address(index)
        busy_poll = self.environment.uses_busy_poll(configuration) and not self._servers_share_cpus
        flags: dict[str, FlagValue] = {"listen": address, "busy_poll": busy_poll}
        if configuration.is_replicated:
            flags |= self._get_store_flags()
            if configuration.has_disks:
                flags["data_directory"] = str(self._shard_directory / f"replica-{index}")
                # The disk's threads are not pinned, and would otherwise preempt one that polls busily.
                flags["threads"] = max(2, len(cpus) - 1)
        self.servers[index] = self._start_program(configuration, "serve", flags, cpus)
        return self.servers[index]

    def exchange_cpus(self, index: int, primary_affinities: Mapping[str, set[int]]) -> None:
        """Gives replica `index` the CPUs of replica 0, as if each had a machine of its own.

        `primary_affinities` is what Process.read_affinities returned for replica 0.
        """
        cpus = self._cpus_by_server
        cpus[0], cpus[index] = cpus[index], cpus[0]
        self.servers[index].set_affinities(primary_affinities, cpus[index])
        self.servers[0].set_affinities({}, cpus[0])

    def wait_for_member(self, index: int) -> None:
        """Returns once replica `index`, which listens, is a current member of its shard."""
        server, deadline = self.servers[index], time.monotonic() + START_TIMEOUT_SECONDS
        while '"ready":true' not in server.read_output():
            if time.monotonic() > deadline:
                raise server.make_error(f"was no member within {START_TIMEOUT_SECONDS} s")
            server.check_running()
            server.send_signal(signal.SIGUSR1)
            time.sleep(0.01)

    def _start_servers(self) -> None:
        if self.configuration.is_replicated:
            self._create_shard()
        for server in [self.start_server(index) for index in range(len(self._server_configurations))]:
            server.wait_for_output("listening")
        for index in range(REPLICA_COUNT if self.configuration.is_replicated else 0):
            self.wait_for_member(index)

    def _create_shard(self) -> None:
        self._shard_directory = Path(self._processes.enter_context(tempfile.TemporaryDirectory()))
        self._store = f"file:{self._shard_directory / 'store'}"
        if self.configuration.uses_etcd:
            used_cpus = {*self._server_cpus, *self._client_cpus}
            cpus = [cpu for cpu in self.environment.cpus if cpu not in used_cpus] or self.environment.cpus
            self._store = self._processes.enter_context(run_etcd(self._shard_directory, cpus))
            self._processes.enter_context(self.environment.network.drop_tcp_packets(self.configuration.loss))
        flags = format_flags({**self._get_store_flags(), "shard": format_replica_addresses()})
        arguments = [str(self._build.bin_directory / "crpc"), "cluster", "create", *flags]
        with Process(arguments, self._client_cpus) as process:
            process.wait_for_success(START_TIMEOUT_SECONDS)

    def _get_store_flags(self) -> Flags:
        return {"store": self._store, "service": REPLICATED_SERVICE}

    def _measure_backup_cores(self, warmup_seconds: float) -> float:
        """Covers the second half of a load that has just been started, because it first has to connect."""
        backup = self.servers[REPLICA_COUNT - 1]
        time.sleep(warmup_seconds + self.seconds / 2)
        start_time, start_cpu_seconds = time.monotonic(), backup.read_cpu_seconds()
        time.sleep(self.seconds / 2)
        return (backup.read_cpu_seconds() - start_cpu_seconds) / (time.monotonic() - start_time)

    def _get_credential_flags(self, configuration: Configuration) -> Flags:
        is_encrypted = configuration.is_encrypted
        if is_encrypted is None:
            is_encrypted = self.environment.is_encrypted and configuration.program is Program.CRPC
        if not is_encrypted:
            return {"insecure": configuration.program is Program.CRPC}
        if configuration.program is Program.ECHO:
            return {"sealed": True}
        return {"key_file": str(self.environment.key_file)}

    def _start_program(
        self, configuration: Configuration, command: str, flags: Flags, cpus: Sequence[int]
    ) -> Process:
        environment = self.environment
        arguments = format_flags(
            {
                "threads": len(cpus),
                **flags,
                **self._get_credential_flags(configuration),
                "accounts": configuration.account_count,
                "cpus": format_cpus(cpus),
                "seed": random.getrandbits(31),
            }
        )
        if configuration.program is Program.CRPC:
            arguments += format_flags(
                {
                    "faults": configuration.format_faults(),
                    "no_offload": configuration.uses_wire_packets,
                }
            )
            is_server = command == "serve"
            arguments += environment.extra_serve_arguments if is_server else environment.extra_load_arguments
        elif configuration.program is Program.TCP:
            arguments += format_flags({"chunk_bytes": configuration.tcp_chunk_bytes})
        program = environment.get_build(configuration).bin_directory / configuration.program.value
        return self._processes.enter_context(Process([str(program), command, *arguments], cpus))

    def _start_load(
        self, configuration: Configuration, first_server_index: int, cpus: Sequence[int], flags: Flags
    ) -> Process:
        address_count = configuration.server_count * configuration.alias_count
        addresses = [get_server_address(first_server_index + offset) for offset in range(address_count)]
        shares_sockets = configuration.shares_sockets and configuration.program is Program.CRPC
        target: Flags = {"servers": ",".join(addresses)}
        if configuration.is_replicated:
            target = {"cluster": format_replica_addresses(), "service": REPLICATED_SERVICE}
        flags = {
            **target,
            "share_sockets": shares_sockets and self._build.has_load_flag("--share-sockets"),
            **configuration.load_flags,
            **flags,
            "busy_poll": configuration.clients_busy_poll or self.environment.uses_busy_poll(configuration),
            "json": True,
            "quiet": True,
        }
        return self._start_program(configuration, "load", flags, cpus)

    def _run_load_processes(self, on_start: Callable[[], None] | None) -> list[LoadResult]:
        """Returns the result of the load, followed by that of the neighbor if there is one."""
        is_scheduled = bool(on_start or self._neighbor)
        warmup_seconds = self.configuration.warmup_seconds
        start_time = time.monotonic() + SCHEDULED_START_SECONDS + warmup_seconds
        unix_offset = time.time() - time.monotonic()

        def schedule_load(measured_time: float, warmup_seconds: float, seconds: float) -> Flags:
            start_ns = round((unix_offset + measured_time - warmup_seconds) * 1e9) if is_scheduled else None
            return {"start_at_unix_ns": start_ns, "warmup_seconds": warmup_seconds, "seconds": seconds}

        flags = schedule_load(start_time, warmup_seconds, self.seconds)
        loads = [(self._start_load(self.configuration, 0, self._client_cpus, flags), start_time)]
        if self._neighbor:
            neighbor_start_time = start_time
            if interval := self.configuration.neighbor_interval:
                neighbor_start_time += interval[0]
                flags = schedule_load(neighbor_start_time, 0, interval[1])
            flags = {**flags, "client_id": 1}
            load = self._start_load(self._neighbor, self._neighbor_server_index, self._neighbor_cpus, flags)
            loads.append((load, neighbor_start_time))
        if on_start:
            time.sleep(max(0.0, start_time - time.monotonic()))
            on_start()
        if self.configuration.is_replicated and not is_scheduled:
            self._backup_cores = self._measure_backup_cores(warmup_seconds)
        results: list[LoadResult] = []
        for load, expected_time in loads:
            load.wait_for_success(self.seconds + EXIT_TIMEOUT_SECONDS)
            results.append(json.loads(load.read_last_line("{")))
            if is_scheduled and results[-1]["start_ns"] / 1e9 > expected_time + MAX_START_ERROR_SECONDS:
                raise BenchmarkError(f"a load process took over {SCHEDULED_START_SECONDS} s to connect")
        return results
