#pragma once

#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {

/// A shard with data directories and the item "a", for tests of an operator's recovery.
class RecoveredShardFixture : public ShardFixture {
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
  /// Both leave the client idle, with its connection of the previous recovery generation.
  void recover_after_disk_loss() {
    simulation.run_for(3s);
    for (const std::size_t index : {0, 1}) replace_disk(index);
    simulation.run_for(1s);
    recover_shard(2, false);
    wait_until_healthy();
  }
  void crash_after_lossless_recovery() {
    simulation.run_for(3s);
    recover_shard(0, true);
    wait_until_healthy();
    get_node(0).crash();
    wait_for_primary(0);
  }
  /// Returns the resolution of a call that is transmitted, and expires before it can be repeated.
  std::string resolve_expired_call(MethodId method) {
    const auto resolution = std::make_shared<std::string>();
    const auto store_resolution = [=](const CallResult& result) { *resolution = describe_result(result); };
    for (std::size_t index = 0; index < kReplicaCount; ++index)
      simulation.partition_one_way(*client, get_node(index));
    EXPECT_THAT(wait_for_outcome(
                    start_call(session, method, "b", {.timeout = 5ms, .on_resolution = store_resolution})),
                HasSubstr("timeout/unknown"));
    simulation.heal_partitions();
    return wait_for_outcome(resolution);
  }
};

}  // namespace crpc::replication::test
