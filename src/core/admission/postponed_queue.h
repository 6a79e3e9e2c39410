#pragma once

#include <algorithm>
#include <array>
#include <list>
#include <vector>

#include "wire/gso_batch.h"

namespace crpc::detail {

/// Copies of received batches. They wait here instead of in the socket, so that some can overtake others. The
/// batches of one connection keep their order, or its client would declare the overtaken packets lost.
class PostponedQueue {
 public:
  /// In order of descending priority.
  enum Level : std::uint8_t { kTransfer, kLight, kHeavy };

  struct Entry {
    std::uint64_t connection_id;
    std::uint64_t serial_number;
    ReceivedBatch batch;
    std::vector<std::byte> storage;
  };

  bool empty() const { return byte_count_ == 0; }
  std::size_t get_byte_count() const { return byte_count_; }
  /// Returns TimePoint::max() if the queue is empty.
  TimePoint get_oldest_arrival_time() const {
    return empty() ? TimePoint::max() : lists_[find_oldest_level()].front().batch.arrival_time;
  }
  bool has_priority_batch() const { return !lists_[kTransfer].empty() || !lists_[kLight].empty(); }

  void add_batch(Level level, std::uint64_t connection_id, const ReceivedBatch& batch) {
    Entry& entry = lists_[level].emplace_back(
        Entry{connection_id, ++batch_count_, batch, {batch.bytes.begin(), batch.bytes.end()}});
    entry.batch.bytes = entry.storage;
    byte_count_ += sizeof(Entry) + batch.bytes.size();
  }
  /// Raises the batches of one connection to `level`.
  void promote_batches(Level level, std::uint64_t connection_id) {
    for (std::size_t index = level + 1; index < lists_.size(); ++index) {
      for (auto next = lists_[index].begin(); next != lists_[index].end();) {
        const auto entry = next++;
        if (entry->connection_id == connection_id)
          lists_[level].splice(lists_[level].end(), lists_[index], entry);
      }
    }
  }

  /// Requires has_priority_batch.
  Entry take_priority_batch() { return take_batch(lists_[kTransfer].empty() ? kLight : kTransfer); }
  Entry take_oldest_batch() { return take_batch(find_oldest_level()); }

 private:
  std::size_t find_oldest_level() const {
    const auto get_serial_number = [](const std::list<Entry>& list) {
      return list.empty() ? UINT64_MAX : list.front().serial_number;
    };
    return static_cast<std::size_t>(std::ranges::min_element(lists_, {}, get_serial_number) - lists_.begin());
  }
  Entry take_batch(std::size_t level) {
    Entry entry = std::move(lists_[level].front());
    lists_[level].pop_front();
    byte_count_ -= sizeof(Entry) + entry.storage.size();
    return entry;
  }

  std::size_t byte_count_ = 0;
  std::uint64_t batch_count_ = 0;
  std::array<std::list<Entry>, kHeavy + 1> lists_;
};

}  // namespace crpc::detail
