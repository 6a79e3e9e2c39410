#include "serve/serve_command.h"

#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "common/clock.h"
#include "common/console.h"
#include "serve/ledger_server.h"
#include "workload/process.h"

namespace ledger {
namespace {

using namespace std::chrono_literals;

/// Bounded, because a supervisor may start the backup only after the primary reports that it listens.
constexpr crpc::Duration kSynchronizationWait = 1s;
constexpr crpc::Duration kExitCheckInterval = 20ms;
constexpr crpc::Duration kExitLogInterval = 5s;

void reload_key_file(const ServeCommand& command, LedgerServer& server) try {
  if (command.endpoint.is_insecure)
    return log_message("SIGHUP ignored: --insecure has no key file to reload");
  const auto credentials = crpc::Credentials::load_file(command.endpoint.key_file);
  server.set_credentials(credentials);
  post_line(
      fmt::format("reloaded {} keys from {}", credentials.get_keys().size(), command.endpoint.key_file));
} catch (const crpc::Error& error) {
  log_message(fmt::format("keeping the previous keys: {}", error.what()));
}

/// Waits up to `timeout` for a signal, handles SIGHUP and SIGUSR1, and returns the signal number or 0.
int handle_next_signal(const ServeCommand& command, LedgerServer& server, crpc::Duration timeout) {
  const int signal_number = wait_for_signal(timeout);
  if (signal_number == SIGHUP) reload_key_file(command, server);
  if (signal_number == SIGUSR1) {
    nlohmann::json statistics = server.collect_statistics();
    statistics["ready"] = server.check_readiness();
    post_line(statistics.dump());
  }
  return signal_number;
}

/// Keeps serving until an exit would leave a copy of the ledger. Returns false if SIGQUIT arrives first.
bool wait_for_second_copy(const ServeCommand& command, LedgerServer& server) {
  crpc::TimePoint next_log_time;
  for (std::string reason = server.check_exit(); !reason.empty(); reason = server.check_exit()) {
    if (read_clock() >= next_log_time) {
      next_log_time = read_clock() + kExitLogInterval;
      log_message(fmt::format(
          "not exiting while this process may hold the only copy of the ledger (SIGQUIT discards it): {}",
          reason));
    }
    if (handle_next_signal(command, server, kExitCheckInterval) == SIGQUIT) return false;
  }
  return true;
}

/// Drains and stops `server`, prints the final statistics and returns the exit code.
int shut_down_server(const ServeCommand& command, LedgerServer& server, bool is_forced) {
  bool is_ready = false;
  bool is_drained = false;
  bool is_exit_safe = false;
  while (true) {
    is_forced = is_forced || !wait_for_second_copy(command, server);
    is_ready = server.check_readiness();
    is_drained = server.drain_calls(command.drain_timeout);
    is_exit_safe = server.check_exit().empty();
    if (is_exit_safe || is_forced) break;
    // The other replica failed or began to drain meanwhile, and cannot copy from a draining server.
    server.restart_server();
  }
  server.stop_server();
  if (!is_exit_safe) log_message("SIGQUIT: discarding the only known copy of the ledger");
  nlohmann::json statistics = server.collect_statistics();
  statistics["ready"] = is_ready;
  statistics["drained"] = is_drained && is_exit_safe;
  statistics["balance_digest"] = server.compute_balance_digest();
  post_line(statistics.dump());
  if (!flush_lines()) log_message("exiting without the final statistics: standard output is full");
  return is_exit_safe ? 0 : 1;
}

}  // namespace

int run_serve(const ServeCommand& command) {
  raise_file_limit();
  set_thread_affinity(command.process.cpus);
  LedgerServer server(command);
  const crpc::TimePoint deadline = read_clock() + kSynchronizationWait;
  while (server.is_waiting_for_backup() && read_clock() < deadline) std::this_thread::sleep_for(1ms);
  post_line("listening on " + server.get_address().to_string());

  int signal_number = 0;
  while (signal_number != SIGTERM && signal_number != SIGINT && signal_number != SIGQUIT)
    signal_number = handle_next_signal(command, server, 1h);
  return shut_down_server(command, server, signal_number == SIGQUIT);
}

}  // namespace ledger
