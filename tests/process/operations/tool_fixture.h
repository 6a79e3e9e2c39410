#pragma once

#include <fmt/format.h>
#include <sys/wait.h>

#include <nlohmann/json.hpp>

#include "crpc/credentials.h"
#include "process/operations/etcd_cluster.h"

namespace crpc::test {

struct CommandResult {
  int exit_code;
  std::string output;
  std::string error_output;

  nlohmann::json parse_json() const { return nlohmann::json::parse(output); }
};

/// Runs the crpc tool on the service "bank".
class ClusterToolTest : public ::testing::Test {
 protected:
  ClusterToolTest() { ClusterKey::generate().save_file(key_path); }

  CommandResult run_tool(const std::string& command, const std::string& arguments) const {
    const std::string output_path = directory.get_path("stdout");
    const std::string error_path = directory.get_path("stderr");
    const std::string line = fmt::format("'{}' {} --store '{}' --service bank {} >{} 2>{}", CRPC_TOOL_PATH,
                                         command, store, arguments, output_path, error_path);
    const int status = std::system(line.c_str());
    return {WEXITSTATUS(status), read_whole_file(output_path), read_whole_file(error_path)};
  }

  CommandResult run_with_key(const std::string& command, const std::string& arguments) const {
    return run_tool(command, fmt::format("--key-file {} {}", key_path, arguments));
  }

  /// Returns the option for a shard on three of `addresses`.
  std::string format_shard(std::size_t first_index) const {
    return fmt::format(" --shard {},{},{}", addresses[first_index], addresses[first_index + 1],
                       addresses[first_index + 2]);
  }

  TemporaryDirectory directory;
  std::string key_path = directory.get_path("cluster.key");
  std::string store = "file:" + directory.get_path("store");
  std::vector<std::string> addresses = make_listen_addresses(6);
};

}  // namespace crpc::test
