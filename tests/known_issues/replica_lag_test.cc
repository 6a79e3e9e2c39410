// Open bugs of shards in which a replica is slow or hangs, or a snapshot fails.

#include <gtest/gtest-spi.h>

#include "crpc/replication/http_options.h"
#include "unit/replication/service/replica_lag_fixture.h"

namespace crpc::replication::test {
namespace {

using KnownIssueReplicaLagTest = ReplicaLagFixture;

// See journal/bugs/slow-backups-prolong-takeover.md.
TEST_F(KnownIssueReplicaLagTest, TakeoverByASlowerBackupIsShort) {
  primary_apply_time = 1ms;
  backup_apply_time = 2ms;
  start_shard();
  run_load(4s, 1250us);
  ASSERT_LT(get_longest_gap_ms(), 100);
  ASSERT_TRUE(cluster->is_healthy());
  get_node(0).crash();
  run_load(4s, 10ms);
  ASSERT_LT(*gap, 100ms);  // The new primary serves.
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(get_longest_gap_ms(), 300), "get_longest_gap_ms");
}

// See journal/bugs/slow-backups-prolong-takeover.md.
TEST_F(KnownIssueReplicaLagTest, HandoverAfterARebuildAtHighLoadIsShort) {
  primary_apply_time = backup_apply_time = 1ms;
  start_shard();
  for (int count = 1; count <= 16; ++count)
    ASSERT_EQ(append_item("store" + std::string(1 << 20, 'x')), std::to_string(count));
  // The copy takes over 4 s, during which its source and its recipient apply nothing.
  get_node(2).set_ingress_rate(30e6);
  get_node(2).restart();
  run_load(1s, 1250us);
  for (int count = 0; count < 200 && !cluster->is_healthy(); ++count) run_load(100ms, 1250us);
  ASSERT_TRUE(cluster->is_healthy());
  ASSERT_GT(get_replica(2).get_statistics().snapshot_bytes_read, 16 << 20);
  ASSERT_LT(get_longest_gap_ms(), 100);
  get_replica(0).start_drain();
  for (int count = 0; count < 200 && get_replica(0).get_status().is_serving; ++count) run_load(100ms, 1250us);
  ASSERT_FALSE(get_replica(0).get_status().is_serving);
  run_load(6s, 1250us);
  ASSERT_LT(*gap, 100ms);  // The new primary serves.
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(get_longest_gap_ms(), 300), "get_longest_gap_ms");
}

// See journal/bugs/hung-log-thread-reported-ready.md.
TEST_F(KnownIssueReplicaLagTest, ReplicaWhoseLogThreadHangsIsNotReady) {
  primary_apply_time = 1h;
  start_shard();
  start_call(session, kAppendMethod, "x");
  simulation.run_for(30s);
  ASSERT_NE(wait_for_primary(0), kReplicaCount);
  const std::string readiness_error = make_http_options("", get_replica(0)).check_readiness();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(readiness_error, ""), "readiness_error");
}

}  // namespace
}  // namespace crpc::replication::test
