#pragma once

#include <cstddef>

namespace crpc::detail {

inline constexpr std::size_t kCacheLineBytes = 64;

/// Starts to load every cache line of `object`. GCC deletes a call to a function that only prefetches, so
/// such a function must be inlined.
template <class Object>
[[gnu::always_inline]] inline void prefetch_object(const Object& object) {
  const auto* bytes = reinterpret_cast<const std::byte*>(&object);
  for (std::size_t offset = 0; offset < sizeof(Object); offset += kCacheLineBytes)
    __builtin_prefetch(bytes + offset);
  __builtin_prefetch(bytes + sizeof(Object) - 1);
}

/// Starts to load the cache lines at `address` and every 64 bytes of the `byte_count` after it.
[[gnu::always_inline]] inline void prefetch_for_read(const void* address, std::size_t byte_count) {
  for (std::size_t offset = 0; offset < byte_count; offset += kCacheLineBytes)
    __builtin_prefetch(static_cast<const std::byte*>(address) + offset);
  asm volatile("");  // Keeps GCC from deleting the caller.
}

/// Starts to take ownership of the cache lines at `address` and every 64 bytes of the `byte_count` after it.
[[gnu::always_inline]] inline void prefetch_for_write(const void* address, std::size_t byte_count) {
  for (std::size_t offset = 0; offset < byte_count; offset += kCacheLineBytes) {
    const std::byte* line = static_cast<const std::byte*>(address) + offset;
#ifdef __x86_64__
    asm volatile("prefetchw (%0)" : : "r"(line));  // Without -mprfchw the builtin only reads.
#else
    __builtin_prefetch(line, 1);
#endif
  }
}

}  // namespace crpc::detail
