#pragma once

#include <cmath>
#include <initializer_list>
#include <random>

#include "crpc/types.h"

namespace crpc::testing {

/// Draws the same values with every standard library.
class Sampler {
 public:
  explicit Sampler(std::uint64_t seed) : random_(seed) {}

  double draw_fraction() { return static_cast<double>(random_() >> 11) * 0x1p-53; }
  bool draw_event(double probability) { return draw_fraction() < probability; }
  double draw_log_uniform(double low, double high) { return low * std::pow(high / low, draw_fraction()); }
  /// Returns a log-uniform value from `low` to `high`, both included.
  int draw_count(int low, int high) { return static_cast<int>(draw_log_uniform(low, high + 1)); }
  template <class Low, class High>
  Duration draw_duration(Low low, High high) {
    using Nanoseconds = std::chrono::duration<double, std::nano>;
    return Duration(
        static_cast<Duration::rep>(draw_log_uniform(Nanoseconds(low).count(), Nanoseconds(high).count())));
  }
  template <class Value>
  Value draw_element(std::initializer_list<Value> values) {
    return std::data(values)[static_cast<std::size_t>(draw_fraction() * static_cast<double>(values.size()))];
  }

 private:
  std::mt19937_64 random_;
};

}  // namespace crpc::testing
