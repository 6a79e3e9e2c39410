#pragma once

#include <algorithm>
#include <utility>

#include "core/admission/overload_detector.h"

namespace crpc::detail {

/// The interval that a client leaves between transmissions that the server may refuse. A refused transmission
/// doubles it, and it decays with time. A client thus draws a few refusals per second, whatever its load.
class RefusalBackoff {
 public:
  TimePoint get_end_time() const { return send_time_ + interval_; }
  TimePoint get_send_time() const { return send_time_; }
  bool is_at_maximum() const { return interval_ == kMaxInterval; }

  void record_refusal() {
    if (std::exchange(has_new_transmission_, false))
      interval_ = std::clamp(2 * interval_, kFirstInterval, kMaxInterval);
  }
  void record_transmission(TimePoint now) {
    has_new_transmission_ = true;
    const Duration elapsed = now - std::exchange(send_time_, now);
    interval_ = interval_ < kMinInterval ? Duration::zero()
                                         : interval_ * kDecayTime.count() / (kDecayTime + elapsed).count();
  }

 private:
  static constexpr Duration kMinInterval = std::chrono::milliseconds(10);
  static constexpr Duration kFirstInterval = std::chrono::milliseconds(20);
  static constexpr Duration kMaxInterval = std::chrono::milliseconds(500);
  static constexpr Duration kDecayTime = std::chrono::seconds(1);

  TimePoint send_time_;
  Duration interval_{};
  bool has_new_transmission_ = false;
};

/// The client's part of admission control, for one connection.
class LoadShedder {
 public:
  /// True while a call that has spent half of its timeout in the client is not sent. Without this, a standing
  /// FIFO queue delivers every call just before its deadline.
  bool is_shedding() const { return is_shedding_; }
  /// Returns the time until its deadline that such a call needs to be sent.
  Duration get_send_margin(Duration smoothed_rtt) const {
    return is_shedding_ ? Duration::max() : smoothed_rtt * 3 / 2;
  }
  /// Returns when new small calls may leave.
  TimePoint get_batch_time() const { return backoff_.get_end_time(); }

  /// A call has timed out, was too late to be sent, or met an overload. It counts with the next batch, so
  /// that the timeouts of a silent server count once.
  void record_late_call() { has_late_call_ = true; }
  void record_overload_refusal(TimePoint now) {
    detector_.record_overload(now);

    is_shedding_ = true;
    has_refusal_ = true;
  }
  /// Follows the answers of a packet. The oldest calls of a batch are refused first, so backing off from a
  /// partial refusal would favor the clients that have not backed off.
  void record_answers(bool has_admitted_call) {
    if (std::exchange(has_refusal_, false) && !has_admitted_call) backoff_.record_refusal();
  }
  /// `has_backlog` is true if calls still wait after the batch.
  void record_batch(bool has_new_calls, bool has_backlog, TimePoint now) {
    if (has_new_calls) backoff_.record_transmission(now);
    if (std::exchange(has_late_call_, false)) detector_.record_miss(now);
    if (!has_backlog) detector_.record_short_queue();
    is_shedding_ = detector_.is_overloaded(now);
  }

 private:
  OverloadDetector detector_;
  RefusalBackoff backoff_;
  bool has_late_call_ = false;
  bool has_refusal_ = false;
  bool is_shedding_ = false;
};

}  // namespace crpc::detail
