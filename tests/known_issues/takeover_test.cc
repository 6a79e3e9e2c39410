// Open bugs of takeovers.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "simulation/replication/zone_failure.h"

namespace crpc::replication::test {
namespace {

using namespace std::chrono_literals;

// Each takes about ten datagrams of the new primary's one server thread.
TEST(KnownIssueTakeover, ManyConnectionsToASlowHostHaveAGapOfAtMost100Milliseconds) {
  const ZoneReport report = simulate_zone_failure({.shard_count = 1,
                                                   .client_count = 600,
                                                   .calls_per_second_per_shard = 3000,
                                                   .latency = 1150us,
                                                   .cpu_per_datagram = 60us,
                                                   .cpu_per_key_exchange = 110us,
                                                   .warm_up = 2s,
                                                   .store_outage = 0s,
                                                   .zone_outage = 600ms});
  ASSERT_THAT(report.violations, ::testing::IsEmpty());
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(report.longest_gap / 1ms, 100), "longest_gap");
}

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
