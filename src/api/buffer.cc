#include "crpc/buffer.h"

#include <fmt/format.h>

#include <algorithm>

#include "util/large_block_pool.h"

namespace crpc {
namespace {

using detail::get_buffer_pool;
using detail::LargeBlockPool;

constexpr std::size_t kMaxIdleBytes = std::size_t{256} << 20;
constexpr std::size_t kMaxBufferBytes = std::size_t{1} << 40;

detail::ForkMutex& get_pool_mutex() { return get_buffer_pool().get_mutex(); }

[[gnu::constructor]] void register_fork_handlers() {
  detail::ForkMutex::register_fork_handlers<get_pool_mutex>();
}

}  // namespace

LargeBlockPool& detail::get_buffer_pool() {
  // Never destroyed: static Buffers may be released after it.
  static auto* const pool = new LargeBlockPool(kMaxIdleBytes);
  return *pool;
}

Buffer::Buffer(std::size_t size) {
  if (size == 0) return;
  if (size > kMaxBufferBytes)
    throw Error(fmt::format("Buffer size {} exceeds the limit of {} bytes", size, kMaxBufferBytes));
  header_ = new (get_buffer_pool().allocate_block(sizeof(Header) + size)) Header{1, size};
}

Buffer Buffer::copy_from(ByteView bytes) {
  Buffer buffer(bytes.size());
  std::copy(bytes.begin(), bytes.end(), buffer.data());
  return buffer;
}

void Buffer::release_reference() noexcept {
  // No other thread can change the count of the only reference.
  std::atomic<std::size_t>& count = header_->reference_count;
  if (count.load(std::memory_order_acquire) != 1 && count.fetch_sub(1, std::memory_order_acq_rel) != 1)
    return;
  get_buffer_pool().free_block(header_, sizeof(Header) + header_->size);
}

}  // namespace crpc
