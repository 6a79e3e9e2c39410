// See journal/bugs/reconnections-collapse-a-shard.md.

#include "unit/replication/client/sharded_fixture.h"

namespace crpc::replication::test {
namespace {

class ShardCollapseTest : public ShardedTest {
 protected:
  std::size_t count_commands_during(Duration duration) {
    const std::size_t earlier_count = cluster_->get_commands()[0].size();
    simulation_.run_for(duration);
    return cluster_->get_commands()[0].size() - earlier_count;
  }
};

// A replica answers 1,000 datagrams per second. 100 clients start gradually, and make 250 calls per second.
TEST_F(ShardCollapseTest, SlowReplicasRecoverFromAHandover) {
  simulation_.set_default_link({.latency = 1ms});
  start_cluster({.replica = {.election_timeout = 500ms},
                 .hardware = {.cpu_per_datagram = 500us, .cpu_per_sent_datagram = 500us}});
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    const BankWorkload workload(simulation_, get_machines().get_seeds(), kBankService, 1,
                                {.seed = seed,
                                 .client_count = 10,
                                 .sessions_per_client = 1,
                                 .mean_burst_interval = 400ms,
                                 .max_burst_size = 1,
                                 .timeout = 2s,
                                 .query_share = 0});
    simulation_.run_for(500ms);
  }
  ASSERT_GE(count_commands_during(2s), 400U);
  cluster_->start_handover(0);
  simulation_.run_for(3s);
  EXPECT_GE(count_commands_during(2s), 400U);
}

TEST_F(ShardCollapseTest, StoppedBackupGetsFewDatagrams) {
  simulation_.set_default_link({.latency = 1ms});
  start_cluster();
  Node& backup = *list_replicas().back();
  backup.pause();
  const BankWorkload workload(simulation_, get_machines().get_seeds(), kBankService, 1,
                              {.client_count = 1, .sessions_per_client = 1, .mean_burst_interval = 100ms});
  simulation_.run_for(20s);
  const Statistics& statistics = workload.get_clients().front()->get_endpoint().get_statistics();
  EXPECT_GT(statistics.calls_succeeded, 100U);
  EXPECT_LT(statistics.hellos_sent + statistics.route_probes_sent + statistics.probes_sent, 60U);
}

}  // namespace
}  // namespace crpc::replication::test
