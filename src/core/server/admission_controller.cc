#include "core/server/admission_controller.h"
namespace crpc::detail {

AdmissionController::AdmissionController(CoreContext& context, const ConnectionTable& connections,
                                         const BatchDelayController& batch_delay, ServerGroup* group)
    : clock_(*context.clock),
      connections_(connections),
      batch_delay_(batch_delay),
      deferred_calls_(context.options.limits.max_deferred_calls, context.statistics.deferred_calls),
      scheduler_(
          clock_, context.pool,
          context.options.tuning.socket_buffer_bytes / (group != nullptr ? group->count_home_sockets() : 1)),
      shared_state_(group != nullptr ? group->get_admission_state() : own_state_) {}

bool AdmissionController::offer_batch(const ReceivedBatch& batch, TimePoint now) {
  const auto* header = read_layout<DataHeader>(batch.bytes);
  if (header == nullptr || header->type != DatagramType::kClientData) return false;
  ServerConnection* connection = connections_.find_connection(header->connection_id);
  if (connection == nullptr) return false;
  const Duration median_timeout = socket_limiter_.get_median_timeout();
  const CallParameters parameters{.budget = connection->time_remaining_code};
  const BatchScheduler::Sender sender{
      .connection_id = connection->id,
      .batch_serial = connection->postponed_serial,
      .timeout = connection->time_remaining_code == 0 ? median_timeout : parameters.get_remaining_time(),
      .is_sparse = connection->time_share.is_sparse(now),
      .has_transfer = connection->transfers.active_count > 0};
  return scheduler_.postpone_batch(batch, sender, median_timeout, socket_limiter_.is_overloaded(now), now);
}

// Transfers are free, or the first batch of a connection's next one would wait behind all small calls.
void AdmissionController::charge_batch(ServerConnection& connection, TimePoint start_time) {
  if (has_transfer_range_ || packet_count_ == 0) return;
  now_ = clock_.get_time();
  // The system calls are outside the measured time.
  const Duration duration = now_ - start_time + packet_count_ * batch_cost_.get_packet_cost();
  connection.time_share.charge_time(duration, batch_delay_.count_other_connections() + 1, now_);
}

bool AdmissionController::refuse_for_overload(ServerConnection& connection, const RegisteredMethod& method) {
  constexpr int kBatchCostRatio = 8;
  const Duration batch_cost = batch_cost_.get_cost();
  // The client would then be idle for longer than a queue of a few batches lasts.
  if (now_ - arrival_time_ <= kBatchCostRatio * batch_cost) return false;
  // One refusal tells the client its retry time. A further one saves only its handler, if that matters.
  if (now_ < connection.retry_time) return method.inline_time >= batch_cost / kBatchCostRatio;
  connection.retry_time = shared_state_.retries.reserve_time(batch_cost, now_);
  socket_limiter_.record_backlog(connection.retry_time);
  return true;
}

RefusalReason AdmissionController::check_link(const ServerConnection& connection,
                                              const RegisteredMethod& method, std::size_t request_bytes,
                                              std::size_t response_bytes, Duration time_remaining) const {
  // Each round trip of a transfer passes the socket's queue again, which the throughput shows only later.
  constexpr int kQueuePassCount = 16;
  time_remaining -= kQueuePassCount * (now_ - arrival_time_);
  const auto admit_message = [&](TransferBacklog& backlog, std::size_t message_bytes,
                                 std::size_t pending_bytes, bool is_request) {
    const ConnectionTransfers& transfers = connection.transfers;
    const ConnectionTransfers::Latest latest = is_request ? transfers.request : transfers.response;
    if (message_bytes < kMinTrackedTransferBytes ||
        transfers.has_spare_rate(latest, message_bytes + pending_bytes, time_remaining))
      return true;
    // Each direction counts the whole time. A part of it would starve a call beside one-way transfers.
    return backlog.admit_transfer({.connection_id = connection.id,
                                   .message_bytes = message_bytes,
                                   .pending_bytes = pending_bytes,
                                   .time_remaining = time_remaining,
                                   .is_shed_by_client = is_request,
                                   .is_first = latest.rate_code == 0,
                                   .was_late = latest.is_unfinished},
                                  now_);
  };
  return admit_message(shared_state_.pushes, request_bytes, 0, true) &&
                 admit_message(shared_state_.pulls, response_bytes,
                               method.deferred_call_count * response_bytes, false)
             ? RefusalReason::kNone
             : RefusalReason::kTransferBacklog;
}

void AdmissionController::track_transfer(ServerConnection& connection, SideEntry& entry,
                                         const CallLifetime& lifetime, bool may_pause) {
  const std::size_t message_bytes =
      entry.request ? entry.request->get_message().size() : entry.response.size();
  const TimePoint now = clock_.get_recent_time();
  entry.transfer = std::make_unique<TrackedTransfer>(
      TrackedTransfer::Parameters{connection.id, entry.sequence, message_bytes,
                                  std::min(now, lifetime.deadline), lifetime, !entry.request, may_pause},
      entry.request ? shared_state_.pushes : shared_state_.pulls, connection.transfers);
  transfers_.add_transfer(*entry.transfer);
  if (entry.allowance_bytes > 0 && entry.transfer->is_active())
    entry.transfer->record_range(entry.allowance_bytes, now);
}

const TrackedTransfer* AdmissionController::take_expired_transfer(TimePoint now) {
  while (transfers_.get_expiry_time() <= now) {
    TrackedTransfer& transfer = transfers_.take_first_transfer();
    transfer.leave_backlog();
    if (transfer.is_discardable()) return &transfer;
  }
  return nullptr;
}

}  // namespace crpc::detail
