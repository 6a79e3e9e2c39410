#include "transport/send_buffer_guard.h"

#include <algorithm>

namespace crpc::detail {
namespace {

/// Bounds both the cost of reading the neighbor table and the time that a returned host stays blocked.
constexpr Duration kRefreshInterval = std::chrono::milliseconds(20);
/// Approximates the sk_buff and its shared info.
constexpr std::size_t kTrainOverheadBytes = 1024;

}  // namespace

std::span<const OutgoingTrain> SendBufferGuard::filter_trains(std::span<const OutgoingTrain> trains) {
  for (const OutgoingTrain& train : trains) unchecked_bytes_ += train.bytes.size() + kTrainOverheadBytes;
  if (unchecked_bytes_ > socket_.get_send_queue_limit() / 8 || !blocked_hosts_.empty())
    refresh_blocked_hosts();
  if (blocked_hosts_.empty()) return trains;

  permitted_trains_.clear();
  for (const OutgoingTrain& train : trains) {
    if (std::binary_search(blocked_hosts_.begin(), blocked_hosts_.end(),
                           Address{.ip = train.destination.ip})) {
      statistics_.send_errors += count_datagrams(train);
    } else {
      permitted_trains_.push_back(train);
    }
  }
  return permitted_trains_;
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
