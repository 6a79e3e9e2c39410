#pragma once

#include <map>
#include <string>
#include <vector>

#include "workload/latency_summary.h"
#include "workload/load_options.h"

namespace ledger {

/// Where and when a call ran.
struct CallSample {
  std::uint32_t endpoint_index = 0;  ///< Among the endpoints of the recorder's thread.
  std::uint32_t server_index = 0;
  crpc::TimePoint arrival_time;  ///< In an open loop, the scheduled time.
  crpc::TimePoint finish_time;
};

/// Counts by name. Looking up an existing name does not allocate.
using CountsByName = std::map<std::string, std::uint64_t, std::less<>>;
/// Returns the new count.
std::uint64_t add_count(CountsByName& counts, std::string_view name, std::uint64_t amount = 1);
void add_counts(CountsByName& counts, const CountsByName& other);

/// The transport-independent results of one load thread, or their sum. Totals cover the whole run.
/// Latencies cover the calls that arrive after the warm-up, and rates the calls that finish within the
/// measured interval, so that a queue which drains afterwards does not count as goodput.
class LoadRecorder {
 public:
  LoadRecorder(const LoadOptions& options, std::size_t endpoint_count);

  void set_measured_interval(crpc::TimePoint start, crpc::TimePoint end);

  void record_issue() { ++issued_count_; }
  /// Verifies `message` and records the call as successful or as a wrong response. Returns whether it is
  /// correct.
  [[gnu::always_inline]] bool record_response(const CallSample& sample, const Request& request,
                                              std::uint32_t request_bytes, crpc::ByteView message) {
    if (!audit_response(request, message)) [[unlikely]] {
      record_error(sample, "wrong_response");
      return false;
    }
    ++ok_count_;
    ServerResults& server = servers_[sample.server_index];
    const crpc::Duration latency = sample.finish_time - sample.arrival_time;
    if (sample.arrival_time >= start_) server.latency.record_success(latency, request.is_slow != 0);
    if (is_measured(sample.finish_time)) {
      ++server.completion_count;
      server.longest_gap =
          std::max(server.longest_gap, sample.finish_time - std::max(server.last_success_time, start_));
      server.last_success_time = sample.finish_time;
      request_bytes_ += request_bytes;
      response_bytes_ += message.size();
      endpoint_bytes_[sample.endpoint_index] += request_bytes + message.size();
    }
    if (has_series_) record_in_series(sample, true, request.is_slow != 0);
    return true;
  }
  /// Returns whether this is the first error with `status`.
  bool record_error(const CallSample& sample, std::string_view status);
  /// Records arrivals that the generator had no time to issue, as failures spread over the servers.
  void record_missed_arrivals(std::uint64_t count);

  /// Verifies `message` and adds its update to the balance digest. Also for the response in a resolution.
  [[gnu::always_inline]] bool audit_response(const Request& request, crpc::ByteView message) {
    const std::optional<Response> response = decode_response(request, message);
    if (!response) [[unlikely]] {
      ++wrong_response_count_;
      return false;
    }
    answered_update_count_ += request.operation != Operation::kLookup ? 1 : 0;
    if (response->outcome == Outcome::kApplied) [[likely]] {
      balance_digest_ += compute_update_digest(request.account, request.get_delta());
    } else if (response->outcome == Outcome::kUnknownAccount) {
      ++unknown_account_count_;
    }
    return true;
  }

  void record_bulk_issue() { ++bulk_issued_count_; }
  /// `status` is "ok", "wrong_response" or the name of an error.
  void record_bulk_completion(const CallSample& sample, std::uint64_t payload_bytes, std::string_view status);

  /// The three counts are thread-safe.
  std::uint64_t get_ok_count() const { return ok_count_; }
  std::uint64_t get_error_count() const { return error_count_; }
  std::uint64_t get_bulk_bytes() const { return bulk_bytes_; }
  bool has_outstanding_calls() const {
    return issued_count_ != ok_count_ + error_count_ || bulk_issued_count_ != bulk_completion_count_;
  }

  LoadRecorder& operator+=(const LoadRecorder& other);
  nlohmann::json to_json() const;

 private:
  struct Results {
    std::uint64_t completion_count = 0;
    LatencySummary latency;

    Results& operator+=(const Results& other);
    nlohmann::json to_json(crpc::Duration duration) const;
  };
  struct ServerResults : Results {
    crpc::TimePoint last_success_time;
    crpc::Duration longest_gap{};
  };

  bool is_measured(crpc::TimePoint time) const { return time >= start_ && time < end_; }
  void record_in_series(const CallSample& sample, bool is_success, bool is_slow);
  nlohmann::json describe_servers() const;
  nlohmann::json describe_series() const;

  const LoadOptions* options_;
  bool has_series_;
  crpc::TimePoint start_;
  crpc::TimePoint end_;

  std::uint64_t issued_count_ = 0;
  crpc::Counter ok_count_;
  crpc::Counter error_count_;
  std::uint64_t wrong_response_count_ = 0;
  std::uint64_t answered_update_count_ = 0;
  std::uint64_t unknown_account_count_ = 0;
  std::uint64_t missed_arrival_count_ = 0;
  std::uint64_t balance_digest_ = 0;
  std::uint64_t request_bytes_ = 0;
  std::uint64_t response_bytes_ = 0;
  std::vector<ServerResults> servers_;
  std::vector<std::uint64_t> endpoint_bytes_;
  CountsByName errors_;
  std::vector<Results> timeline_;
  std::vector<double> wave_durations_us_;

  std::uint64_t bulk_issued_count_ = 0;
  std::uint64_t bulk_completion_count_ = 0;
  crpc::Counter bulk_bytes_;
  CountsByName bulk_statuses_;
  LatencySummary bulk_latency_;
};

}  // namespace ledger
