"""What one trial runs: the program, its flags and the network conditions."""

from collections.abc import Mapping
from dataclasses import dataclass, replace
from enum import Enum

from .builds import LEDGER_PROGRAM, Build
from .network import Bottleneck, Link
from .report import MIN_PUBLISHED_SECONDS
from .slo import Slo

FlagValue = str | float | bool | None
# Keys are flag names with "_" for "-". True gives a flag without a value; None and False omit the flag.
Flags = Mapping[str, FlagValue]


class Program(Enum):
    CRPC = LEDGER_PROGRAM
    ECHO = "bench-udp-echo"
    TCP = "bench-tcp-ledger"
    GRPC = "bench-grpc-ledger"
    REDIS = "bench-redis-ledger"
    ETCD = "bench-etcd-ledger"


@dataclass(frozen=True)
class Configuration:
    load_flags: Flags
    program: Program = Program.CRPC
    # None selects the build of the command line.
    build: Build | None = None
    # The default fits the L2 cache, so that a closed loop measures the RPC path instead of the handler.
    account_count: int = 10_000
    server_count: int = 1
    server_threads: int = 1
    # If above 1, clients see one server under this many addresses, each with its own connection.
    alias_count: int = 1
    # The server is the primary of a shard, and `server_threads` includes its log thread.
    is_replicated: bool = False
    # Enough for a backup that never takes over. The backups do not busy-poll.
    backup_threads: int = 2
    # If set, a backup's threads share this many CPUs. See Trial.exchange_cpus.
    backup_cpu_count: int | None = None
    # Replaces `one_way_delay_us` for the backups, and so lengthens the round trip between replicas.
    backup_delay_us: float | None = None
    has_disks: bool = False
    # The store is etcd, whose TCP packets are dropped with the probability `loss`.
    uses_etcd: bool = False
    # For a Cluster. None is etcd's default.
    etcd_election_timeout_ms: int | None = None
    # The zone that fails is that of etcd's leader, and not that of a follower.
    kills_etcd_leader: bool = False
    max_client_threads: int = 6
    # The endpoints of a client thread share one socket, if the build's generator supports that.
    shares_sockets: bool = False
    # A second load process that runs at the same time. Its metrics get the prefix "neighbor_".
    neighbor: "Configuration | None" = None
    neighbor_has_server: bool = False
    # If set, the neighbor runs only from this second of the measured interval, for this many seconds.
    neighbor_interval: tuple[float, float] | None = None
    busy_poll: bool = True
    # The clients busy-poll even if the server does not.
    clients_busy_poll: bool = False
    # None follows the command line for crpc, and is plaintext for the peers.
    is_encrypted: bool | None = None
    seconds: float = MIN_PUBLISHED_SECONDS
    # Also applies with --seconds.
    minimum_seconds: float = 0
    warmup_seconds: float = 0.3
    # From the end of the load until the server's retained memory is read.
    idle_seconds: float = 0
    slo: Slo = Slo()

    loss: float = 0
    loss_burst_length: float | None = None
    loss_period_us: float | None = None
    one_way_delay_us: float | None = None
    other_faults: str = ""
    # Turns offload off and drops in nftables, for crpc too.
    uses_wire_packets: bool = False
    bottleneck: Bottleneck | None = None
    tcp_rto_min_ms: int = Link.tcp_rto_min_ms
    tcp_congestion_control: str = Link.tcp_congestion_control
    tcp_chunk_bytes: int | None = None

    def with_flags(self, **flags: FlagValue) -> "Configuration":
        return replace(self, load_flags={**self.load_flags, **flags})

    def with_rate(self, rate: float) -> "Configuration":
        return self.with_flags(rate=round(rate), depth=None)

    def count_client_threads(self) -> int:
        return min(self.max_client_threads, int(self.load_flags["endpoints"] or 1))

    def uses_fault_injection(self) -> bool:
        return self.program is Program.CRPC and not self.uses_wire_packets

    def get_link(self) -> Link:
        return Link(
            0 if self.uses_fault_injection() else self.loss,
            not self.uses_wire_packets,
            self.bottleneck,
            self.tcp_rto_min_ms,
            self.tcp_congestion_control,
        )

    def format_faults(self) -> str | None:
        faults = {
            "loss": self.loss if self.uses_fault_injection() else 0,
            "burst": self.loss_burst_length,
            "loss-period-us": self.loss_period_us,
            "delay-us": self.one_way_delay_us,
        }
        items = [f"{name}={value:g}" for name, value in faults.items() if value]
        return ",".join(filter(None, [*items, self.other_faults])) or None


def format_flags(flags: Flags) -> list[str]:
    arguments = []
    for name, value in flags.items():
        if value is not None and value is not False:
            arguments.append("--" + name.replace("_", "-"))
            if value is not True:
                arguments.append(str(value))
    return arguments
