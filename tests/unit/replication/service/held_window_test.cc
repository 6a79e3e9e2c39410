// The congestion windows of clients whose acks wait for a commit.

#include <random>

#include "unit/replication/service/shard_fixture.h"

namespace crpc::replication::test {
namespace {

class HeldWindowTest : public ShardFixture {
 protected:
  static constexpr MethodId kCompactMethod = 9;
  static constexpr Duration kReplicaLatency = 500us;

  void start_distant_shard() {
    configure_replica = [](ListReplica& application) {
      application.machine.command_hook = [](Operation&) { return true; };
      application.replica.register_method(kCompactMethod, [](ServerCall& call, Proposal& proposal) {
        proposal.set_command(call.request().first(16));
      });
    };
    simulation.set_default_link({.latency = kReplicaLatency});
    start_shard();
    for (std::size_t source = 0; source < kReplicaCount; ++source) {
      for (std::size_t destination = 0; destination < kReplicaCount; ++destination)
        simulation.set_link(get_node(source), get_node(destination), {.latency = kReplicaLatency});
    }
  }

  std::vector<Session> open_connections(int client_count, std::uint32_t count_per_client) {
    std::vector<Session> sessions;
    for (int client_index = 0; client_index < client_count; ++client_index) {
      Endpoint& endpoint = simulation.add_client().get_endpoint();
      for (std::uint32_t index = 0; index < count_per_client; ++index) {
        const ShardedSessionOptions shard_options{.session = {.slot_count = 1024, .connection_index = index}};
        sessions.push_back(
            ShardedSession(endpoint, cluster->get_seeds(), "list", shard_options).get_shard(0));
        EXPECT_EQ(call_method(sessions.back(), kListMethod), "");
      }
    }
    return sessions;
  }
};

// Each connection has about one datagram waiting for its commit. If that counted against the window, the flow
// would be cwnd-limited, and would take the stalls for its own queue.
TEST_F(HeldWindowTest, JitterDoesNotMakeCallsQueueOnAFreeLink) {
  constexpr Duration kWarmup = 100ms;
  constexpr Duration kRunTime = 300ms;
  constexpr Duration kStep = 20us;
  constexpr int kCallsPerStep = 20;
  start_distant_shard();
  simulation.set_default_link(
      {.faults = {.loss = 0.01}, .mean_stall_interval = 500us, .mean_stall_duration = 100us});
  const std::vector<Session> sessions = open_connections(10, 20);
  const auto latencies = std::make_shared<std::vector<Duration>>();
  std::minstd_rand generator(1);
  const std::string request(272, 'x');
  for (Duration time{}; time < kRunTime; time += kStep) {
    const auto record_latency = [this, latencies, is_measured = time >= kWarmup,
                                 start_time = simulation.get_time()](const CallResult& result) {
      if (is_measured && result.is_ok()) latencies->push_back(simulation.get_time() - start_time);
    };
    for (int count = 0; count < kCallsPerStep; ++count)
      sessions[generator() % sessions.size()].call(kCompactMethod, as_bytes(request), {}, record_latency);
    simulation.run_for(kStep);
  }
  simulation.run_for(1s);
  ASSERT_EQ(latencies->size(), (kRunTime - kWarmup) / kStep * kCallsPerStep);
  std::ranges::sort(*latencies);
  EXPECT_LT(latencies->at(latencies->size() * 99 / 100) / 1us, 4000);
}

TEST_F(HeldWindowTest, SendersFillALinkWithoutOverflowingItsQueue) {
  constexpr double kBitsPerSecond = 1e9;
  constexpr std::size_t kRequestBytes = 272;
  options.hardware.ingress_bits_per_second = kBitsPerSecond;
  start_distant_shard();
  simulation.set_default_link({.faults = {.loss = 0.01}});
  const std::vector<Session> sessions = open_connections(30, 1);
  const std::string request(kRequestBytes, 'x');
  double success_count = 0;
  bool is_running = true;
  const std::function<void(const Session&)> issue_call = [&](const Session& target) {
    target.call(kCompactMethod, as_bytes(request), {}, [&](const CallResult& result) {
      EXPECT_TRUE(result.is_ok()) << describe_result(result);
      ++success_count;
      if (is_running) issue_call(target);
    });
  };
  for (const Session& target : sessions) {
    for (int count = 0; count < 200; ++count) issue_call(target);
  }
  simulation.run_for(200ms);
  success_count = 0;
  const std::uint64_t initial_drop_count = simulation.get_statistics().ingress_queue_drops;
  simulation.run_for(200ms);
  const double goodput = success_count * kRequestBytes * 8 / 0.2;
  const auto drop_count =
      static_cast<double>(simulation.get_statistics().ingress_queue_drops - initial_drop_count);
  const double datagram_count = success_count * kRequestBytes / 1400;
  // Headers and the backups' acks take about 15% of the link.
  EXPECT_GT(goodput, 0.75 * kBitsPerSecond);
  EXPECT_LT(drop_count, 0.02 * datagram_count);
  is_running = false;
  simulation.run_for(1s);
}

}  // namespace
}  // namespace crpc::replication::test
