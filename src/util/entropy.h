#pragma once

#include <cstddef>
#include <functional>
#include <span>

namespace crpc::detail {

/// Fills its argument with random bytes.
using EntropySource = std::function<void(std::span<std::byte>)>;

/// Fills `output` from getrandom. Throws Error.
void fill_from_system_entropy(std::span<std::byte> output);

template <class Value>
Value draw_random(const EntropySource& entropy) {
  Value value{};
  entropy(std::as_writable_bytes(std::span(&value, 1)));
  return value;
}

}  // namespace crpc::detail
