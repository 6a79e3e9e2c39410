#pragma once

#include <atomic>
#include <cstddef>
#include <utility>

#include "crpc/types.h"

namespace crpc {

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

  std::byte* data() const { return header_ != nullptr ? reinterpret_cast<std::byte*>(header_ + 1) : nullptr; }
  std::size_t size() const { return header_ != nullptr ? header_->size : 0; }
  bool empty() const { return header_ == nullptr; }
  ByteView get_view() const& { return {data(), size()}; }
  ByteView get_view() const&& = delete;  // The view would dangle: store the Buffer in a variable.

 private:
  struct Header {
    std::atomic<std::size_t> reference_count;
    std::size_t size;
  };

  void release_reference() noexcept;

  Header* header_ = nullptr;
};

}  // namespace crpc
