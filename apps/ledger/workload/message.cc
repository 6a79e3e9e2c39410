#include "workload/message.h"

#include <algorithm>

namespace ledger {

constexpr std::array<std::byte, 2 * kPaddingPeriod> kPaddingPattern = [] {
  std::array<std::byte, 2 * kPaddingPeriod> pattern{};
  Random random(1);
  for (std::size_t index = 0; index < kPaddingPeriod; ++index) {
    pattern[index] = pattern[index + kPaddingPeriod] = static_cast<std::byte>(random.draw_bits());
  }
  return pattern;
}();

void fill_padding(std::span<std::byte> padding, std::uint64_t position) {
  const std::byte* source = &kPaddingPattern[position % kPaddingPeriod];
  for (std::size_t offset = 0; offset < padding.size(); offset += kPaddingPeriod) {
    std::size_t size = std::min(kPaddingPeriod, padding.size() - offset);
    // Hides the bound on `size`. Otherwise GCC emits `rep movs`, which is slow for short copies.
    asm("" : "+r"(size));
    std::memcpy(&padding[offset], source, size);
  }
}

bool verify_long_padding(crpc::ByteView padding, std::uint64_t position) {
  const std::byte* expected = &kPaddingPattern[position % kPaddingPeriod];
  for (std::size_t offset = 0; offset < padding.size(); offset += kPaddingPeriod) {
    if (std::memcmp(&padding[offset], expected, std::min(kPaddingPeriod, padding.size() - offset)) != 0)
      return false;
  }
  return true;
}

}  // namespace ledger
