// See journal/bugs/reconnections-collapse-a-shard.md.

#include "crpc/builtin_methods.h"
#include "replication/wire/client_methods.h"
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

// See journal/bugs/standby-backoff-delays-application-calls.md.
TEST_F(ShardCollapseTest, ApplicationCallDoesNotShareTheBackoffOfAStandbyConnection) {
  start_cluster();
  Node& backup = *list_replicas().back();
  const CallOptions options{.timeout = 60s, .wait_for_ready = true};
  for (const Duration outage : {0ms, 100ms, 3000ms, 3400ms}) {
    client_.restart();
    backup.crash();
    const Session standby_session = client_.open_session(backup);
    const auto request_map = [&] {
      standby_session.call(detail::kGetShardMapMethod, ByteView{}, options, [](const CallResult&) {});
    };
    request_map();
    simulation_.run_for(5s);
    std::optional<CallResult> result;
    const Session session = client_.open_session(backup);
    session.call(kPingMethod, ByteView{}, options, [&](const CallResult& value) { result = value; });
    request_map();
    simulation_.run_for(outage);
    backup.start();
    const TimePoint start_time = simulation_.get_time();
    EXPECT_EQ(wait_for_result(result).status, Status::kOk);
    EXPECT_LT((simulation_.get_time() - start_time) / 1ms, 100) << outage / 1ms;
    wait_until_healthy();
  }
}

}  // namespace
}  // namespace crpc::replication::test
