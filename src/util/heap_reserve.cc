#include "util/heap_reserve.h"

#include <algorithm>
#include <functional>

#include "util/assert.h"
#include "util/block_pool.h"

namespace crpc::detail {
namespace {

/// One page, so that a refill occupies every free range whose pages a trim would return. The allocator serves
/// later blocks from the smallest free ranges first.
constexpr std::size_t kChunkBytes = std::size_t{4} << 10;
/// Freed ahead of the pools, for the containers that grow along.
constexpr std::size_t kHeadroomBytes = std::size_t{64} << 10;
/// Bounds the time to start a thread.
constexpr std::size_t kMaxReservedBytes = std::size_t{64} << 20;
/// Covers the allocator's header, and the growth of the containers that refer to a block.
constexpr std::size_t kOverheadBytes = 64;

}  // namespace

HeapReserve::HeapReserve(std::size_t byte_count)
    : chunk_count_(BlockPool::kIsCaching ? std::min(byte_count, kMaxReservedBytes) / kChunkBytes : 0) {
  CRPC_ASSERT(current_reserve == nullptr);
  current_reserve = this;
  refill_current();
}

void* HeapReserve::allocate_bytes(std::size_t byte_count) {
  if (HeapReserve* const reserve = current_reserve) {
    const std::size_t needed_bytes = byte_count + kOverheadBytes;
    for (; reserve->free_bytes_ < needed_bytes + kHeadroomBytes && !reserve->chunks_.empty();
         reserve->chunks_.pop_back())
      reserve->free_bytes_ += kChunkBytes;
    reserve->free_bytes_ -= std::min(reserve->free_bytes_, needed_bytes);
  }
  return ::operator new(byte_count);
}

void HeapReserve::refill_current() {
  HeapReserve* const reserve = current_reserve;
  if (reserve == nullptr) return;
  reserve->free_bytes_ = 0;
  reserve->chunks_.reserve(reserve->chunk_count_);
  while (reserve->chunks_.size() < reserve->chunk_count_) {
    std::unique_ptr<std::byte[]> chunk(new (std::nothrow) std::byte[kChunkBytes]());
    if (!chunk) break;
    reserve->chunks_.push_back(std::move(chunk));
  }
  std::sort(reserve->chunks_.begin(), reserve->chunks_.end(), std::greater());
}

}  // namespace crpc::detail
