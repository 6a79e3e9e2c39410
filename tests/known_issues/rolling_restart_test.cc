// See journal/bugs/slow-backups-prolong-takeover.md.

#include <gtest/gtest-spi.h>

#include "unit/replication/service/replica_lag_fixture.h"

namespace crpc::replication::test {
namespace {

class KnownIssueRollingRestartTest : public ReplicaLagFixture {};

// The commands use 95% of a log thread, and each copy takes about 1 s.
TEST_F(KnownIssueRollingRestartTest, RollingRestartNearTheCapacityRefusesNoCall) {
  constexpr Duration kInterval = 1050us;
  apply_times.fill(1ms);
  start_shard();
  for (int count = 1; count <= 4; ++count)
    ASSERT_EQ(append_item("store" + std::string(1 << 20, 'x')), std::to_string(count));
  run_load(3s, kInterval);
  ASSERT_EQ(results->failure_count, 0);
  for (const std::size_t index : {2, 1, 0}) {
    get_node(index).set_ingress_rate(30e6);
    get_replica(index).start_drain();
    ASSERT_TRUE(run_load_until([&] { return get_replica(index).can_be_spared(); }, 20s, kInterval));
    get_node(index).restart();
    ASSERT_TRUE(run_load_until([&] { return cluster->is_healthy(); }, 30s, kInterval));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(results->failure_count, 0), "failure_count");
}

TEST_F(KnownIssueRollingRestartTest, DrainDuringARebuildEndsWithin20Seconds) {
  start_slow_rebuild();
  get_replica(0).start_drain();
  const TimePoint start_time = simulation.get_time();
  ASSERT_TRUE(run_load_until([&] { return !get_replica(0).get_status().is_serving; }, 30s));
  const std::int64_t drain_time_ms = (simulation.get_time() - start_time) / 1ms;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(drain_time_ms, 20'000), "drain_time_ms");
}

}  // namespace
}  // namespace crpc::replication::test
