#include "workload/latency_summary.h"

#include <cmath>
#include <nlohmann/json.hpp>

namespace ledger {

LatencySummary& LatencySummary::operator+=(const LatencySummary& other) {
  successes_ += other.successes_;
  slow_success_count_ += other.slow_success_count_;
  failure_count_ += other.failure_count_;
  return *this;
}

double LatencySummary::get_quantile_us(double quantile) const {
  const auto success_count = static_cast<double>(successes_.get_count());
  const double rank = quantile * (success_count + static_cast<double>(failure_count_));
  if (rank > success_count) return kInfiniteLatencyUs;
  return rank == 0 ? 0 : to_microseconds(successes_.get_quantile(rank / success_count));
}

nlohmann::json LatencySummary::to_json() const {
  const std::uint64_t success_count = successes_.get_count();
  return {{"measured_ok", success_count},
          {"measured_failed", failure_count_},
          {"failure_fraction",
           compute_ratio(failure_count_, success_count + slow_success_count_ + failure_count_)},
          {"p50_us", get_quantile_us(0.5)},
          {"p90_us", get_quantile_us(0.9)},
          {"p99_us", get_quantile_us(0.99)},
          {"p999_us", get_quantile_us(0.999)},
          {"max_us", get_quantile_us(1)},
          {"mean_us", to_microseconds(successes_.get_sum()) * compute_ratio(1, success_count)}};
}

double compute_jain_index(std::span<const std::uint64_t> shares) {
  double sum = 0;
  double sum_of_squares = 0;
  for (const std::uint64_t share : shares) {
    sum += static_cast<double>(share);
    sum_of_squares += std::pow(static_cast<double>(share), 2);
  }
  return sum == 0 ? 0 : sum * sum / (static_cast<double>(shares.size()) * sum_of_squares);
}

}  // namespace ledger
