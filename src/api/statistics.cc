#include "crpc/statistics.h"

#include <fmt/format.h>

#include <cmath>

namespace crpc {
namespace {

void append_header(std::string& output, std::string_view name, std::string_view type,
                   std::string_view description) {
  output += fmt::format("# HELP crpc_{0} {1}.\n# TYPE crpc_{0} {2}\n", name, description, type);
}

template <class Value>
void append_sample(std::string& output, std::string_view name, const std::string& labels, Value value) {
  output += fmt::format("crpc_{}{} {}\n", name, labels.empty() ? "" : "{" + labels + "}", value);
}

void append_metric(std::string& output, std::string name, std::string_view type, std::string_view description,
                   std::uint64_t value) {
  if (type == "counter") name += "_total";
  append_header(output, name, type, description);
  append_sample(output, name, "", value);
}

// `histogram` is a copy, so that its buckets and its count agree.
void append_buckets(std::string& output, const std::string& name, const std::string& labels,
                    const LatencyHistogram& live_histogram) {
  const LatencyHistogram histogram = live_histogram;  // NOLINT(performance-unnecessary-copy-initialization)
  const auto append_bucket = [&](const auto& limit, std::uint64_t count) {
    append_sample(output, name + "_bucket",
                  fmt::format("{}{}le=\"{}\"", labels, labels.empty() ? "" : ",", limit), count);
  };
  // Powers of two of nanoseconds are exact bucket boundaries.
  for (Duration limit(1 << 12); limit <= Duration(std::int64_t{1} << 34); limit *= 2)
    append_bucket(std::chrono::duration<double>(limit).count(), histogram.count_at_most(limit));
  append_bucket("+Inf", histogram.get_count());
  append_sample(output, name + "_sum", labels, histogram.get_sum_seconds());
  append_sample(output, name + "_count", labels, histogram.get_count());
}

void append_histogram(std::string& output, const std::string& name, std::string_view description,
                      const LatencyHistogram& histogram) {
  append_header(output, name + "_seconds", "histogram", description);
  append_buckets(output, name + "_seconds", "", histogram);
}

std::string format_method_labels(std::uint32_t method, std::string_view name) {
  if (name.empty()) return fmt::format("method=\"{}\"", method);
  std::string escaped_name;
  for (const char character : name) {
    if (character == '\\' || character == '"' || character == '\n') escaped_name += '\\';
    escaped_name += character == '\n' ? 'n' : character;
  }
  return fmt::format("method=\"{}\",name=\"{}\"", method, escaped_name);
}

template <class Values>
void append_call_counts(std::string& output, std::string_view name, std::string_view description,
                        const StatisticsTable<Values>& methods) {
  append_header(output, name, "counter", description);
  methods.visit_rows([&](const auto& row) {
    for (std::uint8_t index = 0; Status{index} <= MethodStatistics::kLastCountedStatus; ++index) {
      const Status status{index};
      if (status != Status::kOk && row.get_call_count(status) == 0) continue;
      append_sample(
          output, name,
          fmt::format("{},status=\"{}\"", format_method_labels(row.id, row.name), to_string(status)),
          row.get_call_count(status));
    }
  });
}

void append_tables(std::string& output, const Statistics& statistics) {
  append_call_counts(output, "client_calls_total", "Completed calls", statistics.client_methods);
  append_call_counts(output, "server_calls_total", "Answered and refused calls", statistics.server_methods);
  append_header(output, "handler_time_seconds", "histogram", "Handler start to its answer, sampled");
  statistics.server_methods.visit_rows([&](const auto& row) {
    if (row.handler_time.get_count() > 0)
      append_buckets(output, "handler_time_seconds", format_method_labels(row.id, row.name),
                     row.handler_time);
  });
  append_header(output, "key_connections", "gauge", "Incoming connections by key");
  statistics.keys.visit_rows([&](const auto& row) {
    append_sample(output, "key_connections", fmt::format("key_id=\"{}\",identity=\"{}\"", row.id, row.name),
                  row.connection_count.get_value());
  });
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

MethodStatistics& MethodStatistics::operator+=(const MethodStatistics& other) {
  for (std::size_t index = 0; index < call_counts_.size(); ++index)
    call_counts_[index] += other.call_counts_[index];
  return *this;
}

ServerMethodStatistics& ServerMethodStatistics::operator+=(const ServerMethodStatistics& other) {
  MethodStatistics::operator+=(other);
  handler_time += other.handler_time;
  return *this;
}

KeyStatistics& KeyStatistics::operator+=(const KeyStatistics& other) {
  connection_count += other.connection_count;
  return *this;
}

Statistics& Statistics::operator+=(const Statistics& other) {
#define CRPC_ADD_METRIC(name, type, description) (name) += other.name;
  CRPC_FOR_EACH_METRIC(CRPC_ADD_METRIC)
#undef CRPC_ADD_METRIC
  call_latency += other.call_latency;
  round_trip_time += other.round_trip_time;
  server_delay += other.server_delay;
  client_methods += other.client_methods;
  server_methods += other.server_methods;
  keys += other.keys;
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
  append_tables(output, statistics);
  return output;
}

}  // namespace crpc
