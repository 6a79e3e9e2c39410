#pragma once

#include <array>
#include <cstddef>
#include <span>

namespace ledger {

/// Returns values that were computed in groups. The latencies of a group's computations and cache misses
/// overlap, and no branch on a value has to wait for them.
template <class Value>
class Lookahead {
 public:
  /// `fill_group` sets every element of a std::span<Value>. The result is valid until the next call.
  template <class FillGroup>
  const Value& take_value(FillGroup fill_group) {
    if (index_ == values_.size()) [[unlikely]] {
      fill_group(std::span<Value>(values_));
      index_ = 0;
    }
    return values_[index_++];
  }

 private:
  std::array<Value, 16> values_{};
  std::size_t index_ = values_.size();
};

}  // namespace ledger
