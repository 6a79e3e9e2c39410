#include "transport/send_buffer_guard.h"

#include <algorithm>

namespace crpc::detail {
namespace {

/// Bounds both the cost of reading the neighbor table and the time that a returned host stays blocked.
constexpr Duration kRefreshInterval = std::chrono::milliseconds(20);
/// Approximates the sk_buff and its shared info.
constexpr std::size_t kBatchOverheadBytes = 1024;

}  // namespace

std::span<const OutgoingBatch> SendBufferGuard::filter_batches(std::span<const OutgoingBatch> batches) {
  for (const OutgoingBatch& batch : batches) unchecked_bytes_ += batch.bytes.size() + kBatchOverheadBytes;
  if (unchecked_bytes_ > socket_.get_send_queue_limit() / 8 || !blocked_hosts_.empty())
    refresh_blocked_hosts();
  if (blocked_hosts_.empty()) return batches;

  permitted_batches_.clear();
  for (const OutgoingBatch& batch : batches) {
    if (std::binary_search(blocked_hosts_.begin(), blocked_hosts_.end(),
                           Address{.ip = batch.destination.ip})) {
      statistics_.send_errors += count_datagrams(batch);
    } else {
      permitted_batches_.push_back(batch);
    }
  }
  return permitted_batches_;
}

void SendBufferGuard::refresh_blocked_hosts() {
  const TimePoint now = std::chrono::steady_clock::now();
  if (now < next_refresh_time_) return;
  unchecked_bytes_ = 0;
  blocked_hosts_.clear();
  if (socket_.read_send_queue_bytes() <= socket_.get_send_queue_limit() / 4) return;
  next_refresh_time_ = now + kRefreshInterval;
  blocked_hosts_ = socket_.list_unresolved_neighbors();
  std::sort(blocked_hosts_.begin(), blocked_hosts_.end());
}

}  // namespace crpc::detail
