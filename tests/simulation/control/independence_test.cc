#include "simulation/control/control_fixture.h"

namespace crpc::testing {
namespace {

const SessionOptions kWideSession{.slot_count = 128};

TEST(Independence, LossAtOneClientDoesNotThrottleAnother) {
  const LinkOptions link{.latency = 1500us};
  Star star;
  star.start_server(link);
  CallStream& stream = star.add_client({32768, 32}, kWideSession);
  stream.start_closed_loop(8);
  star.add_client({32768, 32}, kWideSession).start_closed_loop(16);
  star.add_open_loop_clients(16, 1600);
  star.workload.measure_interval(200ms, 300ms);
  const std::uint64_t count_before = stream.ok_count;

  star.simulation.set_link(*star.clients[1], *star.server, {.latency = 1500us, .faults = {.loss = 0.15}});
  star.simulation.run_for(200ms);
  star.simulation.set_link(*star.clients[1], *star.server, link);
  star.workload.measure_interval(0ms, 300ms);
  EXPECT_GT(10 * stream.ok_count, 9 * count_before);
}

TEST(Independence, ClientsBehindUnequalLinksFillThemWithFewDrops) {
  constexpr std::uint32_t kResponseBytes = 32768;
  constexpr std::array kLinkRates{100e6, 100e6, 100e6, 2e9};
  Star star;
  star.start_server({.latency = 1ms, .faults = {.jitter = 100us}});
  for (const double rate : kLinkRates) {
    star.client_options.hardware = {.ingress_bits_per_second = rate,
                                    .ingress_queue_bytes = static_cast<std::size_t>(40000 + rate / 1e4)};
    star.add_client({32, kResponseBytes}, kWideSession).start_closed_loop(32);
  }
  star.workload.measure_interval(600ms, 400ms);
  for (std::size_t index = 0; index < kLinkRates.size(); ++index)
    EXPECT_GT(8.0 * kResponseBytes * static_cast<double>(star.workload.streams[index].ok_count) / 0.4,
              0.8 * kLinkRates[index]);
  EXPECT_LT(star.count_queue_drops(), 0.02 * 25 * star.workload.sum_counts(&CallStream::ok_count));
}

TEST(Independence, RateRecoversSoonAfterCrossTrafficEnds) {
  constexpr std::uint32_t kRequestBytes = 32768;
  Star star;
  star.start_server({.latency = 4ms}, {.ingress_bits_per_second = 1e9, .ingress_queue_bytes = 2000000});
  CallStream& stream = star.add_client({kRequestBytes, 32, {.timeout = 5s}}, kWideSession);
  stream.start_closed_loop(48);
  for (int index = 0; index < 10000; ++index) {
    star.simulation.inject_cross_traffic(*star.server, 5600);
    star.simulation.run_for(50us);
  }
  star.workload.measure_interval(300ms, 200ms);
  EXPECT_GT(8.0 * kRequestBytes * static_cast<double>(stream.ok_count) / 0.2, 0.8e9);
}

/// Returns the share of calls that take over 250 us at 1% loss.
double measure_slow_fraction(int client_count) {
  Star star;
  star.start_server({.faults = {.loss = 0.01}}, kKernelCosts);
  star.add_open_loop_clients(client_count, 25000);
  for (CallStream& stream : star.workload.streams) stream.slow_latency = 250us;
  star.workload.measure_interval(1s, 500ms);
  return star.workload.sum_counts(&CallStream::slow_count) / star.workload.sum_counts(&CallStream::ok_count);
}

TEST(Probes, RecoveryTimeDoesNotGrowWithTheNumberOfClients) {
  EXPECT_LT(measure_slow_fraction(10), 0.005);
  EXPECT_LT(measure_slow_fraction(1600), 0.005);
}

TEST(Probes, StalledServerDrawsNoStorm) {
  constexpr int kClientCount = 1000;
  Star star;
  star.start_server({}, kKernelCosts);
  star.add_open_loop_clients(kClientCount, 100000);
  for (CallStream& stream : star.workload.streams) stream.slow_latency = 1ms;
  star.workload.measure_interval(130ms, 20ms);
  const double slow_count_before = star.workload.sum_counts(&CallStream::slow_count);
  const double probes_before = star.sum_counter(&Statistics::probes_sent);
  const double retransmissions_before = star.sum_counter(&Statistics::retransmissions);
  star.server->pause();
  star.simulation.run_for(10ms);
  star.server->resume();
  star.workload.measure_interval(100ms, 20ms);
  EXPECT_LT(star.sum_counter(&Statistics::probes_sent) - probes_before, 10 * kClientCount);
  EXPECT_LT(star.sum_counter(&Statistics::retransmissions) - retransmissions_before, 0.02 * kClientCount);
  // 20 is 1% of the calls of the interval.
  EXPECT_LT(star.workload.sum_counts(&CallStream::slow_count), slow_count_before + 20);
}

/// Returns the calls that one client with `depth` calls in flight completes, and its retransmissions.
std::pair<double, double> run_closed_loop(const FaultOptions& faults, std::size_t depth) {
  Star star;
  star.start_server({.latency = 50us, .faults = faults});
  star.add_client({1000, 32}, kWideSession).start_closed_loop(depth);
  star.workload.measure_interval(0ms, 4000ms / depth);
  return {star.workload.sum_counts(&CallStream::ok_count), star.sum_counter(&Statistics::retransmissions)};
}

TEST(Probes, CopyRepairsALossInOneRoundTrip) {
  // One call in ten is lost. It takes about 1.4 further round trips with a copy, and 2.4 without.
  EXPECT_GT(run_closed_loop({.loss = 0.05}, 1).first, 0.83 * run_closed_loop({}, 1).first);
}

TEST(Probes, BurstsOfLossDoNotEscalateTheBackoff) {
  EXPECT_GT(run_closed_loop({.loss = 0.02, .burst_length = 4}, 1).first, 0.8 * run_closed_loop({}, 1).first);
}

// With one datagram in flight, every loss needs a probe: 2% of the datagrams.
TEST(Probes, AreRareAmongManySendersBehindADeepQueue) {
  Star star;
  star.start_server(
      {.latency = 500us, .faults = {.loss = 0.01}, .mean_stall_interval = 200ms, .mean_stall_duration = 5ms},
      {.ingress_bits_per_second = 200e6, .ingress_queue_bytes = 4000000});
  for (int index = 0; index < 100; ++index) star.add_client({1300, 32}, kWideSession).start_closed_loop(8);
  star.simulation.run_for(2s);
  const double probes_before = star.sum_counter(&Statistics::probes_sent);
  star.simulation.set_default_link({.latency = 500us, .faults = {.loss = 0.01}});
  star.workload.measure_interval(0s, 1s);
  EXPECT_LT(star.sum_counter(&Statistics::probes_sent) - probes_before,
            0.015 * star.workload.sum_counts(&CallStream::ok_count));
}

TEST(Probes, FirstPushOfAConnectionDoesNotStallAtTenPercentLoss) {
  Star star;
  star.start_server({.latency = 500us, .faults = {.loss = 0.1}});
  for (int index = 0; index < 20; ++index) {
    star.add_client({1 << 20, 32, {.timeout = 300ms}}, kWideSession).issue_call();
    star.simulation.run_for(300ms);
  }
  EXPECT_EQ(star.workload.sum_counts(&CallStream::ok_count), 20);
}

TEST(Independence, ResponseBytesThatAClientHasNoMemoryForAreNoLoss) {
  constexpr std::uint32_t kCallCount = 4096;
  Star star;
  star.start_server({});
  Node& client = star.simulation.add_client({.limits = {.max_response_memory_bytes = 1 << 20}});
  CallStream& stream =
      star.workload.add_stream(client.open_session(*star.server, {.slot_count = kCallCount}), {4, 8192});
  stream.start_closed_loop(kCallCount);
  star.simulation.run_for(5ms);
  EXPECT_GT(client.get_endpoint().list_connections().front().window_bytes, 50000U);
}

TEST(Reordering, CausesFewRetransmissions) {
  const auto [call_count, retransmission_count] = run_closed_loop({.jitter = 50us}, 32);
  EXPECT_LT(retransmission_count, 0.01 * call_count);
}

TEST(BusyServer, BatchesOfSmallCallsAreNotSplit) {
  constexpr int kCallsPerBatch = 64;
  constexpr int kBatchCount = 200;
  Star star;
  star.start_server({.latency = 100us}, kKernelCosts);
  CallStream& stream = star.add_client({300, 300}, kWideSession);
  const LatencyHistogram& replies = star.server->get_endpoint().get_statistics().server_delay;
  std::uint64_t reply_count_before = 0;
  for (int batch = 0; batch < 2 * kBatchCount; ++batch) {
    if (batch == kBatchCount) reply_count_before = replies.get_count();
    for (int index = 0; index < kCallsPerBatch; ++index) stream.issue_call();
    star.simulation.run_for(700us);
  }
  EXPECT_EQ(stream.ok_count, 2 * kCallsPerBatch * kBatchCount);
  // With an idle server, a client sends its calls in two halves.
  EXPECT_LE(replies.get_count() - reply_count_before, 2U * kBatchCount);
}

TEST(BusyServer, BulkKeepsItsRateBesideSaturatingCalls) {
  Star star;
  star.start_server({}, {.cpu_per_batch = 200us, .cpu_per_datagram = 1us});
  CallStream& bulk = star.add_client({262144, 32}, kWideSession);
  bulk.start_closed_loop(2);
  for (int index = 0; index < 40; ++index) star.add_client({300, 32}, kWideSession).start_closed_loop(64);
  star.workload.measure_interval(500ms, 1s);
  EXPECT_GT(bulk.ok_count, 15U);
}

}  // namespace
}  // namespace crpc::testing
