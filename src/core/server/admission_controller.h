#pragma once

#include <functional>

#include "core/admission/postponed_queue.h"
#include "core/congestion/batch_delay_controller.h"
#include "core/server/connection_table.h"
#include "core/server/registered_method.h"

namespace crpc::detail {

/// Refuses the new calls that an endpoint cannot finish in time, and keeps the time while handlers run.
class AdmissionController {
 public:
  /// A packet that waits for less finds no queue, and its time is not charged to its connection.
  static constexpr Duration kDrainedWait = std::chrono::milliseconds(1);

  using BatchHandler = std::function<void(const ReceivedBatch&, TimePoint now)>;

  AdmissionController(CoreContext& context, const ServerMemory& memory, const ConnectionTable& connections,
                      const BatchDelayController& batch_delay)
      : clock_(*context.clock),
        memory_(memory),
        connections_(connections),
        batch_delay_(batch_delay),
        deferred_calls_(context.options.limits.max_deferred_calls, context.statistics.deferred_calls),
        max_postponed_bytes_(context.options.tuning.socket_buffer_bytes) {}

  /// Queues a copy of `batch`, and returns true, if a queue has formed in which others may need to overtake
  /// it.
  bool postpone_batch(const ReceivedBatch& batch, TimePoint now) {
    return (!postponed_.empty() || now - batch.arrival_time >= kMinOvertakenWait) &&
           postpone_by_level(batch, now);
  }
  /// Passes postponed batches to `handle_batch` until the socket, last read at `read_time`, is due again.
  void serve_postponed_batches(TimePoint read_time, const BatchHandler& handle_batch);
  bool has_postponed_batches() const { return !postponed_.empty(); }
  /// Of the postponed batches, or TimePoint::max().
  TimePoint get_oldest_arrival_time() const { return postponed_.get_oldest_arrival_time(); }
  /// True if the reply to `connection` must leave before other connections' handlers run. The ack delay omits
  /// that wait, which would thus shrink a transfer's congestion window.
  bool is_reply_urgent(const ServerConnection& connection) const {
    return !postponed_.empty() && connection.transfer_packet_count > 0;
  }

  TimePoint get_transfer_update_time() const {
    return std::min(turns_.pushes.get_update_time(), turns_.pulls.get_update_time());
  }
  /// See TurnScheduler.
  std::vector<Turn::CallKey> update_turns(TimePoint now);

  /// Counts the calls whose handler has returned without answering, or whose response is withheld.
  Quota& get_deferred_calls() { return deferred_calls_; }
  const Quota& get_deferred_calls() const { return deferred_calls_; }

  /// Returns a time that lags by about RegisteredMethod::kClockInterval at most.
  TimePoint get_time() const { return now_; }
  TimePoint get_arrival_time() const { return arrival_time_; }

  /// These two enclose the frames of one packet.
  void begin_packet(const ServerConnection& connection, TimePoint arrival_time, TimePoint now) {
    now_ = std::max(now_, now);
    arrival_time_ = arrival_time;
    if (connection.unacked_packet_count == 0) reply_start_time_ = now_;
    is_overtaking_ = postponed_.get_oldest_arrival_time() < arrival_time;
    packet_time_ = kPacketOverhead;
  }
  void end_packet(ServerConnection& connection) {
    const bool has_transfer = connection.transfer_packet_count == kTransferPacketCount;
    connection.transfer_packet_count -= connection.transfer_packet_count > 0 ? 1 : 0;
    if (!has_queue()) [[likely]]
      return;
    connection.time_share.charge_time(packet_time_, batch_delay_.count_other_connections() + 1, now_);
    if (has_transfer) turns_.time_share.charge_time(packet_time_, kTrafficClassCount, now_);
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
  RefusalReason check_call(ServerConnection& connection, RegisteredMethod& method, std::size_t request_bytes,
                           Duration budget) {
    const Duration wait = now_ - arrival_time_;
    // Only a run shows whether a method's responses are large, so one call per second counts as a transfer.
    const bool may_be_transfer =
        std::max(request_bytes, method.large_response_bytes) >= kMinSharedTransferBytes ||
        now_ >= method.next_sample_time + OverloadDetector::kHoldDuration;
    const bool uses_transfer_share = may_be_transfer && turns_.time_share.is_light(now_);
    if (uses_transfer_share) connection.transfer_packet_count = kTransferPacketCount;
    // The short wait of a packet that overtakes does not show a short queue.
    if ((!is_overtaking_ || wait >= QueueDelayLimiter::kShortWait) &&
        socket_limiter_.check_call(wait, budget, method.inline_time, now_) ==
            QueueDelayLimiter::Verdict::kOverloaded &&
        !uses_transfer_share) [[unlikely]] {
      return RefusalReason::kOverloaded;
    }
    if (is_call_late(method, budget)) return RefusalReason::kDeadlineExpired;
    if (!method.deferral_limiter.admit_call(budget, now_)) return RefusalReason::kHandlerBacklog;
    if (method.large_response_bytes == 0) [[likely]]
      return RefusalReason::kNone;
    // No later call would find more memory than one on an empty server.
    if (!memory_.is_nearly_empty() && !has_memory_share(connection, method.large_response_bytes)) {
      method.record_memory_refusal(now_);
      return RefusalReason::kTransferBacklog;
    }
    return admit_message(connection, turns_.pulls, method.large_response_bytes, budget)
               ? RefusalReason::kNone
               : RefusalReason::kTransferBacklog;
  }
  RefusalReason check_push(ServerConnection& connection, std::size_t message_bytes, Duration budget) {
    if (!has_memory_share(connection, SideTable::kCallReserveBytes + message_bytes))
      return RefusalReason::kMemoryLimit;
    return admit_message(connection, turns_.pushes, message_bytes, budget) ? RefusalReason::kNone
                                                                           : RefusalReason::kTransferBacklog;
  }

  /// The client has pushed or pulled a byte range of `entry`.
  void record_range(ServerConnection& connection, const SideEntry& entry, std::size_t end_offset) {
    if ((entry.request ? entry.request->get_message().size() : entry.response.size()) >=
        kMinSharedTransferBytes)
      connection.transfer_packet_count = kTransferPacketCount;
    if (!entry.turn) return;
    (entry.request ? turns_.pushes : turns_.pulls).record_range(*entry.turn, end_offset, now_);
    entry.turn->update_slow_flag(connection.has_slow_transfer, now_);
  }

 private:
  /// What a packet costs beside its handlers.
  static constexpr Duration kPacketOverhead = std::chrono::microseconds(2);
  static constexpr Duration kMaxReplyDelay = std::chrono::milliseconds(1);
  /// Transfers and small calls. Transfers are thus light up to a quarter of the time.
  static constexpr std::int64_t kTrafficClassCount = 2;
  static constexpr std::size_t kMinSharedTransferBytes = 32768;
  /// Covers the small batches and probes between two bulk batches.
  static constexpr std::uint8_t kTransferPacketCount = 32;

  /// A saturated server has a queue of up to this length without being overloaded. It is served in order,
  /// because copying each batch would cost a tenth of the capacity.
  static constexpr Duration kMinOvertakenWait = std::chrono::milliseconds(3);

  bool postpone_by_level(const ReceivedBatch& batch, TimePoint now);
  bool has_queue() const { return is_overtaking_ || now_ - arrival_time_ >= kDrainedWait; }
  /// A connection whose transfers are fast does not share the bottleneck of the slow ones.
  bool admit_message(const ServerConnection& connection, TurnScheduler& scheduler, std::size_t message_bytes,
                     Duration budget) const {
    return scheduler.admit_message(message_bytes, budget, now_) || !connection.has_slow_transfer;
  }
  /// A connection leaves as much memory free as it holds: a dynamic threshold.
  bool has_memory_share(const ServerConnection& connection, std::size_t message_bytes) const {
    return memory_.has_room_for_message(message_bytes + connection.side_table.get_charged_bytes());
  }

  TimePoint now_;
  TimePoint arrival_time_;
  TimePoint reply_start_time_;
  /// The estimated handler time since `now_`, and the estimated time of the current packet.
  Duration clock_lag_{};
  Duration packet_time_{};
  bool is_overtaking_ = false;
  QueueDelayLimiter socket_limiter_;
  const Clock& clock_;
  const ServerMemory& memory_;
  const ConnectionTable& connections_;
  const BatchDelayController& batch_delay_;
  Quota deferred_calls_;
  TransferTurns turns_;
  PostponedQueue postponed_;
  std::size_t max_postponed_bytes_;
  /// Until this time, a light connection counts as present.
  TimePoint isolation_end_time_;
};

}  // namespace crpc::detail
