#include "transport/send_buffer_guard.h"

#include <algorithm>

#include "transport/route_lookup.h"

namespace crpc::detail {
namespace {

/// Bounds both the cost of reading the kernel's tables and the time that a returned or rerouted host stays
/// blocked.
constexpr Duration kRefreshInterval = std::chrono::milliseconds(20);
/// Approximates the sk_buff and its shared info.
constexpr std::size_t kBatchOverheadBytes = 1024;

}  // namespace

std::span<const OutgoingBatch> SendBufferGuard::filter_batches(std::span<const OutgoingBatch> batches) {
  for (const OutgoingBatch& batch : batches) unchecked_bytes_ += batch.bytes.size() + kBatchOverheadBytes;
  if (unchecked_bytes_ > socket_.get_send_queue_limit() / 8 || !unresolved_neighbors_.empty())
    refresh_neighbors();
  if (unresolved_neighbors_.empty()) return batches;

  permitted_batches_.clear();
  for (const OutgoingBatch& batch : batches) {
    if (has_unresolved_next_hop(batch)) {
      statistics_.send_errors += count_datagrams(batch);
    } else {
      permitted_batches_.push_back(batch);
    }
  }
  return permitted_batches_;
}

bool SendBufferGuard::has_unresolved_next_hop(const OutgoingBatch& batch) {
  UdpFlow flow{socket_.get_local_address(), batch.destination, socket_.get_traffic_class()};
  if (batch.source.ip != LocalAddress{}.ip) flow.source.ip = batch.source.ip;
  const auto [entry, is_new] = is_flow_blocked_.try_emplace({flow.source, flow.destination});
  if (is_new) {
    if (!netlink_) netlink_.emplace();
    const std::optional<Address> next_hop = look_up_next_hop(*netlink_, flow);
    entry->second =
        next_hop && std::binary_search(unresolved_neighbors_.begin(), unresolved_neighbors_.end(), *next_hop);
  }
  return entry->second;
}

void SendBufferGuard::refresh_neighbors() {
  const TimePoint now = std::chrono::steady_clock::now();
  if (now < next_refresh_time_) return;
  unchecked_bytes_ = 0;
  unresolved_neighbors_.clear();
  is_flow_blocked_.clear();
  netlink_.reset();
  if (socket_.read_send_queue_bytes() <= socket_.get_send_queue_limit() / 4) return;
  next_refresh_time_ = now + kRefreshInterval;
  unresolved_neighbors_ = socket_.list_unresolved_neighbors();
  std::sort(unresolved_neighbors_.begin(), unresolved_neighbors_.end());
}

}  // namespace crpc::detail
