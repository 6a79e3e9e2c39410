// A call whose deadline has passed at its submission reports a timeout of zero to its connection.

#include <gtest/gtest.h>

#include "core/congestion/congestion_controller.h"

namespace crpc::detail {
namespace {

using namespace std::chrono_literals;

// A flow without a free window and without a packet in flight gets no ack, so nothing would reopen it.
TEST(ZeroTimeout, PacedBacklogOfSlowCallsKeepsAFreeWindow) {
  CongestionController flow(TrafficClass::kSmall, 1);
  flow.set_outcome_delay(20ms);
  for (TimePoint now{1s}; now < TimePoint{3s}; now += 1ms) {
    const std::size_t window_bytes = flow.get_limits().window_bytes;
    flow.record_delivery(PathDirection::kToServer, 10, 1);
    flow.record_ack({.send_time = now - 200us,
                     .now = now,
                     .network_rtt = 200us,
                     .base_rtt = 100us,
                     .smoothed_rtt = 200us,
                     .acked_bytes = window_bytes,
                     .max_bytes_in_flight = window_bytes,
                     .max_wait = now < TimePoint{2s} ? 250ms : 0ms,
                     .client_count = 1});
    ASSERT_GT(flow.get_pacer().get_free_window(), 0U) << "at " << now.time_since_epoch() / 1ms << " ms";
  }
}

}  // namespace
}  // namespace crpc::detail
