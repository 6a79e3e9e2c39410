#pragma once

#include <algorithm>

#include "crpc/types.h"

namespace crpc::detail {

/// Spaces the probes and HELLOs to a server by the time that it lets packets wait. They are outside the
/// congestion window, so if the clients sent several per queueing delay, the server's queue would feed
/// itself. The PTO follows that delay too slowly, and a new connection has none.
class AnswerDelay {
 public:
  /// A packet has waited in the server for `delay`.
  void record_answer(Duration delay, TimePoint now) {
    if (!is_long()) start_time_ = now;
    delay_ = delay;
  }
  bool is_long() const { return delay_ > kMaxShortDelay; }

  /// Returns the minimum time until the next probe or HELLO. One long delay may be a pause that is over, so
  /// it counts only for as long as long delays have lasted.
  Duration compute_backoff(TimePoint now) const {
    return std::min(delay_, std::clamp(now - start_time_, kMaxShortDelay, kMaxBackoff));
  }

 private:
  static constexpr Duration kMaxShortDelay = std::chrono::milliseconds(24);
  static constexpr Duration kMaxBackoff = std::chrono::seconds(1);

  Duration delay_{};
  /// When the delays became long.
  TimePoint start_time_;
};

}  // namespace crpc::detail
