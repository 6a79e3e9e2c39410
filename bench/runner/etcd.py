"""Three etcd members in the runner's network namespace."""

import json
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from .configuration import format_flags
from .processes import BenchmarkError, Process, run_command

MEMBER_IPS = [f"127.3.0.{index + 1}" for index in range(3)]
CLIENT_PORT = 2379
PEER_PORT = 2380
# For data that must not wait for a disk.
MEMORY_DIRECTORY = "/dev/shm"
DEFAULT_ELECTION_TIMEOUT_MS = 1000
HEARTBEATS_PER_ELECTION_TIMEOUT = 10


@dataclass(frozen=True)
class EtcdCluster:
    directory: Path
    member_ips: Sequence[str]
    election_timeout_ms: int = DEFAULT_ELECTION_TIMEOUT_MS

    def format_addresses(self) -> str:
        return ",".join(f"{ip}:{CLIENT_PORT}" for ip in self.member_ips)

    def get_data_directory(self, index: int) -> Path:
        return self.directory / self.member_ips[index]

    def start_member(self, index: int, cpus: Sequence[int]) -> Process:
        ip = self.member_ips[index]
        client_url, peer_url = f"http://{ip}:{CLIENT_PORT}", f"http://{ip}:{PEER_PORT}"
        flags = format_flags(
            {
                "name": ip,
                "data_dir": str(self.get_data_directory(index)),
                "listen_client_urls": client_url,
                "advertise_client_urls": client_url,
                "listen_peer_urls": peer_url,
                "initial_advertise_peer_urls": peer_url,
                "initial_cluster": ",".join(f"{ip}=http://{ip}:{PEER_PORT}" for ip in self.member_ips),
                "election_timeout": self.election_timeout_ms,
                "heartbeat_interval": self.election_timeout_ms // HEARTBEATS_PER_ELECTION_TIMEOUT,
            }
        )
        return Process(["etcd", *flags], cpus)

    def start_members(self, processes: ExitStack, cpu_sets: Sequence[Sequence[int]]) -> list[Process]:
        """Returns once the members serve. They end with `processes`."""
        members = [processes.enter_context(self.start_member(*item)) for item in enumerate(cpu_sets)]
        for member in members:
            member.wait_for_output("ready to serve client requests")
        return members

    def _run_etcdctl(self, arguments: str) -> str:
        return run_command(f"etcdctl --endpoints {self.format_addresses()} --write-out json {arguments}")

    def move_leader(self, index: int) -> None:
        member = json.loads(self._run_etcdctl("endpoint status"))[index]
        self._run_etcdctl(f"move-leader {member['Status']['header']['member_id']:x}")

    def find_leader_index(self) -> int:
        for member in json.loads(self._run_etcdctl("endpoint status")):
            if member["Status"].get("leader") == member["Status"]["header"]["member_id"]:
                return self.member_ips.index(member["Endpoint"].rpartition(":")[0])
        raise BenchmarkError(f"no etcd member of {self.format_addresses()} is the leader")


@contextmanager
def run_etcd(directory: Path, cpus: Sequence[int]) -> Iterator[str]:
    """Yields the store's location, once the members serve."""
    cluster = EtcdCluster(directory, MEMBER_IPS)
    with ExitStack() as processes:
        cluster.start_members(processes, [cpus] * len(MEMBER_IPS))
        yield f"etcd:{cluster.format_addresses()}"
