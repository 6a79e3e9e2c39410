#pragma once

#include <string>
#include <vector>

#include "workload/request_generator.h"

namespace ledger {

struct ProcessOptions {
  std::uint32_t thread_count = 1;
  std::vector<int> cpus;
  bool busy_poll = false;
  std::uint64_t seed = 1;
};

/// The transport-independent settings of a load generator. add_load_flags describes each one.
struct LoadOptions {
  ProcessOptions process;
  WorkloadOptions workload;
  std::vector<std::string> servers;
  std::uint32_t endpoint_count = 0;
  std::uint32_t session_count = 1;
  std::uint32_t client_id = 0;
  crpc::Duration duration = std::chrono::seconds(10);
  crpc::Duration warmup{};
  crpc::Duration timeout = std::chrono::seconds(1);
  std::int64_t start_at_unix_ns = 0;

  double rate = 0;
  double hot_server_fraction = 0;
  std::uint32_t depth = 0;
  std::uint32_t wave_calls = 0;
  crpc::Duration wave_interval = std::chrono::milliseconds(100);

  SizeRange bulk_request_bytes{kHeaderBytes, kHeaderBytes};
  SizeRange bulk_response_bytes{kHeaderBytes, kHeaderBytes};
  std::uint32_t bulk_depth = 0;
  double bulk_rate = 0;
  bool has_explicit_bulk_load = false;  ///< One of the two was given, so zero disables bulk calls.

  crpc::Duration timeline_interval{};
  bool report_endpoints = false;
  bool print_json = false;
  bool is_quiet = false;
};

/// Fills in the defaults that depend on other options. Throws crpc::Error if the options give no load.
void finalize_options(LoadOptions& options);

/// Returns when the warm-up starts: at start_at_unix_ns, or in 2 ms if that is later.
crpc::TimePoint compute_start_time(const LoadOptions& options);

}  // namespace ledger
