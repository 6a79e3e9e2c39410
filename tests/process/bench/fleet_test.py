"""The fleet's scripts spread replicas evenly, and their audit finds planted faults."""

import gzip
import json
import tempfile
import unittest
from collections import Counter
from pathlib import Path

from layout import Layout
from merge_records import audit_balances
from records import FleetRecords

PHASES = [("creation", 0, 0, 1), ("work", 1, 2, 3)]


def audit_run(replica_states: list[tuple[int, int]], unknown_count: int = 0) -> list[str]:
    """Each replica has a command count and a digest. The one client has 10 updates, with the digest 77."""
    result = {"answered_updates": 10, "balance_digest": 77, "executions": {"unknown": unknown_count},
              "resolutions": {"executed": 0, "not_executed": 0}}
    machines: list[tuple[str, object]] = [("client", {"work": {"result": result}})]
    for count, digest in replica_states:
        statistics = {"applied_commands": count, "balance_digest": digest}
        machines.append(("server", {"shard 0": {"samples": [], "end": 4, "result": statistics}}))
    with tempfile.TemporaryDirectory() as directory:
        for index, (role, processes) in enumerate(machines):
            record = {"scenario": "replicated", "role": role, "index": index, "lateness": 0, "phases": PHASES,
                      "processes": processes}
            Path(directory, str(index)).write_bytes(gzip.compress(json.dumps(record).encode()))
        fleet = FleetRecords(list(Path(directory).iterdir()))
    return audit_balances(fleet, fleet.list_results(fleet.phases[1]))


class FleetTest(unittest.TestCase):
    def test_each_shard_spans_the_zones_and_each_server_has_equal_work(self) -> None:
        layout = Layout({"server": [f"host{index}" for index in range(12)]})
        shards = [layout.list_replicas(index) for index in range(24)]
        self.assertEqual(len({address for shard in shards for address in shard}), 3 * 24)
        indices = [[layout.find_host(address.split(":")[0])[1] for address in shard] for shard in shards]
        for shard in indices:
            self.assertEqual({layout.get_zone("server", index) for index in shard}, {0, 1, 2})
        for slot in range(3):
            self.assertEqual(Counter(shard[slot] for shard in indices), dict.fromkeys(range(12), 2))

    def test_audit_accepts_a_lagging_replica_and_an_unknown_call(self) -> None:
        self.assertEqual(audit_run([(10, 77), (10, 77), (9, 50)]), [])
        self.assertEqual(audit_run([(11, 80)] * 3, unknown_count=1), [])

    def test_audit_finds_lost_repeated_and_wrong_updates(self) -> None:
        for states in ([(9, 50)] * 3, [(11, 80)] * 3, [(10, 78)] * 3, [(10, 77), (10, 77), (10, 76)]):
            with self.subTest(states=states):
                self.assertEqual(len(audit_run(states)), 1)


if __name__ == "__main__":
    unittest.main()
