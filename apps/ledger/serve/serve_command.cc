#include "serve/serve_command.h"

#include <csignal>
#include <nlohmann/json.hpp>

#include "common/clock.h"
#include "common/console.h"
#include "serve/ledger_server.h"
#include "workload/process.h"

namespace ledger {
namespace {

using namespace std::chrono_literals;

/// Bounded, because a supervisor may start the backup only after the primary reports that it listens.
constexpr crpc::Duration kSynchronizationWait = 1s;

void reload_key_file(const ServeCommand& command, LedgerServer& server) try {
  if (command.endpoint.is_insecure)
    return log_message("SIGHUP ignored: --insecure has no key file to reload");
  const auto credentials = crpc::Credentials::load_file(command.endpoint.key_file);
  server.set_credentials(credentials);
  print_line(
      fmt::format("reloaded {} keys from {}", credentials.get_keys().size(), command.endpoint.key_file));
} catch (const crpc::Error& error) {
  log_message(fmt::format("keeping the previous keys: {}", error.what()));
}

}  // namespace

int run_serve(const ServeCommand& command) {
  raise_file_limit();
  set_thread_affinity(command.process.cpus);
  LedgerServer server(command);
  const crpc::TimePoint deadline = read_clock() + kSynchronizationWait;
  while (!server.is_ready() && read_clock() < deadline) std::this_thread::sleep_for(1ms);
  print_line("listening on " + server.get_address().to_string());

  for (int signal_number = 0; signal_number != SIGTERM && signal_number != SIGINT;) {
    signal_number = wait_for_signal(1h);
    if (signal_number == SIGHUP) reload_key_file(command, server);
    if (signal_number == SIGUSR1) print_line(server.collect_statistics().dump());
  }

  const bool is_drained = server.shut_down(command.drain_timeout);
  nlohmann::json statistics = server.collect_statistics();
  statistics["drained"] = is_drained;
  statistics["balance_digest"] = server.compute_balance_digest();
  print_line(statistics.dump());
  return 0;
}

}  // namespace ledger
