#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {
namespace {

class BackupLinkTest : public ShardFixture {};

TEST_F(BackupLinkTest, AShardWhoseBackupsCannotReachEachOtherIsNotHealthy) {
  start_shard();
  simulation.partition_one_way(get_node(1), get_node(2));
  simulation.run_for(7s);
  EXPECT_FALSE(get_replica(0).get_status().is_healthy);
  EXPECT_EQ(get_replica(0).get_statistics().is_healthy, 0);
  EXPECT_THAT(log_text, HasSubstr("cannot reach each other"));
  EXPECT_EQ(append_item("a"), "1");
  simulation.heal_partitions();
  wait_until_healthy();
}

TEST_F(BackupLinkTest, AShardIsHealthyAsSoonAsAPausedBackupHasReturned) {
  start_shard();
  get_node(2).pause();
  simulation.run_for(7s);
  get_node(2).resume();
  for (int count = 0; count < 30; ++count) {
    simulation.run_for(100ms);
    EXPECT_TRUE(get_replica(0).get_status().is_healthy) << count;
  }
}

}  // namespace
}  // namespace crpc::replication::test
