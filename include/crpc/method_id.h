#pragma once

#include <string_view>

#include "crpc/builtin_methods.h"

namespace crpc {

/// Returns the id of the method `full_name`, such as "bank.Shard/Debit": its 64-bit FNV-1a hash, plus 65,536
/// if that is the id of a numbered method.
constexpr MethodId derive_method_id(std::string_view full_name) {
  MethodId hash = 14695981039346656037U;
  for (const char character : full_name)
    hash = (hash ^ static_cast<unsigned char>(character)) * 1099511628211;
  return hash > kLastMethodNumber ? hash : hash + kLastMethodNumber + 1;
}

}  // namespace crpc
