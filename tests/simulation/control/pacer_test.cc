#include "core/congestion/pacer.h"

#include <gtest/gtest.h>

namespace crpc::detail {
namespace {

using namespace std::chrono_literals;

// The calls have no deadline, and all recent pulls were lost.
TEST(Pacer, IncastFlowThatDeliveredNothingResumesSoonAfterAnRttProbe) {
  const TimePoint now{1h};
  Pacer pacer(1);
  pacer.limits = {.window_bytes = 700,
                  .ack_gap_ns_per_byte = 1e4,
                  .probe_gap_ns_per_byte = 1e11,
                  .probe_end_time = now + 10ms,
                  .max_gap = 18h};
  pacer.charge_packet(1000, now);
  EXPECT_GT(pacer.get_departure_time(), now + 10ms);
  EXPECT_LT(pacer.get_departure_time(), now + 200ms);
}

}  // namespace
}  // namespace crpc::detail
