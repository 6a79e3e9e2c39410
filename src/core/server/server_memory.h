#pragma once

#include "crpc/statistics.h"
#include "util/assert.h"
#include "util/block_pool.h"

namespace crpc::detail {

/// Allocates and accounts for what the server keeps on behalf of its clients.
class ServerMemory {
 public:
  ServerMemory(BlockPool& pool, Counter& call_bytes, std::size_t max_bytes)
      : pool_(pool), call_bytes_(call_bytes), max_bytes_(max_bytes) {}

  std::size_t get_free_bytes() const {
    return max_bytes_ - std::min(max_bytes_, call_bytes_ + window_bytes_);
  }
  /// Large messages leave a sixteenth of the limit to small calls.
  bool has_room_for_message(std::size_t byte_count) const {
    return byte_count + max_bytes_ / 16 <= get_free_bytes();
  }

  bool is_nearly_empty() const { return call_bytes_ < max_bytes_ / 16; }

  void charge_bytes(std::size_t byte_count) { call_bytes_ += byte_count; }
  void refund_bytes(std::size_t byte_count) {
    CRPC_ASSERT(byte_count <= call_bytes_);
    call_bytes_ -= byte_count;
  }

  std::byte* allocate_block(std::size_t byte_count) {
    charge_bytes(byte_count);
    return static_cast<std::byte*>(pool_.allocate_block(byte_count));
  }
  void free_block(void* block, std::size_t byte_count) {
    refund_bytes(byte_count);
    pool_.free_block(block, byte_count);
  }

  /// Sequence windows never shrink, so together they get at most a sixteenth of the limit.
  bool reserve_window_bytes(std::size_t byte_count) {
    if (window_bytes_ + byte_count > max_bytes_ / 16 || !has_room_for_message(byte_count)) return false;
    window_bytes_ += byte_count;
    return true;
  }
  void refund_window_bytes(std::size_t byte_count) {
    CRPC_ASSERT(byte_count <= window_bytes_);
    window_bytes_ -= byte_count;
  }

 private:
  BlockPool& pool_;
  Counter& call_bytes_;
  std::size_t window_bytes_ = 0;
  std::size_t max_bytes_;
};

}  // namespace crpc::detail
