#pragma once

#include <deque>
#include <vector>

#include "wire/gso_batch.h"

namespace crpc::detail {

/// Copies of the batches of heavy connections. They wait here instead of in the socket, so that the batches
/// of light connections overtake them.
class PostponedQueue {
 public:
  bool empty() const { return entries_.empty(); }
  std::size_t get_byte_count() const { return byte_count_; }
  const ReceivedBatch& front() const { return entries_.front().batch; }

  void push_back(const ReceivedBatch& batch) {
    entries_.push_back({batch, {batch.bytes.begin(), batch.bytes.end()}});
    entries_.back().batch.bytes = entries_.back().storage;
    byte_count_ += sizeof(Entry) + batch.bytes.size();
  }
  void pop_front() {
    byte_count_ -= sizeof(Entry) + front().bytes.size();
    entries_.pop_front();
  }

 private:
  struct Entry {
    ReceivedBatch batch;
    std::vector<std::byte> storage;
  };

  std::deque<Entry> entries_;
  std::size_t byte_count_ = 0;
};

}  // namespace crpc::detail
