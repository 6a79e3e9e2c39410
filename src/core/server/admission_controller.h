#pragma once

#include "core/server/batch_delay_controller.h"
#include "core/server/registered_method.h"
#include "core/server/server_connection.h"

namespace crpc::detail {

/// Refuses the new calls that an endpoint cannot finish in time, and keeps the time while handlers run.
class AdmissionController {
 public:
  AdmissionController(const Clock& clock, const ServerMemory& memory, const BatchDelayController& batch_delay,
                      TransferTurns& turns)
      : clock_(clock), memory_(memory), batch_delay_(batch_delay), turns_(turns) {}

  /// Returns a time that lags by about RegisteredMethod::kClockInterval at most.
  TimePoint get_time() const { return now_; }
  TimePoint get_arrival_time() const { return arrival_time_; }

  /// These two enclose the frames of one packet. The packets of a GSO batch have the same `arrival_time`.
  void begin_packet(TimePoint arrival_time, TimePoint now) {
    now_ = std::max(now_, now);
    if (std::exchange(arrival_time_, arrival_time) != arrival_time) {
      batch_start_time_ = now_;
      reply_start_time_ = now_;
    }
    packet_time_ = kPacketOverhead;
  }
  void end_packet(ServerConnection& connection) const {
    if (now_ - arrival_time_ >= QueueDelayLimiter::kShortWait) [[unlikely]]
      connection.time_share.charge_time(packet_time_, batch_delay_.count_other_connections() + 1, now_);
  }

  /// `call_count` handlers of `method` have run.
  void record_run(const RegisteredMethod& method, std::size_t call_count) {
    const Duration duration = method.inline_time * static_cast<Duration::rep>(call_count);
    packet_time_ += duration;
    clock_lag_ += duration;
    if (clock_lag_ < RegisteredMethod::kClockInterval) [[likely]]
      return;
    clock_lag_ = {};
    now_ = clock_.get_time();
  }
  /// Returns true once per kMaxReplyDelay of a batch's handlers: its answers so far must then leave.
  bool take_due_reply() {
    if (now_ - reply_start_time_ < kMaxReplyDelay) [[likely]]
      return false;
    reply_start_time_ = now_;
    return true;
  }

  /// `budget` counts from the arrival of the current packet.
  bool is_call_late(const RegisteredMethod& method, Duration budget) const {
    return QueueDelayLimiter::is_call_late(now_ - arrival_time_, budget, method.inline_time);
  }
  /// Each of these returns why a new call is refused, or kNone.
  RefusalReason check_call(const ServerConnection& connection, RegisteredMethod& method, Duration budget) {
    if (const auto verdict =
            socket_limiter_.check_call(now_ - arrival_time_, budget, method.inline_time, now_);
        verdict != QueueDelayLimiter::Verdict::kRun) [[unlikely]] {
      if (verdict == QueueDelayLimiter::Verdict::kOverloaded && !connection.time_share.is_light(now_)) {
        // A backoff does not help a call that waited behind its own batch.
        return batch_start_time_ - arrival_time_ >= QueueDelayLimiter::kShortWait
                   ? RefusalReason::kOverloaded
                   : RefusalReason::kHandlerBacklog;
      }
      if (is_call_late(method, budget)) return RefusalReason::kDeadlineExpired;
    }
    if (!method.deferral_limiter.admit_call(budget, now_)) return RefusalReason::kHandlerBacklog;
    if (method.large_response_bytes == 0) [[likely]]
      return RefusalReason::kNone;
    // An empty server runs the call, because only a handler can correct the estimate.
    const bool has_memory =
        memory_.is_nearly_empty() || has_memory_share(connection, method.large_response_bytes);
    return has_memory && turns_.pulls.admit_message(method.large_response_bytes, budget, now_)
               ? RefusalReason::kNone
               : RefusalReason::kTransferBacklog;
  }
  RefusalReason check_push(const ServerConnection& connection, std::size_t message_bytes, Duration budget) {
    if (!has_memory_share(connection, SideTable::kCallReserveBytes + message_bytes))
      return RefusalReason::kMemoryLimit;
    return turns_.pushes.admit_message(message_bytes, budget, now_) ? RefusalReason::kNone
                                                                    : RefusalReason::kTransferBacklog;
  }

 private:
  /// What a packet costs beside its handlers.
  static constexpr Duration kPacketOverhead = std::chrono::microseconds(2);
  static constexpr Duration kMaxReplyDelay = std::chrono::milliseconds(1);

  /// A connection leaves as much memory free as it holds: a dynamic threshold.
  bool has_memory_share(const ServerConnection& connection, std::size_t message_bytes) const {
    return memory_.has_room_for_message(message_bytes + connection.side_table.get_charged_bytes());
  }

  TimePoint now_;
  TimePoint arrival_time_;
  TimePoint batch_start_time_;
  TimePoint reply_start_time_;
  /// The estimated handler time since `now_`, and the estimated time of the current packet.
  Duration clock_lag_{};
  Duration packet_time_{};
  QueueDelayLimiter socket_limiter_;
  const Clock& clock_;
  const ServerMemory& memory_;
  const BatchDelayController& batch_delay_;
  TransferTurns& turns_;
};

}  // namespace crpc::detail
