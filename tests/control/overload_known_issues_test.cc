// Open bugs of an overloaded client thread and an overloaded link.

#include <gtest/gtest-spi.h>

#include "control/control_fixture.h"
#include "control/goal_expectations.h"

namespace crpc::testing {
namespace {

// The callbacks need 1.8 times the thread's time.
TEST(KnownIssue, SlowCallbacksLeaveFewOutcomesUnknown) {
  const Score score = score_scenario(make_cpu_load_scenario(
      {.is_fan_out = true, .peer_count = 20, .call_time = 50us, .timeout = 12ms, .load_factor = 1.8}));
  ASSERT_GT(score.goodput_fraction, 0.8);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(score.unknown_fraction, 0.01) << "answers expire in the socket",
                          "answers expire in the socket");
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
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(goodput_fraction, 0.8) << "limits expire between a client's calls",
                          "limits expire between a client's calls");
}

// As ShortResponsesWithShortTimeoutsKeepTheLinkUseful, with the target of 80% of the link's 960 calls/s.
TEST(KnownIssue, ShortResponsesOnALongPathFillAnOverloadedLink) {
  Star star;
  star.start_server({.latency = 5ms}, {.ingress_bits_per_second = 250e6, .egress_bits_per_second = 250e6});
  star.add_open_loop_clients(40, 4800, {32, 30'000, {.timeout = 100ms}});
  const double goodput = star.measure_goodput(1s, 1s);
  ASSERT_GT(goodput, 300);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(goodput, 0.8 * 960) << "the link is partly idle",
                          "the link is partly idle");
}

}  // namespace
}  // namespace crpc::testing
