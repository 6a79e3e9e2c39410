#include <gtest/gtest.h>

#include "core/congestion/flow_pair.h"

namespace crpc::detail {
namespace {

using namespace std::chrono_literals;

TEST(RateCode, RoundsToWithinSevenPercent) {
  for (int exponent = -300; exponent < 400; ++exponent) {
    const double rate = std::pow(1.03, exponent);
    EXPECT_NEAR(decode_rate(encode_rate(rate)) / rate, 1, 0.07);
  }
  EXPECT_EQ(encode_rate(0), 1);
  EXPECT_EQ(encode_rate(1e30), kResumedRateCode - 1);
}

TEST(LinkMeter, WeightsTheRatesOfCwndLimitedConnectionsByBytes) {
  LinkMeterPort meter;
  TimePoint now{1h};
  for (int step = 0; step < 1000; ++step) {
    meter.update_load(now += 100us);
    meter.record_arrival(now, encode_rate(10));
    meter.record_packet(LoadReport::kReceived, 1000, encode_rate(10));
    meter.record_packet(LoadReport::kReceived, 3000, encode_rate(30));
    meter.record_packet(LoadReport::kReceived, 9000, 0);
  }
  EXPECT_NEAR(decode_rate(meter.get_meter().get_load(now).total_rate), 40, 3);
  EXPECT_NEAR(decode_rate(meter.get_meter().get_load(now).mean_rate), 25, 2);
}

/// Returns the total rate after bursts of 100 bytes/us that take a quarter of the time.
double measure_bursts(int burst_count, int packets_per_burst, std::uint8_t first_rate_code) {
  LinkMeterPort meter;
  TimePoint now{1h};
  meter.update_load(now);
  for (int index = 0; index < burst_count * packets_per_burst; ++index) {
    const bool is_after_pause = index > 0 && index % packets_per_burst == 0;
    now += is_after_pause ? 30us * packets_per_burst : 10us;
    meter.update_load(now);
    meter.record_arrival(now, is_after_pause ? first_rate_code : encode_rate(1));
    meter.record_packet(LoadReport::kReceived, 1000, encode_rate(1));
  }
  return decode_rate(meter.get_meter().get_load(now).total_rate);
}

TEST(LinkMeter, ReportsItsFirstPackets) { EXPECT_NEAR(measure_bursts(1, 30, encode_rate(1)), 100, 10); }

TEST(LinkMeter, LeavesOutOnlyThePausesOfIdleConnections) {
  EXPECT_GT(measure_bursts(40, 100, kResumedRateCode), 70);
  EXPECT_LT(measure_bursts(40, 100, encode_rate(1)), 35);
}

/// One of `sender_count` connections on a link of 1 Gbit/s, which sends one datagram per round.
class IncastSender {
 public:
  explicit IncastSender(int sender_count)
      : sample_{.now = TimePoint{1h},
                .base_rtt = 20us,
                .acked_bytes = 1400,
                .load = {encode_rate(125), encode_rate(125.0 / sender_count), 0},
                .client_count = sender_count} {}

  void set_base_rtt(Duration base_rtt) { sample_.base_rtt = base_rtt; }

  const SendLimits& run_round(Duration delay) {
    const SendLimits& limits = controller_.get_limits();
    sample_.send_time = sample_.now + from_microseconds(1.4 * limits.ack_gap_ns_per_byte);
    sample_.network_rtt = sample_.base_rtt + delay;
    sample_.now = sample_.send_time + sample_.network_rtt;
    controller_.record_ack(sample_);
    sample_.max_bytes_in_flight = 1400;
    return limits;
  }

 private:
  CongestionController controller_{TrafficClass::kSmall, 1};
  AckSample sample_;
};

TEST(QueueTarget, InitialWindowShrinksWithTheNumberOfSenders) {
  EXPECT_GE(IncastSender(1).run_round(0us).window_bytes, 8 * 1400U);
  EXPECT_LE(IncastSender(300).run_round(0us).window_bytes, 1400U);
}

TEST(QueueTarget, WindowBelowOneDatagramAdmitsOnlyOneEvenIfItIsNotFull) {
  IncastSender sender(300);
  for (int round = 0; round < 30; ++round) sender.run_round(500us);
  const SendLimits& limits = sender.run_round(500us);
  EXPECT_GT(limits.ack_gap_ns_per_byte, 0);
  EXPECT_LT(limits.window_bytes, 1000U);
}

TEST(QueueTarget, AckGapOutlastsTheDiscoveryOfAShorterBaseRtt) {
  IncastSender sender(300);
  sender.set_base_rtt(1ms);
  for (int round = 0; round < 100; ++round) sender.run_round(140us);
  const double gap = sender.run_round(140us).ack_gap_ns_per_byte;
  sender.set_base_rtt(20us);
  EXPECT_GT(sender.run_round(140us).ack_gap_ns_per_byte, 0.9 * gap);
}

TEST(QueueTarget, TransferToABusyServerKeepsSendingLongBatches) {
  // One of 30 transfers among 600 clients. The hosts cause both delays, so a smaller window shortens neither.
  CongestionController controller{TrafficClass::kBulk, 1};
  AckSample sample{.now = TimePoint{1h},
                   .base_rtt = 10us,
                   .load = {encode_rate(400), encode_rate(400.0 / 30), 0},
                   .client_count = 600};
  sample.ack_delay = 600us;
  sample.batch_delay = 260us;
  sample.network_rtt = 110us;
  for (int round = 0; round < 40; ++round) {
    sample.send_time = sample.now;
    sample.now += sample.network_rtt + sample.ack_delay;
    sample.acked_bytes = sample.max_bytes_in_flight = controller.get_limits().window_bytes;
    controller.record_ack(sample);
  }
  EXPECT_GT(controller.get_limits().window_bytes, 8 * 1400U);
}

/// One of `sender_count` connections on a link of 1 Gbit/s. A test sets what its rounds show.
struct ScriptedSender {
  explicit ScriptedSender(int sender_count) {
    run_rounds(1, 100, 0us);  // Without a load, this sets the full initial window.
    sample.load = {encode_rate(128), encode_rate(128.0 / sender_count), 0};
  }

  /// Returns the limits after `round_count` rounds of `byte_count` bytes, which each follow a `pause`.
  const SendLimits& run_rounds(int round_count, std::size_t byte_count, Duration delay, Duration pause = {}) {
    for (int round = 0; round < round_count; ++round) {
      sample.send_time = sample.now + sample.client_delay + pause;
      sample.network_rtt = sample.base_rtt + delay;
      sample.now = sample.send_time + sample.network_rtt + sample.ack_delay;
      sample.acked_bytes = sample.max_bytes_in_flight = byte_count;
      controller.record_delivery(PathDirection::kToServer, 8, 0);
      controller.record_ack(sample);
    }
    return controller.get_limits();
  }

  CongestionController controller{TrafficClass::kSmall, 1};
  AckSample sample{.now = TimePoint{1h}, .base_rtt = 20us, .client_count = 1};
};

TEST(QueueTarget, OneStallCostsLessThanHalfOfTheWindow) {
  ScriptedSender sender(1);
  sender.sample.base_rtt = 1ms;
  std::size_t window = 11200;
  while (window < 100000) window = sender.run_rounds(1, window, 0us).window_bytes;
  EXPECT_GT(sender.run_rounds(1, window, 50ms).window_bytes, window * 3 / 4);
}

TEST(QueueTarget, TimeoutsDoNotRaiseTheWindowOfAnIncastSender) {
  ScriptedSender sender(32);
  const std::size_t window = sender.run_rounds(1, 11200, 300us, 10ms).window_bytes;
  EXPECT_LT(sender.run_rounds(8, 11200, 300us, 10ms).window_bytes, window + 2800);
}

TEST(QueueTarget, LossDoesNotCollapseAWindowThatWaitsInAHost) {
  for (Duration AckSample::*host_delay : {&AckSample::ack_delay, &AckSample::client_delay}) {
    ScriptedSender sender(32);
    sender.sample.*host_delay = 3ms;
    const std::size_t window = sender.run_rounds(4, 11200, 140us).window_bytes;
    sender.controller.record_delivery(PathDirection::kToServer, 4, 4);
    EXPECT_GT(sender.run_rounds(1, 11200, 200us).window_bytes, window / 2);
  }
}

TEST(QueueTarget, SenderAboveItsShareIsCwndLimitedWithoutAFullWindow) {
  ScriptedSender sender(300);
  sender.sample.client_delay = 1ms;
  sender.run_rounds(2, 1400, 200us);
  EXPECT_NE(sender.controller.get_rate_code(), 0);
}

TEST(QueueTarget, ShortCallsBesideAnIncastAreNotDelayed) {
  EXPECT_EQ(ScriptedSender(300).run_rounds(500, 120, 500us).ack_gap_ns_per_byte, 0);
}

/// Returns how long a backlogged flow on an idle path of 2 ms needs for a window of 100 KB, after the server
/// has reported an incast of slow senders for `incast_duration`.
Duration measure_window_growth(Duration incast_duration) {
  ScriptedSender sender(1);
  sender.sample.base_rtt = 2ms;
  sender.sample.client_count = 64;
  const SendLimits& limits = sender.controller.get_limits();
  const auto run_round = [&](std::uint8_t total_rate, std::uint8_t mean_rate) {
    sender.sample.load = {total_rate, mean_rate,
                          static_cast<std::uint16_t>(sender.sample.now.time_since_epoch() / kLoadClockTick)};
    sender.run_rounds(1, std::max<std::size_t>(limits.window_bytes, 1400), 0us,
                      from_microseconds(1.4 * limits.ack_gap_ns_per_byte));
  };
  // A loss keeps the window small, and the flow from accelerating.
  for (const TimePoint end_time = sender.sample.now + incast_duration; sender.sample.now < end_time;) {
    sender.controller.record_delivery(PathDirection::kToServer, 8, 8);
    run_round(encode_rate(0.3), encode_rate(0.003));
  }
  const TimePoint start_time = sender.sample.now;
  while (limits.window_bytes < 100'000 && sender.sample.now < start_time + 10s) {
    const std::uint8_t rate_code = sender.controller.get_rate_code();
    run_round(rate_code, rate_code);
  }
  return sender.sample.now - start_time;
}

TEST(RttProbe, EndsWithTheIncastThatHasMadeItLong) {
  for (Duration duration = 40ms; duration < 2s; duration += 37ms)
    EXPECT_LT(measure_window_growth(duration) / 1ms, 150);
}

}  // namespace
}  // namespace crpc::detail
