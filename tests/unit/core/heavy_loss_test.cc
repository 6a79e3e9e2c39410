#include <gtest/gtest.h>

#include "core/congestion/congestion_controller.h"

namespace crpc::detail {
namespace {

using namespace std::chrono_literals;

// A queue of two datagrams: the ack of a batch's first datagram ends a round before the other losses show.
TEST(HeavyLossTest, RoundsWithoutLossDoNotUndoTheDecrease) {
  CongestionController controller(TrafficClass::kSmall, 1);
  TimePoint now{1h};
  for (int round = 0; round < 100; ++round) {
    const std::size_t window_bytes = controller.get_limits().window_bytes;
    const double datagram_count = round % 2 == 0 ? static_cast<double>(window_bytes) / 1400 : 1;
    controller.record_delivery(PathDirection::kToServer, datagram_count, datagram_count - 1);
    const TimePoint send_time = std::exchange(now, now + 100us);
    controller.record_ack({.send_time = send_time,
                           .now = now,
                           .network_rtt = 100us,
                           .base_rtt = 100us,
                           .acked_bytes = 1400,
                           .max_bytes_in_flight = window_bytes,
                           .client_count = 1});
  }
  EXPECT_LT(controller.get_limits().window_bytes, 4U * 1400);
}

// A CANCEL waits in such a gap too, and only the next ack shows that a loss has ended.
TEST(HeavyLossTest, GapOfCallsWithoutADeadlineIsAtMostOneSecond) {
  CongestionController controller(TrafficClass::kSmall, 1);
  const TimePoint now{1h};
  controller.record_ack({.send_time = now - 100us,
                         .now = now,
                         .network_rtt = 100us,
                         .base_rtt = 100us,
                         .acked_bytes = 1400,
                         .max_wait = Duration::max() / 4,
                         .client_count = 1});
  EXPECT_LE(controller.get_limits().max_gap, 1s);
}

}  // namespace
}  // namespace crpc::detail
