#pragma once

#include <functional>
#include <string>

#include "load_driver.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace bench {

struct ServeOptions {
  ledger::ProcessOptions process;
  std::string listen_address;
  std::uint32_t account_count = ledger::kDefaultAccountCount;
};

/// A program with the `serve` and `load` commands of crpc-ledger, over another transport.
struct PeerProgram {
  std::string description;
  /// Calls print_listening, then serves until is_stop_requested.
  std::function<void(const ServeOptions& options)> run_server;
  ClientFactory create_client;
  /// Optional. Adds flags of this transport.
  std::function<void(CLI::App& serve, CLI::App& load)> add_flags;
};

void print_listening(std::string_view address);
/// Returns whether a server has received SIGTERM or SIGINT.
bool is_stop_requested();

/// A program with only the `load` command, for a replicated system that has its own servers. `run_load` gets
/// the addresses of all replicas, and returns the result. The exit status is that of run_peer_program.
int run_replicated_peer_program(
    const std::string& description,
    const std::function<nlohmann::json(const ledger::LoadOptions&, const std::vector<std::string>&)>&
        run_load,
    int argc, char** argv);

/// Returns the exit status, which is nonzero after bad input, a system error or a wrong response.
int run_peer_program(const PeerProgram& program, int argc, char** argv);

}  // namespace bench
