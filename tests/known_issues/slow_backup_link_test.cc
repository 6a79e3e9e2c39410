// Open bugs of shards in which a backup is behind a slow link.

#include <gtest/gtest-spi.h>

#include "simulation/replication/limit_seed.h"
#include "unit/replication/service/replica_lag_fixture.h"

namespace crpc::replication::test {
namespace {

using KnownIssueSlowBackupLinkTest = ReplicaLagFixture;

TEST_F(KnownIssueSlowBackupLinkTest, ReplicaRejoinsOnALinkThatIsSlowerThanTheLog) {
  options.replica.max_log_bytes = 64 << 10;
  start_shard();
  ASSERT_EQ(append_item("store" + std::string(1 << 20, 'x')), "1");
  // The load is 20 Mbit/s.
  get_node(2).set_ingress_rate(10e6);
  get_node(2).restart();
  run_load(6s, 4ms, 10'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cluster->is_healthy()), "is_healthy");
  simulation.run_for(5s);
  EXPECT_TRUE(cluster->is_healthy()) << "it must rejoin without the load";
}

TEST(KnownIssueLimitSeedTest, HealthyShardWithASlowLinkSurvivesAKillWithinOneSecond) {
  const std::string violation = crpc::simulation::run_limit_seed(2001313).violation;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(violation, ""), "slow link: gap after a kill");
}

}  // namespace
}  // namespace crpc::replication::test
