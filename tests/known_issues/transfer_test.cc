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

}  // namespace
}  // namespace crpc::testing
