// See journal/bugs/waiting-clients-saturate-slow-replicas.md.

#include "unit/replication/client/sharded_fixture.h"

namespace crpc::replication::test {
namespace {

class LongOutageTest : public ShardedTest {
 protected:
  /// A replica answers 1,000 datagrams per second. 100 clients make 133 calls per second.
  LongOutageTest() {
    simulation_.set_default_link({.latency = 1ms});
    start_cluster({.hardware = {.cpu_per_datagram = 500us, .cpu_per_sent_datagram = 500us}});
    for (std::uint64_t seed = 1; seed <= 10; ++seed) {
      add_clients(seed);
      simulation_.run_for(500ms);
    }
    simulation_.run_for(2s);
  }

  void add_clients(std::uint64_t seed) {
    workloads_.emplace_back(simulation_, get_machines().get_seeds(), kBankService, 1,
                            WorkloadOptions{.seed = seed,
                                            .client_count = 10,
                                            .sessions_per_client = 1,
                                            .mean_burst_interval = 750ms,
                                            .max_burst_size = 1,
                                            .timeout = 5s,
                                            .query_share = 0});
  }
  std::uint64_t count_answers_during(Duration duration) {
    const std::uint64_t earlier_count = count_answers();
    simulation_.run_for(duration);
    return count_answers() - earlier_count;
  }

 private:
  std::uint64_t count_answers() const {
    std::uint64_t count = 0;
    for (const BankWorkload& workload : workloads_) {
      for (const auto& client : workload.get_clients())
        count += client->get_endpoint().get_statistics().datagrams_received;
    }
    return count;
  }

  std::deque<BankWorkload> workloads_;
};

TEST_F(LongOutageTest, WaitingClientsTakeUnderHalfOfASlowReplica) {
  constexpr std::uint64_t kMaxAnswerCount = 500;
  ASSERT_LT(count_answers_during(1s), kMaxAnswerCount);
  const std::vector<Node*> replicas = list_replicas();
  replicas[1]->pause();
  replicas[2]->pause();
  simulation_.run_for(4s);
  EXPECT_LT(count_answers_during(1s), kMaxAnswerCount);
}

// The requests that wait at the primary last for 4 s by then.
TEST_F(LongOutageTest, WaitingClientsResumeOnceThePrimaryServes) {
  const std::vector<Node*> replicas = list_replicas();
  get_machines().set_store_available(false);
  for (Node* backup : {replicas[1], replicas[2]}) simulation_.partition_nodes(*replicas[0], *backup);
  simulation_.run_for(9s);
  const std::size_t earlier_count = cluster_->get_commands()[0].size();
  simulation_.heal_partitions();
  simulation_.run_for(1500ms);
  // 660 calls wait, and the primary can take about 300 per second.
  EXPECT_GT(cluster_->get_commands()[0].size() - earlier_count, 400U);
}

}  // namespace
}  // namespace crpc::replication::test
