#include "crpc/statistics.h"

#include <fmt/format.h>

#include <cmath>

namespace crpc {
namespace {

void append_metric(std::string& output, std::string_view name, std::string_view type,
                   std::string_view description, std::uint64_t value) {
  fmt::format_to(std::back_inserter(output),
                 "# HELP crpc_{0}{1} {2}.\n# TYPE crpc_{0}{1} {3}\ncrpc_{0}{1} {4}\n", name,
                 type == "counter" ? "_total" : "", description, type, value);
}

// `histogram` is a copy, so that its buckets and its count agree.
void append_histogram(std::string& output, std::string_view name, std::string_view description,
                      const LatencyHistogram& live_histogram) {
  const LatencyHistogram histogram = live_histogram;  // NOLINT(performance-unnecessary-copy-initialization)
  auto sink = std::back_inserter(output);
  fmt::format_to(sink, "# HELP crpc_{0}_seconds {1}.\n# TYPE crpc_{0}_seconds histogram\n", name,
                 description);
  // Powers of two of nanoseconds are exact bucket boundaries.
  for (Duration limit(1 << 12); limit <= Duration(std::int64_t{1} << 34); limit *= 2) {
    fmt::format_to(sink, "crpc_{}_seconds_bucket{{le=\"{}\"}} {}\n", name,
                   std::chrono::duration<double>(limit).count(), histogram.count_at_most(limit));
  }
  fmt::format_to(
      sink,
      "crpc_{0}_seconds_bucket{{le=\"+Inf\"}} {1}\ncrpc_{0}_seconds_sum {2}\ncrpc_{0}_seconds_count {1}\n",
      name, histogram.get_count(), histogram.get_sum_seconds());
}

}  // namespace

Duration LatencyHistogram::get_upper_bound(std::size_t bucket_index) {
  const std::size_t shift = std::max<std::size_t>(bucket_index >> kPrecisionBits, 1) - 1;
  return Duration(((bucket_index - (shift << kPrecisionBits) + 1) << shift) - 1);
}

LatencyHistogram& LatencyHistogram::operator+=(const LatencyHistogram& other) {
  for (std::size_t index = 0; index < buckets_.size(); ++index) buckets_[index] += other.buckets_[index];
  sum_units_ += other.sum_units_;
  add_to_sum(other.sum_remainder_ns_);
  return *this;
}

LatencyHistogram& LatencyHistogram::operator-=(const LatencyHistogram& other) {
  for (std::size_t index = 0; index < buckets_.size(); ++index) buckets_[index] -= other.buckets_[index];
  sum_units_ -= other.sum_units_ + 1;
  add_to_sum(kSumUnitNs - other.sum_remainder_ns_);
  return *this;
}

Duration LatencyHistogram::get_sum() const {
  const std::uint64_t unit_count = sum_units_;
  if (unit_count > Duration::max().count() / kSumUnitNs) return Duration::max();
  return Duration(unit_count * kSumUnitNs + sum_remainder_ns_);
}

double LatencyHistogram::get_sum_seconds() const {
  return (static_cast<double>(sum_units_) * kSumUnitNs + static_cast<double>(sum_remainder_ns_)) / 1e9;
}

std::uint64_t LatencyHistogram::get_count() const { return count_at_most(Duration::max()); }

std::uint64_t LatencyHistogram::count_at_most(Duration limit) const {
  std::uint64_t count = 0;
  for (std::size_t index = 0; index < buckets_.size() && get_upper_bound(index) <= limit; ++index)
    count += buckets_[index];
  return count;
}

Duration LatencyHistogram::get_quantile(double quantile) const {
  const double rank = std::max(1.0, std::ceil(std::min(quantile, 1.0) * static_cast<double>(get_count())));
  std::uint64_t count = 0;
  for (std::size_t index = 0; index < buckets_.size(); ++index) {
    count += buckets_[index];
    if (static_cast<double>(count) >= rank) return get_upper_bound(index);
  }
  return Duration::zero();
}

Statistics& Statistics::operator+=(const Statistics& other) {
#define CRPC_ADD_METRIC(name, type, description) (name) += other.name;
  CRPC_FOR_EACH_METRIC(CRPC_ADD_METRIC)
#undef CRPC_ADD_METRIC
  call_latency += other.call_latency;
  round_trip_time += other.round_trip_time;
  server_delay += other.server_delay;
  return *this;
}

std::string format_prometheus(const Statistics& statistics) {
  std::string output;
#define CRPC_APPEND_METRIC(name, type, description) \
  append_metric(output, #name, #type, description, statistics.name);
  CRPC_FOR_EACH_METRIC(CRPC_APPEND_METRIC)
#undef CRPC_APPEND_METRIC
  append_histogram(output, "call_latency", "Submission to completion of successful calls",
                   statistics.call_latency);
  append_histogram(output, "round_trip_time", "Round-trip time of outgoing connections",
                   statistics.round_trip_time);
  append_histogram(output, "server_delay", "Arrival of a datagram to departure of its answer",
                   statistics.server_delay);
  return output;
}

}  // namespace crpc
