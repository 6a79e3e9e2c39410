// See "Open" in journal/bugs/slow-backups-prolong-takeover.md.

#include <gtest/gtest-spi.h>

#include "unit/replication/service/replica_lag_fixture.h"

namespace crpc::replication::test {
namespace {

class KnownIssueReplicaLagTest : public ReplicaLagFixture {};

TEST_F(KnownIssueReplicaLagTest, ShardStaysHealthyDuringLongCommands) {
  apply_times.fill(100ms);
  start_shard();
  int unhealthy_count = 0;
  for (int count = 0; count < 20; ++count) {
    start_call(session, kAppendMethod, "x");
    for (Duration time{}; time < 200ms; time += 10ms) {
      simulation.run_for(10ms);
      unhealthy_count += cluster->is_healthy() ? 0 : 1;
    }
  }
  ASSERT_EQ(count_commands(0), 20);
  RecordProperty("unhealthy_count", unhealthy_count);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unhealthy_count, 0), "unhealthy_count");
}

TEST_F(KnownIssueReplicaLagTest, SlowerBackupsKeepUpWithLongCommands) {
  apply_times = {100ms, 150ms, 150ms};
  start_shard();
  std::uint64_t max_unapplied_count = 0;
  for (int count = 0; count < 160; ++count) {
    run_load(125ms, 125ms);
    const std::uint64_t applied_count = std::max(count_commands(1), count_commands(2));
    max_unapplied_count =
        std::max(max_unapplied_count, count_commands(0) - std::min(count_commands(0), applied_count));
  }
  ASSERT_GT(count_commands(0), 120);
  // Without the throttle, the backlog would have 28 commands.
  ASSERT_LT(max_unapplied_count, 14);
  RecordProperty("max_unapplied_count", static_cast<int>(max_unapplied_count));
  // Equal replicas are up to two commands apart.
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(max_unapplied_count, 3), "max_unapplied_count");
}

TEST_F(KnownIssueReplicaLagTest, RebuildBesideFarSlowerBackupsEndsWithin30Seconds) {
  constexpr Duration kInterval = 1250us;
  apply_times = {1ms, 10ms, 10ms};
  start_shard();
  for (int count = 1; count <= 4; ++count)
    ASSERT_EQ(append_item("store" + std::string(1 << 20, 'x')), std::to_string(count));
  get_node(2).set_ingress_rate(30e6);
  get_node(2).restart();
  run_load(2s, kInterval);
  ASSERT_GT(get_replica(2).get_statistics().snapshot_bytes_read, 4 << 20);
  for (Duration time = 2s; time < 30s && !cluster->is_healthy(); time += 100ms) run_load(100ms, kInterval);
  ASSERT_LT(get_longest_gap_ms(), 300);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cluster->is_healthy()), "is_healthy");
}

}  // namespace
}  // namespace crpc::replication::test
