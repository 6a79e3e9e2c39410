#pragma once

#include <string>
#include <vector>

#include "common/endpoint_flags.h"
#include "crpc/call_options.h"
#include "workload/load_options.h"

namespace ledger {

/// The flags of `crpc-ledger load`. main.cc describes each one.
struct LoadCommand : LoadOptions {
  EndpointFlags endpoint;
  /// If not empty, `servers` gets the name of each shard.
  std::string seeds;
  /// Empty, or one for each server.
  std::vector<std::string> service_names;
  std::uint32_t slot_count = 0;
  std::uint32_t credit_count = 0;
  std::uint32_t max_queued_calls = 0;
  crpc::Priority priority = crpc::Priority::kNormal;
  /// Zero sets no limit.
  std::uint32_t calls_per_session = 0;
  double churn_rate = 0;
  bool use_separate_bulk_sessions = false;
  bool shares_sockets = false;
  bool uses_retrying_sessions = false;
  std::string history_path;
  std::string resolutions_path;
  bool write_history_details = false;
  bool resolve_unknown = false;
  crpc::Duration resolve_timeout = std::chrono::seconds(2);
};

/// Returns the exit code: 1 if a response was wrong. Throws on a set-up failure.
int run_load(LoadCommand command);

}  // namespace ledger
