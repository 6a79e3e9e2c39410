#pragma once

#include <array>
#include <cstdint>
#include <cstring>

namespace crpc::detail {

/// Compares two 16-byte blocks, such as tags or keys, without a branch that depends on their contents.
inline bool are_blocks_equal(const void* left, const void* right) {
  std::array<std::uint64_t, 2> left_words{};
  std::array<std::uint64_t, 2> right_words{};
  std::memcpy(left_words.data(), left, sizeof(left_words));
  std::memcpy(right_words.data(), right, sizeof(right_words));
  std::uint64_t difference = (left_words[0] ^ right_words[0]) | (left_words[1] ^ right_words[1]);
  asm("" : "+r"(difference));  // Keeps the compiler from splitting the test into two branches.
  return difference == 0;
}

}  // namespace crpc::detail
