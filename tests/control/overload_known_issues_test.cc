// Open bugs of an overloaded link.

#include <gtest/gtest-spi.h>

#include "control/control_fixture.h"
#include "control/goal_expectations.h"

namespace crpc::testing {
namespace {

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

}  // namespace
}  // namespace crpc::testing
