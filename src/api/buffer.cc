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

/// The header of bytes that belong to other Buffers.
struct Buffer::Reference : Header {
  std::array<Buffer, 2> owners;
};

Buffer::Buffer(std::size_t size) {
  if (size == 0) return;
  if (size > kMaxBufferBytes)
    throw Error(fmt::format("Buffer size {} exceeds the limit of {} bytes", size, kMaxBufferBytes));
  header_ = new (get_buffer_pool().allocate_block(sizeof(Header) + size)) Header{1, size, nullptr};
  header_->data = reinterpret_cast<std::byte*>(header_ + 1);
}

Buffer Buffer::copy_from(ByteView bytes) {
  Buffer buffer(bytes.size());
  std::copy(bytes.begin(), bytes.end(), buffer.data());
  return buffer;
}

Buffer::Reference* Buffer::find_reference() const {
  return header_ == nullptr || header_->data == reinterpret_cast<std::byte*>(header_ + 1)
             ? nullptr
             : static_cast<Reference*>(header_);
}

Buffer Buffer::share_range(std::size_t offset, std::size_t size) const {
  if (offset > this->size() || size > this->size() - offset) {
    throw Error(fmt::format("Buffer::share_range: offset {} and size {} exceed the buffer's {} bytes", offset,
                            size, this->size()));
  }
  Buffer range;
  if (size == 0) return range;
  const Reference* const reference = find_reference();
  range.header_ =
      new Reference{{1, size, data() + offset}, {reference != nullptr ? reference->owners[0] : *this}};
  return range;
}

Buffer detail::gather_buffers(Buffer first, Buffer second) {
  Buffer buffer;
  buffer.header_ = new Buffer::Reference{{1, first.size() + second.size(), nullptr},
                                         {std::move(first), std::move(second)}};
  return buffer;
}

std::array<ByteView, 2> detail::get_pieces(const Buffer& buffer) {
  if (buffer.empty() || buffer.data() != nullptr) return {buffer.get_view()};
  const auto& [first, second] = buffer.find_reference()->owners;
  return {first.get_view(), second.get_view()};
}

void Buffer::release_reference() noexcept {
  // No other thread can change the count of the only reference.
  std::atomic<std::size_t>& count = header_->reference_count;
  if (count.load(std::memory_order_acquire) != 1 && count.fetch_sub(1, std::memory_order_acq_rel) != 1)
    return;
  if (const Reference* reference = find_reference()) return delete reference;
  get_buffer_pool().free_block(header_, sizeof(Header) + header_->size);
}

}  // namespace crpc
