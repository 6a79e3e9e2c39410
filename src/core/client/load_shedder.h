#pragma once

#include "core/client/peer.h"

namespace crpc::detail {

/// Decides which calls one connection of a client does not send. A standing FIFO queue would deliver every
/// call just before its deadline, which turns safe failures into unknown outcomes.
class LoadShedder {
 public:
  /// True if the untransmitted `call` is to fail instead. No call does in the first half of its timeout.
  bool is_too_late(const Call& call, Duration smoothed_rtt, TimePoint now) const {
    return has_spent_half_of_timeout(call, now) &&
           (call.deadline - now < smoothed_rtt * 3 / 2 || is_overloaded(call, now));
  }
  bool is_overloaded(const Call& call, TimePoint now) const {
    return call.session->queue_monitor.is_overloaded(call.deadline - call.submit_time, now) ||
           retry_time_ - std::max(call.submit_time, refusal_time_) > (call.deadline - call.submit_time) / 2;
  }

  /// A refusal holds new calls back until `retry_time`. Those that lose half of their timeout to that are
  /// shed.
  void record_refusal(TimePoint retry_time, TimePoint now) {
    refusal_time_ = now;
    retry_time_ = retry_time;
  }

  /// `call` has expired in the client, was too late to be sent, or was refused because of an overload.
  void record_failure(const Call& call, TimePoint now) {
    if (!has_spent_half_of_timeout(call, now)) return;
    has_had_late_call_ = true;
    call.session->queue_monitor.record_late_call(call.deadline - call.submit_time, now);
  }
  /// See CongestionController::get_heavy_loss_rate. It explains a queue better than an overload does.
  double get_heavy_loss_rate() const { return heavy_loss_rate_; }
  void set_heavy_loss_rate(double loss_rate) { heavy_loss_rate_ = loss_rate; }
  /// While this is false, small calls skip record_transmission, which reads a cold cache line of the session.
  bool has_had_late_call() const { return has_had_late_call_; }
  /// `call` is transmitted for the first time.
  static void record_transmission(const Call& call, TimePoint now) {
    call.session->queue_monitor.record_wait(now - call.submit_time, now);
  }

 private:
  static bool has_spent_half_of_timeout(const Call& call, TimePoint now) {
    return call.deadline - now < now - call.submit_time;
  }

  bool has_had_late_call_ = false;
  double heavy_loss_rate_ = 0;
  TimePoint refusal_time_;
  TimePoint retry_time_;
};

}  // namespace crpc::detail
