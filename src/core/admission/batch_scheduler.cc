#include "core/admission/batch_scheduler.h"

#include <algorithm>
#include <utility>

namespace crpc::detail {
namespace {

/// A timeout below this part of the median gives priority.
constexpr int kUrgentTimeoutDivisor = 4;
/// A busy server gets one batch of a transfer per batch delay. A queue of up to twice that slows it little.
constexpr Duration kMinTransferQueueDelay = std::chrono::milliseconds(4);
constexpr Duration kSliceDuration = std::chrono::microseconds(200);
/// While a connection with a short timeout is present, no batch starts later than this after a read.
constexpr Duration kMaxReadInterval = kMinQueueDelay / 2;
constexpr std::int64_t kMaxByteBalance = 4 * std::int64_t{kMaxBatchBytes};

}  // namespace

bool BatchScheduler::postpone_batch(const ReceivedBatch& batch, const Sender& sender, Duration median_timeout,
                                    bool is_overloaded, TimePoint now) {
  urgent_timeout_ = median_timeout / kUrgentTimeoutDivisor;
  if (!sender.has_transfer) {
    const auto byte_count = static_cast<std::int64_t>(batch.bytes.size());
    heavy_byte_balance_ = std::clamp(heavy_byte_balance_ + (sender.is_sparse ? -byte_count : byte_count),
                                     -kMaxByteBalance, kMaxByteBalance);
  }
  const Duration queue_delay = now - std::min(batch.arrival_time, queue_.get_oldest_arrival_time());
  const bool would_gain = sender.is_sparse || (sender.has_transfer && queue_delay >= kMinTransferQueueDelay);
  // After a stall every connection is sparse, and none would overtake. During overload the batch that gains
  // may be the next one of a sparse flow, which would be refused after a wait in the socket.
  if ((would_gain && heavy_byte_balance_ > 0) || short_timeout_ < urgent_timeout_ || is_overloaded)
    active_end_time_ = now + kActiveDuration;
  if (queue_.empty() && now >= active_end_time_) return false;

  // A transfer needs many round trips within its timeout, so it counts as nearly urgent.
  const Duration timeout = sender.has_transfer ? urgent_timeout_ : sender.timeout;
  const TimePoint due_time = sender.is_sparse || sender.has_transfer || timeout < urgent_timeout_
                                 ? batch.arrival_time + timeout
                                 : TimePoint::max();
  sender.batch_serial = queue_.add_batch(sender.connection_id, sender.batch_serial, batch, due_time);
  is_socket_behind_ = now - batch.arrival_time > kMinQueueDelay;
  return true;
}

void BatchScheduler::serve_batches(TimePoint read_time, const BatchHandler& handle_batch) {
  TimePoint now = clock_.get_time();
  // A batch in the socket cannot overtake, so reading comes first. Without a bound, a flood would allow
  // nothing else.
  first_read_time_ = std::min(first_read_time_, read_time);
  if (std::exchange(is_socket_behind_, false) && now - first_read_time_ < kMinQueueDelay &&
      queue_.get_byte_count() <= max_bytes_)
    return;
  read_time = std::exchange(first_read_time_, TimePoint::max());

  const auto serve_batch = [&](const PostponedQueue::StoredBatch& stored) {
    handle_batch(stored.get_batch(), now);
    now = clock_.get_time();
  };
  const TimePoint start_time = now;
  const bool is_resumed = oldest_time_remaining_ > Duration::zero();
  const TimePoint max_due_time = is_resumed ? now + urgent_timeout_ : TimePoint::max();
  while (now < start_time + kSliceDuration && queue_.get_first_due_time() < max_due_time)
    serve_batch(queue_.take_priority_batch());

  const Duration priority_time = now - read_time;
  const bool is_active = now < active_end_time_ && queue_.get_oldest_arrival_time() <= now - kMinQueueDelay;
  const TimePoint end_time =
      is_active ? now + std::max(kSliceDuration, oldest_time_remaining_ + priority_time) : TimePoint::max();
  // An urgent batch in the socket would wait for both halves. A resumed half must shrink before the next
  // read.
  const TimePoint next_read_time =
      is_active && short_timeout_ < urgent_timeout_
          ? std::max(start_time + kMaxReadInterval, is_resumed ? now + 2 * priority_time : now)
          : end_time;
  while (!queue_.empty() &&
         (now < std::min(end_time, next_read_time) || queue_.get_byte_count() > max_bytes_))
    serve_batch(queue_.take_oldest_batch());
  oldest_time_remaining_ = queue_.empty() ? Duration::zero() : end_time - std::min(end_time, now);
}

}  // namespace crpc::detail
