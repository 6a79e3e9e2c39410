#pragma once

#include <cstddef>
#include <memory>

#include "core/congestion/rtt_estimator.h"
#include "crpc/options.h"

namespace crpc::detail {

/// The unit of windows, in bytes.
inline constexpr double kDatagramBytes = 1400;

struct DelaySample {
  TimePoint send_time;
  TimePoint now;
  Duration fabric_rtt;
  Duration endpoint_delay;
  /// Datagrams echoed since the previous sample.
  double echoed_count;
  /// Whether the sender used at least half of its window, or was paced, since the previous sample.
  bool is_window_limited;
  /// Whether the OverflowDetector of either endpoint has seen heavy loss recently.
  bool has_overflow;
  /// An upper estimate of the connections that share the overflowing queue.
  int sender_count;
};

/// Sets the window and the pacing rate of one connection. This base class sets no limit.
class CongestionController {
 public:
  virtual ~CongestionController() = default;
  virtual void record_delay(const DelaySample& /*sample*/, const RttEstimator& /*rtt*/) {}
  /// One packet stood for `datagram_count` datagrams in its busier direction; `lost_count` were lost.
  virtual void record_delivery(double /*datagram_count*/, double /*lost_count*/) {}
  /// The connection had no calls for `duration`.
  virtual void record_idle_period(Duration /*duration*/) {}

  /// A datagram may leave while fewer bytes than this are in flight. Never zero.
  std::size_t get_window_bytes() const { return window_bytes_; }
  /// Returns what a datagram takes from the window at least.
  std::size_t get_min_cost_bytes() const { return min_cost_bytes_; }
  /// Returns the bytes that bulk may have in flight even if the window has less room.
  std::size_t get_bulk_reserve_bytes() const { return bulk_reserve_bytes_; }
  bool is_pacing() const { return pacing_ns_per_byte_ > 0; }
  Duration get_pacing_gap(std::size_t byte_count) const {
    return Duration(static_cast<Duration::rep>(pacing_ns_per_byte_ * static_cast<double>(byte_count)));
  }

 protected:
  std::size_t window_bytes_ = std::size_t{1} << 30;
  std::size_t min_cost_bytes_ = 0;
  std::size_t bulk_reserve_bytes_ = 0;
  double pacing_ns_per_byte_ = 0;
};

std::unique_ptr<CongestionController> make_swift_controller();
std::unique_ptr<CongestionController> make_timely_controller();

inline std::unique_ptr<CongestionController> make_congestion_controller(CongestionControl kind) {
  if (kind == CongestionControl::kSwift) return make_swift_controller();
  return kind == CongestionControl::kTimely ? make_timely_controller()
                                            : std::make_unique<CongestionController>();
}

inline double to_microseconds(Duration duration) {
  return std::chrono::duration<double, std::micro>(duration).count();
}

}  // namespace crpc::detail
