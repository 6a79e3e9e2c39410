#pragma once

#include "core/admission/batch_cost_estimator.h"
#include "core/admission/batch_scheduler.h"
#include "core/congestion/batch_delay_controller.h"
#include "core/server/connection_table.h"
#include "core/server/registered_method.h"

namespace crpc::detail {

/// Decides in which order an endpoint serves its received batches, and which new calls it refuses. It also
/// keeps the time while handlers run.
class AdmissionController {
 public:
  using BatchHandler = BatchScheduler::BatchHandler;

  /// `group` is null for a server with one endpoint, and otherwise outlives the controller.
  AdmissionController(CoreContext& context, const ConnectionTable& connections,
                      const BatchDelayController& batch_delay, ServerGroup* group);

  // The order of batches.

  /// Call it for each received batch. Returns true if it has queued a copy for serve_postponed_batches.
  bool postpone_batch(const ReceivedBatch& batch, TimePoint now) {
    return (!scheduler_.empty() || now - batch.arrival_time >= kMinQueueDelay) && offer_batch(batch, now);
  }
  /// Passes postponed batches to `handle_batch` until the socket, last read at `read_time`, is due again.
  void serve_postponed_batches(TimePoint read_time, const BatchHandler& handle_batch) {
    scheduler_.serve_batches(read_time, handle_batch);
  }
  bool has_postponed_batches() const { return !scheduler_.empty(); }
  /// Of the postponed batches, or TimePoint::max().
  TimePoint get_oldest_arrival_time() const { return scheduler_.get_oldest_arrival_time(); }
  /// True if the latest packet has overtaken others, so that its reply must not wait for their handlers. The
  /// ack delay would also omit that wait, which would shrink a transfer's congestion window.
  bool is_reply_urgent() const { return oldest_arrival_time_ < arrival_time_; }

  // The time.

  /// Returns a time that lags by about RegisteredMethod::kClockInterval at most.
  TimePoint get_time() const { return now_; }
  TimePoint get_arrival_time() const { return arrival_time_; }

  /// Precedes the frames of one packet.
  void begin_packet(const ServerConnection& connection, TimePoint arrival_time, TimePoint now) {
    now_ = std::max(now_, now);
    arrival_time_ = arrival_time;
    if (connection.unacked_packet_count == 0) reply_start_time_ = now_;
    oldest_arrival_time_ = std::min(arrival_time, scheduler_.get_oldest_arrival_time());
    ++packet_count_;
  }
  /// Follows the packets of a batch that was begun at `start_time`. `connection` is their sender, or null.
  void end_batch(ServerConnection* connection, TimePoint start_time) {
    if (now_ - oldest_arrival_time_ >= kMinQueueDelay && connection != nullptr) [[unlikely]]
      charge_batch(*connection, start_time);
    batch_cost_.record_batch(std::exchange(packet_count_, 0));
    has_transfer_range_ = false;
  }

  /// `call_count` handlers of `method` have run.
  void record_run(const RegisteredMethod& method, std::size_t call_count) {
    const Duration duration = method.inline_time * static_cast<Duration::rep>(call_count);
    clock_lag_ += duration;
    batch_cost_.record_handler_time(duration);
    if (clock_lag_ < RegisteredMethod::kClockInterval) [[likely]]
      return;
    clock_lag_ = {};
    now_ = clock_.get_time();
  }
  /// The endpoint has worked for `duration`, handlers included.
  void record_busy_time(Duration duration) { batch_cost_.record_busy_time(duration); }
  /// See BatchCostEstimator.
  Duration get_batch_cost() const { return batch_cost_.get_cost(); }
  /// Returns true once per kMaxReplyDelay of a batch's handlers: its answers so far must then leave.
  bool take_due_reply() {
    if (now_ - reply_start_time_ < kMaxReplyDelay) [[likely]]
      return false;
    reply_start_time_ = now_;
    return true;
  }

  // Refusals. Each `time_remaining` counts from the arrival of the current packet.

  /// Counts the calls whose handler has returned without answering, which includes the held ones.
  Quota& get_deferred_calls() { return deferred_calls_; }
  const Quota& get_deferred_calls() const { return deferred_calls_; }

  bool is_call_late(const RegisteredMethod& method, Duration time_remaining) const {
    return QueueDelayLimiter::is_call_late({now_ - arrival_time_, time_remaining, method.inline_time});
  }
  /// These two return why a new call is refused, or kNone. Its client expects `response_bytes`.
  [[gnu::always_inline]] RefusalReason check_call(ServerConnection& connection, RegisteredMethod& method,
                                                  std::size_t request_bytes, std::size_t response_bytes,
                                                  Duration time_remaining) {
    connection.time_remaining_code = CallParameters::encode_budget(time_remaining);
    scheduler_.record_call(time_remaining, now_);
    const auto verdict = socket_limiter_.check_call(
        {now_ - arrival_time_, time_remaining, method.inline_time}, now_ - oldest_arrival_time_, now_);
    if (verdict != QueueDelayLimiter::Verdict::kRun) [[unlikely]] {
      // Long transfers have a limiter of their own, but that of responses does not see their handlers.
      if (verdict == QueueDelayLimiter::Verdict::kOverloaded && request_bytes <= kMaxShortTransferBytes &&
          !is_limited_by_response(method, response_bytes) && refuse_for_overload(connection, method))
        return RefusalReason::kOverloaded;
      if (is_call_late(method, time_remaining)) return RefusalReason::kDeadlineExpired;
    }
    if (!method.admit_deferred_call(connection.id, time_remaining, now_))
      return RefusalReason::kHandlerBacklog;
    return RefusalReason::kNone;
  }
  /// For a call whose request or expected response is large.
  RefusalReason check_link(const ServerConnection& connection, const RegisteredMethod& method,
                           std::size_t request_bytes, std::size_t response_bytes,
                           Duration time_remaining) const;
  /// The memory had no room for a request or a response of `connection`, which then counts as late.
  void record_memory_refusal(const ServerConnection& connection, bool is_request) {
    (is_request ? shared_state_.pushes : shared_state_.pulls).limit_connection(connection.id, now_);
  }

  // Transfers.

  /// Starts to track the large request or response that `entry` now holds.
  void track_transfer(ServerConnection& connection, SideEntry& entry, const CallLifetime& lifetime,
                      bool may_pause = true);
  /// The client has pushed or pulled a byte range of `entry` that ends at `end_offset`.
  TransferBacklog::Grant record_range(const SideEntry& entry, std::size_t end_offset) {
    if (!entry.transfer || !entry.transfer->is_active()) return {};
    has_transfer_range_ = true;
    return entry.transfer->record_range(end_offset, now_);
  }
  TimePoint get_transfer_expiry_time() const { return transfers_.get_expiry_time(); }
  /// Takes expired transfers out of their backlogs, until it finds a discardable one. Returns that, or null.
  const TrackedTransfer* take_expired_transfer(TimePoint now);

 private:
  static constexpr Duration kMaxReplyDelay = std::chrono::milliseconds(1);

  bool offer_batch(const ReceivedBatch& batch, TimePoint now);
  /// Charges the current batch to the time share of `connection`.
  void charge_batch(ServerConnection& connection, TimePoint start_time);
  /// True if a response of `response_bytes` is long, and its batches cost more than the handler of `method`.
  bool is_limited_by_response(const RegisteredMethod& method, std::size_t response_bytes) const {
    const auto batch_count = static_cast<Duration::rep>(response_bytes / kMaxShortTransferBytes + 1);
    return response_bytes > kMaxShortTransferBytes &&
           method.inline_time < batch_count * batch_cost_.get_cost();
  }
  /// Returns whether a call that has waited too long is refused. If so, `connection` has a retry time.
  bool refuse_for_overload(ServerConnection& connection, const RegisteredMethod& method);

  TimePoint now_;
  /// Of the current packet, and of that or an older one that it has overtaken.
  TimePoint arrival_time_;
  TimePoint oldest_arrival_time_;
  TimePoint reply_start_time_;
  /// The estimated handler time since `now_`.
  Duration clock_lag_{};
  /// Of the current batch.
  std::int64_t packet_count_ = 0;
  bool has_transfer_range_ = false;
  QueueDelayLimiter socket_limiter_;
  const Clock& clock_;
  const ConnectionTable& connections_;
  const BatchDelayController& batch_delay_;
  Quota deferred_calls_;
  BatchScheduler scheduler_;
  /// Used without a ServerGroup.
  SharedAdmissionState own_state_{1};
  SharedAdmissionState& shared_state_;
  BatchCostEstimator batch_cost_;
  TransferExpiryQueue transfers_;
};

}  // namespace crpc::detail
