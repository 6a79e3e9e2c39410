#pragma once

#include <cstdint>
#include <string_view>

#include "crpc/builtin_methods.h"

namespace crpc {

/// Lower method ids never collide with a derived one.
inline constexpr MethodId kFirstDerivedMethod = 4096;

/// Returns the id that generated stubs use for `full_name`, such as "bank.Shard/Debit": its 32-bit FNV-1a
/// hash, reduced to the range from kFirstDerivedMethod up to kFirstReservedMethod.
constexpr MethodId derive_method_id(std::string_view full_name) {
  std::uint32_t hash = 2166136261;
  for (const char character : full_name) hash = (hash ^ static_cast<unsigned char>(character)) * 16777619;
  return static_cast<MethodId>(kFirstDerivedMethod + hash % (kFirstReservedMethod - kFirstDerivedMethod));
}

}  // namespace crpc
