#include "simulation/control/control_fixture.h"

namespace crpc::testing {
namespace {

constexpr double kLinkBitsPerSecond = 1e9;
constexpr std::uint32_t kChunkBytes = 65536;

struct IncastResult {
  double link_utilization;
  double drop_fraction;
  double jain_index;
  double failure_count;
};

/// Connects `peer_count` nodes to one behind a 1 Gbit/s port with a 64 KB queue, over links with 1% loss.
void build_incast(Star& star, int peer_count, const CallShape& shape) {
  star.start_server({.faults = kStandardLoss}, {.ingress_bits_per_second = kLinkBitsPerSecond});
  const bool is_pull = shape.response_bytes > shape.request_bytes;
  Node& hub = *star.server;
  for (int index = 0; index < peer_count; ++index) {
    Node& peer = star.simulation.add_server(register_sized_method);
    star.workload.add_stream(is_pull ? hub.open_session(peer) : peer.open_session(hub), shape);
  }
}

IncastResult run_incast(const CallShape& shape, std::size_t depth) {
  Star star;
  Workload& workload = star.workload;
  build_incast(star, 300, shape);
  for (CallStream& stream : workload.streams) stream.start_closed_loop(depth);
  const Duration duration = 500ms;
  workload.measure_interval(duration, duration);
  const double payload_bits =
      8 * workload.sum_counts(&CallStream::ok_count) * std::max(shape.request_bytes, shape.response_bytes);
  const NetworkStatistics& network = workload.simulation.get_statistics();
  const double drop_count = star.count_queue_drops();
  // Half of the received datagrams passed the bottleneck; the others are their answers.
  const auto passed_count =
      static_cast<double>(network.datagrams_received - workload.network_before.datagrams_received) / 2;
  return {payload_bits / std::chrono::duration<double>(duration).count() / kLinkBitsPerSecond,
          drop_count / (drop_count + passed_count), workload.compute_jain_index(),
          workload.sum_counts(&CallStream::failure_count)};
}

void expect_controlled(const IncastResult& result, double payload_fraction) {
  EXPECT_GT(result.link_utilization, 0.9 * payload_fraction);
  EXPECT_LT(result.drop_fraction, 0.02);
  EXPECT_GT(result.jain_index, 0.9);
  EXPECT_EQ(result.failure_count, 0);
}

TEST(Incast, SmallCallsShareTheLink) { expect_controlled(run_incast({272, 32}, 16), 4 * 272.0 / 1212); }
TEST(Incast, LargeRequestsShareTheLink) {
  expect_controlled(run_incast({kChunkBytes, 32}, 1), 1396.0 / 1500);
}
TEST(Incast, LargeResponsesShareTheClientLink) {
  expect_controlled(run_incast({32, kChunkBytes}, 1), 1396.0 / 1500);
}

TEST(Incast, RepeatedWavesDoNotSlowDown) {
  constexpr int kClientCount = 300;
  constexpr int kCallsPerWave = 8;
  constexpr Duration kWireTime = Duration(kClientCount * 2 * 1212 * 8);
  Star star;
  Workload& workload = star.workload;
  build_incast(star, kClientCount, {272, 32});
  for (int wave = 1; wave <= 10; ++wave) {
    for (CallStream& stream : workload.streams) {
      for (int index = 0; index < kCallsPerWave; ++index) stream.issue_call();
    }
    workload.simulation.run_for(2 * kWireTime + 2ms);
    EXPECT_EQ(workload.sum_counts(&CallStream::ok_count), wave * kClientCount * kCallsPerWave);
    workload.simulation.run_for(40ms);
  }
}

double count_calls(const LinkOptions& link, const CallShape& shape, std::uint32_t depth) {
  Workload workload;
  workload.simulation.set_default_link(link);
  Node& server = workload.simulation.add_server(register_sized_method, {.hardware = kKernelCosts});
  Node& client = workload.simulation.add_client({.hardware = kKernelCosts});
  workload.add_stream(client.open_session(server, {.slot_count = 2 * depth}), shape).start_closed_loop(depth);
  // A lost HELLO would outlast the warm-up.
  EXPECT_TRUE(workload.simulation.run_until([&] { return workload.streams.front().ok_count > 0; }));
  const Duration rtt = 2 * link.latency + link.faults.jitter;
  workload.measure_interval(20 * rtt, 20ms + 20 * rtt);
  EXPECT_EQ(workload.sum_counts(&CallStream::failure_count), 0);
  return workload.sum_counts(&CallStream::ok_count);
}

TEST(Uncongested, ControlKeepsNinetyPercentOfTheFeasibleRate) {
  for (const Duration latency : {5us, 250us, 2500us}) {
    for (const auto& [shape, depth] :
         {std::pair<CallShape, std::uint32_t>{{32, 32}, 128}, {{kChunkBytes, 32}, 4}}) {
      // All calls complete once per round trip, unless the server's processor needs longer for them.
      const double datagram_count = depth * (shape.request_bytes + 8) / 1396.0;
      const auto batch_time = kKernelCosts.cpu_per_batch + kKernelCosts.cpu_per_poll;
      const auto server_time =
          datagram_count * kKernelCosts.cpu_per_datagram + std::ceil(datagram_count / 44) * batch_time;
      const auto round_time = std::max(2 * latency + 2 * batch_time + server_time / 2, server_time);
      EXPECT_GT(count_calls({latency}, shape, depth), 0.9 * depth * ((20ms + 40 * latency) / round_time))
          << "latency " << latency.count() << " ns, request_bytes " << shape.request_bytes;
    }
  }
}

TEST(Uncongested, JitterAndRandomLossDoNotCollapseTheWindow) {
  for (const Duration jitter : {150us, 300us}) {
    const LinkOptions link{.latency = 10us, .faults = {.loss = 0.01, .jitter = jitter}};
    Workload workload;
    workload.simulation.set_default_link(link);
    Node& server = workload.simulation.add_server(register_sized_method);
    workload.add_stream(workload.simulation.add_client().open_session(server), {1000, 32})
        .start_closed_loop(16);
    workload.measure_interval(2s, 2s);
    // The mean round trip is about `jitter`, and a call takes one datagram.
    const double calls_per_round_trip = workload.sum_counts(&CallStream::ok_count) * jitter / 2s;
    EXPECT_GT(calls_per_round_trip, 8) << "jitter " << jitter.count() << " ns";
  }
}

// A policer drops what exceeds its rate without any queue, so only loss shows it.
TEST(Loss, PolicerDropsFewPackets) {
  for (const auto& [latency, sender_count] : {std::pair{20us, 1}, {20us, 8}, {500us, 1}}) {
    constexpr double kBytesPerSecond = 200e6 / 8;
    constexpr double kBucketBytes = 30000;
    Workload workload;
    Simulation& simulation = workload.simulation;
    simulation.set_default_link({.latency = latency});
    Node& server = simulation.add_server(register_sized_method);
    for (int index = 0; index < sender_count; ++index) {
      workload.add_stream(simulation.add_client().open_session(server), {kChunkBytes, 32})
          .start_closed_loop(4);
    }
    double token_bytes = 0;
    TimePoint refill_time = simulation.get_time();
    simulation.set_send_filter([&](const Datagram& datagram) {
      if (datagram.destination != server.get_address()) return Verdict::kForward;
      const auto elapsed = simulation.get_time() - std::exchange(refill_time, simulation.get_time());
      token_bytes = std::min(kBucketBytes,
                             token_bytes + kBytesPerSecond * std::chrono::duration<double>(elapsed).count());
      if (token_bytes < static_cast<double>(datagram.bytes.size())) return Verdict::kDrop;
      token_bytes -= static_cast<double>(datagram.bytes.size());
      return Verdict::kForward;
    });
    workload.measure_interval(500ms, 1s);
    simulation.set_send_filter({});
    const double payload_bytes = workload.sum_counts(&CallStream::ok_count) * kChunkBytes;
    const auto drop_count =
        static_cast<double>(simulation.get_statistics().link_drops - workload.network_before.link_drops);
    EXPECT_LT(drop_count / (drop_count + payload_bytes / 1396), 0.31) << sender_count << " senders";
    EXPECT_GT(payload_bytes, 0.8 * kBytesPerSecond) << sender_count << " senders";
  }
}

TEST(Loss, OnePercentKeepsNinetyPercentOfTheRate) {
  for (const LinkOptions& link : {LinkOptions{.latency = 5us}, LinkOptions{.latency = 50us}}) {
    LinkOptions lossy_link = link;
    lossy_link.faults.loss = 0.01;
    for (const std::uint32_t depth : {1, 32, 128}) {
      EXPECT_GT(count_calls(lossy_link, {}, depth), 0.9 * count_calls(link, {}, depth))
          << "latency " << link.latency.count() << " ns, depth " << depth;
    }
  }
}

}  // namespace
}  // namespace crpc::testing
