#pragma once

#include <cstdint>
#include <string>

#include "crpc/credentials.h"
#include "crpc/method_id.h"

namespace crpc_tool {

enum ExitCode : int { kSuccess = 0, kCallFailed = 1, kInvalidInput = 2, kOutcomeUnknown = 3 };

struct Arguments {
  std::string server;
  std::string service_name;
  bool accepts_any_service = false;
  std::string key_path;
  std::string key_name;
  bool is_insecure = false;
  bool prints_json = false;
  std::uint32_t timeout_ms = 1000;

  std::uint32_t ping_count = 1;
  std::uint32_t ping_interval_ms = 200;
  std::uint32_t ping_bytes = 0;

  crpc::MethodId method = 0;
  std::string request_text;
  std::string request_hex;
  std::string request_path;
  std::string response_path;

  bool lists_connections = false;
  bool lists_slow_calls = false;
};

/// Throws crpc::Error unless `arguments` has a valid key file or the opt-out.
crpc::Credentials load_credentials(const Arguments& arguments);

// Each command throws crpc::Error for invalid input.
ExitCode run_ping(const Arguments& arguments);
ExitCode run_call(const Arguments& arguments);
ExitCode run_stats(const Arguments& arguments);
ExitCode run_keygen(const Arguments& arguments);

}  // namespace crpc_tool
