// See journal/bugs/waiting-clients-saturate-slow-replicas.md.

#include <gtest/gtest-spi.h>

#include "unit/replication/client/sharded_fixture.h"

namespace crpc::replication::test {
namespace {

class KnownIssueLongOutageTest : public ShardedTest {
 protected:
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

// A replica answers 1,000 datagrams per second. 100 clients make 133 calls per second.
TEST_F(KnownIssueLongOutageTest, WaitingClientsTakeUnderHalfOfASlowReplica) {
  constexpr std::uint64_t kMaxAnswerCount = 500;
  simulation_.set_default_link({.latency = 1ms});
  start_cluster({.hardware = {.cpu_per_datagram = 500us, .cpu_per_sent_datagram = 500us}});
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    add_clients(seed);
    simulation_.run_for(500ms);
  }
  simulation_.run_for(2s);
  ASSERT_LT(count_answers_during(1s), kMaxAnswerCount);
  const std::vector<Node*> replicas = list_replicas();
  replicas[1]->pause();
  replicas[2]->pause();
  simulation_.run_for(4s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(count_answers_during(1s), kMaxAnswerCount), "count_answers_during");
}

}  // namespace
}  // namespace crpc::replication::test
