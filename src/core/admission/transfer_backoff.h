#pragma once

#include <algorithm>
#include <utility>

#include "crpc/types.h"

namespace crpc::detail {

/// Spaces the new transfers of a connection from a refusal until the server admits one. Small calls are not
/// delayed.
class TransferBackoff {
 public:
  bool is_active() const { return refusal_count_ > 0; }
  bool is_blocking() const { return end_time_ != TimePoint::max(); }
  /// Returns when expire_backoff lets the next transfer start, or TimePoint::max() if one may now.
  TimePoint get_end_time() const { return end_time_; }
  /// The transfers that were submitted before this time are not to be sent. Otherwise a queue of them with
  /// long timeouts would block its session for minutes.
  TimePoint get_cutoff_time() const { return cutoff_time_; }

  void record_refusal(Duration timeout, TimePoint now) {
    // The transfers that left together count once.
    if (std::exchange(has_new_transfer_, false) || !is_active())
      refusal_count_ = std::min(refusal_count_ + 1, kAttemptCount);
    interval_ = std::min(timeout / kAttemptCount, kMaxInterval);
    end_time_ = now + interval_;
    if (refusal_count_ == kAttemptCount) cutoff_time_ = now - interval_;
  }
  void record_admission() {
    refusal_count_ = 0;
    end_time_ = TimePoint::max();
  }
  void record_new_transfer(TimePoint now) {
    has_new_transfer_ = is_active();
    if (is_active()) end_time_ = now + interval_;
  }
  void expire_backoff(TimePoint now) {
    if (now >= end_time_) end_time_ = TimePoint::max();
  }

 private:
  /// A waiting transfer sees this many attempts within its timeout, and fails after that many refusals.
  static constexpr int kAttemptCount = 8;
  static constexpr Duration kMaxInterval = std::chrono::milliseconds(100);

  TimePoint end_time_ = TimePoint::max();
  TimePoint cutoff_time_;
  Duration interval_{};
  int refusal_count_ = 0;
  bool has_new_transfer_ = false;
};

}  // namespace crpc::detail
