#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "cluster/child_process.h"
#include "common/clock.h"
#include "crpc/endpoint.h"
#include "workload/account_table.h"

namespace ledger {

using namespace std::chrono_literals;

/// Long enough that only a defect reaches it, also under sanitizers on a loaded machine.
inline constexpr crpc::Duration kTestTimeout = 60s;

/// Returns an address that stays free while its server restarts: the IP address is of this process alone, and
/// the port is below those that the kernel gives to other tests.
inline std::string make_listen_address() {
  static int port = 7400;
  const pid_t pid = getpid();
  return fmt::format("127.{}.{}.{}:{}", 128 + (pid >> 16), (pid >> 8) % 256, pid % 256, port++);
}

/// A `serve` process that keeps its address across restarts.
class ServerProcess {
 public:
  ServerProcess(Arguments arguments, std::string address)
      : arguments_(std::move(arguments)), address_(std::move(address)) {
    start_process();
  }

  void start_process() {
    process_.emplace(LEDGER_EXECUTABLE, join_arguments({"serve", "--listen", address_}, arguments_));
    address_ = process_->read_listen_address();
  }
  void kill_process() { process_.reset(); }
  void pause_process() {
    process_->send_signal(SIGSTOP);
    waitpid(process_->get_pid(), nullptr, WUNTRACED);
  }
  void resume_process() { process_->send_signal(SIGCONT); }
  void restart_process() {
    kill_process();
    start_process();
  }
  /// Sends SIGTERM and returns the final statistics.
  nlohmann::json stop_process() {
    process_->send_signal(SIGTERM);
    nlohmann::json statistics = process_->read_json();
    EXPECT_EQ(process_->wait_for_exit(), 0);
    return statistics;
  }
  nlohmann::json query_statistics() {
    process_->send_signal(SIGUSR1);
    return process_->read_json();
  }

  ChildProcess& get_process() { return *process_; }
  const std::string& get_address() const { return address_; }

 private:
  Arguments arguments_;
  std::string address_;
  std::optional<ChildProcess> process_;
};

/// Provides a temporary directory, a key file in it and a client endpoint with that key.
class LedgerFixture : public testing::Test {
 protected:
  LedgerFixture() {
    std::string path = testing::TempDir() + "ledger-XXXXXX";
    if (mkdtemp(path.data()) == nullptr) throw fmt::system_error(errno, "mkdtemp");
    directory = path;
    key.save_file(directory / "key");
  }
  ~LedgerFixture() override { std::filesystem::remove_all(directory); }

  ServerProcess start_server(const Arguments& arguments = {},
                             const std::string& address = make_listen_address()) {
    return ServerProcess(join_arguments({"--key-file", directory / "key", "--workers=4"}, arguments),
                         address);
  }
  ChildProcess start_load(const std::string& servers, const Arguments& arguments) {
    return {LEDGER_EXECUTABLE, join_arguments({"load", "--key-file", directory / "key", "--servers", servers,
                                               "--json", "--quiet"},
                                              arguments)};
  }
  static nlohmann::json finish_load(ChildProcess& load) {
    nlohmann::json results = load.read_json();
    EXPECT_EQ(load.wait_for_exit(), 0);
    EXPECT_EQ(results["wrong_responses"], 0);
    return results;
  }

  /// Polls `client` until `condition` holds. Returns false after kTestTimeout.
  [[nodiscard]] bool wait_until(const std::function<bool()>& condition) {
    const crpc::TimePoint deadline = read_clock() + kTestTimeout;
    while (!condition()) {
      if (read_clock() > deadline) return false;
      client.run_once(2ms);
    }
    return true;
  }
  [[nodiscard]] bool wait_for_statistic(ServerProcess& server, const char* name, std::uint64_t minimum) {
    return wait_until([&] { return server.query_statistics()[name] >= minimum; });
  }

  static crpc::CallResult call_server(crpc::Endpoint& endpoint, const ServerProcess& server,
                                      const Request& request, crpc::Duration timeout = kTestTimeout) {
    return endpoint.open_session(server.get_address(), crpc::kUnnamedSession)
        .call_blocking(kAccountMethod, MessageEncoder().encode_fields(request, kHeaderBytes),
                       {.timeout = timeout});
  }

  std::filesystem::path directory;
  crpc::ClusterKey key = crpc::ClusterKey::generate();
  crpc::Endpoint client{{.credentials = key}};
};

}  // namespace ledger
