// See journal/bugs/overloaded-large-responses.md.

#include <gtest/gtest-spi.h>

#include "simulation/control/control_fixture.h"

namespace crpc::testing {
namespace {

// The clients ask for three times the link's rate, and the link carries 4 responses per timeout.
TEST(KnownIssue, DozensOfClientsWithOverloaded4MegabyteResponsesKeepTheLinkUseful) {
  const auto measure_link_fraction = [](int client_count) {
    constexpr std::uint32_t kResponseBytes = 4 << 20;
    constexpr double kBitsPerSecond = 1e9;
    constexpr double kCapacity = kBitsPerSecond / 8 / kResponseBytes;
    Star star(/*isolated_endpoints=*/true, /*seed=*/1);
    star.start_server({.latency = 50us},
                      {.egress_bits_per_second = kBitsPerSecond, .egress_queue_bytes = 1'000'000});
    star.add_open_loop_clients(client_count, 3 * kCapacity, {32, kResponseBytes, {.timeout = 150ms}});
    return star.measure_goodput(1s, 2s) / kCapacity;
  };
  ASSERT_GT(measure_link_fraction(4), 0.75);
  const double link_fraction = measure_link_fraction(80);
  ASSERT_GT(link_fraction, 0.2);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(link_fraction, 0.75), "link_fraction");
}

}  // namespace
}  // namespace crpc::testing
