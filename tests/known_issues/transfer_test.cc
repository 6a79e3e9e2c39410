// Open bugs of large messages on a busy link or server.

#include <gtest/gtest-spi.h>

#include "simulation/control/goal_expectations.h"
#include "simulation/control/transfer_loads.h"

namespace crpc::testing {
namespace {

// About half of the seeds miss the limit.
TEST(KnownIssue, UploadsAddUnder500MicrosecondsWithEverySeed) {
  Duration added_p99{};
  for (std::uint64_t seed = 2; seed <= 20 && added_p99 < 500us; ++seed)
    added_p99 = measure_p99_beside_uploads(8, seed) - measure_p99_beside_uploads(0, seed);
  ASSERT_LT(added_p99, 900us);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(added_p99, 500us), "added_p99");
}

// The link carries 23 requests per timeout, and each client makes one call in 8 timeouts.
TEST(KnownIssue, TransfersOfManyRareCallersKeepTheLinkUseful) {
  const auto compute_goodput_fraction = [](int peer_count) {
    const Scenario scenario =
        make_transfer_load_scenario({.peer_count = peer_count, .timeout = 400ms, .load_factor = 2},
                                    {.bits_per_second = 100e6, .queue_bytes = 225'000}, 200'000);
    return score_scenario(scenario).goodput_fraction;
  };
  ASSERT_GT(compute_goodput_fraction(20), 0.8);
  const double goodput_fraction = compute_goodput_fraction(370);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(goodput_fraction, 0.8) << "each client's first call is admitted",
                          "each client's first call is admitted");
}

// See journal/bugs/overloaded-large-responses.md.
TEST(KnownIssue, DozensOfClientsWith4MegabyteResponsesKeepTheLinkUsefulWithEverySeed) {
  double link_fraction = 1;
  for (std::uint64_t seed = 2; seed <= 20 && link_fraction > 0.75; ++seed)
    link_fraction = measure_link_fraction_of_large_responses(80, seed);
  ASSERT_GT(link_fraction, 0.6);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(link_fraction, 0.75), "link_fraction");
}

// See journal/bugs/jitter-slows-rebuild.md.
TEST(KnownIssue, LargeResponsesKeepHalfOfTheirRateUnderJitterWithEverySeed) {
  const auto count_responses = [](const FaultOptions& faults, std::uint64_t seed) {
    Star star(/*isolated_endpoints=*/true, seed);
    star.client_options.hardware = kKernelCosts;
    star.start_server({.latency = 20us, .faults = faults}, kKernelCosts);
    CallStream& calls = star.add_client({32, 1 << 20});
    calls.start_closed_loop(2);
    star.workload.measure_interval(500ms, 500ms);
    return calls.ok_count;
  };
  const std::uint64_t min_count = count_responses({.delay = 3ms}, 1) / 2;
  std::uint64_t jitter_count = UINT64_MAX;
  for (std::uint64_t seed = 1; seed <= 20 && jitter_count > min_count; ++seed)
    jitter_count = count_responses({.jitter = 3ms}, seed);
  ASSERT_GT(jitter_count, 0U);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(jitter_count, min_count), "jitter_count");
}

// See journal/bugs/slow-readers.md. The slow link carries 22,000 datagrams per second, each in its own batch.
TEST(KnownIssue, SlowReadersLeaveAServerWithSlowSendsToAFastReader) {
  const auto count_fast_responses = [](std::size_t slow_reader_count) {
    Star star(/*isolated_endpoints=*/true, /*seed=*/1);
    star.start_inline_server(
        0s, {.hardware = {.cpu_per_batch = 10us, .cpu_per_datagram = 1us, .cpu_per_sent_batch = 25us}});
    Node& slow_host = star.simulation.add_client(
        {.thread_count = 10,
         .hardware = {.ingress_bits_per_second = 250e6, .ingress_queue_bytes = 1'000'000}});
    for (std::size_t index = 0; index < slow_reader_count; ++index) {
      const Session session =
          slow_host.get_endpoint(index).open_session(star.server->get_address(), kUnnamedSession);
      star.workload.add_stream(session, {32, 2'000'000, {.timeout = 5s}}).start_closed_loop(1);
    }
    star.simulation.run_for(1s);
    star.client_options.hardware.ingress_bits_per_second = 1e9;
    CallStream& calls = star.add_client({32, 4'000'000});
    calls.start_closed_loop(1);
    star.simulation.run_for(1s);
    return calls.ok_count;
  };
  ASSERT_GT(count_fast_responses(0), 20U);
  const std::uint64_t response_count = count_fast_responses(10);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(response_count, 5U), "response_count");
}

}  // namespace
}  // namespace crpc::testing
