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

/// Each measurement has its own shard. A second copy would start on the connection to the previous process,
/// and wait for the repetition of its first chunks.
class RebuiltShard : public ShardFixture {
 public:
  std::int64_t measure_rebuild_ms(const FaultOptions& faults) {
    constexpr std::size_t kItemCount = 64;
    start_shard();
    for (std::size_t index = 0; index < kItemCount; ++index) append_item(std::string(256 << 10, 'x'));
    simulation.set_default_link({.faults = faults});
    const TimePoint start_time = simulation.get_time();
    get_node(2).restart();
    EXPECT_TRUE(simulation.run_until([this] { return get_state(2).items.size() == kItemCount; }, 60s));
    const Duration duration = simulation.get_time() - start_time;
    wait_until_healthy();
    EXPECT_EQ(simulation.get_statistics().link_drops, 0U);
    return duration / 1ms;
  }

 private:
  void TestBody() override {}
};

TEST(RebuildTest, JitterSlowsARebuildLittleMoreThanAConstantDelay) {
  const std::int64_t delayed_ms = RebuiltShard().measure_rebuild_ms({.delay = 1ms});
  ASSERT_LT(delayed_ms, 250);
  EXPECT_LT(RebuiltShard().measure_rebuild_ms({.jitter = 1ms}), 3 * delayed_ms);
}

}  // namespace
}  // namespace crpc::replication::test
