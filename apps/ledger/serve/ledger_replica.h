#pragma once

#include <atomic>
#include <nlohmann/json_fwd.hpp>

#include "crpc/replication/replica.h"
#include "serve/account_state_machine.h"
#include "serve/serve_command.h"

namespace ledger {

/// Serves kAccountMethod as one replica of a shard. If the replica fails, the process gets SIGQUIT.
class LedgerReplica {
 public:
  /// `execution_log` may be null. Throws on a set-up failure.
  LedgerReplica(const ServeCommand& command, const crpc::ServerOptions& server_options,
                AccountTable& accounts, ExecutionLog* execution_log);

  crpc::replication::Replica& get_replica() { return replica_; }
  /// Adds this replica's members to the statistics of its server.
  void add_statistics(nlohmann::json& statistics) const;

 private:
  void prepare_call(crpc::ServerCall& call, crpc::replication::Proposal& proposal);

  crpc::Duration handler_time_;
  std::atomic<std::uint64_t> invalid_request_count_{0};
  AccountStateMachine state_machine_;
  crpc::replication::Replica replica_;
};

}  // namespace ledger
