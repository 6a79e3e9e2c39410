#include "simulation/replication/zone_failure.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace crpc::replication::test {
namespace {

using namespace std::chrono_literals;

TEST(ZoneFailure, ShardsRecoverWithin300MillisecondsWhileTheStoreElectsALeader) {
  const ZoneReport report = simulate_zone_failure(
      {.shard_count = 24, .client_count = 3, .calls_per_second_per_shard = 200, .zone_outage = 400ms});
  EXPECT_THAT(report.violations, ::testing::IsEmpty());
  ASSERT_EQ(report.takeovers.size(), 8U);
  for (const TakeoverTimes& takeover : report.takeovers) EXPECT_GE(takeover.swap / 1ms, 160);
  EXPECT_LE(report.longest_gap / 1ms, 300);
  EXPECT_LE(report.longest_other_gap / 1ms, 50);
  EXPECT_EQ(report.needless_takeover_count, 0U);
  EXPECT_EQ(report.failed_call_count, 0U);
  EXPECT_LE(report.rebuild_time / 1ms, 500);
}

// The cost of their handshakes makes the clients probe rarely.
TEST(ZoneFailure, HundredsOfRareCallersNoticeADeadPrimaryPromptly) {
  const ZoneReport report = simulate_zone_failure({.shard_count = 1,
                                                   .client_count = 300,
                                                   .calls_per_second_per_shard = 10'000,
                                                   .loss = 0,
                                                   .latency = 50us,
                                                   .cpu_per_key_exchange = 110us,
                                                   .warm_up = 1s,
                                                   .store_outage = 0s,
                                                   .zone_outage = 500ms});
  EXPECT_THAT(report.violations, ::testing::IsEmpty());
  EXPECT_LE(report.longest_gap / 1ms, 100);
}

// Their key exchanges alone would take the new primary 66 ms.
TEST(ZoneFailure, LastOfManyConnectionsHasAGapOfAtMost100Milliseconds) {
  const ZoneReport report = simulate_zone_failure({.shard_count = 1,
                                                   .client_count = 600,
                                                   .calls_per_second_per_shard = 10'000,
                                                   .latency = 50us,
                                                   .cpu_per_datagram = 3us,
                                                   .cpu_per_key_exchange = 110us,
                                                   .warm_up = 1s,
                                                   .store_outage = 0s,
                                                   .zone_outage = 400ms});
  EXPECT_THAT(report.violations, ::testing::IsEmpty());
  EXPECT_EQ(report.failed_call_count, 0U);
  EXPECT_LE(report.longest_gap / 1ms, 100);
}

}  // namespace
}  // namespace crpc::replication::test
