// Open bugs of congestion and admission control. The seeds are fixed, and each test sums over enough calls
// that only a fix changes its result.

#include <gtest/gtest-spi.h>

#include "control/control_fixture.h"
#include "control/simulator/named_scenarios.h"
#include "control/simulator/score.h"
#include "control/simulator/shapes.h"

namespace crpc::testing {
namespace {

/// Returns the mean of Score::failure_fraction over the seeds from 1 to `seed_count`.
double compute_mean_failure_fraction(Scenario scenario, std::uint64_t seed_count) {
  double sum = 0;
  for (scenario.seed = 1; scenario.seed <= seed_count; ++scenario.seed)
    sum += score_scenario(scenario).failure_fraction;
  return Star::record_value("failure_fraction", sum / static_cast<double>(seed_count));
}

/// Starts 300 clients at once, each with `depth` calls of 272 bytes and a timeout of 100 ms, at 1% loss.
void start_simultaneous_clients(Star& star, double bits_per_second, std::size_t depth,
                                const std::string& service_name = {}) {
  star.simulation.set_default_link({.faults = kStandardLoss});
  star.server = &star.simulation.add_server(
      register_sized_method,
      {.hardware = {.ingress_bits_per_second = bits_per_second}, .service_name = service_name});
  for (int index = 0; index < 300; ++index)
    star.add_client({272, 32, {.timeout = 100ms}}, {.service_name = service_name}).start_closed_loop(depth);
}

// The link carries 14 of the responses within the timeout.
TEST(KnownIssue, OneBurstOfResponsesOnALongPathFinishesMostOfWhatFits) {
  Star star(true, 1);
  star.simulation.set_default_link({.latency = 10ms});
  star.start_inline_server(0s);
  Node& client = star.simulation.add_client(
      {.thread_count = 50, .hardware = {.ingress_bits_per_second = 100e6, .ingress_queue_bytes = 250'000}});
  for (std::size_t index = 0; index < 50; ++index) {
    star.workload
        .add_stream(client.get_endpoint(index).open_session(star.server->get_address()), {32, 800'000, {}})
        .issue_call();
  }
  const double ok_count = star.measure_goodput(0s, 1s);
  ASSERT_EQ(star.get_server_statistics().calls_refused, 0U);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(ok_count, 8) << "windows adapt too slowly", "windows adapt too slowly");
}

// All outstanding calls together need 23 ms of the link.
TEST(KnownIssue, IncastOnASlowLinkTimesNoCallOut) {
  Star star(true, 1);
  start_simultaneous_clients(star, 250e6, 8);
  ASSERT_GT(star.measure_goodput(0s, 500ms), 80'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(star.count_failures(), 0) << "the senders overflow the queue",
                          "the senders overflow the queue");
}

TEST(KnownIssue, DropsEndAfterSimultaneousHandshakesWithALongServiceName) {
  Star star(true, 1);
  start_simultaneous_clients(star, 100e6, 1, std::string(64, 's'));
  const double ok_count = star.measure_goodput(1s, 1s);
  ASSERT_GT(ok_count, 25'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(star.count_queue_drops(), 0.02 * ok_count)
                              << "the base RTT includes the full queue",
                          "the base RTT includes the full queue");
}

TEST(KnownIssue, TwoThousandClientsWithShortTimeoutsFailNoCallBelowCapacity) {
  Scenario scenario = make_cpu_load_scenario({.peer_count = 2000, .timeout = 2ms, .load_factor = 0.9});
  scenario.warmup = 200ms;
  scenario.duration = 200ms;
  const double failure_fraction = compute_mean_failure_fraction(scenario, 2);
  ASSERT_LT(failure_fraction, 0.5);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(failure_fraction, kMaxFailureFraction) << "calls fail below capacity",
                          "calls fail below capacity");
}

// As Incast.RepeatedWavesDoNotSlowDown, with more loss, so that every seed has consecutive losses.
TEST(KnownIssue, ConsecutiveLossesDoNotDelayTheEndOfAWave) {
  constexpr Duration kWireTime = Duration(300 * 2 * 1212 * 8);
  Star star(true, 1);
  star.start_server({.faults = {.loss = 0.06}}, {.ingress_bits_per_second = 1e9});
  for (int index = 0; index < 300; ++index) star.add_client({272, 32});
  int late_wave_count = 0;
  for (int wave = 0; wave < 30; ++wave) {
    for (CallStream& stream : star.workload.streams) {
      for (int index = 0; index < 8; ++index) stream.issue_call();
    }
    star.workload.measure_interval(0s, 2 * kWireTime + 2ms);
    if (star.workload.sum_counts(&CallStream::ok_count) < 300 * 8) ++late_wave_count;
    star.simulation.run_for(100ms);
    ASSERT_EQ(star.workload.sum_counts(&CallStream::ok_count), 300 * 8);
  }
  Star::record_value("late_wave_count", late_wave_count);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late_wave_count, 0) << "probe backoff and ack gaps add up",
                          "probe backoff and ack gaps add up");
}

}  // namespace
}  // namespace crpc::testing
