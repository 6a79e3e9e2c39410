// The outcomes of calls that are in flight during an operator's recovery.

#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {
namespace {

class RecoveryResolutionTest : public ShardFixture {
 protected:
  void SetUp() override {
    options.replica.data_directory = "data";
    start_shard();
    ASSERT_EQ(append_item("a"), "1");
    simulation.run_for(10ms);
  }
  void recover_shard(std::size_t index, bool is_lossless) {
    const ReplicaStatus status = get_replica(index).get_status();
    const ShardRecord record = cluster->get_records()[0];
    const RecoveryPlan plan{.cluster_id = status.cluster_id,
                            .last_epoch = status.last_epoch,
                            .last_index = status.last_index,
                            .known_epoch = record.epoch,
                            .is_lossless = is_lossless,
                            .accepts_reported_loss = is_lossless,
                            .stored_addresses = record.addresses,
                            .addresses = record.addresses};
    const Session operator_session = simulation.add_client().open_session(get_node(index));
    ASSERT_EQ(kExecuteRecoveryPlan.call_blocking(operator_session, plan).error_message, "");
    ASSERT_TRUE(simulation.run_until([&] {
      const ReplicaStatus current = get_replica(index).get_status();
      return current.is_serving && current.epoch > record.epoch;
    }));
  }
  void replace_disk(std::size_t index) {
    get_machine(index).erase_disk();
    get_node(index).start();
  }
};

// See journal/bugs/second-recovery-executes-rejected-calls.md.
TEST_F(RecoveryResolutionTest, CallThatALaterRecoveryCanRestoreEndsAsUnknown) {
  simulation.partition_nodes(get_node(0), get_node(2));
  simulation.partition_one_way(get_node(0), *client);
  const auto resolution = std::make_shared<std::string>();
  wait_for_outcome(start_call(session, kAppendMethod, "b",
                              {.timeout = 10ms, .on_resolution = [=](const CallResult& result) {
                                 *resolution = describe_result(result);
                               }}));
  get_node(1).crash();
  replace_disk(0);
  simulation.heal_partitions();
  simulation.run_for(1s);
  recover_shard(2, false);
  EXPECT_THAT(wait_for_outcome(resolution), HasSubstr("outcome_unknown/unknown: the shard was recovered"));
  EXPECT_EQ(call_method(open_plain_session(2), kListMethod), "a");

  for (const std::size_t index : {0, 2}) replace_disk(index);
  get_node(1).start();
  simulation.run_for(1s);
  recover_shard(1, false);
  EXPECT_EQ(call_method(open_plain_session(1), kListMethod), "a,b");
}

TEST_F(RecoveryResolutionTest, CallIsRepeatedAfterLosslessRecoveries) {
  simulation.partition_one_way(*client, get_node(0));
  const auto outcome = start_call(session, kAppendMethod, "b");
  for (int count = 0; count < 2; ++count) recover_shard(0, true);
  simulation.heal_partitions();
  EXPECT_EQ(wait_for_outcome(outcome), "2");
}

}  // namespace
}  // namespace crpc::replication::test
