#pragma once
#include <chrono>
#include <cstdlib>
#include <sstream>
#include <string>
#include <vector>
// The variants of an experiment, from the environment variable VARIANTS. They take turns of 80 ms.
inline std::vector<long> parse_variants(const std::string& name, long fallback) {
  std::vector<long> values;
  std::istringstream text(std::getenv("VARIANTS") ? std::getenv("VARIANTS") : "A");
  for (std::string variant; text >> variant;) {
    const auto position = variant.find(name + "=");
    values.push_back(position == std::string::npos ? fallback : std::atol(&variant[position + name.size() + 1]));
  }
  return values;
}
inline thread_local unsigned long variant_hash = 0;
inline void select_variant(std::chrono::steady_clock::time_point now) {
  const unsigned long turn = now.time_since_epoch().count() / 80000000 % 1000003;
  variant_hash = turn * turn * 7919 % 1000003;
}
#define KNOB(name, fallback) ([] { static const auto values = parse_variants(name, fallback); return values[variant_hash % values.size()]; }())
