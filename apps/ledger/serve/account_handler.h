#pragma once

#include <optional>

#include "crpc/endpoint.h"
#include "serve/execution_log.h"
#include "workload/account_table.h"

namespace ledger {

inline constexpr const char* kAccountMethodName = "ledger/Account";

void refuse_invalid_request(crpc::ServerCall& call);

/// Serves the debits, credits and lookups of one endpoint thread, without replication. Must outlive the
/// endpoint.
class AccountHandler {
 public:
  /// `execution_log` may be null. Every call spins for `handler_time`.
  AccountHandler(AccountTable& accounts, ExecutionLog* execution_log, crpc::Duration handler_time);

  /// Registers kAccountMethod.
  void attach_endpoint(crpc::Endpoint& endpoint);
  void handle_call(crpc::ServerCall& call);
  /// Refuses `call` as an invalid message and counts it.
  void reject_request(crpc::ServerCall& call);

  /// These two are thread-safe.
  std::uint64_t get_run_count() const { return run_count_; }
  std::uint64_t get_invalid_request_count() const { return invalid_request_count_; }

 private:
  void prefetch_account(crpc::MethodId method, crpc::ByteView message);
  void apply_request(crpc::ServerCall& call, const Request& request);

  AccountTable& accounts_;
  crpc::Duration handler_time_;
  crpc::Counter run_count_;
  crpc::Counter invalid_request_count_;
  std::optional<ExecutionLog::Writer> log_writer_;
};

}  // namespace ledger
