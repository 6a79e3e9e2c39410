// Open bugs of takeovers.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "simulation/replication/zone_failure.h"

namespace crpc::replication::test {
namespace {

using namespace std::chrono_literals;

// With an election timeout of 100 ms, etcd needs this long whenever its first round elects no leader.
TEST(KnownIssueTakeover, GapIsAtMost300MillisecondsIfTheStoreNeedsASecondElection) {
  const ZoneReport report = simulate_zone_failure({.shard_count = 6,
                                                   .client_count = 2,
                                                   .calls_per_second_per_shard = 300,
                                                   .warm_up = 1s,
                                                   .store_outage = 280ms,
                                                   .zone_outage = 500ms});
  ASSERT_THAT(report.violations, ::testing::IsEmpty());
  ASSERT_EQ(report.failed_call_count, 0U);
  ASSERT_LE(report.longest_gap / 1ms, 400);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(report.longest_gap / 1ms, 300), "longest_gap");
}

}  // namespace
}  // namespace crpc::replication::test
