#pragma once

#include <algorithm>
#include <utility>

#include "core/admission/overload_detector.h"

namespace crpc::detail {

/// The interval that a client leaves between transmissions that the server may refuse. A refused transmission
/// doubles it, and it decays with time. A client thus draws a few refusals per second, whatever its load.
class RefusalBackoff {
 public:
  static constexpr Duration kMaxInterval = std::chrono::milliseconds(500);

  TimePoint get_end_time() const { return send_time_ + interval_; }
  TimePoint get_send_time() const { return send_time_; }
  bool is_at_maximum() const { return interval_ == kMaxInterval; }

  void record_refusal(Duration max_interval = kMaxInterval) {
    if (std::exchange(has_new_transmission_, false))
      interval_ = std::min(std::clamp(2 * interval_, kFirstInterval, kMaxInterval), max_interval);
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
  /// False if compute_batch_time delays no call.
  bool is_backing_off() const { return is_backing_off_; }
  /// Returns when new small calls may leave, given the times of the oldest. After a refusal that call waits
  /// for further ones, because the server pays per datagram, but not so long that it would be shed.
  TimePoint compute_batch_time(TimePoint submit_time, TimePoint deadline) const {
    if (submit_time >= refusal_time_ + OverloadDetector::kHoldDuration) return backoff_.get_end_time();
    return std::max(backoff_.get_end_time(), submit_time + std::min({max_interval_, kMaxCollectionDelay,
                                                                     (deadline - submit_time) / 8 * 3}));
  }

  /// A call has timed out, was too late to be sent, or met an overload. It counts with the next batch, so
  /// that the timeouts of a silent server count once.
  void record_late_call() { has_late_call_ = true; }
  void record_overload_refusal(TimePoint now) {
    detector_.record_overload(now);
    refusal_time_ = now;
    is_shedding_ = is_backing_off_ = has_refusal_ = true;
  }
  /// Follows the answers of a packet. The oldest calls of a batch are refused first, so backing off from a
  /// partial refusal would favor the clients that have not backed off.
  void record_answers(bool has_admitted_call, std::int64_t client_count) {
    if (!std::exchange(has_refusal_, false)) [[likely]]
      return;
    max_interval_ = std::min(client_count * kIntervalPerClient, RefusalBackoff::kMaxInterval);
    if (!has_admitted_call) backoff_.record_refusal(max_interval_);
  }
  /// `has_backlog` is true if calls still wait after the batch.
  void record_batch(bool has_new_calls, bool has_backlog, TimePoint now) {
    if (has_new_calls) backoff_.record_transmission(now);
    if (std::exchange(has_late_call_, false)) detector_.record_miss(now);
    if (!has_backlog) detector_.record_short_queue();
    is_shedding_ = detector_.is_overloaded(now);
    is_backing_off_ &= is_shedding_ || now < backoff_.get_end_time();
  }

 private:
  /// With this interval for each client of a server, their datagrams take a few percent of its time. A longer
  /// one could leave it idle.
  static constexpr Duration kIntervalPerClient = std::chrono::microseconds(500);
  /// Calls still wait this long in the second after an overload.
  static constexpr Duration kMaxCollectionDelay = std::chrono::milliseconds(50);

  OverloadDetector detector_;
  RefusalBackoff backoff_;
  TimePoint refusal_time_;
  Duration max_interval_{};
  bool is_backing_off_ = false;
  bool has_late_call_ = false;
  bool has_refusal_ = false;
  bool is_shedding_ = false;
};

}  // namespace crpc::detail
