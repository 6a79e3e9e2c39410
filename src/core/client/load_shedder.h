#pragma once

#include "core/client/peer.h"

namespace crpc::detail {

/// Decides which calls one connection of a client does not send. A standing FIFO queue would deliver every
/// call just before its deadline, which turns safe failures into unknown outcomes.
class LoadShedder {
 public:
  /// True if the untransmitted `call` is to fail instead. It needs about `duration` once it has left. No call
  /// fails in the first eighth of its timeout, nor in the first half unless its session has had late calls.
  bool is_too_late(const Call& call, Duration duration, TimePoint now) const {
    const Duration time_remaining = call.deadline - now;
    if (7 * (now - call.submit_time) <= time_remaining) [[likely]]
      return false;
    if (call.session->queue_monitor.has_late_call() && time_remaining < duration * 3 / 2 + get_repair_delay())
      return true;
    return has_spent_half_of_timeout(call, now) &&
           (time_remaining < (duration + socket_delay_) * 3 / 2 || is_overloaded(call, now));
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

  /// The reply to a packet of `send_time` has waited `delay` in the socket, behind other work of the client's
  /// thread. That counts only if the previous round trip had such a wait too, so one stall does not.
  void record_socket_delay(Duration delay, TimePoint send_time, TimePoint now) {
    if (send_time < socket_sample_time_) return;
    socket_sample_time_ = now;
    const Duration lasting_delay = std::min(delay, std::exchange(socket_sample_, delay));
    socket_delay_ = std::max(lasting_delay, socket_delay_ - socket_delay_ / 8);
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
  /// `call` is transmitted for the first time.
  static void record_transmission(const Call& call, TimePoint now, Duration further_wait = {}) {
    call.session->queue_monitor.record_wait(now - call.submit_time + further_wait, now);
  }
  void record_small_transmission(const Call& call, TimePoint now) const {
    if (has_had_late_call_) record_transmission(call, now, get_repair_delay());
  }

 private:
  /// A call, the probe after its loss and its retransmission each wait for the client's thread.
  Duration get_repair_delay() const { return 4 * socket_delay_; }
  static bool has_spent_half_of_timeout(const Call& call, TimePoint now) {
    return call.deadline - now < now - call.submit_time;
  }

  /// While this is false, small calls skip record_transmission, which reads a cold cache line of the session.
  bool has_had_late_call_ = false;
  double heavy_loss_rate_ = 0;
  /// The recent maximum, and the latest sample.
  Duration socket_delay_{};
  Duration socket_sample_{};
  TimePoint socket_sample_time_;
  TimePoint refusal_time_;
  TimePoint retry_time_;
};

}  // namespace crpc::detail
