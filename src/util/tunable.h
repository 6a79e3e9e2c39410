#pragma once

// Temporary. If CRPC_TUNABLES names a file, all processes read their variants from it.

#include <fcntl.h>
#include <sys/mman.h>

#include <cstdlib>

namespace crpc::detail {

enum class Tunable {
  target, gain, own_wait, gather, variations, margin, steal, sockets, no_sender, no_marker, no_hint,
  a, b, c, d, e, f, g, h, i, j, k, l, m, cap, most, no_copy, no_owed, extra, reads
};

inline const volatile int* map_tunables() {
  static const int defaults[64] = {};
  const char* path = std::getenv("CRPC_TUNABLES");
  if (path == nullptr) return defaults;
  return static_cast<const int*>(mmap(nullptr, 256, PROT_READ, MAP_SHARED, open(path, O_RDONLY), 0));
}
inline const volatile int* const tunables = map_tunables();
inline int get_tunable(Tunable name, int default_value) {
  const int value = tunables[static_cast<int>(name)];
  return value != 0 ? value - 1 : default_value;
}

}  // namespace crpc::detail
#define TUNE(name, value) ::crpc::detail::get_tunable(::crpc::detail::Tunable::name, value)
