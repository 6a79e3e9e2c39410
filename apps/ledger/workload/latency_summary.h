#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <span>

#include "crpc/statistics.h"

namespace ledger {

/// Stands for infinite latency, because JSON has no infinity.
inline constexpr double kInfiniteLatencyUs = 1e18;

inline double to_seconds(crpc::Duration duration) { return std::chrono::duration<double>(duration).count(); }
inline double to_microseconds(crpc::Duration duration) {
  return std::chrono::duration<double, std::micro>(duration).count();
}

/// Returns 0 if `denominator` is 0.
inline double compute_ratio(std::uint64_t numerator, std::uint64_t denominator) {
  return denominator == 0 ? 0 : static_cast<double>(numerator) / static_cast<double>(denominator);
}

/// A latency distribution in which a failed call has infinite latency.
class LatencySummary {
 public:
  /// A call with `is_slow` counts for failure_fraction, but is no sample of the distribution.
  void record_success(crpc::Duration latency, bool is_slow = false) {
    if (is_slow) {
      ++slow_success_count_;
    } else {
      successes_.record_duration(latency);
    }
  }
  void record_failures(std::uint64_t count = 1) { failure_count_ += count; }
  LatencySummary& operator+=(const LatencySummary& other);

  /// Returns kInfiniteLatencyUs if `quantile` falls on a failed call, and 0 without samples.
  double get_quantile_us(double quantile) const;
  /// Returns measured_ok, measured_failed, failure_fraction, p50_us, p90_us, p99_us, p999_us, max_us and
  /// mean_us. Only the mean leaves out failed calls.
  nlohmann::json to_json() const;

 private:
  crpc::LatencyHistogram successes_;
  std::uint64_t slow_success_count_ = 0;
  std::uint64_t failure_count_ = 0;
};

/// Returns Jain's fairness index: 1 for equal shares, 1/n if one of n has everything, 0 if all are zero.
double compute_jain_index(std::span<const std::uint64_t> shares);

}  // namespace ledger
