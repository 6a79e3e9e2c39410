#include "core/admission/turn_scheduler.h"

#include <gtest/gtest.h>

namespace crpc::detail {
namespace {

using namespace std::chrono_literals;

/// Starts in overload: 20 transfers that each need 1 MB/s move at 0.4 MB/s.
class TurnSchedulerTest : public ::testing::Test {
 protected:
  static constexpr std::size_t kMessageBytes = 1'000'000;

  void SetUp() override {
    for (std::uint64_t index = 0; index < 20; ++index)
      turns.push_back(TurnScheduler::create_turn({0, index}, kMessageBytes, now + 1s, now));
    for (int count = 0; count < 300; ++count) advance_transfers(400);
    ASSERT_TRUE(scheduler.is_overloaded(now));
  }

  /// Lets 1 ms pass.
  void advance_transfers(std::size_t byte_count) {
    now += 1ms;
    for (const auto& turn : turns) {
      if (!turn->is_waiting) scheduler.record_range(*turn, turn->offset + byte_count, now);
    }
    if (now >= scheduler.get_update_time()) scheduler.update_turns(now);
  }

  TimePoint now{1h};
  TurnScheduler scheduler;
  std::vector<std::unique_ptr<Turn>> turns;
};

TEST_F(TurnSchedulerTest, RefusalsDoNotSustainOverloadWithoutTransfers) {
  turns.clear();
  for (int count = 0; count < 1100; ++count) {
    advance_transfers(0);
    scheduler.admit_message(kMessageBytes, 1s, now);
  }
  EXPECT_TRUE(scheduler.admit_message(kMessageBytes, 1s, now));
}

TEST_F(TurnSchedulerTest, ResponseThatWaitsPastItsDeadlineResumes) {
  std::erase_if(turns, [](const auto& turn) { return !turn->is_waiting; });
  ASSERT_FALSE(turns.empty());
  now += 700ms;
  for (int count = 0; count < 1100; ++count) advance_transfers(0);
  for (const auto& turn : turns) EXPECT_FALSE(turn->is_waiting);
}

}  // namespace
}  // namespace crpc::detail
