"""Hosts in network namespaces, with the calling process's namespace as their router."""

import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from itertools import count
from pathlib import Path
from threading import Lock

TABLE_INDEXES = count()


def run_shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


@contextmanager
def drop_packets(match: str, hook: str = "forward") -> Iterator[None]:
    table = f"ip fault{next(TABLE_INDEXES)}"
    run_shell(f"nft 'table {table} {{ chain rules {{ type filter hook {hook} priority 0; "
              f"{match} drop; }}; }}'")
    yield
    run_shell(f"nft delete table {table}")


def create_router(translated_addresses: list[str]) -> None:
    run_shell(f"""mount -t tmpfs tmpfs /run
        ip link set lo up
        echo 1 > /proc/sys/net/ipv4/ip_forward
        nft 'table ip nat {{ chain rules {{ type nat hook postrouting priority 100;
             ip saddr {{ {", ".join(translated_addresses)} }} masquerade fully-random; }}; }}'""")


@dataclass
class ProcessRecord:
    name: str
    start_time: int
    stop_time: int = 0
    is_killed: bool = False
    pauses: list[tuple[int, int]] = field(default_factory=list)


class Host:
    """A namespace that runs one process at a time. `build_command` receives the process index."""

    process: subprocess.Popen[bytes]

    def __init__(self, name: str, index: int, build_command: Callable[[int], str], directory: Path,
                 process_records: list[ProcessRecord]) -> None:
        self.name = name
        self.address = f"10.9.{index}.2"
        self.lock = Lock()
        self._build_command = build_command
        self._directory = directory
        self._process_records = process_records
        run_shell(f"""ip netns add {name}
            ip link add {name} mtu 9000 type veth peer name eth0 mtu 9000 netns {name}
            ip address add 10.9.{index}.1/24 dev {name}
            ip link set {name} up
            ip -n {name} address add {self.address}/24 dev eth0
            ip -n {name} link set lo up
            ip -n {name} link set eth0 up
            ip -n {name} route add default via 10.9.{index}.1""")

    def set_path_mtu(self, mtu: int) -> None:
        run_shell(f"ip route replace {self.address} dev {self.name} mtu lock {mtu}")

    def start_process(self) -> None:
        self._record = ProcessRecord(self.name, time.monotonic_ns())
        self._process_records.append(self._record)
        index = self._process_records.index(self._record)
        self.log_path = self._directory / f"{index}-{self.name}.log"
        command = ["ip", "netns", "exec", self.name, *self._build_command(index).split()]
        with self.log_path.open("w") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def stop_process(self, number: signal.Signals) -> None:
        self._record.stop_time = time.monotonic_ns()
        self._record.is_killed = number == signal.SIGKILL
        self.process.send_signal(number)
        if self.process.wait(40) != (-number if self._record.is_killed else 0):
            raise RuntimeError(f"exit code {self.process.returncode} after {number.name}: {self.log_path}")

    def pause_process(self, seconds: float) -> None:
        start_time = time.monotonic_ns()
        self.process.send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        self.process.send_signal(signal.SIGCONT)
        self._record.pauses.append((start_time, time.monotonic_ns()))
