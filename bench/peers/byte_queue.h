#pragma once

#include <algorithm>
#include <cstring>
#include <span>
#include <utility>
#include <vector>

#include "crpc/types.h"

namespace bench {

/// A contiguous FIFO of bytes.
class ByteQueue {
 public:
  crpc::ByteView get_bytes() const { return {storage_.data() + begin_, end_ - begin_}; }
  std::size_t size() const { return end_ - begin_; }

  /// Returns `count` writable bytes behind the queued ones. commit_bytes appends them.
  std::span<std::byte> reserve_bytes(std::size_t count) {
    if (end_ + count > storage_.size()) [[unlikely]] {
      compact_and_grow(count);
    }
    return {storage_.data() + end_, count};
  }
  void commit_bytes(std::size_t count) { end_ += count; }
  /// The consumed bytes stay valid until the next reserve_bytes.
  void consume_bytes(std::size_t count) {
    begin_ += count;
    if (begin_ == end_) begin_ = end_ = 0;
  }

 private:
  [[gnu::noinline]] void compact_and_grow(std::size_t free_bytes) {
    if (begin_ > 0) std::memmove(storage_.data(), &storage_[begin_], size());
    end_ -= std::exchange(begin_, 0);
    storage_.resize(std::max(storage_.size(), 2 * end_ + free_bytes));
  }

  std::vector<std::byte> storage_;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
};

}  // namespace bench
