#include "core/congestion/outcome_pacer.h"

#include <gtest/gtest.h>

#include "core/congestion/link_meter.h"

namespace crpc::detail {
namespace {

using namespace std::chrono_literals;

TEST(OutcomePacer, SpacesABurstAtItsRateUpToTheMaximumDelay) {
  const TimePoint now{1h};
  OutcomePacer pacer;
  EXPECT_EQ(pacer.reserve_bytes(1'000'000, now), 0us);
  pacer.set_rate_code(encode_rate(32));
  EXPECT_EQ(pacer.reserve_bytes(8000, now), 0us);
  EXPECT_EQ(pacer.reserve_bytes(32'000, now), 0us);
  EXPECT_EQ(pacer.reserve_bytes(1'000'000, now), 1ms);
  EXPECT_EQ(pacer.reserve_bytes(3200, now), 5ms);
  EXPECT_EQ(pacer.reserve_bytes(3200, now + 5ms), 100us);
}

class OutcomePacing : public ::testing::Test {
 protected:
  /// Records 2,000 packets of 1,000 bytes, `interval` apart, to `flow_count` equal flows. Returns whether
  /// pacing is enabled afterwards.
  bool send_packets(int flow_count, double loss_rate, Duration interval = 32us) {
    const std::uint8_t rate_code = encode_rate(1000 / to_microseconds(interval) / flow_count);
    for (int index = 0; index < 2000; ++index) {
      meter.record_arrival(now += interval, rate_code);
      meter.record_packet(LoadReport::kSent, 1000, rate_code);
      meter.record_loss(static_cast<std::size_t>(1000 * loss_rate), rate_code);
      meter.update_load(now);
    }
    return meter.get_meter().get_outcome_pacer().is_enabled();
  }

  LinkMeterPort meter;
  TimePoint now{1h};
};

TEST_F(OutcomePacing, StartsOnlyWithTheOverflowOfAnIncast) {
  EXPECT_FALSE(send_packets(300, 0.05));
  EXPECT_FALSE(send_packets(4, 0.3));
  EXPECT_TRUE(send_packets(300, 0.3));
}

TEST_F(OutcomePacing, LastsUntilTheIncastEnds) {
  ASSERT_TRUE(send_packets(300, 0.3));
  EXPECT_TRUE(send_packets(300, 0));
  EXPECT_FALSE(send_packets(1, 0));
  EXPECT_FALSE(send_packets(300, 0));
}

TEST_F(OutcomePacing, EndsWhenTheTrafficBecomesSparse) {
  ASSERT_TRUE(send_packets(300, 0.3));
  EXPECT_FALSE(send_packets(300, 0.3, 1ms));
}

TEST_F(OutcomePacing, EndsAfterAnIdlePeriod) {
  ASSERT_TRUE(send_packets(300, 0.3));
  meter.update_load(now += 150ms);
  EXPECT_FALSE(meter.get_meter().get_outcome_pacer().is_enabled());
}

}  // namespace
}  // namespace crpc::detail
