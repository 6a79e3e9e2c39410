#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <utility>

#include "crpc/types.h"

namespace crpc {

class Buffer;

namespace detail {

/// Returns the concatenation of two nonempty Buffers, without a copy. It has a size but no `data()`, so it
/// must exceed every datagram, and is only for a SessionBackend or CallContext whose can_gather is true.
Buffer gather_buffers(Buffer first, Buffer second);
/// Returns the bytes of `buffer`. The second piece is empty unless that comes from gather_buffers.
std::array<ByteView, 2> get_pieces(const Buffer& buffer);

}  // namespace detail

/// Reference-counted bytes, for passing a large message without a copy. Copies of a Buffer share the
/// bytes and may live on different threads. Do not modify the bytes after passing a copy to the library.
class Buffer {
 public:
  Buffer() = default;
  /// Allocates `size` uninitialized bytes. Large allocations are recycled.
  explicit Buffer(std::size_t size);
  static Buffer copy_from(ByteView bytes);

  Buffer(const Buffer& other) noexcept : header_(other.header_) {
    if (header_ != nullptr) header_->reference_count.fetch_add(1, std::memory_order_relaxed);
  }
  Buffer(Buffer&& other) noexcept : header_(std::exchange(other.header_, nullptr)) {}
  Buffer& operator=(Buffer other) noexcept {
    std::swap(header_, other.header_);
    return *this;
  }
  ~Buffer() {
    if (header_ != nullptr) release_reference();
  }

  std::byte* data() const { return header_ != nullptr ? header_->data : nullptr; }
  std::size_t size() const { return header_ != nullptr ? header_->size : 0; }
  bool empty() const { return header_ == nullptr; }
  ByteView get_view() const& { return {data(), size()}; }
  ByteView get_view() const&& = delete;  // The view would dangle: store the Buffer in a variable.
  /// Returns the `size` bytes at `offset`, without a copy. They keep all of this Buffer's memory allocated.
  /// Throws Error if they end beyond it.
  Buffer share_range(std::size_t offset, std::size_t size) const;

 private:
  friend Buffer detail::gather_buffers(Buffer first, Buffer second);
  friend std::array<ByteView, 2> detail::get_pieces(const Buffer& buffer);

  /// The bytes follow it, unless it starts a Reference.
  struct alignas(16) Header {
    std::atomic<std::size_t> reference_count;
    std::size_t size;
    std::byte* data;
  };
  struct Reference;

  /// Returns null if this object has its own bytes, or none.
  Reference* find_reference() const;
  void release_reference() noexcept;

  Header* header_ = nullptr;
};

}  // namespace crpc
