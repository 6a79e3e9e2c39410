#include "crpc/statistics.h"

#include <cmath>

namespace crpc {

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

MethodStatistics& MethodStatistics::operator+=(const MethodStatistics& other) {
  for (std::size_t index = 0; index < call_counts_.size(); ++index)
    call_counts_[index] += other.call_counts_[index];
  return *this;
}

ServerMethodStatistics& ServerMethodStatistics::operator+=(const ServerMethodStatistics& other) {
  MethodStatistics::operator+=(other);
  handler_time += other.handler_time;
  slow_handlers += other.slow_handlers;
  slow_handler_nanoseconds += other.slow_handler_nanoseconds;
  return *this;
}

KeyStatistics& KeyStatistics::operator+=(const KeyStatistics& other) {
  connection_count += other.connection_count;
  return *this;
}

#define CRPC_ADD_METRIC(name, type, description) (name) += other.name;

ThreadStatistics& ThreadStatistics::operator+=(const ThreadStatistics& other) {
  CRPC_FOR_EACH_THREAD_METRIC(CRPC_ADD_METRIC)
  return *this;
}

Statistics& Statistics::operator+=(const Statistics& other) {
  CRPC_FOR_EACH_METRIC(CRPC_ADD_METRIC)
#undef CRPC_ADD_METRIC
  call_latency += other.call_latency;
  round_trip_time += other.round_trip_time;
  server_delay += other.server_delay;
  server_queue_delay += other.server_queue_delay;
  client_methods += other.client_methods;
  server_methods += other.server_methods;
  keys += other.keys;
  peers += other.peers;
  threads += other.threads;
  slow_calls += other.slow_calls;
  return *this;
}

}  // namespace crpc
