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

}  // namespace
}  // namespace crpc::replication::test
