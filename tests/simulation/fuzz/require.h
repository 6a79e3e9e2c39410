#pragma once

#include <cstdio>
#include <cstdlib>

namespace crpc::fuzz {

/// Aborts, which makes libFuzzer save the input, unless `condition` holds.
inline void require_property(bool condition, const char* property) {
  if (condition) return;
  std::fprintf(stderr, "violated property: %s\n", property);
  std::abort();
}

}  // namespace crpc::fuzz
