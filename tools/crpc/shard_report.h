#pragma once

#include <optional>
#include <string>
#include <vector>

#include "crpc/endpoint.h"
#include "crpc/replication/replica_status.h"
#include "output.h"

namespace crpc_tool {

struct ReplicaReport {
  crpc::Address address;
  std::optional<crpc::replication::ReplicaStatus> status;
  /// Why there is no status.
  std::string error;
};

/// A shard's record, and what each of its processes says.
struct ShardReport {
  crpc::replication::ShardRecord record;
  /// The record's addresses, and then those of members that are being replaced.
  std::vector<ReplicaReport> replicas;

  /// Returns the highest epoch that the store or any process knows.
  crpc::replication::Epoch get_epoch() const;
  /// Returns the primary that serves in that epoch, or null.
  const ReplicaReport* find_primary() const;
  /// Returns the process with the most up-to-date log and a usable state, or null.
  const ReplicaReport* find_best_copy() const;
  bool is_healthy() const;
  /// Returns why the shard refuses calls, or an empty string.
  std::string get_refusal_reason() const;
};

/// Calls the replicas of one service.
class ClusterConnection {
 public:
  ClusterConnection(const crpc::Credentials& credentials, std::string service, crpc::Duration timeout);

  crpc::Session open_session(const crpc::replication::ShardRecord& record, const crpc::Address& address);
  const crpc::CallOptions& get_call_options() const { return call_options_; }
  /// Asks the processes concurrently. Throws Error if those that answer all reject the key.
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
