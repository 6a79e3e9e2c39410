#pragma once

#include <fmt/ranges.h>

#include <map>
#include <thread>

#include "process/operations/tool_fixture.h"

namespace crpc::test {

/// One shard of crpc-ledger processes.
class ShardCommandsTest : public ClusterToolTest {
 protected:
  void start_shard() {
    ASSERT_EQ(run_tool("cluster create", format_shard(0)).exit_code, 0);
    for (std::size_t index = 0; index < 3; ++index) start_replica(addresses[index]);
    wait_until_healthy();
  }

  void start_replica(const std::string& address) {
    ledger::Arguments arguments = {"serve", "--listen", address, "--store", store, "--service", "bank",
                                   "--key-file", key_path, "--accounts", "1000", "--threads", "2",
                                   // A loaded machine must not cause takeovers.
                                   "--election-timeout-ms", "1000"};
    if (has_disks) arguments.insert(arguments.end(), {"--data-directory", directory.get_path(address)});
    replicas[address] = std::make_unique<ledger::ChildProcess>(LEDGER_EXECUTABLE, arguments);
    replicas[address]->read_listen_address();
  }

  /// Returns the first status of the shard that meets `condition`.
  nlohmann::json wait_for_status(const std::function<bool(const nlohmann::json&)>& condition) const {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
    while (true) {
      const CommandResult result = run_with_key("cluster status", "--json");
      if (result.exit_code == 0 && condition(result.parse_json()["shards"][0]))
        return result.parse_json()["shards"][0];
      if (std::chrono::steady_clock::now() > deadline) throw Error("unexpected status: " + result.output);
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
  }

  nlohmann::json wait_until_healthy() const {
    return wait_for_status([](const nlohmann::json& shard) { return shard["is_healthy"]; });
  }

  /// Returns how many updates were confirmed. No call may fail.
  std::uint64_t run_load() {
    ledger::ChildProcess load(LEDGER_EXECUTABLE,
                              {"load", "--cluster", fmt::format("{}", fmt::join(addresses, ",")), "--service",
                               "bank", "--key-file", key_path, "--accounts", "1000", "--rate", "500",
                               "--seconds", "0.2", "--timeout-ms", "30000", "--json"});
    const nlohmann::json report = load.read_json();
    EXPECT_EQ(report["ok"], report["issued"]) << report;
    EXPECT_GT(report["answered_updates"], 0);
    return report["answered_updates"];
  }

  /// Returns the number of updates in the primary's state.
  std::uint64_t count_updates() {
    ledger::ChildProcess& primary = *replicas.at(wait_until_healthy()["primary"]);
    primary.send_signal(SIGUSR1);
    return primary.read_json()["applied_commands"];
  }

  /// Returns the statement of the first run, after the second has accepted it.
  nlohmann::json recover_shard() const {
    const CommandResult statement = run_with_key("shard recover", "--shard 0 --json");
    EXPECT_EQ(statement.exit_code, 1);
    const CommandResult result =
        run_with_key("shard recover", "--shard 0 --accept-loss-after " +
                                          statement.parse_json().value("accept_loss_after", "''"));
    EXPECT_EQ(result.exit_code, 0) << result.output << result.error_output;
    return statement.parse_json();
  }

  bool has_disks = false;
  std::map<std::string, std::unique_ptr<ledger::ChildProcess>> replicas;
};

}  // namespace crpc::test
