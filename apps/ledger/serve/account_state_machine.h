#pragma once

#include <optional>

#include "crpc/counter.h"
#include "crpc/replication/state_machine.h"
#include "serve/execution_log.h"
#include "workload/account_table.h"

namespace ledger {

/// The part of a Request that the log carries: what changes a balance, and what the response repeats. Data
/// directories store it.
struct [[gnu::packed]] AccountCommand {
  std::uint64_t call_id;
  std::uint32_t account;
  std::uint32_t response_bytes;
  std::uint16_t amount;
  Operation operation;
};

/// The part of a Response that depends on the state.
struct [[gnu::packed]] AccountResult {
  std::int64_t balance;
  std::uint8_t outcome;
};

/// The balances of one replica. Each input is an AccountCommand, and each result an AccountResult.
class AccountStateMachine final : public crpc::replication::StateMachine {
 public:
  /// `execution_log` may be null.
  AccountStateMachine(AccountTable& accounts, ExecutionLog* execution_log);

  void apply_command(crpc::replication::Operation& command) override;
  void run_query(crpc::replication::Operation& query) const override;
  void write_snapshot(crpc::replication::SnapshotWriter& writer) const override;
  void read_snapshot(crpc::replication::SnapshotReader& reader) override;
  void prefetch_operation(crpc::MethodId method, crpc::ByteView input) const override;

  /// These two are thread-safe, and cover the shard's whole history. The digest equals
  /// AccountTable::compute_digest, without its scan.
  std::uint64_t get_applied_count() const { return applied_count_; }
  std::uint64_t get_balance_digest() const { return balance_digest_; }

 private:
  /// Decodes the input of `operation`, and appends its call id to the execution log.
  Request begin_operation(const crpc::replication::Operation& operation) const;

  AccountTable& accounts_;
  mutable std::optional<ExecutionLog::Writer> log_writer_;
  crpc::Counter applied_count_;
  crpc::Counter balance_digest_;
};

}  // namespace ledger
