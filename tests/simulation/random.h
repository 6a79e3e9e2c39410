#pragma once

#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <numeric>
#include <random>
#include <span>

#include "crpc/types.h"

namespace crpc::simulation {

/// Seeded draws. The standard distributions are avoided because their results differ between libraries.
class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t draw_bits() { return engine_(); }
  std::size_t draw_index(std::size_t count) { return engine_() % count; }
  /// Both bounds are inclusive.
  std::size_t draw_uniform(std::size_t low, std::size_t high) { return low + draw_index(high - low + 1); }
  double draw_fraction() { return static_cast<double>(engine_() >> 11) * 0x1p-53; }
  bool draw_event(double probability) { return draw_fraction() < probability; }

  /// Makes every order of magnitude equally likely. `low` is positive.
  std::size_t draw_log_uniform(std::size_t low, std::size_t high) {
    const double ratio = static_cast<double>(high + 1) / static_cast<double>(low);
    return std::min(high,
                    static_cast<std::size_t>(static_cast<double>(low) * std::pow(ratio, draw_fraction())));
  }
  Duration draw_duration(Duration low, Duration high) {
    return Duration(draw_log_uniform(low.count(), high.count()));
  }

  template <class Value>
  Value draw_value(std::initializer_list<Value> values) {
    return values.begin()[draw_index(values.size())];
  }
  template <class Container>
  auto& draw_element(Container& container) {
    return container[draw_index(container.size())];
  }
  /// The sum of `weights` is positive.
  std::size_t draw_weighted_index(std::span<const std::size_t> weights) {
    std::size_t remainder = draw_index(std::accumulate(weights.begin(), weights.end(), std::size_t{0}));
    std::size_t index = 0;
    while (remainder >= weights[index]) remainder -= weights[index++];
    return index;
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace crpc::simulation
