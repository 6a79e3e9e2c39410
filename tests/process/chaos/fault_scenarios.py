"""The scenarios of tests/process/chaos/run. README.md describes them."""

import itertools
from collections.abc import Iterable
from dataclasses import dataclass

import api_cluster
import ledger_cluster
import shard_cluster
from api_cluster import ApiCluster
from cluster import Cluster
from faults import PARTITION_DIRECTIONS
from ledger_cluster import LedgerCluster
from shard_cluster import ETCD_MEMBERS, REPLICAS, ShardCluster


@dataclass
class Scenario:
    """The strings are lists of words. The counts are those of chaos-checker."""
    cluster_class: type[Cluster]
    combinations: list[tuple[str, str]]
    options: str
    allowed_statuses: str
    required_counts: str  # A run in which one of them is zero did not exercise a check, and fails.
    forbidden_counts: str = ""
    concurrency: int = 3

    def needs_old_release(self) -> bool:
        return bool({"mixed", "upgrade"} & set(self.options.split()))


def combine(actions: str, targets: Iterable[str]) -> list[tuple[str, str]]:
    return list(itertools.product(actions.split(), targets))


PARTITIONS = " ".join(PARTITION_DIRECTIONS)
OVERLOAD_STATUSES = ("timeout cancelled closed queue_full server_overloaded unavailable response_too_large "
                     "outcome_unknown stream_broken")
FAULT_STATUSES = f"{OVERLOAD_STATUSES} session_reset server_restarted server_draining"
ROUTING_STATUSES = f"{FAULT_STATUSES} wrong_service"
DRAIN_STATUSES = "server_draining unavailable server_restarted stream_broken"
NO_UNKNOWN = "outcomes_unknown stream_messages_unknown"

LEDGER_NODES = [*ledger_cluster.CLIENT_FLAGS, *ledger_cluster.SERVER_FLAGS]
LEDGER_FAULTS = (combine("pause kill terminate", LEDGER_NODES)
                 + combine(PARTITIONS, ledger_cluster.SERVER_FLAGS))
LEDGER_COUNTS = """
    status_timeout status_server_restarted outcomes_unknown outcomes_not_executed resolved_executed
    resolved_not_executed deadlines_reached retransmitted_requests late_copies partition_drops reset_datagrams
    pending_frames fragmented_responses slot_limit_reached credit_limit_reached bulk_calls_ok clients_killed
    copies_after_cancel updates_verified"""

SHARD_FAULTS = (combine(f"pause kill terminate {PARTITIONS}", REPLICAS)
                + combine("pause terminate", shard_cluster.CLIENT_FLAGS))
DISK_SHARD_FAULTS = (SHARD_FAULTS + combine("kill kill empty_disk old_disk", REPLICAS)
                     + combine("pause kill", ETCD_MEMBERS))
# A takeover has no status of its own: a caller sees only the consequences of the delay.
SHARD_STATUSES = "timeout unavailable queue_full server_overloaded"
UNAUDITED_SHARD_COUNTS = "takeovers outcomes_unknown resolved_executed updates_verified bulk_calls_ok"
TAP_COUNTS = "audited_datagrams replica_audited_datagrams"
SHARD_COUNTS = f"{UNAUDITED_SHARD_COUNTS} {TAP_COUNTS} slot_limit_reached"
# The second restart of a replica rebuilds or replays what the current release has written.
SHARD_UPGRADE = 2 * combine("terminate", REPLICAS) + combine("terminate", ["closed-loop"])
UPGRADE_COUNTS = "upgrades takeovers updates_verified bulk_calls_ok"

SERVERS = api_cluster.SERVER_FLAGS
FIRST_SERVERS = ["first0", "first1"]
PATH_FAULTS = combine("change_mtu rebind", SERVERS)
OUTAGES = combine(f"pause {PARTITIONS}", SERVERS) + combine("pause", api_cluster.CLIENT_FLAGS)
ROUTING_FAULTS = combine("promote reverse", FIRST_SERVERS) + combine("exchange", SERVERS)
API_FAULTS = (OUTAGES + PATH_FAULTS + ROUTING_FAULTS + combine("kill terminate stall hang", SERVERS)
              + combine("kill interrupt", api_cluster.CLIENT_FLAGS))
ROTATION = combine("rotate_key", ["first0"])
API_COUNTS = "stream_messages_confirmed primary_calls_ok requested_handler_aborted requested_handler_error"
ABANDON_COUNTS = f"{API_COUNTS} deadlines_reached resolved_executed"
BACKLOG_COUNTS = "deadlines_reached resolved_executed untracked_unknown status_queue_full"

SCENARIOS = {
    "ledger": Scenario(LedgerCluster, LEDGER_FAULTS, "", FAULT_STATUSES, LEDGER_COUNTS, concurrency=2),
    "mixed": Scenario(LedgerCluster, LEDGER_FAULTS, "mixed", FAULT_STATUSES, LEDGER_COUNTS, concurrency=2),
    "upgrade": Scenario(LedgerCluster, combine("terminate", LEDGER_NODES), "upgrade",
                        "server_draining unavailable queue_full", "updates_verified",
                        NO_UNKNOWN, concurrency=1),
    "shards": Scenario(ShardCluster, SHARD_FAULTS, "", SHARD_STATUSES, SHARD_COUNTS, "resolved_unknown"),
    "shards-offload": Scenario(ShardCluster, SHARD_FAULTS, "offload", SHARD_STATUSES, UNAUDITED_SHARD_COUNTS,
                               "resolved_unknown"),
    "shards-on-disk": Scenario(ShardCluster, DISK_SHARD_FAULTS, "disks etcd", SHARD_STATUSES, SHARD_COUNTS,
                               "resolved_unknown", concurrency=4),
    "shard-restarts": Scenario(ShardCluster, 3 * combine("terminate", REPLICAS), "unordered long_timeouts",
                               "", f"takeovers updates_verified {TAP_COUNTS}", "outcomes_unknown",
                               concurrency=6),
    "shard-upgrade": Scenario(ShardCluster, SHARD_UPGRADE, "upgrade long_timeouts", "", UPGRADE_COUNTS,
                              "outcomes_unknown", concurrency=2),
    "shard-upgrade-on-disk": Scenario(ShardCluster, SHARD_UPGRADE, "upgrade long_timeouts disks etcd", "",
                                      UPGRADE_COUNTS, "outcomes_unknown", concurrency=2),
    "shard-cold-upgrade": Scenario(ShardCluster, 2 * combine("kill_shard", shard_cluster.OLD_NODES),
                                   "upgrade disks", SHARD_STATUSES, UPGRADE_COUNTS, "resolved_unknown",
                                   concurrency=1),
    "shards-mixed": Scenario(ShardCluster, SHARD_FAULTS, "mixed", SHARD_STATUSES,
                             f"{UPGRADE_COUNTS} outcomes_unknown resolved_executed", "resolved_unknown"),
    "api": Scenario(ApiCluster, API_FAULTS, "abandons_calls small_limits", ROUTING_STATUSES,
                    f"{ABANDON_COUNTS} partition_drops late_copies"),
    "long-timeouts": Scenario(ApiCluster, API_FAULTS, "", ROUTING_STATUSES, f"{API_COUNTS} outcomes_unknown"),
    "routing": Scenario(ApiCluster, 3 * ROUTING_FAULTS + combine("partition kill", SERVERS), "abandons_calls",
                        ROUTING_STATUSES, f"{ABANDON_COUNTS} status_wrong_service requested_redirected"),
    "overload": Scenario(ApiCluster, combine("stall", SERVERS), "abandons_calls overloads small_limits",
                         OVERLOAD_STATUSES, f"{ABANDON_COUNTS} status_queue_full", "resolved_unknown"),
    "overload-faults": Scenario(ApiCluster, API_FAULTS, "abandons_calls overloads small_limits",
                                ROUTING_STATUSES, f"{ABANDON_COUNTS} status_queue_full"),
    "backlog": Scenario(ApiCluster, API_FAULTS, "abandons_calls backlog small_limits", ROUTING_STATUSES,
                        BACKLOG_COUNTS),
    "expiry": Scenario(ApiCluster, 6 * combine("pause_until_expiry", FIRST_SERVERS), "abandons_calls backlog",
                       FAULT_STATUSES, f"{BACKLOG_COUNTS} expired_bytes", concurrency=1),
    "hang": Scenario(ApiCluster, combine("hang_until_recovery", FIRST_SERVERS),
                     "abandons_calls must_recover_while_hung inline_only", FAULT_STATUSES, ABANDON_COUNTS,
                     concurrency=1),
    "hang-tasks": Scenario(ApiCluster, combine("hang_until_recovery", FIRST_SERVERS),
                           "abandons_calls must_recover_while_hung short_give_up", FAULT_STATUSES,
                           f"{ABANDON_COUNTS} status_cancelled", concurrency=1),
    "network": Scenario(ApiCluster, PATH_FAULTS + combine("stall", SERVERS), "", "",
                        f"{API_COUNTS} mtu_drops"),
    "rotation": Scenario(ApiCluster, ROTATION, "", "", API_COUNTS, concurrency=1),
    "rotation-faults": Scenario(ApiCluster, 2 * ROTATION + OUTAGES + PATH_FAULTS, "abandons_calls",
                                f"{FAULT_STATUSES} authentication_failed", ABANDON_COUNTS, "stuck_reports"),
    "overload-drain": Scenario(ApiCluster, combine("terminate", SERVERS), "overloads",
                               f"{DRAIN_STATUSES} queue_full server_overloaded timeout",
                               f"{API_COUNTS} status_queue_full", "resolved_unknown", concurrency=1),
    "drain": Scenario(ApiCluster, combine("terminate", SERVERS), "", DRAIN_STATUSES,
                      f"{API_COUNTS} status_server_draining", NO_UNKNOWN, concurrency=1),
}
