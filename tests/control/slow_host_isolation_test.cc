// The isolation of small calls from transfers, on hosts whose processors are a limit too.

#include <gtest/gtest-spi.h>

#include "control/control_fixture.h"

namespace crpc::testing {
namespace {

/// Returns the p99 of 600 light clients on 1 Gbit/s, beside `sender_count` senders of 4 MB requests.
Duration measure_p99_beside_uploads(int sender_count, std::uint64_t seed = 1) {
  Star star(true, seed);
  HardwareOptions hardware = kKernelCosts;
  hardware.cpu_per_sent_batch = 8us;
  star.client_options.hardware = hardware;
  hardware.ingress_bits_per_second = 1e9;
  hardware.ingress_queue_bytes = 500'000;
  star.start_server({.latency = 2us, .faults = kStandardLoss}, hardware);
  star.add_open_loop_clients(600, 20'000, {272, 272});
  const std::size_t light_count = star.workload.streams.size();
  for (int index = 0; index < sender_count; ++index)
    star.add_client({4 << 20, 32, {.timeout = 10s}}).start_closed_loop(1);
  EXPECT_GT(star.measure_goodput(400ms, 600ms), 19'000);
  EXPECT_EQ(star.count_failures(), 0);
  // The uploads get 70% of the link.
  EXPECT_GE(star.get_server_statistics().bytes_received, sender_count > 0 ? 90'000'000U : 0U);
  LatencyHistogram latency;
  for (std::size_t index = 0; index < light_count; ++index) latency += star.workload.streams[index].latency;
  return latency.get_quantile(0.99);
}

TEST(Isolation, UploadsAddUnder500MicrosecondsOnHostsWithSlowSends) {
  const Duration added_p99 = measure_p99_beside_uploads(8) - measure_p99_beside_uploads(0);
  Star::record_value("added_p99_us", static_cast<double>(added_p99 / 1us));
  EXPECT_LT(added_p99, 500us) << "uploads delay small calls";
}

// About half of the seeds miss the limit.
TEST(KnownIssue, UploadsAddUnder500MicrosecondsWithEverySeed) {
  Duration added_p99{};
  for (std::uint64_t seed = 2; seed <= 20 && added_p99 < 500us; ++seed)
    added_p99 = measure_p99_beside_uploads(8, seed) - measure_p99_beside_uploads(0, seed);
  ASSERT_LT(added_p99, 900us);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(added_p99, 500us), "added_p99");
}

// The client's thread can receive 95 MB/s, and the round trip is 2 ms.
TEST(Isolation, PullsOfASlowClientThreadAddUnderOneMillisecond) {
  Star star(true, 1);
  Simulation& simulation = star.simulation;
  simulation.set_default_link({.latency = 1ms, .faults = kStandardLoss});
  Node& client = simulation.add_client({.hardware = {.cpu_per_datagram = 15us}});
  const auto add_stream = [&](const CallShape& shape) -> CallStream& {
    return star.workload.add_stream(client.open_session(simulation.add_server(register_sized_method)), shape);
  };
  CallStream& small_calls = add_stream({});
  small_calls.start_open_loop(1000, star.workload.random);
  for (int index = 0; index < 20; ++index) add_stream({32, 1'000'000, {.timeout = 10s}}).start_closed_loop(2);
  ASSERT_GT(star.measure_goodput(500ms, 500ms), 900);
  ASSERT_EQ(star.count_failures(), 0);
  const Duration median = small_calls.latency.get_quantile(0.5);
  Star::record_value("p50_us", static_cast<double>(median / 1us));
  EXPECT_LT(median, 3ms) << "pulls fill the client's socket";
  const double transfer_count =
      star.workload.sum_counts(&CallStream::ok_count) - static_cast<double>(small_calls.ok_count);
  EXPECT_GT(Star::record_value("megabytes_per_second", 2 * transfer_count), 50);
}

}  // namespace
}  // namespace crpc::testing
