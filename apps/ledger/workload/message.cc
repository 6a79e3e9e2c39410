#include "workload/message.h"

#include <algorithm>

namespace ledger {
namespace {

// Small enough for the L1 cache, and prime, so that a fragment at a wrong offset does not match.
constexpr std::size_t kPeriod = 4093;

// Two periods, so that one whole period is contiguous from any position.
constexpr auto kPattern = [] {
  std::array<std::byte, 2 * kPeriod> pattern{};
  Random random(1);
  for (std::size_t index = 0; index < kPeriod; ++index) {
    pattern[index] = pattern[index + kPeriod] = static_cast<std::byte>(random.draw_bits());
  }
  return pattern;
}();

}  // namespace

void fill_padding(std::span<std::byte> padding, std::uint64_t position) {
  const std::byte* source = &kPattern[position % kPeriod];
  for (std::size_t offset = 0; offset < padding.size(); offset += kPeriod) {
    std::size_t size = std::min(kPeriod, padding.size() - offset);
    // Hides the bound on `size`. Otherwise GCC emits `rep movs`, which is slow for short copies.
    asm("" : "+r"(size));
    std::memcpy(&padding[offset], source, size);
  }
}

bool verify_padding(crpc::ByteView padding, std::uint64_t position) {
  const std::byte* expected = &kPattern[position % kPeriod];
  for (std::size_t offset = 0; offset < padding.size(); offset += kPeriod) {
    if (std::memcmp(&padding[offset], expected, std::min(kPeriod, padding.size() - offset)) != 0)
      return false;
  }
  return true;
}

}  // namespace ledger
