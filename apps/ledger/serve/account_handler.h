#pragma once

#include <optional>

#include "replication/commit_stream.h"
#include "replication/standalone_guard.h"
#include "serve/execution_log.h"

namespace ledger {

/// Serves the debits, credits and lookups of one endpoint thread. Must outlive the endpoint.
class AccountHandler {
 public:
  /// Exactly one of `replica` and `guard` is null. `execution_log` may be null. Every call spins for
  /// `handler_time`.
  AccountHandler(AccountTable& accounts, Replica* replica, ExecutionLog* execution_log,
                 crpc::Duration handler_time, StandaloneGuard* guard = nullptr);

  /// Registers kAccountMethod and the methods of the replica or the guard. Any previous endpoint must be
  /// destroyed.
  void attach_endpoint(crpc::Endpoint& endpoint);
  void handle_call(crpc::ServerCall& call);
  /// Refuses `call` as an invalid message and counts it.
  void reject_request(crpc::ServerCall& call);

  /// These two are thread-safe.
  std::uint64_t get_run_count() const { return run_count_; }
  std::uint64_t get_invalid_request_count() const { return invalid_request_count_; }

 private:
  void prefetch_account(crpc::MethodId method, crpc::ByteView message);
  /// Postpones or refuses `call`, which `guard_` does not admit.
  void hold_call(crpc::ServerCall& call);
  void apply_request(crpc::ServerCall& call, const Request& request);

  AccountTable& accounts_;
  Replica* replica_;
  StandaloneGuard* guard_;
  const crpc::Endpoint* endpoint_ = nullptr;
  crpc::Duration handler_time_;
  crpc::Counter run_count_;
  crpc::Counter invalid_request_count_;
  std::optional<ExecutionLog::Writer> log_writer_;
  std::unique_ptr<CommitStream> commit_stream_;
};

}  // namespace ledger
