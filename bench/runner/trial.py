"""One trial: fresh servers, one load process, and the metrics of both."""

import json
import logging
import math
import random
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .configuration import Configuration, Flags, Program, format_flags
from .network import Network, get_server_ip
from .processes import BenchmarkError, Process, format_cpus
from .report import Metrics, format_number

SERVER_PORT = 7400
# The load generators print this value for an infinite latency.
INFINITE_LATENCY_US = 1e18
# Bounds the time that a load process takes to connect and to finish its outstanding calls.
EXIT_TIMEOUT_SECONDS = 120
# The time that a load process gets to connect when an event must fall inside its measured interval.
SCHEDULED_START_SECONDS = 1.0
COPIED_FIELDS = (
    "calls_per_second",
    "p50_us",
    "p99_us",
    "p999_us",
    "failure_fraction",
    "calls_per_datagram",
    "retransmit_fraction",
    "request_bytes_per_second",
    "response_bytes_per_second",
    "jain_index",
    "missed_arrivals",
)


@dataclass(frozen=True)
class Environment:
    """What all trials of one invocation share."""

    network: Network
    bin_directory: Path
    cpus: Sequence[int]
    seconds: float
    key_file: Path
    is_encrypted: bool
    extra_serve_arguments: Sequence[str]
    extra_load_arguments: Sequence[str]


class Trial:
    """Servers take the first CPUs, at most half of them, and client threads the following ones."""

    def __init__(self, environment: Environment, configuration: Configuration) -> None:
        self.environment = environment
        self.configuration = configuration
        self.servers: dict[int, Process] = {}
        self.load_result: dict[str, Any] = {}
        self._processes = ExitStack()
        thread_count = configuration.server_threads * (configuration.server_count + configuration.has_backup)
        self._server_cpus = environment.cpus[: min(thread_count, len(environment.cpus) // 2)]
        self._servers_share_cpus = thread_count > len(self._server_cpus)
        client_count = min(configuration.max_client_threads, int(configuration.load_flags["endpoints"] or 1))
        self._client_cpus = [cpu for cpu in environment.cpus if cpu not in self._server_cpus][:client_count]

    def run_load(self, on_start: Callable[[], None] | None = None) -> Metrics:
        """Runs the trial. `on_start` is called at the start of the measured interval."""
        configuration, network = self.configuration, self.environment.network
        network.configure_link(configuration.get_link())
        with self._processes:
            self._start_servers()
            initial_rss_bytes = self.servers[0].read_peak_rss_bytes()
            initial_counters = network.read_counters()
            self.load_result = self._run_load_process(on_start)
            counters = {
                name: value - initial_counters[name] for name, value in network.read_counters().items()
            }
            for server in self.servers.values():
                server.check_running()
            metrics = extract_metrics(self.load_result, counters)
            metrics["server_rss_growth_bytes"] = self.servers[0].read_peak_rss_bytes() - initial_rss_bytes
        if rate := configuration.load_flags.get("rate"):
            metrics["offered_rate"] = float(rate)
        logging.debug("  %s", " ".join(f"{name}={format_number(value)}" for name, value in metrics.items()))
        return metrics

    def start_server(self, index: int, flags: Flags = {}) -> Process:
        """Starts or replaces server `index`, without waiting until it listens."""
        thread_count = self.configuration.server_threads
        cpus = [
            self._server_cpus[(index * thread_count + offset) % len(self._server_cpus)]
            for offset in range(thread_count)
        ]
        host = "0.0.0.0" if self.configuration.alias_count > 1 else get_server_ip(index)
        self.servers[index] = self._start_program(
            "serve",
            {"listen": f"{host}:{SERVER_PORT}", "busy_poll": not self._servers_share_cpus, **flags},
            cpus,
            self.environment.extra_serve_arguments,
        )
        return self.servers[index]

    def _start_servers(self) -> None:
        flags: Flags = {}
        if self.configuration.has_backup:
            backup_index = self.configuration.server_count
            self.start_server(backup_index, {"backup": True}).wait_for_output("listening")
            flags = {"replicate_to": f"{get_server_ip(backup_index)}:{SERVER_PORT}"}
        for server in [self.start_server(index, flags) for index in range(self.configuration.server_count)]:
            server.wait_for_output("listening")

    def _start_program(
        self, command: str, flags: Flags, cpus: Sequence[int], crpc_arguments: Sequence[str]
    ) -> Process:
        configuration = self.configuration
        arguments = format_flags(
            {
                **flags,
                "accounts": configuration.account_count,
                "threads": len(cpus),
                "cpus": format_cpus(cpus),
                "seed": random.getrandbits(31),
            }
        )
        if configuration.program is Program.CRPC:
            is_encrypted = configuration.is_encrypted
            if is_encrypted is None:
                is_encrypted = self.environment.is_encrypted
            arguments += format_flags(
                {
                    "insecure": not is_encrypted,
                    "key_file": is_encrypted and str(self.environment.key_file),
                    "faults": configuration.format_faults(),
                    "no_offload": configuration.uses_wire_packets,
                    "congestion_control": configuration.congestion_control,
                }
            )
            arguments += crpc_arguments
        elif configuration.program is Program.TCP:
            arguments += format_flags({"chunk_bytes": configuration.tcp_chunk_bytes})
        program = self.environment.bin_directory / configuration.program.value
        return self._processes.enter_context(Process([str(program), command, *arguments], cpus))

    def _run_load_process(self, on_start: Callable[[], None] | None) -> dict[str, Any]:
        configuration = self.configuration
        seconds = max(self.environment.seconds, configuration.minimum_seconds)
        start_time = time.time() + SCHEDULED_START_SECONDS
        addresses = [
            f"{get_server_ip(index)}:{SERVER_PORT}"
            for index in range(configuration.server_count * configuration.alias_count)
        ]
        flags: Flags = {
            "servers": ",".join(addresses),
            **configuration.load_flags,
            "seconds": seconds,
            "warmup_seconds": configuration.warmup_seconds,
            "busy_poll": True,
            "json": True,
            "quiet": True,
            "start_at_unix_ns": round(start_time * 1e9) if on_start else None,
        }
        load = self._start_program("load", flags, self._client_cpus, self.environment.extra_load_arguments)
        latest_start_ns = math.inf
        if on_start:
            time.sleep(max(0.0, start_time + configuration.warmup_seconds - time.time()))
            latest_start_ns = time.monotonic_ns() + 10e6
            on_start()
        status = load.wait_for_exit(seconds + EXIT_TIMEOUT_SECONDS)
        if status != 0:
            raise load.make_error(f"exited with status {status}")
        result: dict[str, Any] = json.loads(load.read_output().splitlines()[-1])
        if result["start_ns"] > latest_start_ns:
            raise BenchmarkError(f"the load process took over {SCHEDULED_START_SECONDS} s to connect")
        return result


def decode_number(value: float) -> float:
    return math.inf if value >= INFINITE_LATENCY_US else value


def extract_metrics(result: dict[str, Any], counters: dict[str, int]) -> Metrics:
    """Combines the JSON of a load process with the increase of the kernel's counters.

    With several servers, fairness is among the servers, and "others_" is the worst of all but the first.
    """
    metrics = {
        "client_cores": result["cpu_seconds"] / result["seconds"],
        "client_busy_fraction": result["busy_fraction"],
        "client_rss_bytes": result["peak_rss_bytes"],
        "timeout_count": result["errors"].get("timeout", 0) + result["bulk_errors"].get("timeout", 0),
        "kernel_drops": counters["Udp:RcvbufErrors"] + counters["Udp:SndbufErrors"],
    }
    if result["issued"]:
        metrics.update({name: result[name] for name in COPIED_FIELDS})
    if result["calls_per_datagram"] == 0 and "fragment_retransmit_fraction" in result:
        metrics.pop("calls_per_datagram", None)
        metrics["retransmit_fraction"] = result["fragment_retransmit_fraction"]
    if result["bulk_issued"]:
        metrics.update(
            bulk_bits_per_second=8 * result["bulk_bytes_per_second"], bulk_p99_us=result["bulk_p99_us"]
        )
    if len(result["servers"]) > 1:
        rates = [server["calls_per_second"] for server in result["servers"]]
        metrics["jain_index"] = sum(rates) ** 2 / (len(rates) * sum(rate**2 for rate in rates) or 1)
        for name in ("p99_us", "p999_us", "failure_fraction"):
            metrics[f"others_{name}"] = max(server[name] for server in result["servers"][1:])
    if durations := sorted(result.get("wave_durations_us", [])):
        metrics.update(wave_p50_us=durations[len(durations) // 2], wave_max_us=durations[-1])
    if "queue_drops" in counters:
        metrics["queue_drop_fraction"] = counters["queue_drops"] / max(
            1, counters["queue_drops"] + counters["queue_packets"]
        )
    return {name: decode_number(value) for name, value in metrics.items()}
