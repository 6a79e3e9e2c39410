#include "workload/load_recorder.h"

#include <nlohmann/json.hpp>

namespace ledger {
namespace {

double compute_rate(std::uint64_t count, crpc::Duration duration) {
  return 1e9 * compute_ratio(count, duration.count());
}

}  // namespace

std::uint64_t add_count(CountsByName& counts, std::string_view name, std::uint64_t amount) {
  auto entry = counts.find(name);
  if (entry == counts.end()) entry = counts.emplace(name, 0).first;
  return entry->second += amount;
}

void add_counts(CountsByName& counts, const CountsByName& other) {
  for (const auto& [name, count] : other) counts[name] += count;
}

LoadRecorder::LoadRecorder(const LoadOptions& options, std::size_t endpoint_count)
    : options_(&options),
      has_series_(options.timeline_interval.count() > 0 || options.wave_calls > 0),
      servers_(options.servers.size()),
      endpoint_bytes_(endpoint_count) {
  if (options.timeline_interval.count() > 0) {
    timeline_.resize((options.duration - crpc::Duration(1)) / options.timeline_interval + 1);
  }
}

void LoadRecorder::set_measured_interval(crpc::TimePoint start, crpc::TimePoint end) {
  start_ = start;
  end_ = std::max(start, end);
}

bool LoadRecorder::record_error(const CallSample& sample, std::string_view status) {
  ++error_count_;
  if (sample.arrival_time >= start_) servers_[sample.server_index].latency.record_failures();
  if (has_series_) record_in_series(sample, false, false);
  return add_count(errors_, status) == 1;
}

void LoadRecorder::record_missed_arrivals(std::uint64_t count) {
  missed_arrival_count_ += count;
  for (std::size_t index = 0; index < servers_.size(); ++index) {
    servers_[index].latency.record_failures((count + index) / servers_.size());
  }
}

void LoadRecorder::record_in_series(const CallSample& sample, bool is_success, bool is_slow) {
  const crpc::Duration latency = sample.finish_time - sample.arrival_time;
  if (!timeline_.empty() && is_measured(sample.finish_time)) {
    Results& interval = timeline_[(sample.finish_time - start_) / options_->timeline_interval];
    if (is_success) {
      ++interval.completion_count;
      interval.latency.record_success(latency, is_slow);
    } else {
      interval.latency.record_failures();
    }
  }
  if (options_->wave_calls > 0 && sample.arrival_time >= start_) {
    const std::size_t index = (sample.arrival_time - start_) / options_->wave_interval;
    if (index >= wave_durations_us_.size()) wave_durations_us_.resize(index + 1);
    wave_durations_us_[index] =
        std::max(wave_durations_us_[index], is_success ? to_microseconds(latency) : kInfiniteLatencyUs);
  }
}

void LoadRecorder::record_bulk_completion(const CallSample& sample, std::uint64_t payload_bytes,
                                          std::string_view status) {
  ++bulk_completion_count_;
  add_count(bulk_statuses_, status);
  if (status == "wrong_response") ++wrong_response_count_;
  if (status != "ok") {
    if (sample.arrival_time >= start_) bulk_latency_.record_failures();
    return;
  }
  if (sample.arrival_time >= start_) bulk_latency_.record_success(sample.finish_time - sample.arrival_time);
  if (is_measured(sample.finish_time)) {
    bulk_bytes_ += payload_bytes;
    endpoint_bytes_[sample.endpoint_index] += payload_bytes;
  }
}

LoadRecorder::Results& LoadRecorder::Results::operator+=(const Results& other) {
  completion_count += other.completion_count;
  latency += other.latency;
  return *this;
}

nlohmann::json LoadRecorder::Results::to_json(crpc::Duration duration) const {
  nlohmann::json result = latency.to_json();
  result["calls_per_second"] = compute_rate(completion_count, duration);
  return result;
}

LoadRecorder& LoadRecorder::operator+=(const LoadRecorder& other) {
  end_ = std::max(end_, other.end_);
  issued_count_ += other.issued_count_;
  ok_count_ += other.ok_count_;
  error_count_ += other.error_count_;
  wrong_response_count_ += other.wrong_response_count_;
  answered_update_count_ += other.answered_update_count_;
  unknown_account_count_ += other.unknown_account_count_;
  missed_arrival_count_ += other.missed_arrival_count_;
  balance_digest_ += other.balance_digest_;
  request_bytes_ += other.request_bytes_;
  response_bytes_ += other.response_bytes_;
  add_counts(errors_, other.errors_);
  endpoint_bytes_.insert(endpoint_bytes_.end(), other.endpoint_bytes_.begin(), other.endpoint_bytes_.end());
  for (std::size_t index = 0; index < servers_.size(); ++index) {
    ServerResults& server = servers_[index];
    server += other.servers_[index];
    server.longest_gap = std::max(server.longest_gap, other.servers_[index].longest_gap);
    server.last_success_time = std::min(server.last_success_time, other.servers_[index].last_success_time);
  }
  for (std::size_t index = 0; index < timeline_.size(); ++index) timeline_[index] += other.timeline_[index];
  wave_durations_us_.resize(std::max(wave_durations_us_.size(), other.wave_durations_us_.size()));
  for (std::size_t index = 0; index < other.wave_durations_us_.size(); ++index) {
    wave_durations_us_[index] = std::max(wave_durations_us_[index], other.wave_durations_us_[index]);
  }
  bulk_issued_count_ += other.bulk_issued_count_;
  bulk_completion_count_ += other.bulk_completion_count_;
  bulk_bytes_ += other.bulk_bytes_;
  add_counts(bulk_statuses_, other.bulk_statuses_);
  bulk_latency_ += other.bulk_latency_;
  return *this;
}

nlohmann::json LoadRecorder::describe_servers() const {
  auto servers = nlohmann::json::array();
  for (const ServerResults& server : servers_) {
    nlohmann::json entry = server.to_json(end_ - start_);
    entry["address"] = options_->servers[servers.size()];
    entry["longest_gap_ms"] =
        1e3 * to_seconds(std::max(server.longest_gap, end_ - std::max(server.last_success_time, start_)));
    servers.push_back(std::move(entry));
  }
  return servers;
}

nlohmann::json LoadRecorder::describe_series() const {
  auto series = nlohmann::json::object();
  if (options_->report_endpoints) series["endpoint_bytes"] = endpoint_bytes_;
  if (options_->wave_calls > 0) series["wave_durations_us"] = wave_durations_us_;
  crpc::TimePoint time = start_;
  for (std::size_t index = 0; index < timeline_.size() && time < end_; ++index) {
    nlohmann::json entry = timeline_[index].to_json(std::min(options_->timeline_interval, end_ - time));
    entry["start_seconds"] = to_seconds(time - start_);
    series["timeline"].push_back(std::move(entry));
    time += options_->timeline_interval;
  }
  return series;
}

nlohmann::json LoadRecorder::to_json() const {
  const crpc::Duration duration = end_ - start_;
  Results total;
  for (const ServerResults& server : servers_) total += server;
  CountsByName bulk_errors = bulk_statuses_;
  const std::uint64_t bulk_ok_count = bulk_errors["ok"];
  bulk_errors.erase("ok");

  nlohmann::json result = {
      {"issued", issued_count_},
      {"ok", get_ok_count()},
      {"errors", errors_},
      {"wrong_responses", wrong_response_count_},
      {"answered_updates", answered_update_count_},
      {"unknown_accounts", unknown_account_count_},
      {"missed_arrivals", missed_arrival_count_},
      {"balance_digest", balance_digest_},
      {"start_ns", start_.time_since_epoch().count()},
      {"seconds", to_seconds(duration)},
      {"request_bytes_per_second", compute_rate(request_bytes_, duration)},
      {"response_bytes_per_second", compute_rate(response_bytes_, duration)},
      {"payload_bytes_per_second", compute_rate(request_bytes_ + response_bytes_, duration)},
      {"jain_index", compute_jain_index(endpoint_bytes_)},
      {"servers", describe_servers()},
      {"bulk_issued", bulk_issued_count_},
      {"bulk_ok", bulk_ok_count},
      {"bulk_errors", bulk_errors},
      {"bulk_bytes_per_second", compute_rate(bulk_bytes_, duration)},
      {"bulk_p50_us", bulk_latency_.get_quantile_us(0.5)},
      {"bulk_p99_us", bulk_latency_.get_quantile_us(0.99)}};
  result.update(total.to_json(duration));
  result.update(describe_series());
  return result;
}

}  // namespace ledger
