#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <queue>
#include <utility>
#include <vector>

#include "wire/gso_batch.h"

namespace crpc::detail {

/// Copies of received batches. They wait here instead of in the socket, so that some can overtake others. The
/// batches of one connection keep their order, or its client would declare the overtaken packets lost.
class PostponedQueue {
 public:
  struct Entry {
    ReceivedBatch batch;
    std::vector<std::byte> storage;
  };

  bool empty() const { return entries_.empty(); }
  std::size_t get_byte_count() const { return byte_count_; }
  /// Returns TimePoint::max() if the queue is empty.
  TimePoint get_oldest_arrival_time() const { return empty() ? TimePoint::max() : arrivals_.front().first; }
  bool has_priority_batch() const { return !priorities_.empty(); }

  /// `due_time` orders the batches that have priority, and is TimePoint::max() for the others.
  void add_batch(std::uint64_t connection_id, const ReceivedBatch& batch, TimePoint due_time) {
    const Key key{connection_id, ++batch_count_};
    Entry& entry = entries_[key] = {batch, {batch.bytes.begin(), batch.bytes.end()}};
    entry.batch.bytes = entry.storage;
    byte_count_ += kOverheadBytes + batch.bytes.size();
    arrivals_.emplace_back(batch.arrival_time, key);
    if (due_time != TimePoint::max()) priorities_.emplace(due_time, key);
  }

  /// Requires has_priority_batch.
  Entry take_priority_batch() { return take_batch(priorities_.top().second); }
  Entry take_oldest_batch() { return take_batch(arrivals_.front().second); }

 private:
  /// The connection id and a serial number.
  using Key = std::pair<std::uint64_t, std::uint64_t>;
  using TimedKey = std::pair<TimePoint, Key>;

  static constexpr std::size_t kOverheadBytes = sizeof(Entry) + 3 * sizeof(TimedKey);

  /// Takes the oldest batch of the connection of `key`.
  Entry take_batch(Key key) {
    Entry entry = std::move(entries_.extract(entries_.lower_bound({key.first, 0})).mapped());
    byte_count_ -= kOverheadBytes + entry.storage.size();
    while (!arrivals_.empty() && !entries_.contains(arrivals_.front().second)) arrivals_.pop_front();
    while (!priorities_.empty() && !entries_.contains(priorities_.top().second)) priorities_.pop();
    return entry;
  }

  std::map<Key, Entry> entries_;
  /// Both may still name batches that have left, but not in their first element.
  std::deque<TimedKey> arrivals_;
  std::priority_queue<TimedKey, std::vector<TimedKey>, std::greater<>> priorities_;
  std::size_t byte_count_ = 0;
  std::uint64_t batch_count_ = 0;
};

}  // namespace crpc::detail
