#include "core/server/admission_controller.h"

namespace crpc::detail {
namespace {

constexpr Duration kIsolationDuration = std::chrono::milliseconds(100);
constexpr Duration kPostponedSlice = std::chrono::microseconds(200);

}  // namespace

bool AdmissionController::postpone_by_level(const ReceivedBatch& batch, TimePoint now) {
  const auto* header = read_layout<DataHeader>(batch.bytes);
  if (header == nullptr || header->type != DatagramType::kClientData) return false;
  ServerConnection* connection = connections_.find_connection(header->connection_id);
  if (connection == nullptr) return false;
  auto level = connection->time_share.is_light(now) ? PostponedQueue::kLight : PostponedQueue::kHeavy;
  if (connection->transfer_packet_count > 0 && turns_.time_share.is_light(now))
    level = PostponedQueue::kTransfer;
  // The copies lower a saturated server's rate, so they are made only while some batch gains from them.
  // During overload that may be the next one of a light connection, which would be refused after a wait in
  // the socket.
  const Duration wait = now - std::min(batch.arrival_time, postponed_.get_oldest_arrival_time());
  if (level == PostponedQueue::kLight || socket_limiter_.is_overloaded(now_) ||
      (level == PostponedQueue::kTransfer && wait >= QueueDelayLimiter::kShortWait))
    isolation_end_time_ = now + kIsolationDuration;
  if (postponed_.empty() && now >= isolation_end_time_) return false;
  if (connection->postponed_batch_count++ > 0) postponed_.promote_batches(level, connection->id);
  postponed_.add_batch(level, connection->id, batch);
  return true;
}

void AdmissionController::serve_postponed_batches(
    TimePoint read_time, const std::function<void(const ReceivedBatch&, TimePoint now)>& handle_batch) {
  TimePoint now = clock_.get_time();
  const auto serve_batch = [&](const PostponedQueue::Entry& entry) {
    if (ServerConnection* connection = connections_.find_connection(entry.connection_id))
      --connection->postponed_batch_count;
    handle_batch(entry.batch, now);
    now = clock_.get_time();
  };
  for (const TimePoint end_time = now + kPostponedSlice; now < end_time && postponed_.has_priority_batch();)
    serve_batch(postponed_.take_priority_batch());
  // However many connections count as light, the oldest batches get half of the time.
  const bool is_isolating =
      now < isolation_end_time_ && postponed_.get_oldest_arrival_time() <= now - kMinOvertakenWait;
  const TimePoint end_time =
      is_isolating ? now + std::max(kPostponedSlice, now - read_time) : TimePoint::max();
  while (!postponed_.empty() && (now < end_time || postponed_.get_byte_count() > max_postponed_bytes_))
    serve_batch(postponed_.take_oldest_batch());
}

std::vector<Turn::CallKey> AdmissionController::update_turns(TimePoint now) {
  std::vector<Turn::CallKey> keys;
  for (TurnScheduler* scheduler : {&turns_.pushes, &turns_.pulls}) {
    if (now >= scheduler->get_update_time())
      std::ranges::copy(scheduler->update_turns(now), std::back_inserter(keys));
  }
  return keys;
}

}  // namespace crpc::detail
