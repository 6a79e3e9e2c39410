// Takeovers in many shards at once.

#include "sharded/sharded_fixture.h"

namespace crpc::replication::test {
namespace {

TEST_F(ShardedTest, LossOfZoneDelaysOnlyTheShardsWhosePrimaryWasThere) {
  constexpr std::uint32_t kShardCount = 30;
  simulation_.set_default_link({.latency = 500us, .faults = {.loss = 0.01}});
  start_cluster({.shard_count = kShardCount});
  BankWorkload workload(simulation_, get_machines().get_seeds(), kBankService, kShardCount,
                        {.client_count = 2, .mean_burst_interval = 400us});
  simulation_.run_for(100ms);
  for (std::uint32_t index = 0; index < kShardCount; ++index)
    get_machines().get_machine(index, index % kReplicaCount).get_node().crash();
  simulation_.run_for(200ms);
  workload.stop_submitting();
  ASSERT_TRUE(simulation_.run_until([&] { return workload.is_settled(); }));

  EXPECT_THAT(check_history(workload.get_calls(), cluster_->get_commands()), IsEmpty());
  for (const CallRecord& call : workload.get_calls()) ASSERT_EQ(call.completions.at(0).status, Status::kOk);
  for (std::uint32_t index = 0; index < kShardCount; ++index) {
    const bool has_lost_primary = index % kReplicaCount == 0;
    EXPECT_EQ(get_machines().get_records()[index].epoch > 1, has_lost_primary) << index;
    EXPECT_LE(find_longest_gap(workload.get_calls(), index) / 1ms, has_lost_primary ? 100 : 40) << index;
  }
}

}  // namespace
}  // namespace crpc::replication::test
