// The detection of a replica whose results differ, when clocks are wrong or a replica is down.

#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {
namespace {

class ChecksumComparisonTest : public ShardFixture {
 protected:
  /// The replicas are never at the same index meanwhile.
  void run_load(Duration duration) {
    for (Duration time{}; time < duration; time += 500us) {
      start_call(session, kAppendMethod, "a");
      simulation.run_for(500us);
    }
  }
  bool has_failed(std::size_t index) { return get_replica(index).get_status().role == ReplicaRole::kFailed; }
};

TEST_F(ChecksumComparisonTest, WorksWhileTheLogsTimeIsAheadOfTheClocks) {
  simulation.set_default_link({.latency = 2ms});
  start_shard();
  get_machine(0).set_wall_clock_offset(1h);
  append_item("a");
  get_machine(0).set_wall_clock_offset(0s);
  run_load(100ms);
  get_state(2).items.emplace_back("corruption");
  run_load(1200ms);
  EXPECT_EQ(std::tuple(has_failed(0), has_failed(1), has_failed(2)), std::tuple(false, false, true));
}

TEST_F(ChecksumComparisonTest, ABackupThatDiffersFromThePrimaryStopsWhileTheThirdReplicaIsDown) {
  start_shard();
  get_node(1).crash();
  run_load(3500ms);
  ASSERT_FALSE(has_failed(2));
  get_state(2).items.emplace_back("corruption");
  run_load(3500ms);
  EXPECT_FALSE(has_failed(0));
  EXPECT_THAT(get_replica(2).get_status().reason, HasSubstr("the third replica confirms neither"));
}

TEST_F(ChecksumComparisonTest, AThirdReplicaThatReturnsWithinASecondDecides) {
  start_shard();
  get_node(1).pause();
  get_state(0).items.emplace_back("corruption");
  run_load(900ms);
  get_node(1).resume();
  run_load(3s);
  EXPECT_EQ(std::tuple(has_failed(0), has_failed(1), has_failed(2)), std::tuple(true, false, false));
}

TEST_F(ChecksumComparisonTest, ARestartedReplicaComparesAsSoonAsItIsReady) {
  options.replica.data_directory = "data";
  start_shard();
  append_item("a");
  configure_replica = [](ListReplica& application) { application.machine.items.emplace_back("corruption"); };
  get_node(2).restart();
  simulation.run_for(200ms);
  EXPECT_TRUE(has_failed(2));
}

}  // namespace
}  // namespace crpc::replication::test
