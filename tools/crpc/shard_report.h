#pragma once

#include <string>
#include <vector>

#include "crpc/endpoint.h"
#include "output.h"
#include "shard_state.h"

namespace crpc_tool {

/// Calls the replicas of one service.
class ClusterConnection {
 public:
  ClusterConnection(const crpc::Credentials& credentials, std::string service, crpc::Duration timeout);

  crpc::Session open_session(const crpc::replication::ShardRecord& record, const crpc::Address& address);
  const crpc::CallOptions& get_call_options() const { return call_options_; }
  /// Asks the records' processes concurrently, and then those that they name. Throws Error if those that
  /// answer all reject the key.
  std::vector<ShardReport> fetch_reports(const std::vector<crpc::replication::ShardRecord>& records);

 private:
  crpc::Endpoint endpoint_;
  std::string service_;
  crpc::CallOptions call_options_;
};

Json describe_shard(const ShardReport& report);
/// Prints one row per replica, and then each shard's problems.
void print_shard_table(const std::vector<ShardReport>& reports);

}  // namespace crpc_tool
