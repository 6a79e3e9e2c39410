#include "core/server/socket_inbox.h"

#include <utility>

namespace crpc::detail {
namespace {

// Both also bound the work of one poll.
constexpr std::size_t kMaxQueuedHellos = 128;
constexpr std::size_t kMaxQueuedBatchBytes = std::size_t{1} << 20;

}  // namespace

void SocketInbox::add_hello(const ReceivedHello& hello, TimePoint now) {
  std::unique_lock lock(mutex_);
  if (contents_.hellos.size() == kMaxQueuedHellos) {
    ++contents_.drop_count;
    return;
  }
  contents_.hellos.push_back(hello);
  announce_contents(lock, now);
}

void SocketInbox::add_batch(const ReceivedBatch& batch, TimePoint now) {
  StoredBatch copy{batch, {batch.bytes.begin(), batch.bytes.end()}};
  copy.batch.bytes = {};
  std::unique_lock lock(mutex_);
  if (batch_bytes_ >= kMaxQueuedBatchBytes) {
    contents_.drop_count += (batch.bytes.size() + batch.segment_size - 1) / batch.segment_size;
    return;
  }
  batch_bytes_ += sizeof(copy) + copy.bytes.size();
  contents_.batches.push_back(std::move(copy));
  announce_contents(lock, now);
}

void SocketInbox::announce_contents(std::unique_lock<std::mutex>& lock, TimePoint now) {
  if (!is_empty()) return;
  oldest_time_.store(now);
  lock.unlock();
  wake_socket_();
}

SocketInbox::Contents SocketInbox::take_contents() {
  const std::scoped_lock lock(mutex_);
  oldest_time_.store(TimePoint::max());
  batch_bytes_ = 0;
  return std::exchange(contents_, {});
}

}  // namespace crpc::detail
