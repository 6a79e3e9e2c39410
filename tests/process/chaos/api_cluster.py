"""A cluster of programs that use the public C++ and Python APIs, and share one record of their calls."""

import re
import secrets
import signal
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from cluster import DATAGRAM_FAULTS, Cluster, Settings
from delay_monitor import DelayMonitor
from nodes import PROGRESS_TIMEOUT_SECONDS, ClusterError, Node, wait_until

# The size of a client's part of the record, as in common/api_record.h.
REGION_BYTES = 64 << 27
SERVER_FLAGS = {"first0": "--threads 3", "second0": "--threads 2 --small-limits",
                "first1": "--threads 4 --small-limits", "second1": "--threads 1"}
CLIENT_FLAGS = {"client": "--threads 2", "endpoint": "--threads 0 --small-limits", "python": ""}
# The flags that a scenario's options set, except while the cluster recovers.
WORKLOAD_FLAGS = {"abandons_calls", "overloads", "must_recover_while_hung", "inline_only"}
RECOVERY_TIMEOUT_SECONDS = 5
# The longest timeout with abandons_calls.
MAX_CALL_TIMEOUT_SECONDS = 2
# The give_up_timeout with short_give_up. Python has no such option, and keeps the default.
GIVE_UP_SECONDS = {"client": 2, "endpoint": 1, "python": 30}
# A message expires after 9/8 of its timeout, which is at most 10 s.
EXPIRY_TIMEOUT_SECONDS = 15
# Covers the sequence windows, and the tracked responses of the backlog workloads.
MAX_RETAINED_BYTES = 1 << 20
STUCK_MESSAGE = "is stuck: "
# Beyond the measured delays. The second also covers Python's GIL, and the sanitizers of a short run.
STRICT_TOLERANCE_NS = 50_000_000
WIDE_TOLERANCE_NS = 250_000_000


class ApiNode(Node):
    """`processes` is the manifest's list for the whole cluster. Only a client has a `tolerance_ns`."""

    _processes_lock = threading.Lock()

    def __init__(self, name: str, command: list[str], record_directory: Path,
                 processes: list[dict[str, object]], tolerance_ns: int | None) -> None:
        super().__init__(name, command, record_directory)
        self._processes = processes
        self._tolerance_ns = tolerance_ns

    def start_process(self) -> None:
        self._entry: dict[str, object] = {"name": self.name, "start_ns": time.monotonic_ns()}
        with self._processes_lock:
            index = len(self._processes)
            self._processes.append(self._entry)
        path = self._record_directory / f"{index}-{self.name}.log"
        process = self._spawn_process(["--process-index", str(index)], path)
        if self._tolerance_ns is None:
            return self._wait_until_ready(lambda: "listening" in self.read_output())
        self._entry |= {"delays": path.with_suffix(".csv").name, "tolerance_ns": self._tolerance_ns}
        self._monitor = DelayMonitor(process.pid, path.with_suffix(".csv"), {"D"})
        call_count = self.read_progress()[0]
        self._wait_until_ready(lambda: self.read_progress()[0] > call_count)

    def stop_process(self, signal_number: signal.Signals) -> None:
        self._entry |= {"stop_ns": time.monotonic_ns(), "is_killed": signal_number == signal.SIGKILL}
        super().stop_process(signal_number)

    def read_progress(self) -> tuple[int, ...]:
        """Returns the members of the client's ClientProgress."""
        self._get_running_process()
        with (self._record_directory / "calls").open("rb", buffering=0) as file:
            file.seek(list(CLIENT_FLAGS).index(self.name) * REGION_BYTES)
            return struct.unpack("<2q", file.read(16))


class ApiCluster(Cluster):
    """Two shards of two servers, and three clients.

    Its options are WORKLOAD_FLAGS, small_limits, backlog and short_give_up.
    The Python client runs only if the build has the Python package.
    """

    CHECK_COMMAND = "check-api"
    LINK_COUNT = 1

    def __init__(self, settings: Settings, record_directory: Path, options: frozenset[str]) -> None:
        super().__init__(settings, record_directory, options)
        self._processes: list[dict[str, object]] = []
        self._clients: list[ApiNode] = []
        self._key = secrets.token_hex(32)

    def start_processes(self) -> None:
        self._write_keys([self._key])
        with (self._record_directory / "calls").open("wb") as file:
            file.truncate(len(CLIENT_FLAGS) * REGION_BYTES)
        directory = self._settings.binary_directory
        for index, (name, flags) in enumerate(SERVER_FLAGS.items()):
            self._start_relay(name, name, [])
            self._start_node(name, index, [str(directory / "chaos-server"), *flags.split(),
                                           "--listen", self._format_address(name)], None)
        is_short = self._settings.short
        for index, (name, flags) in enumerate(CLIENT_FLAGS.items()):
            program = directory / ("chaos-python-client" if name == "python" else "chaos-client")
            if name == "python" and not program.exists():
                print("no Python client: the build lacks CRPC_BUILD_PYTHON", flush=True)
                continue
            command = [str(program), *flags.split(), *(["--light"] if is_short else [])]
            if "backlog" in self._options and name != "python":
                command.append("--backlog")
            if "short_give_up" in self._options and name != "python":
                command += ["--give-up-seconds", str(GIVE_UP_SECONDS[name])]
            tolerance_ns = WIDE_TOLERANCE_NS if is_short or name == "python" else STRICT_TOLERANCE_NS
            self._clients.append(self._start_node(name, index, command, tolerance_ns))
        self.wait_for_recovery("startup")
        self._toggle_workload_flags()

    def stop_node(self, name: str, signal_number: signal.Signals) -> None:
        self.nodes[name].stop_process(signal_number)
        for relay in self.relays.values():
            relay.send_command("disconnect 0")

    def restart_node(self, name: str, signal_number: signal.Signals, seconds: float) -> None:
        self.stop_node(name, signal_number)
        time.sleep(seconds)
        self.nodes[name].start_process()

    def toggle_flag(self, name: str) -> None:
        path = self._record_directory / name
        if path.exists():
            path.unlink()
        else:
            path.touch()

    def forward_address(self, relay_name: str, server_name: str) -> None:
        self.relays[relay_name].send_command(f"forward {self._format_ip(server_name)}")

    def rotate_key(self) -> None:
        old_key, self._key = self._key, secrets.token_hex(32)
        for keys in [old_key, self._key], [self._key, old_key], [self._key]:
            self._write_keys(keys)
            for node in self.nodes.values():
                node.send_signal(signal.SIGHUP)
            time.sleep(1)

    def wait_for_recovery(self, cause: str) -> None:
        """Returns when every workload has had a success with a call that it submitted after this moment."""
        start_ns = time.monotonic_ns()
        for client in self._clients:
            timeout = PROGRESS_TIMEOUT_SECONDS if self._settings.short else RECOVERY_TIMEOUT_SECONDS
            if cause == "hang" and "short_give_up" in self._options:
                # A call that waits for a task of the hung thread keeps its slot for this long.
                timeout += MAX_CALL_TIMEOUT_SECONDS + 2 * GIVE_UP_SECONDS[client.name]
            wait_until(lambda: client.read_progress()[1] > start_ns,
                       f"a success of every workload of {client.name} after the {cause} at "
                       f"{start_ns // 10**6} ms, with a limit of {timeout} s",
                       round(timeout - (time.monotonic_ns() - start_ns) / 10**9, 3))
        name = f"max_recovery_ms_after_{cause}"
        duration_ms = (time.monotonic_ns() - start_ns) // 10**6
        self.measurements[name] = max(self.measurements.get(name, 0), duration_ms)

    def check_recovery(self) -> None:
        self._toggle_workload_flags()
        try:
            self.wait_for_recovery("faults")
        finally:
            self._toggle_workload_flags()

    def check_expiry(self, name: str) -> None:
        """Pauses all clients until server `name` has freed the large messages of their untracked calls."""
        with ExitStack() as stack:
            for client in self._clients:
                stack.enter_context(client.pause_process())
            excess_bytes = max(0, self._read_memory_bytes(name) - MAX_RETAINED_BYTES)
            wait_until(lambda: self._read_memory_bytes(name) <= MAX_RETAINED_BYTES,
                       f"{name} to free the expired messages of paused clients", EXPIRY_TIMEOUT_SECONDS)
        self.measurements["expired_bytes"] = self.measurements.get("expired_bytes", 0) + excess_bytes

    def run_tool(self, command: str, name: str, *flags: str) -> str:
        """Returns the output of `crpc` with `command` for server `name`."""
        return subprocess.run([self._settings.binary_directory / "crpc", command, self._format_address(name),
                               "--key-file", self._key_path, "--timeout-ms", "5000", *flags],
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout

    def finish_record(self) -> dict[str, object]:
        self._toggle_workload_flags()
        with ThreadPoolExecutor(len(SERVER_FLAGS)) as executor:
            list(executor.map(lambda client: self.stop_node(client.name, signal.SIGTERM), self._clients))
            list(executor.map(lambda name: self.stop_node(name, signal.SIGINT), SERVER_FLAGS))
        self.measurements["stuck_reports"] = sum(path.read_text(errors="replace").count(STUCK_MESSAGE)
                                                 for path in self._record_directory.glob("*.log"))
        return {"processes": self._processes,
                "relays": [relay.collect_report() for relay in self.relays.values()]}

    def _read_memory_bytes(self, name: str) -> int:
        output = self.run_tool("stats", name)
        if not (match := re.search(r"^crpc_server_memory_bytes (\d+)$", output, re.MULTILINE)):
            raise ClusterError(f"the metrics of {name} lack server_memory_bytes: {output[:1000]}")
        return int(match[1])

    def _toggle_workload_flags(self) -> None:
        for flag in self._options & WORKLOAD_FLAGS:
            self.toggle_flag(flag)

    def _start_node(self, name: str, index: int, command: list[str], tolerance_ns: int | None) -> ApiNode:
        if "small_limits" not in self._options:
            command = [argument for argument in command if argument != "--small-limits"]
        command += ["--directory", str(self._record_directory), "--node-index", str(index), "--faults",
                    DATAGRAM_FAULTS, "--addresses", *(self._format_address(name, 0) for name in SERVER_FLAGS)]
        node = ApiNode(name, command, self._record_directory, self._processes, tolerance_ns)
        self.nodes[name] = node
        node.start_process()
        return node

    def _write_keys(self, keys: list[str]) -> None:
        path = self._key_path.with_suffix(".next")
        path.touch(0o600)
        path.write_text("".join(f"{key} chaos\n" for key in keys))
        path.replace(self._key_path)
