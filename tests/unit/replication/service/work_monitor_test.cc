#include "replication/service/work_monitor.h"

#include <gtest/gtest.h>

#include <array>

namespace crpc::replication::detail {
namespace {

TEST(WorkMonitorTest, EachQueryOfATurnHasItsOwnLimit) {
  constexpr Duration kElectionTimeout = std::chrono::milliseconds(50);
  const std::array<std::byte, 3> inputs{};
  WorkMonitor monitor;
  TimePoint now{std::chrono::hours(1)};
  monitor.begin_work(now);
  for (const std::byte& input : inputs) {
    monitor.get_latest_query() = &input;
    for (int count = 0; count < WorkMonitor::kMaxBusyTimeouts; ++count, now += kElectionTimeout) {
      const WorkMonitor::Verdict verdict = monitor.check_work(now, kElectionTimeout);
      ASSERT_TRUE(verdict.is_busy);
      ASSERT_EQ(verdict.hung_query, nullptr);
    }
  }
  EXPECT_EQ(monitor.check_work(now, kElectionTimeout).hung_query, &inputs.back());
  EXPECT_TRUE(monitor.check_work(now, kElectionTimeout).is_busy);
  EXPECT_FALSE(
      monitor.check_work(now + WorkMonitor::kRefusalTimeouts * kElectionTimeout, kElectionTimeout).is_busy);
}

TEST(WorkMonitorTest, CommandAfterAQueryHasItsOwnLimit) {
  constexpr Duration kElectionTimeout = std::chrono::milliseconds(50);
  constexpr Duration kLimit = WorkMonitor::kMaxBusyTimeouts * kElectionTimeout;
  const std::byte input{};
  WorkMonitor monitor;
  const TimePoint start_time{std::chrono::hours(1)};
  monitor.begin_work(start_time);
  monitor.get_latest_query() = &input;
  ASSERT_TRUE(monitor.check_work(start_time + kLimit, kElectionTimeout).is_busy);
  monitor.get_latest_query() = nullptr;
  EXPECT_TRUE(monitor.check_work(start_time + kLimit, kElectionTimeout).is_busy);
  const WorkMonitor::Verdict verdict = monitor.check_work(start_time + 2 * kLimit, kElectionTimeout);
  EXPECT_FALSE(verdict.is_busy);
  EXPECT_EQ(verdict.hung_query, nullptr);
}

}  // namespace
}  // namespace crpc::replication::detail
