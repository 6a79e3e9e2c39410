"""A Redis primary and two replicas in memory, with a Sentinel beside each."""

from collections.abc import Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from .processes import Process, run_command

REDIS_PORT = 6379
# These two are also in bench/peers/redis_ledger.cc.
SENTINEL_PORT = 26379
PRIMARY_NAME = "ledger"
SENTINEL_QUORUM = 2
# After a split vote, Sentinel tries again after twice this time. The default is 3 minutes.
FAILOVER_TIMEOUT_MS = 2000


@dataclass(frozen=True)
class RedisCluster:
    directory: Path
    # The first is the primary's.
    member_ips: Sequence[str]
    down_after_ms: int

    def format_addresses(self) -> str:
        return ",".join(f"{ip}:{REDIS_PORT}" for ip in self.member_ips)

    def start_members(self, processes: ExitStack, cpu_sets: Sequence[Sequence[int]]) -> list[list[Process]]:
        """Returns the server and the Sentinel of each member, once they serve. They end with `processes`."""
        members = []
        for index, cpus in enumerate(cpu_sets):
            server = processes.enter_context(self._start_server(index, cpus))
            server.wait_for_output("sync: Finished with success" if index else "Ready to accept connections")
            members.append([server])
        for index, cpus in enumerate(cpu_sets):
            members[index].append(processes.enter_context(self._start_sentinel(index, cpus)))
        for _, sentinel in members:
            sentinel.wait_for_output("+monitor")
        return members

    def find_primary_index(self) -> int:
        sentinel = f"redis-cli -h {self.member_ips[0]} -p {SENTINEL_PORT}"
        address = run_command(f"{sentinel} SENTINEL GET-MASTER-ADDR-BY-NAME {PRIMARY_NAME}")
        return self.member_ips.index(address.split()[0])

    def _start_server(self, index: int, cpus: Sequence[int]) -> Process:
        ip = self.member_ips[index]
        lines = [
            f"bind {ip}",
            f"port {REDIS_PORT}",
            f"replica-announce-ip {ip}",
            'save ""',
            "repl-diskless-sync-delay 0",
            "repl-backlog-size 64mb",
            "client-output-buffer-limit replica 0 0 0",
        ]
        if index:
            lines.append(f"replicaof {self.member_ips[0]} {REDIS_PORT}")
        return self._start_process(f"server-{index}", lines, [], cpus)

    def _start_sentinel(self, index: int, cpus: Sequence[int]) -> Process:
        """The configuration names all members, which spares the seconds of their discovery."""
        ips = self.member_ips
        lines = [
            f"bind {ips[index]}",
            f"port {SENTINEL_PORT}",
            f"sentinel announce-ip {ips[index]}",
            f"sentinel myid {index:040x}",
            f"sentinel monitor {PRIMARY_NAME} {ips[0]} {REDIS_PORT} {SENTINEL_QUORUM}",
            f"sentinel down-after-milliseconds {PRIMARY_NAME} {self.down_after_ms}",
            f"sentinel failover-timeout {PRIMARY_NAME} {FAILOVER_TIMEOUT_MS}",
            *(f"sentinel known-replica {PRIMARY_NAME} {ip} {REDIS_PORT}" for ip in ips[1:]),
            *(
                f"sentinel known-sentinel {PRIMARY_NAME} {ip} {SENTINEL_PORT} {other_index:040x}"
                for other_index, ip in enumerate(ips)
                if other_index != index
            ),
        ]
        return self._start_process(f"sentinel-{index}", lines, ["--sentinel"], cpus)

    def _start_process(self, name: str, lines: list[str], flags: list[str], cpus: Sequence[int]) -> Process:
        directory = self.directory / name
        directory.mkdir()
        path = directory / "redis.conf"
        path.write_text("\n".join([f'dir "{directory}"', *lines, ""]))
        return Process(["redis-server", str(path), *flags], cpus)
