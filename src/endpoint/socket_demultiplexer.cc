#include "endpoint/socket_demultiplexer.h"

#include <algorithm>
#include <cstring>

#include "transport/udp_receiver.h"
#include "util/prefetch.h"
#include "wire/datagram.h"

namespace crpc::detail {
namespace {

/// Holds any batch, and stays below the size from which the allocator maps each block separately.
constexpr std::size_t kChunkBytes = std::size_t{96} << 10;
/// The kernel socket has a backlog if the newest batch of a read has waited this long. The other sockets then
/// read too, so that they do not wait behind the busiest one.
constexpr Duration kMinBacklogDelay = std::chrono::microseconds(250);
/// A socket that has received nothing for this long does not read ahead: the copies would gain nothing.
constexpr Duration kActiveDuration = std::chrono::milliseconds(100);

}  // namespace

SocketDemultiplexer::SocketDemultiplexer(std::size_t home_index, std::size_t thread_count,
                                         std::span<const std::shared_ptr<SocketSignal>> signals,
                                         std::size_t max_queued_bytes)
    : home_index_(home_index),
      thread_count_(thread_count),
      max_chunk_count_(max_queued_bytes / kChunkBytes + 1),
      queues_(signals.size()) {
  for (std::size_t index = 0; index < signals.size(); ++index) queues_[index].signal = signals[index];
}

SocketDemultiplexer::Result SocketDemultiplexer::receive_batches(const Request& request, TimePoint now) {
  Queue& queue = queues_[request.socket_index / thread_count_];
  std::unique_lock lock(read_mutex_, std::defer_lock);
  const bool needs_read = request.is_reader || has_backlog_.load(std::memory_order_relaxed) ||
                          request.transport.get_next_deadline() <= now;
  if (needs_read && queue.batch_count.load() == 0) static_cast<void>(lock.try_lock());
  // In this order: another thread may queue batches at any time, unless this one has the lock.
  const TimePoint horizon = horizon_.load();
  if (queue.batch_count.load() > 0) return {take_batches(queue), {}};
  return lock.owns_lock() ? read_batches(request, queue, now) : Result{{}, horizon};
}

std::span<const ReceivedBatch> SocketDemultiplexer::take_batches(Queue& queue) {
  if (queue.taken_count == queue.taken_chunk.batches.size()) {
    const std::scoped_lock lock(queue_mutex_);
    queue.spare_chunk = std::exchange(queue.taken_chunk, std::move(queue.chunks.front()));
    queue.chunks.pop_front();
    queue.taken_count = 0;
  }
  const auto remaining = std::span(queue.taken_chunk.batches).subspan(queue.taken_count);
  const std::size_t batch_count = std::min(remaining.size(), UdpReceiver::kMaxReadMessages);
  queue.taken_count += batch_count;
  queue.batch_count.fetch_sub(batch_count);
  return remaining.first(batch_count);
}

SocketDemultiplexer::Result SocketDemultiplexer::read_batches(const Request& request, Queue& own_queue,
                                                              TimePoint now) {
  const std::span<const ReceivedBatch> batches = request.transport.receive_batches(now);
  const TimePoint horizon = batches.empty() ? now : batches.back().arrival_time;
  const bool has_backlog = now - horizon >= kMinBacklogDelay;
  has_backlog_.store(has_backlog, std::memory_order_relaxed);

  own_queue.own_batches.clear();
  std::unique_lock lock(queue_mutex_, std::defer_lock);
  for (const ReceivedBatch& batch : batches) {
    Queue* const queue = find_queue(batch);
    if (queue != nullptr) queue->latest_arrival_time = batch.arrival_time;
    if (queue == nullptr || queue == &own_queue) {
      own_queue.own_batches.push_back(batch);
      continue;
    }
    if (!lock.owns_lock()) lock.lock();
    queue->needs_signal = true;
    if (!add_batch(*queue, batch))
      request.statistics.forwarding_drops += (batch.bytes.size() - 1) / batch.segment_size + 1;
  }
  if (lock.owns_lock()) lock.unlock();
  horizon_.store(horizon, std::memory_order_release);

  for (Queue& queue : queues_) {
    const bool reads_ahead =
        has_backlog && &queue != &own_queue && horizon - queue.latest_arrival_time < kActiveDuration;
    if (std::exchange(queue.needs_signal, false) || reads_ahead)
      queue.signal->raise_signal(request.thread_index);
  }
  return {own_queue.own_batches, horizon};
}

SocketDemultiplexer::Queue* SocketDemultiplexer::find_queue(const ReceivedBatch& batch) {
  const auto* header = read_layout<DataHeader>(batch.bytes);
  if (header == nullptr || header->type != DatagramType::kClientData ||
      header->thread_index % thread_count_ != home_index_)
    return nullptr;
  const std::size_t index = header->thread_index / thread_count_;
  return index < queues_.size() ? &queues_[index] : nullptr;
}

bool SocketDemultiplexer::add_batch(Queue& queue, const ReceivedBatch& batch) const {
  const std::size_t byte_count = batch.bytes.size();
  if (queue.chunks.empty() || queue.chunks.back().used_bytes + byte_count > kChunkBytes) {
    if (queue.chunks.size() > max_chunk_count_) return false;
    Chunk chunk = std::exchange(queue.spare_chunk, {});
    if (!chunk.bytes) chunk.bytes.reset(new (std::nothrow) std::byte[kChunkBytes]);
    if (!chunk.bytes) return false;
    chunk.used_bytes = 0;
    chunk.batches.clear();
    queue.chunks.push_back(std::move(chunk));
  }
  Chunk& chunk = queue.chunks.back();
  std::byte* const copy = &chunk.bytes[chunk.used_bytes];
  std::memcpy(copy, batch.bytes.data(), byte_count);
  chunk.batches.emplace_back(batch).bytes = {copy, byte_count};
  chunk.used_bytes += (byte_count + kCacheLineBytes - 1) / kCacheLineBytes * kCacheLineBytes;
  queue.batch_count.fetch_add(1);
  return true;
}

}  // namespace crpc::detail
