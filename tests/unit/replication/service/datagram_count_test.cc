#include "known_issues/shard_load_fixture.h"

namespace crpc::replication::test {
namespace {

/// The sum of the datagrams that the replicas send and receive, by their other end.
struct DatagramsPerCall {
  double with_clients = 0;
  double with_replicas = 0;
};

class DatagramCountTest : public ShardLoadFixture {
 protected:
  void start_load(std::size_t connection_count, double calls_per_second) {
    for (std::size_t index = 0; index < connection_count; ++index) {
      const SessionOptions session_options{.connection_index = static_cast<std::uint32_t>(index)};
      start_commands(*client, calls_per_second / static_cast<double>(connection_count), session_options);
    }
  }
  bool is_replica(const Address& address) {
    return address.ip == get_node(0).get_address().ip || address.ip == get_node(1).get_address().ip ||
           address.ip == get_node(2).get_address().ip;
  }
  DatagramsPerCall count_datagrams(Duration duration) {
    DatagramsPerCall counts;
    simulation.set_send_filter([&](const crpc::testing::Datagram& datagram) {
      if (is_replica(datagram.source) && is_replica(datagram.destination)) {
        counts.with_replicas += 2;
      } else {
        ++counts.with_clients;
      }
      return crpc::testing::Verdict::kForward;
    });
    const double call_count = measure_goodput(duration) * (duration / 1.0s);
    simulation.set_send_filter({});
    EXPECT_EQ(count_failures(), 0U);
    return {counts.with_clients / call_count, counts.with_replicas / call_count};
  }
  /// Covers the latest measure_goodput.
  Duration get_latency(double quantile) const {
    LatencyHistogram latency;
    for (const crpc::testing::CallStream& stream : streams) latency += stream.latency;
    return latency.get_quantile(quantile);
  }
  crpc::testing::Node& get_backup(std::size_t index) {
    return get_node((wait_for_primary() + 1 + index) % kReplicaCount);
  }
};

TEST_F(DatagramCountTest, RareCallTakesAtMostEightDatagrams) {
  simulation.set_default_link({.faults = {.loss = 0.01}});
  start_shard();
  start_load(592, 770);
  simulation.run_for(4s);
  const DatagramsPerCall counts = count_datagrams(3s);
  EXPECT_LT(counts.with_clients, 2.7);
  EXPECT_LT(counts.with_replicas, 5.3);
}

TEST_F(DatagramCountTest, SlowCommitIsOneExchangeWithTheClient) {
  start_shard();
  for (const std::size_t index : {0U, 1U})
    simulation.set_link(get_node(wait_for_primary()), get_backup(index), {.latency = 12ms});
  start_load(20, 100);
  simulation.run_for(3s);
  EXPECT_LT(count_datagrams(2s).with_clients, 2.3);
  EXPECT_GT(get_latency(0.5), 12ms);
}

TEST_F(DatagramCountTest, TransferDoesNotWaitForAStalledCommit) {
  constexpr MethodId kUploadMethod = 9;
  configure_replica = [](ListReplica& application) {
    application.replica.get_server().register_method(kUploadMethod,
                                                     [](ServerCall call) { call.respond(as_bytes("done")); });
  };
  start_shard();
  ASSERT_EQ(append_item("a"), "1");
  for (const std::size_t index : {0U, 1U}) get_backup(index).pause();
  const auto outcome = start_call(session, kAppendMethod, "b");
  simulation.run_for(10ms);
  const TimePoint start_time = simulation.get_time();
  EXPECT_EQ(call_method(session, kUploadMethod, std::string(100'000, 'x')), "done");
  EXPECT_LT(simulation.get_time() - start_time, 5ms);
  EXPECT_EQ(*outcome, "");
}

TEST_F(DatagramCountTest, CommitsDoNotWaitForTheSlowerBackup) {
  start_shard();
  start_load(1, 770);
  crpc::testing::Node& primary = get_node(wait_for_primary());
  for (const std::size_t slow_index : {0U, 1U}) {
    simulation.set_link(primary, get_backup(slow_index), {.latency = 1ms});
    simulation.set_link(primary, get_backup(1 - slow_index), {});
    simulation.run_for(1s);
    EXPECT_LT(count_datagrams(1s).with_replicas, 5.5);
    EXPECT_LT(get_latency(1), 100us);
  }
}

TEST_F(DatagramCountTest, FrequentEntriesGoToBothBackups) {
  start_shard();
  start_load(1, 10'000);
  simulation.run_for(100ms);
  EXPECT_GT(count_datagrams(200ms).with_replicas, 6.5);
}

TEST_F(DatagramCountTest, PausedBackupDelaysACommitByAboutTwoRoundTrips) {
  start_shard();
  start_load(1, 770);
  for (std::size_t round = 0; round < 6; ++round) {
    simulation.run_for(500ms);
    crpc::testing::Node& backup = get_backup(round % 2);
    backup.pause();
    EXPECT_GT(measure_goodput(100ms), 500);
    EXPECT_LT(get_latency(1), 5 * 20us);
    backup.resume();
  }
}

TEST_F(DatagramCountTest, BothBackupsApplyACommandWithinTwoTicks) {
  start_shard();
  for (std::size_t count = 1; count <= 50; ++count) {
    ASSERT_EQ(append_item(""), "");
    simulation.run_for(options.replica.election_timeout / 5 + 100us);
    for (std::size_t index = 0; index < kReplicaCount; ++index)
      ASSERT_EQ(get_state(index).items.size(), count);
  }
}

}  // namespace
}  // namespace crpc::replication::test
