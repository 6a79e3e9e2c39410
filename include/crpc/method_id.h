#pragma once

#include <algorithm>
#include <concepts>
#include <cstdint>
#include <string_view>
#include <type_traits>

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

/// Returns a second, independent hash of `full_name`: its 64-bit FNV-1a hash, folded to 32 bits and never
/// zero. Returns zero unless `method` is derive_method_id(`full_name`), because any other name is only a
/// label.
constexpr std::uint32_t derive_method_fingerprint(MethodId method, std::string_view full_name) {
  if (full_name.empty() || derive_method_id(full_name) != method) return 0;
  std::uint64_t hash = 14695981039346656037U;
  for (const char character : full_name)
    hash = (hash ^ static_cast<unsigned char>(character)) * 1099511628211;
  return std::max<std::uint32_t>(static_cast<std::uint32_t>(hash ^ (hash >> 32)), 1);
}

/// The method of a call: an id, or an id with the fingerprint of its full name. A server that has registered
/// that id under another full name refuses the call with Status::kUnknownMethod.
struct MethodSelector {
  // NOLINTBEGIN(google-explicit-constructor)
  constexpr MethodSelector(MethodId method_id = 0) : id(method_id) {}
  template <class Wrapper>
  requires std::is_class_v<Wrapper> && std::convertible_to<const Wrapper&, MethodId>
  constexpr MethodSelector(const Wrapper& method_id) : id(method_id) {}
  constexpr operator MethodId() const { return id; }
  // NOLINTEND(google-explicit-constructor)
  constexpr explicit MethodSelector(MethodId method_id, std::uint32_t name_fingerprint)
      : id(method_id), fingerprint(name_fingerprint) {}

  /// Selects the method that generated stubs call `full_name`, such as "bank.Shard/Debit".
  static constexpr MethodSelector from_name(std::string_view full_name) {
    const MethodId method_id = derive_method_id(full_name);
    return MethodSelector(method_id, derive_method_fingerprint(method_id, full_name));
  }

  MethodId id;
  /// Zero matches any method with `id`.
  std::uint32_t fingerprint = 0;
};

}  // namespace crpc
