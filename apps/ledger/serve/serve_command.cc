#include "serve/serve_command.h"

#include <condition_variable>
#include <csignal>
#include <cstdlib>
#include <nlohmann/json.hpp>
#include <thread>

#include "common/clock.h"
#include "common/console.h"
#include "serve/ledger_server.h"
#include "workload/process.h"

namespace ledger {
namespace {

using namespace std::chrono_literals;

constexpr crpc::Duration kExitCheckInterval = 5ms;
constexpr crpc::Duration kExitLogInterval = 5s;
/// Beyond the drain, for a replica that its shard can spare.
constexpr crpc::Duration kReplicaStopTimeout = 10s;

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
  if (signal_number == SIGUSR1) post_line(server.collect_statistics().dump());
  return signal_number;
}

/// Keeps serving until the shard can spare this process. Returns false if SIGQUIT arrives first.
bool wait_until_spared(const ServeCommand& command, LedgerServer& server) {
  crpc::replication::Replica* const replica = server.get_replica();
  if (replica == nullptr) return true;
  replica->start_drain();
  for (crpc::TimePoint log_time = read_clock() + 1s; !replica->can_be_spared();) {
    if (read_clock() >= log_time) {
      log_time = read_clock() + kExitLogInterval;
      log_message(
          "not exiting until the other two replicas can serve without this one; SIGQUIT exits at once");
    }
    if (handle_next_signal(command, server, kExitCheckInterval) == SIGQUIT) return false;
  }
  return true;
}

/// Ends the process after `timeout`, unless the result is destroyed first. Stopping waits for every thread,
/// and one may be stuck in a handler or on a disk.
std::jthread start_exit_timer(crpc::Duration timeout) {
  return std::jthread([timeout](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    if (std::condition_variable_any().wait_for(lock, stop, timeout, [&] { return stop.stop_requested(); }))
      return;
    log_message("exiting without the final statistics: a thread of the replica is stuck");
    flush_lines();
    std::_Exit(1);
  });
}

/// Stops `server`, prints the final statistics and returns the exit code.
int shut_down_server(const ServeCommand& command, LedgerServer& server, int signal_number) {
  const bool must_drain =
      signal_number == SIGQUIT ? server.get_replica() == nullptr : wait_until_spared(command, server);
  std::jthread exit_timer;
  if (server.get_replica() != nullptr)
    exit_timer = start_exit_timer(std::min<crpc::Duration>(command.drain_timeout, 24h) + kReplicaStopTimeout);
  const bool is_drained = must_drain && server.drain_calls(command.drain_timeout);
  // A stopped replica reports the role "failed".
  const nlohmann::json running_statistics = server.collect_statistics();
  server.stop_server();
  exit_timer = {};
  nlohmann::json statistics = server.collect_statistics();
  for (const char* name : {"role", "ready", "reason"}) {
    if (running_statistics.contains(name)) statistics[name] = running_statistics[name];
  }
  statistics["drained"] = is_drained;
  statistics["balance_digest"] = server.compute_balance_digest();
  post_line(statistics.dump());
  if (!flush_lines()) log_message("exiting without the final statistics: standard output is full");
  return statistics["role"].get<std::string>() == "failed" ? 1 : 0;
}

}  // namespace

int run_serve(const ServeCommand& command) {
  raise_file_limit();
  set_thread_affinity(command.process.cpus);
  LedgerServer server(command);
  post_line("listening on " + server.get_address().to_string());

  int signal_number = 0;
  while (signal_number != SIGTERM && signal_number != SIGINT && signal_number != SIGQUIT)
    signal_number = handle_next_signal(command, server, 1h);
  return shut_down_server(command, server, signal_number);
}

}  // namespace ledger
