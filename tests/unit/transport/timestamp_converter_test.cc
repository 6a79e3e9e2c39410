#include "transport/timestamp_converter.h"

#include <gtest/gtest.h>

namespace crpc::detail {
namespace {

using namespace std::chrono_literals;

class TimestampConversion : public ::testing::Test {
 protected:
  TimestampConversion() {
    read_clocks(1s);
    converter_.record_drain(TimePoint(1s));
  }

  void read_clocks(Duration time, Duration preemption = {}) {
    converter_.record_clocks(TimePoint(time - 1us), time + offset_, TimePoint(time + preemption));
  }
  Duration convert_timestamp(Duration timestamp) const {
    return converter_.convert_timestamp(timestamp).time_since_epoch();
  }

  Duration offset_ = 500000h;
  TimestampConverter converter_;
};

TEST_F(TimestampConversion, IgnoresPreemptionBetweenClockReadings) {
  read_clocks(10s, 5ms);
  EXPECT_EQ(convert_timestamp(9s + offset_), 9s);
}

TEST_F(TimestampConversion, ConvertsTimestampsOnBothSidesOfAStep) {
  Duration time = 10s;
  for (const Duration step : {1s, -1s, 3600s, -7200s}) {
    const Duration timestamp_before_step = time - 2ms + offset_;
    offset_ += step;
    read_clocks(time);
    EXPECT_EQ(convert_timestamp(timestamp_before_step), time - 2ms);
    EXPECT_EQ(convert_timestamp(time - 1ms + offset_), time - 1ms);
    converter_.record_drain(TimePoint(time));
    time += 10s;
  }
}

TEST_F(TimestampConversion, AmbiguousStepAddsNoDelay) {
  const Duration timestamp = 9s + offset_;
  offset_ -= 1ms;
  read_clocks(10s);
  EXPECT_GE(convert_timestamp(timestamp), 9s);
  EXPECT_LE(convert_timestamp(timestamp), 9s + 1ms);
}

TEST_F(TimestampConversion, StaysBetweenTheLastDrainAndTheReceiveCall) {
  read_clocks(10s);
  EXPECT_EQ(convert_timestamp(offset_ + 1h), 10s);
  EXPECT_EQ(convert_timestamp(offset_ - 1h), 1s);
}

TEST(RecentTimestampTest, NeedsNoClockReadingOnlyIfItAgreesWithRecentDrain) {
  constexpr TimePoint kDrainTime(5s);
  constexpr Duration kDrainRealtime = 1000s;
  TimestampConverter converter;
  converter.record_clocks(kDrainTime - 1s, kDrainRealtime - 1s, kDrainTime - 1s);
  converter.record_drain(kDrainTime);
  const auto convert_timestamp = [&](Duration timestamp, Duration now) {
    return converter.convert_recent_timestamp(kDrainRealtime + timestamp, kDrainTime + now);
  };
  EXPECT_EQ(convert_timestamp(200ns, 500ns), kDrainTime + 200ns);
  EXPECT_EQ(convert_timestamp(-2us, 500ns), kDrainTime);
  EXPECT_EQ(convert_timestamp(900ns, 500ns), kDrainTime + 500ns);
  EXPECT_EQ(convert_timestamp(200ns, 5us), std::nullopt) << "the drain is not recent";
  EXPECT_EQ(convert_timestamp(1ms, 500ns), std::nullopt) << "a preemption or a forward step";
  EXPECT_EQ(convert_timestamp(-1ms, 500ns), std::nullopt) << "a backward step";
}

}  // namespace
}  // namespace crpc::detail
