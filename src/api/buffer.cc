#include "crpc/buffer.h"

#include <fmt/core.h>

#include <algorithm>
#include <mutex>

#include "util/block_pool.h"

namespace crpc {
namespace {

/// From this size on, the allocator would map and unmap pages for each buffer.
constexpr std::size_t kMinRecycledBytes = std::size_t{32} << 10;
constexpr std::size_t kMaxRecycledBytes = std::size_t{64} << 20;
constexpr std::size_t kMaxCachedBytes = std::size_t{256} << 20;
constexpr std::size_t kMaxBufferBytes = std::size_t{1} << 40;

struct SharedPool {
  std::mutex mutex;
  detail::BlockPool blocks{kMaxCachedBytes};
};

SharedPool& get_shared_pool() {
  static auto* const pool = new SharedPool;  // Never destroyed: static Buffers may be released after it.
  return *pool;
}

bool is_recycled(std::size_t size) { return size >= kMinRecycledBytes && size <= kMaxRecycledBytes; }

}  // namespace

Buffer::Buffer(std::size_t size) {
  if (size == 0) return;
  if (size > kMaxBufferBytes)
    throw Error(fmt::format("Buffer size {} exceeds the limit of {} bytes", size, kMaxBufferBytes));
  void* block = nullptr;
  if (is_recycled(size)) {
    const std::scoped_lock lock(get_shared_pool().mutex);
    block = get_shared_pool().blocks.allocate_block(sizeof(Header) + size);
  } else {
    block = ::operator new(sizeof(Header) + size);
  }
  header_ = new (block) Header{1, size};
}

Buffer Buffer::copy_from(ByteView bytes) {
  Buffer buffer(bytes.size());
  std::copy(bytes.begin(), bytes.end(), buffer.data());
  return buffer;
}

void Buffer::release_reference() noexcept {
  if (header_->reference_count.fetch_sub(1, std::memory_order_acq_rel) != 1) return;
  if (is_recycled(header_->size)) {
    const std::scoped_lock lock(get_shared_pool().mutex);
    get_shared_pool().blocks.free_block(header_, sizeof(Header) + header_->size);
  } else {
    ::operator delete(header_);
  }
}

}  // namespace crpc
