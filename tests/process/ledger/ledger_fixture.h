#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "cluster/serve_process.h"
#include "common/clock.h"
#include "crpc/endpoint.h"
#include "workload/account_table.h"

namespace ledger {

using namespace std::chrono_literals;

/// Long enough that only a defect reaches it, also under sanitizers on a loaded machine.
inline constexpr crpc::Duration kTestTimeout = 60s;

/// A `serve` process of the program under test.
class ServerProcess : public ServeProcess {
 public:
  ServerProcess(Arguments arguments, std::string address)
      : ServeProcess(LEDGER_EXECUTABLE, std::move(arguments), std::move(address)) {}

  void pause_process() {
    get_process().send_signal(SIGSTOP);
    waitpid(get_process().get_pid(), nullptr, WUNTRACED);
  }
  void resume_process() { get_process().send_signal(SIGCONT); }
  void restart_process() {
    kill_process();
    start_process();
  }
  /// Sends SIGTERM and returns the final statistics.
  nlohmann::json stop_process() {
    get_process().send_signal(SIGTERM);
    nlohmann::json statistics = get_process().read_json();
    EXPECT_EQ(get_process().wait_for_exit(), 0);
    return statistics;
  }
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
