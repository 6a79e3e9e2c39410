#pragma once

#include <array>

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
    return (awaits_slot(call) ? call.session->overload_detector : detector_).is_overloaded(now) ||
           retry_time_ - std::max(call.submit_time, refusal_time_) > (call.deadline - call.submit_time) / 2;
  }

  /// A refusal holds new calls back until `retry_time`. Those that lose half of their timeout to that are
  /// shed.
  void record_refusal(TimePoint retry_time, TimePoint now) {
    refusal_time_ = now;
    retry_time_ = retry_time;
  }

  /// `call` has expired in the client, was too late to be sent, or was refused because of an overload. The
  /// last may concern one method only, so it counts only for the call's session and the connection's
  /// transfers.
  void record_failure(const Call& call, TimePoint now) {
    if (!has_spent_half_of_timeout(call, now)) return;
    if (call.is_transferring()) record_late_transfer(call, now);
    if (call.is_transmitted && !awaits_slot(call)) return;
    record_late_call(awaits_slot(call) ? call.session->overload_detector : detector_, call, now);
  }

  bool has_transfer_overload(TimePoint now) const { return transfer_detector_.is_overloaded(now); }
  /// As is_too_late, for a call that has its slot and waits behind other transfers. The lateness of calls
  /// with another priority or a much shorter timeout says nothing about it.
  bool is_transfer_too_late(const Call& call, TimePoint now) const {
    const LateTransfers& late = late_transfers_[static_cast<std::size_t>(call.priority)];
    return has_spent_half_of_timeout(call, now) && has_transfer_overload(now) && now < late.end_time &&
           (call.deadline - call.submit_time) / 2 <= late.timeout;
  }
  /// If calls wait for slots, the session's queue would have shed one instead. It prolongs no other overload,
  /// which beside a backlogged stream would never end.
  static void record_shed_transfer(const Call& call, TimePoint now) {
    if (awaits_slot(call)) record_late_call(call.session->overload_detector, call, now);
  }
  void record_idle_transfers() { transfer_detector_.record_idle_queue(); }

 private:
  /// The longest timeout that transfers of one priority have recently missed, and until when that counts.
  struct LateTransfers {
    Duration timeout{};
    TimePoint end_time;
  };

  void record_late_transfer(const Call& call, TimePoint now) {
    record_late_call(transfer_detector_, call, now);
    LateTransfers& late = late_transfers_[static_cast<std::size_t>(call.priority)];
    const Duration timeout = call.deadline - call.submit_time;
    if (now >= late.end_time || timeout >= late.timeout / 2) late = {timeout, add_saturating(now, timeout)};
  }
  static void record_late_call(OverloadDetector& detector, const Call& call, TimePoint now) {
    detector.record_timeout(call.deadline - call.submit_time);
    detector.record_late_call(now);
  }
  static bool has_spent_half_of_timeout(const Call& call, TimePoint now) {
    return call.deadline - now < now - call.submit_time;
  }
  /// The lateness of such a call says nothing about the connection's other sessions.
  static bool awaits_slot(const Call& call) {
    return call.session->used_slot_count + call.session->queued_count > call.session->slot_limit;
  }

  /// Of the calls that wait for the connection.
  OverloadDetector detector_;
  /// Of the calls that wait in its TransferSet.
  OverloadDetector transfer_detector_;
  /// By Priority.
  std::array<LateTransfers, 3> late_transfers_;
  TimePoint refusal_time_;
  TimePoint retry_time_;
};

}  // namespace crpc::detail
