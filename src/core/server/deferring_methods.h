#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "crpc/types.h"

namespace crpc::detail {

/// The methods whose handler has ever deferred a call. Thread-safe. A named method also stands for any
/// other with the same low 16 bits.
class DeferringMethods {
 public:
  bool contains(MethodId method) const {
    return (words_[get_index(method)].load(std::memory_order_relaxed) & get_mask(method)) != 0;
  }
  void add_method(MethodId method) {
    if (!contains(method)) words_[get_index(method)].fetch_or(get_mask(method), std::memory_order_relaxed);
  }

 private:
  static std::size_t get_index(MethodId method) { return static_cast<std::uint16_t>(method) / 64; }
  static std::uint64_t get_mask(MethodId method) { return std::uint64_t{1} << (method % 64); }

  std::array<std::atomic<std::uint64_t>, (1 << 16) / 64> words_{};
};

}  // namespace crpc::detail
