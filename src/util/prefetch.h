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

}  // namespace crpc::detail
