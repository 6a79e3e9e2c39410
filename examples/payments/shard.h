#pragma once

#include <crpc/replication/replica.h>

#include <map>
#include <set>

#include "transfer.h"

namespace payments {

/// The balances of the accounts whose number modulo the shard count is this shard's index. The library
/// replicates it and stores it, so it has no locks, files or roles.
class ShardState final : public crpc::replication::StateMachine {
 public:
  static constexpr std::int64_t kOverdraftLimit = 1000;

  void apply_command(crpc::replication::Operation& command) override;
  void run_query(crpc::replication::Operation& query) const override;
  void write_snapshot(crpc::replication::SnapshotWriter& writer) const override;
  void read_snapshot(crpc::replication::SnapshotReader& reader) override;

  // The methods of the service Shard. The const ones are queries.
  void import_page(const StatePage& page, crpc::replication::Operation& command);
  void debit_account(const TransferRequest& request, crpc::replication::Operation& command);
  void decline_transfer(const TransferRequest& request, crpc::replication::Operation& command);
  Receipt credit_account(const TransferRequest& request);
  Receipt settle_transfer(const TransferRequest& request);
  TransferList list_pending_transfers(const PendingQuery& query) const;
  Total get_total(const Query& query) const;

 private:
  /// Declines `operation` and returns false until the shard has its initial state.
  bool check_initialized(crpc::replication::Operation& operation) const;
  /// Records the debit or decline of `transfer` unless its key is used, and declines `command` accordingly.
  void decide_transfer(const Transfer& transfer, crpc::replication::Operation& command);
  /// Has no effect if the state has this step already.
  void apply_step(Step::Kind kind, const Transfer& transfer);

  /// Its `step_count` is not used.
  SnapshotHeader header_;
  std::set<Transfer> declines_;
  std::set<Transfer> debits_;
  std::set<Transfer> credits_;
  /// Debited, but not settled.
  std::set<Transfer> pending_transfers_;
  std::map<std::uint32_t, std::int64_t> balances_;
};

/// One of the three processes of a shard.
struct Shard {
  /// Registers the methods, and starts the replica.
  explicit Shard(const crpc::replication::ReplicaOptions& options);

  ShardState state;
  crpc::replication::Replica replica;
};

}  // namespace payments
