#pragma once

#include <algorithm>

#include "crpc/types.h"

namespace crpc::detail {

/// Decides how many connections carry the calls to one server. A connection uses one server thread at a time,
/// but each further one makes the batches smaller (journal/parallel-connections.md).
class ConnectionCountController {
 public:
  /// The server reports that a connection saturates a thread. Returns whether another one may be opened.
  bool record_saturation(TimePoint now) {
    if (now < period_start_time_ + kMinIncreaseInterval) return false;
    start_period(now);
    return true;
  }

  /// Records that a packet of the first connection spent `ack_delay` in the server. The others carry as many
  /// calls.
  void record_ack_delay(Duration ack_delay, TimePoint arrival_time) {
    server_time_ += std::clamp(arrival_time - last_ack_time_, Duration::zero(), ack_delay);
    last_ack_time_ = std::max(last_ack_time_, arrival_time);
  }

  TimePoint get_decrease_time() const { return period_start_time_ + kDecreaseInterval; }
  /// Returns whether to retire a connection. Call it from get_decrease_time on.
  bool take_decrease(TimePoint now) {
    const bool is_light = server_time_ < (now - period_start_time_) / kLightLoadDivisor;
    start_period(now);
    return is_light;
  }

 private:
  /// Lets a new connection take its share, and the server's report end.
  static constexpr Duration kMinIncreaseInterval = std::chrono::milliseconds(10);
  static constexpr Duration kDecreaseInterval = std::chrono::milliseconds(250);
  /// One connection fewer at most doubles the load of each, which must stay below the server's two thirds.
  static constexpr int kLightLoadDivisor = 4;

  void start_period(TimePoint now) {
    period_start_time_ = now;
    server_time_ = {};
  }

  TimePoint period_start_time_;
  /// The part of the period in which the server had a packet of the first connection.
  Duration server_time_{};
  TimePoint last_ack_time_;
};

}  // namespace crpc::detail
