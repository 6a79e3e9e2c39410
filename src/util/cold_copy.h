#pragma once

#include <cstdint>
#include <cstring>

#include "crpc/types.h"
#include "util/prefetch.h"

#ifdef __x86_64__
#include <emmintrin.h>
#include "util/tunable.h"
#endif

namespace crpc::detail {

/// A copy that will probably never be read. A long one is written with non-temporal stores, so that it
/// neither waits for its cache lines nor evicts others. Those stores need whole, aligned lines.
struct ColdCopy {
  static constexpr std::size_t kMinStreamedBytes = 512;

  /// Returns the storage that a copy of `byte_count` bytes needs.
  static std::size_t count_storage_bytes(std::size_t byte_count) {
    return byte_count < kMinStreamedBytes ? byte_count : byte_count + 2 * kCacheLineBytes - 16;
  }

  /// Returns the start of the copy in `storage`, which is aligned to 16 bytes.
  static std::byte* find_bytes(std::byte* storage, std::size_t byte_count) {
    return storage + (byte_count < kMinStreamedBytes
                          ? 0
                          : -reinterpret_cast<std::uintptr_t>(storage) % kCacheLineBytes);
  }

  /// A cache line after `source` must be readable.
  static void write_bytes(std::byte* storage, ByteView source) {
    std::byte* const destination = find_bytes(storage, source.size());
#ifdef __x86_64__
    if (source.size() >= kMinStreamedBytes && !TUNE(j, 0)) {
      for (std::size_t line = 0; line < source.size(); line += kCacheLineBytes) {
        for (std::size_t offset = 0; offset < kCacheLineBytes; offset += sizeof(__m128i)) {
          _mm_stream_si128(reinterpret_cast<__m128i*>(destination + line + offset),
                           _mm_loadu_si128(reinterpret_cast<const __m128i*>(source.data() + line + offset)));
        }
      }
      return;
    }
#endif
    std::memcpy(destination, source.data(), source.size());
  }
};

}  // namespace crpc::detail
