#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <deque>
#include <queue>
#include <utility>
#include <vector>

#include "util/block_pool.h"
#include "wire/gso_batch.h"

namespace crpc::detail {

/// Copies of received batches. They wait here instead of in the socket, so that some can overtake others. The
/// batches of one connection keep their order, or its client would declare the overtaken packets lost.
class PostponedQueue {
 public:
  /// Numbers the batches in order of arrival, and wraps around.
  using Serial = std::uint32_t;

  /// Owns the bytes of its batch.
  class StoredBatch {
   public:
    StoredBatch(const ReceivedBatch& batch, BlockPool& pool) : batch_(batch), pool_(&pool) {
      void* block = pool.allocate_block(batch.bytes.size());
      batch_.bytes = {static_cast<std::byte*>(std::memcpy(block, batch.bytes.data(), batch.bytes.size())),
                      batch.bytes.size()};
    }
    StoredBatch(StoredBatch&& other) noexcept
        : batch_(other.batch_), pool_(std::exchange(other.pool_, nullptr)) {}
    ~StoredBatch() {
      if (!is_moved_from())
        pool_->free_block(const_cast<std::byte*>(batch_.bytes.data()), batch_.bytes.size());
    }

    bool is_moved_from() const { return pool_ == nullptr; }
    const ReceivedBatch& get_batch() const { return batch_; }

   private:
    ReceivedBatch batch_;
    BlockPool* pool_;
  };

  /// `pool` outlives the queue and its batches.
  explicit PostponedQueue(BlockPool& pool) : pool_(pool) {}

  bool empty() const { return entries_.empty(); }
  std::size_t get_byte_count() const { return byte_count_; }
  /// Returns TimePoint::max() if the queue is empty.
  TimePoint get_oldest_arrival_time() const {
    return empty() ? TimePoint::max() : entries_.front().stored.get_batch().arrival_time;
  }
  bool has_priority_batch() const { return !priorities_.empty(); }
  /// Returns TimePoint::max() if no batch has priority.
  TimePoint get_first_due_time() const {
    return priorities_.empty() ? TimePoint::max() : priorities_.top().first;
  }

  /// `due_time` orders the batches that have priority, and is TimePoint::max() for the others.
  /// `previous_serial` is the latest result for the connection, or any value if there was none.
  Serial add_batch(std::uint64_t connection_id, Serial previous_serial, const ReceivedBatch& batch,
                   TimePoint due_time) {
    const std::uint64_t number = first_number_ + entries_.size();
    const std::uint64_t previous_number =
        first_number_ + static_cast<Serial>(previous_serial - first_number_);
    const Entry* previous = find_entry(previous_number);
    const bool has_previous = previous != nullptr && previous->connection_id == connection_id;
    entries_.push_back({{batch, pool_}, connection_id, has_previous ? previous_number : 0});
    byte_count_ += sizeof(Entry) + batch.bytes.size();
    if (due_time != TimePoint::max()) give_priority(number, due_time);
    return static_cast<Serial>(number);
  }

  /// Requires has_priority_batch.
  StoredBatch take_priority_batch() { return take_batch(*find_entry(priorities_.top().second)); }
  StoredBatch take_oldest_batch() { return take_batch(entries_.front()); }

 private:
  struct Entry {
    StoredBatch stored;
    std::uint64_t connection_id;
    /// Of the connection's previous batch, or zero.
    std::uint64_t previous_number;
    TimePoint due_time = TimePoint::max();
  };
  /// A due time and the number of its entry.
  using Priority = std::pair<TimePoint, std::uint64_t>;

  /// Returns null if the batch has left.
  Entry* find_entry(std::uint64_t number) {
    Entry* entry = number - first_number_ < entries_.size() ? &entries_[number - first_number_] : nullptr;
    return entry != nullptr && !entry->stored.is_moved_from() ? entry : nullptr;
  }

  /// Also gives it to the connection's earlier batches. No batch is due before an earlier one.
  void give_priority(std::uint64_t last_number, TimePoint due_time) {
    const Entry* earlier = find_entry(last_number);
    while (earlier != nullptr && earlier->due_time == TimePoint::max())
      earlier = find_entry(earlier->previous_number);
    if (earlier != nullptr) due_time = std::max(due_time, earlier->due_time);
    for (std::uint64_t number = last_number; find_entry(number) != earlier;) {
      Entry& entry = *find_entry(number);
      entry.due_time = due_time;
      priorities_.emplace(due_time, std::exchange(number, entry.previous_number));
    }
  }

  StoredBatch take_batch(Entry& entry) {
    StoredBatch stored = std::move(entry.stored);
    byte_count_ -= sizeof(Entry) + stored.get_batch().bytes.size();
    for (; !empty() && entries_.front().stored.is_moved_from(); ++first_number_) entries_.pop_front();
    while (has_priority_batch() && find_entry(priorities_.top().second) == nullptr) priorities_.pop();
    return stored;
  }

  BlockPool& pool_;
  /// Both may still have batches that have left, but not as their first element.
  std::deque<Entry> entries_;
  std::priority_queue<Priority, std::vector<Priority>, std::greater<>> priorities_;
  std::uint64_t first_number_ = 1;
  std::size_t byte_count_ = 0;
};

}  // namespace crpc::detail
