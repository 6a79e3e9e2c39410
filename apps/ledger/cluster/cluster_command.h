#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace ledger {

/// The flags of `crpc-ledger cluster`. main.cc describes each one. Zero selects a value from the CPU count.
struct ClusterCommand {
  std::uint32_t server_count = 0;
  std::uint32_t server_thread_count = 1;
  std::uint32_t client_count = 0;
  double rate = 0;
  double chunk_rate = -1;  ///< Here a negative value selects, because zero disables chunks.
  double seconds = 10;
  std::uint32_t account_count = 10'000'000;
  std::uint32_t endpoint_count = 75;
  std::uint32_t session_count = 167;
  std::string faults = "loss=0.01";
  std::vector<int> cpus;
  std::uint64_t seed = 1;
  std::string key_file;
  bool is_insecure = false;
  bool is_replicated = false;
  bool kills_primary = false;
  bool busy_poll = false;
  bool disable_offload = false;
  bool print_json = false;
};

/// Returns the exit code: 0 only after a clean audit. Throws on a set-up failure or if a process dies.
int run_cluster(ClusterCommand command);

}  // namespace ledger
