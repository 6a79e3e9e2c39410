"""Runs the processes of one machine, and records their output and the machine's use of its resources."""

import gzip
import json
import re
import signal
import subprocess
import threading
import time
import urllib.request
from pathlib import Path
from typing import Any, NamedTuple

SAMPLE_SECONDS = 0.25
MAX_LOG_LINES = 40
# An interrupted load waits for its outstanding calls, and for their resolutions.
EXIT_TIMEOUT_SECONDS = 8
KEPT_METRIC = re.compile(r"^crpc_(\w+_(?:sum|count|total)|server_calls_total{.*}) ([1-9].*|0\..*)$", re.M)


class MachineSample(NamedTuple):
    """All members are cumulative. Ticks are hundredths of a second, summed over the CPUs."""

    seconds: float
    idle_ticks: int
    disk_wait_ticks: int
    stolen_ticks: int
    user_ticks: int  # Of the processes under test, as is system_ticks.
    system_ticks: int
    recorder_ticks: int
    received_packets: int
    sent_packets: int


class ServerSample(NamedTuple):
    seconds: float
    handler_runs: int
    role: str
    is_ready: bool
    epoch: int


class Process:
    def __init__(self, command: list[str], start_time: float) -> None:
        self.start_time = start_time
        self.record: dict[str, Any] = {"start": self.get_seconds(), "samples": [], "log": [], "result": None}
        self.cpu_ticks = (0, 0)
        self.prints_statistics = "--key-file" in command  # Only crpc-ledger handles SIGUSR1.
        self.is_listening = False
        self.child = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        self.reader = threading.Thread(target=self.read_output)
        self.reader.start()

    def get_seconds(self) -> float:
        return round(time.time() - self.start_time, 3)

    def read_output(self) -> None:
        assert self.child.stdout is not None
        for line in self.child.stdout:
            if line.startswith("{") and line.endswith("}\n"):
                self.add_result(json.loads(line))
            elif len(self.record["log"]) < MAX_LOG_LINES:
                self.record["log"].append((self.get_seconds(), line.strip()[:300]))
            self.is_listening |= self.prints_statistics and line.startswith("listening on")
        self.record.update(exit_code=self.child.wait(), end=self.get_seconds())

    def add_result(self, result: dict[str, Any]) -> None:
        self.record["result"] = result
        if "handler_runs" in result:
            self.record["samples"].append(ServerSample(
                self.get_seconds(), result["handler_runs"], result.get("role", ""), result.get("ready", True),
                result.get("epoch", 0)))
        if "start_ns" in result:
            result["start"] = round(result["start_ns"] / 1e9 - time.monotonic() + self.get_seconds(), 3)
            # The longest call of each server, in milliseconds. Whole entries would fill the record.
            result["servers"] = [round(min(server["max_us"] / 1000, 1e6)) for server in result["servers"]]

    def request_sample(self) -> None:
        if "exit_code" in self.record:
            return
        try:
            fields = Path(f"/proc/{self.child.pid}/stat").read_text().rpartition(")")[2].split()
        except (FileNotFoundError, ProcessLookupError):
            return
        self.cpu_ticks = (int(fields[11]), int(fields[12]))
        if self.is_listening:
            self.child.send_signal(signal.SIGUSR1)

    def stop(self, signal_number: int, timeout_seconds: float) -> None:
        self.is_listening = False
        self.child.send_signal(signal_number)
        self.reader.join(timeout_seconds)
        self.child.kill()
        self.reader.join()


class Machine:
    """All times are seconds after the Unix time `start_time`, which the machines of a run share."""

    def __init__(self, start_time: float, interface: str) -> None:
        self.start_time = start_time
        self.interface_path = Path("/sys/class/net") / interface / "statistics"
        self.processes: dict[str, Process] = {}
        self.samples = [self.take_sample()]
        self.metrics: dict[str, dict[str, dict[str, float]]] = {}
        self.is_stopped = threading.Event()
        self.sampler = threading.Thread(target=self.take_samples, daemon=True)
        self.sampler.start()

    def sleep_until(self, seconds: float) -> None:
        time.sleep(max(0, self.start_time + seconds - time.time()))

    def start_process(self, name: str, *command: object) -> Process:
        self.processes[name] = Process(list(map(str, command)), self.start_time)
        return self.processes[name]

    def wait_for_process(self, process: Process, deadline: float) -> None:
        """Interrupts `process` at `deadline`."""
        process.reader.join(max(0, self.start_time + deadline - time.time()))
        process.stop(signal.SIGINT, EXIT_TIMEOUT_SECONDS)

    def scrape_metrics(self, label: str, address: str) -> None:
        """Keeps the counters and the histograms' totals. A process that does not answer has no entry."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            text = opener.open(f"http://{address}/metrics", timeout=1).read().decode()
        except OSError:
            return
        self.metrics.setdefault(label, {})[address] = {
            name: round(float(value), 3) for name, value in KEPT_METRIC.findall(text)}

    def take_sample(self) -> MachineSample:
        ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
        processes = list(self.processes.values())
        for process in processes:
            process.request_sample()
        return MachineSample(
            round(time.time() - self.start_time, 3), ticks[3], ticks[4], ticks[7],
            sum(process.cpu_ticks[0] for process in processes),
            sum(process.cpu_ticks[1] for process in processes), round(100 * time.process_time()),
            int((self.interface_path / "rx_packets").read_text()),
            int((self.interface_path / "tx_packets").read_text()))

    def take_samples(self) -> None:
        self.sleep_until(0)
        while not self.is_stopped.is_set():
            self.samples.append(self.take_sample())
            self.is_stopped.wait(SAMPLE_SECONDS - (time.time() - self.start_time) % SAMPLE_SECONDS)

    def write_record(self, path: Path, description: dict[str, Any]) -> None:
        """Kills the remaining processes first."""
        self.is_stopped.set()
        for process in self.processes.values():
            process.stop(signal.SIGKILL, 0)
        record = {**description, "samples": self.samples, "metrics": self.metrics,
                  "processes": {name: process.record for name, process in self.processes.items()}}
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(gzip.compress(json.dumps(record, separators=(",", ":")).encode()))
