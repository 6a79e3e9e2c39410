#pragma once

#include <cstdint>

namespace crpc::detail {

/// kTimely and kNone exist for comparison in benchmarks (journal/congestion-control.md). kNone has no
/// window and a fixed retransmission timer, and collapses under incast.
enum class CongestionControl : std::uint8_t { kQueueBudget, kTimely, kNone };

/// Selects the controller of every connection that this process opens from now on. Not a supported API.
void set_congestion_control(CongestionControl control);

}  // namespace crpc::detail
