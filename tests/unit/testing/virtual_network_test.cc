#include <gmock/gmock.h>

#include <set>
#include <vector>

#include "crpc/testing.h"

namespace crpc::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr MethodId kEcho = 1;

struct EchoCluster {
  explicit EchoCluster(const NodeOptions& server_options = {}, std::uint64_t seed = 1)
      : simulation({.seed = seed}),
        server(simulation.add_server(
            [this](Endpoint& endpoint) {
              endpoint.register_method(kEcho, [this](ServerCall call) {
                ++handler_count;
                if (on_call) on_call();
                call.respond(call.request());
              });
            },
            server_options)) {}

  CallResult call_echo(std::size_t request_bytes = 8) {
    return session.call_blocking(kEcho, as_bytes(std::string(request_bytes, 'x')), {.timeout = 100ms});
  }
  Duration measure_call() {
    simulation.run_for(1s);
    const TimePoint start_time = simulation.get_time();
    EXPECT_TRUE(call_echo().is_ok());
    return simulation.get_time() - start_time;
  }
  /// Each datagram is an IP packet of 1,000 bytes.
  void inject_invalid_datagrams(int count) {
    const std::vector<std::byte> bytes(972);
    while (count-- > 0) simulation.inject_datagram({client.get_address(), server.get_address(), bytes});
  }

  int handler_count = 0;
  std::function<void()> on_call;
  Simulation simulation;
  Node& server;
  Node& client = simulation.add_client();
  Session session = client.open_session(server);
};

TEST(VirtualNetworkTest, RoundTripIsLatenciesPlusCpuTime) {
  EchoCluster cluster({.hardware = {.cpu_per_batch = 50us}});
  cluster.simulation.set_default_link({.latency = 100us});
  cluster.simulation.set_link(cluster.server, cluster.client, {.latency = 300us});
  ASSERT_TRUE(cluster.call_echo().is_ok());
  EXPECT_NEAR(cluster.measure_call() / 1.0us, 450, 1);
}

TEST(VirtualNetworkTest, CrossTrafficSharesTheIngressQueue) {
  EchoCluster cluster({.hardware = {.ingress_bits_per_second = 8e6, .ingress_queue_bytes = 2500}});
  ASSERT_TRUE(cluster.call_echo().is_ok());
  cluster.simulation.run_for(1s);
  const TimePoint start_time = cluster.simulation.get_time();
  EXPECT_EQ(cluster.simulation.inject_cross_traffic(cluster.server, 1000), 1ms);
  EXPECT_EQ(cluster.simulation.inject_cross_traffic(cluster.server, 1000), 2ms);
  EXPECT_EQ(cluster.simulation.inject_cross_traffic(cluster.server, 1000), std::nullopt);
  ASSERT_TRUE(cluster.call_echo().is_ok());
  EXPECT_GT(cluster.simulation.get_time() - start_time, 2ms);
}

TEST(VirtualNetworkTest, StallsDelayDatagramsAndDropNone) {
  EchoCluster cluster;
  cluster.simulation.set_link(cluster.client, cluster.server,
                              {.mean_stall_interval = 3ms, .mean_stall_duration = 1ms});
  int delayed_count = 0;
  for (int index = 0; index < 400; ++index) delayed_count += cluster.measure_call() > 50us ? 1 : 0;
  EXPECT_NEAR(delayed_count, 100, 40);
  EXPECT_EQ(cluster.simulation.get_statistics().link_drops, 0U);
}

TEST(VirtualNetworkTest, SeedDeterminesDatagrams) {
  const auto record_traffic = [](std::uint64_t seed) {
    std::string traffic;
    EchoCluster cluster({}, seed);
    cluster.simulation.set_default_link(
        {.faults = {.loss = 0.1, .duplicate = 0.1, .corrupt = 0.1, .jitter = 5us}});
    cluster.simulation.set_receive_observer(
        [&](const Datagram& datagram) { traffic += as_text(datagram.bytes); });
    EXPECT_TRUE(cluster.session.call_blocking(kEcho, as_bytes(std::string(20'000, 'x'))).is_ok());
    return traffic;
  };
  EXPECT_TRUE(record_traffic(1) == record_traffic(1));
  EXPECT_FALSE(record_traffic(1) == record_traffic(2));
}

TEST(VirtualNetworkTest, OneWayPartitionDropsOnlyReplies) {
  EchoCluster cluster;
  ASSERT_TRUE(cluster.call_echo().is_ok());
  cluster.simulation.partition_one_way(cluster.server, cluster.client);
  EXPECT_EQ(cluster.call_echo().status, Status::kTimeout);
  EXPECT_EQ(cluster.handler_count, 2);
  cluster.simulation.heal_partitions();
  EXPECT_LT(cluster.measure_call(), 100ms);
}

TEST(VirtualNetworkTest, LinkDropsPacketsOverItsMtu) {
  EchoCluster cluster;
  cluster.simulation.set_default_link({.mtu = 1000});
  EXPECT_TRUE(cluster.call_echo(800).is_ok());
  EXPECT_EQ(cluster.simulation.get_statistics().link_drops, 0U);
  EXPECT_TRUE(cluster.call_echo(1000).is_ok());
  EXPECT_GT(cluster.simulation.get_statistics().link_drops, 0U);
}

TEST(VirtualNetworkTest, IngressPortSerializesAndDropsAtItsQueueLimit) {
  EchoCluster cluster({.hardware = {.ingress_bits_per_second = 8e9, .ingress_queue_bytes = 3000}});
  const TimePoint start_time = cluster.simulation.get_time();
  std::vector<Duration> arrivals;
  cluster.simulation.set_receive_observer(
      [&](const Datagram&) { arrivals.push_back(cluster.simulation.get_time() - start_time); });
  cluster.inject_invalid_datagrams(5);
  cluster.simulation.run_for(1ms);
  EXPECT_THAT(arrivals, ElementsAre(1us, 2us, 3us));
  EXPECT_EQ(cluster.simulation.get_statistics().ingress_queue_drops, 2U);
}

TEST(VirtualNetworkTest, IngressRateCanChange) {
  EchoCluster cluster({.hardware = {.ingress_bits_per_second = 8e6}});
  cluster.server.set_ingress_rate(8e9);
  EXPECT_EQ(cluster.simulation.inject_cross_traffic(cluster.server, 1000), 1us);
  EXPECT_THAT([&] { cluster.server.set_ingress_rate(-1); },
              ThrowsMessage<Error>(HasSubstr("bits_per_second is -1")));
}

TEST(VirtualNetworkTest, EgressPortIsSharedByAllDestinations) {
  EchoCluster cluster({.hardware = {.egress_bits_per_second = 8e6, .egress_queue_bytes = 1500}});
  Session other_session = cluster.simulation.add_client().open_session(cluster.server);
  const std::string request(900, 'x');
  ASSERT_TRUE(other_session.call_blocking(kEcho, as_bytes("x")).is_ok());
  ASSERT_LT(cluster.measure_call(), 1ms);
  cluster.simulation.run_for(1s);
  const std::uint64_t drop_count = cluster.simulation.get_statistics().egress_queue_drops;
  other_session.call(kEcho, as_bytes(request), {}, [](const CallResult&) {});
  cluster.session.call(kEcho, as_bytes(request), {}, [](const CallResult&) {});
  cluster.simulation.run_for(50us);
  EXPECT_EQ(cluster.simulation.get_statistics().egress_queue_drops, drop_count + 1);
}

TEST(VirtualNetworkTest, CoalescingKeepsTheDatagramsOfABatchTogether) {
  const auto measure_transfer = [](Duration coalescing_time) {
    EchoCluster cluster(
        {.hardware = {
             .ingress_bits_per_second = 10e9, .cpu_per_batch = 1ms, .coalescing_time = coalescing_time}});
    const TimePoint start_time = cluster.simulation.get_time();
    EXPECT_TRUE(cluster.call_echo(30'000).is_ok());
    return cluster.simulation.get_time() - start_time;
  };
  EXPECT_LT(measure_transfer(100us) + 10ms, measure_transfer(0us));
}

TEST(VirtualNetworkTest, SendingTakesCpuTime) {
  EchoCluster cluster({.hardware = {.cpu_per_sent_batch = 50us, .cpu_per_sent_datagram = 30us}});
  ASSERT_TRUE(cluster.call_echo().is_ok());
  EXPECT_NEAR(cluster.measure_call() / 1.0us, 100, 1);
}

TEST(VirtualNetworkTest, FilterCanHoldADatagramForLaterInjection) {
  EchoCluster cluster;
  ASSERT_TRUE(cluster.call_echo().is_ok());
  cluster.simulation.set_send_filter([&](const Datagram& datagram) {
    cluster.simulation.inject_datagram(datagram, 3ms);
    return Verdict::kDrop;
  });
  EXPECT_NEAR(cluster.measure_call() / 1.0ms, 6, 0.01);
}

TEST(VirtualNodeTest, PausedNodeQueuesUpToItsLimit) {
  EchoCluster cluster({.hardware = {.receive_queue_bytes = 2500}});
  const NetworkStatistics& statistics = cluster.simulation.get_statistics();
  cluster.server.pause();
  cluster.inject_invalid_datagrams(5);
  cluster.simulation.run_for(1s);
  EXPECT_EQ(statistics.datagrams_received, 0U);
  cluster.server.resume();
  cluster.simulation.run_for(1us);
  EXPECT_EQ(statistics.datagrams_received, 3U);
  EXPECT_EQ(statistics.receive_queue_drops, 2U);
}

TEST(VirtualNodeTest, DropNextReplyDropsExactlyOne) {
  EchoCluster cluster;
  const Statistics& statistics = cluster.client.get_endpoint().get_statistics();
  cluster.server.drop_next_reply();
  ASSERT_TRUE(cluster.call_echo().is_ok());
  ASSERT_TRUE(cluster.call_echo().is_ok());
  EXPECT_EQ(statistics.probes_sent, 1U);
  EXPECT_EQ(cluster.handler_count, 2);
}

TEST(VirtualNodeTest, OnlyANormalExitClosesConnections) {
  for (const bool is_crash : {false, true}) {
    EchoCluster cluster;
    ASSERT_TRUE(cluster.call_echo().is_ok());
    is_crash ? cluster.client.crash() : cluster.client.stop();
    cluster.simulation.run_for(1s);
    EXPECT_EQ(cluster.server.get_endpoint().get_statistics().server_connections, is_crash ? 1U : 0U);
    EXPECT_EQ(cluster.call_echo().status, Status::kClosed);
  }
}

TEST(VirtualNodeTest, ClientCanCrashDuringItsBlockingCall) {
  EchoCluster cluster;
  cluster.on_call = [&] { cluster.client.crash(); };
  EXPECT_EQ(cluster.call_echo().execution, Execution::kUnknown);
  EXPECT_FALSE(cluster.client.is_running());
}

TEST(VirtualNodeTest, ClockJumpAffectsOneNode) {
  EchoCluster cluster;
  std::vector<std::string> expired;
  cluster.client.get_endpoint().schedule_task(1h, [&] { expired.emplace_back("client"); });
  cluster.server.get_endpoint().schedule_task(1h, [&] { expired.emplace_back("server"); });
  cluster.client.advance_clock(1h);
  cluster.simulation.run_for(1ms);
  EXPECT_THAT(expired, ElementsAre("client"));
}

TEST(VirtualNodeTest, ThreadsOfAServerShareItsClients) {
  EchoCluster cluster({.thread_count = 3});
  std::set<Endpoint*> endpoints;
  cluster.on_call = [&] { endpoints.insert(Endpoint::get_current()); };
  for (int index = 0; index < 3; ++index) {
    cluster.session = cluster.simulation.add_client().open_session(cluster.server);
    ASSERT_TRUE(cluster.call_echo().is_ok());
  }
  EXPECT_EQ(endpoints.size(), 3U);
}

TEST(SimulationTest, HandlerCanGiveWorkToAnotherNode) {
  EchoCluster cluster;
  Node& third = cluster.simulation.add_client();
  bool has_run = false;
  cluster.on_call = [&] { third.get_endpoint().post_task([&] { has_run = true; }); };
  cluster.session.call(kEcho, ByteView(), {}, [](const CallResult&) {});
  EXPECT_TRUE(cluster.simulation.run_until([&] { return has_run; }, 1ms));
}

TEST(SimulationTest, RunUntilStopsAtTheConditionOrTheTimeout) {
  Simulation simulation;
  const TimePoint start_time = simulation.get_time();
  bool has_run = false;
  simulation.schedule_task(5s, [&] { has_run = true; });
  EXPECT_FALSE(simulation.run_until([&] { return has_run; }, 2s));
  EXPECT_EQ(simulation.get_time() - start_time, 2s);
  EXPECT_TRUE(simulation.run_until([&] { return has_run; }));
  EXPECT_EQ(simulation.get_time() - start_time, 5s);
}

TEST(SimulationTest, MisuseIsReportedByName) {
  EchoCluster cluster;
  Simulation& simulation = cluster.simulation;
  const auto expect_error = [](const std::function<void()>& action, const std::string& text) {
    EXPECT_THAT(action, ThrowsMessage<Error>(HasSubstr(text)));
  };
  expect_error([&] { simulation.add_client({.thread_count = 0}); }, "thread_count is 0");
  expect_error([&] { simulation.add_client({.hardware = {.cpu_per_poll = 0ns}}); }, "cpu_per_poll");
  expect_error([&] { simulation.set_default_link({.faults = {.loss = 2}}); }, "loss");
  expect_error([&] { simulation.inject_datagram({}); }, "is not a node");
  expect_error([&] { cluster.server.start(); }, "already running");
  expect_error([&] { cluster.server.advance_clock(-1ns); }, "clock jump");
  cluster.on_call = [&] { simulation.run_for(1s); };
  EXPECT_THAT(cluster.call_echo().get_error_message(), HasSubstr("cannot be called inside a handler"));
  cluster.server.crash();
  expect_error([&] { cluster.server.get_endpoint(); }, "not running");
}

}  // namespace
}  // namespace crpc::testing
