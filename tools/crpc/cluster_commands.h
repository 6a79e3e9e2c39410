#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "commands.h"
#include "crpc/replication/etcd_store.h"

namespace crpc_tool {

/// What the commands for replicated services need beside Arguments.
struct ClusterArguments {
  std::string store;
  crpc::replication::EtcdOptions etcd;
  /// Each has three addresses, separated by commas.
  std::vector<std::string> shards;
  std::uint32_t shard_index = 0;
  std::string old_address;
  std::string new_address;
  /// EPOCH:INDEX, or empty.
  std::string accepted_position;
  std::uint32_t wait_seconds = 30;
};

// Each command throws crpc::replication::StoreError if the store fails, and crpc::Error for invalid input.
ExitCode run_cluster_create(const Arguments& arguments, const ClusterArguments& cluster);
ExitCode run_cluster_status(const Arguments& arguments, const ClusterArguments& cluster);
ExitCode run_shard_transfer(const Arguments& arguments, const ClusterArguments& cluster);
ExitCode run_shard_replace(const Arguments& arguments, const ClusterArguments& cluster);
ExitCode run_shard_recover(const Arguments& arguments, const ClusterArguments& cluster);

}  // namespace crpc_tool
