#include "core/admission/turn_scheduler.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace crpc::detail {
namespace {

using namespace std::chrono_literals;

class TurnSchedulerTest : public ::testing::Test {
 public:
  static constexpr std::size_t kMessageBytes = 1'000'000;

  void add_transfers(std::size_t count) {
    for (; count > 0; --count) {
      turns.push_back(TurnScheduler::create_turn({}, kMessageBytes, now + 1s, now));
      scheduler.record_range(*turns.back(), 0, now);
    }
  }
  /// In one period, each transfer from `first_index` on that does not wait moves `byte_count` bytes.
  void run_period(std::size_t byte_count, std::size_t first_index = 0) {
    now = scheduler.get_update_time();
    for (std::size_t index = first_index; index < turns.size(); ++index) {
      Turn& turn = *turns[index];
      if (!turn.is_waiting) scheduler.record_range(turn, turn.offset + byte_count, now);
    }
    std::erase_if(turns, [](const auto& turn) { return turn->offset == kMessageBytes; });
    scheduler.update_turns(now);
  }
  void start_overload() {
    add_transfers(30);
    for (int count = 0; count < 7; ++count) run_period(10'000);
    ASSERT_TRUE(scheduler.is_overloaded(now));
  }

  TimePoint now{1h};
  TurnScheduler scheduler;
  std::vector<std::unique_ptr<Turn>> turns;
};

TEST_F(TurnSchedulerTest, StalledTransferLosesItsReservation) {
  start_overload();
  ASSERT_FALSE(turns[0]->is_waiting);
  for (int count = 0; count < 5; ++count) run_period(100'000, 1);
  EXPECT_FALSE(is_linked<Turn>(*turns[0]));
  EXPECT_TRUE(is_linked<Turn>(*turns[1]));
}

TEST_F(TurnSchedulerTest, SlowStartIsNoOverload) {
  add_transfers(30);
  for (std::size_t byte_count = 2000; byte_count < 100'000; byte_count = byte_count * 3 / 2) {
    run_period(byte_count);
    ASSERT_FALSE(scheduler.is_overloaded(now));
  }
}

TEST_F(TurnSchedulerTest, RefusalsThatLowerTheTotalRateEnd) {
  start_overload();
  turns.clear();
  add_transfers(1);
  // Each transfer now takes 0.9 s, whatever the others do.
  for (const TimePoint end_time = now + 6s; now < end_time && turns.size() < 30;) {
    run_period(35'000);
    while (turns.size() < 30 && scheduler.admit_message(kMessageBytes, 1s, now)) add_transfers(1);
  }
  EXPECT_EQ(turns.size(), 30U);
}

TEST_F(TurnSchedulerTest, NewTransferIsNotJudgedDuringSlowStart) {
  start_overload();
  add_transfers(10);
  for (int count = 0; count < 4; ++count) {
    run_period(10'000);
    ASSERT_FALSE(turns.back()->is_waiting);
  }
  for (int count = 0; count < 2; ++count) run_period(10'000);
  EXPECT_TRUE(turns.back()->is_waiting);
}

TEST_F(TurnSchedulerTest, FastTransferClearsTheSlowFlagOfItsConnection) {
  add_transfers(1);
  bool has_slow_transfer = true;
  scheduler.record_range(*turns[0], kMessageBytes, now += 100ms);
  turns[0]->update_slow_flag(has_slow_transfer, now);
  EXPECT_FALSE(has_slow_transfer);
}

}  // namespace
}  // namespace crpc::detail
