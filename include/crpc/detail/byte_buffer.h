#pragma once

#include <algorithm>
#include <cstring>
#include <memory>
#include <type_traits>
#include <utility>

#include "crpc/types.h"

namespace crpc::detail {

/// A growable byte array that, unlike std::vector, does not initialize what it appends.
class ByteBuffer {
 public:
  ByteBuffer() = default;
  ByteBuffer(ByteBuffer&& other) noexcept { *this = std::move(other); }
  ByteBuffer& operator=(ByteBuffer&& other) noexcept {
    bytes_ = std::move(other.bytes_);
    size_ = std::exchange(other.size_, 0);
    capacity_ = std::exchange(other.capacity_, 0);
    return *this;
  }
  ~ByteBuffer() = default;

  std::byte* data() const { return bytes_.get(); }
  std::size_t size() const { return size_; }
  std::size_t capacity() const { return capacity_; }
  bool empty() const { return size_ == 0; }
  ByteView get_view() const { return {data(), size_}; }

  /// Appends `byte_count` uninitialized bytes. Earlier pointers become invalid.
  std::byte* append_space(std::size_t byte_count) {
    if (byte_count > capacity_ - size_) [[unlikely]]
      grow_capacity(size_ + byte_count);
    return data() + std::exchange(size_, size_ + byte_count);
  }
  void append_bytes(ByteView bytes) {
    if (!bytes.empty()) std::memcpy(append_space(bytes.size()), bytes.data(), bytes.size());
  }
  template <class Value>
  requires std::has_unique_object_representations_v<Value>
  void append_value(const Value& value) { std::memcpy(append_space(sizeof(Value)), &value, sizeof(Value)); }
  /// Requires `size` <= size().
  void truncate(std::size_t size) { size_ = size; }
  /// Also frees the storage if it exceeds `max_retained_bytes`.
  void clear(std::size_t max_retained_bytes) {
    size_ = 0;
    if (capacity_ > max_retained_bytes) *this = ByteBuffer();
  }

 private:
  [[gnu::noinline]] void grow_capacity(std::size_t required_bytes) {
    const std::size_t capacity = std::max({required_bytes, 2 * capacity_, std::size_t{256}});
    std::unique_ptr<std::byte[]> bytes(new std::byte[capacity]);
    std::copy_n(data(), size_, bytes.get());
    bytes_ = std::move(bytes);
    capacity_ = capacity;
  }

  std::unique_ptr<std::byte[]> bytes_;
  std::size_t size_ = 0;
  std::size_t capacity_ = 0;
};

}  // namespace crpc::detail
