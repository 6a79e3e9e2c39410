#pragma once

#include <crpc/crpc.h>

#include <map>
#include <mutex>
#include <set>

#include "journal.h"
#include "payments.crpc.h"
#include "replicator.h"

namespace payments {

/// At most one of the two addresses is set.
struct ShardOptions {
  std::string journal_path;
  /// Makes this process the standby of that one, until it is promoted.
  std::optional<crpc::Address> primary{};
  /// Makes this process answer only what that standby has stored too.
  std::optional<crpc::Address> standby{};
  /// That of both processes.
  std::string service_name{};
};

/// Holds balances, which start at zero. Only the identity "gateway" may change them. Must outlive its server
/// and its client.
class Shard {
 public:
  static constexpr std::int64_t kOverdraftLimit = 1000;

  /// Replays the journal and registers the methods.
  Shard(crpc::Server& server, crpc::Client& client, ShardOptions options);

  void debit_account(const TransferRequest& transfer, crpc::TypedCall<Receipt> call);
  void credit_account(const TransferRequest& transfer, crpc::TypedCall<Receipt> call);
  void settle_transfer(const TransferRequest& transfer, crpc::TypedCall<Receipt> call);
  void list_pending_transfers(const Query& query, crpc::TypedCall<TransferList> call);
  void get_total(const Query& query, crpc::TypedCall<Total> call);
  void promote_standby(const Query& query, crpc::TypedCall<Receipt> call);

 private:
  /// The source account and the transfer id.
  using TransferKey = std::pair<std::uint32_t, std::uint64_t>;

  static TransferKey get_key(const TransferRequest& transfer) {
    return {transfer.source_account(), transfer.transfer_id()};
  }
  /// Runs `operation` under `mutex_`, and returns true once the standby has all that it wrote or read.
  /// Returns false after refusing or redirecting `call`. After an exception, the caller's outcome is unknown.
  bool run_transaction(crpc::ServerCall& call, const std::function<void()>& operation);
  /// Writes an entry to the journal, and only then applies it. Needs `mutex_`.
  void commit_step(JournalEntry::Step step, const TransferRequest& transfer);
  void apply_entry(const JournalEntry& entry);

  // The standby's side of the journal stream.
  crpc::StreamHandler accept_journal(crpc::ServerCall& call);
  void receive_entry(crpc::StreamMessage& message, std::size_t primary_entry_count);

  const ShardOptions options_;
  std::optional<Replicator> replicator_;
  std::mutex mutex_;
  Journal journal_;
  bool is_standby_ = options_.primary.has_value();
  /// Whether this standby has held its primary's whole journal since it started. Its disk may be old.
  bool has_caught_up_ = false;
  std::map<std::uint32_t, std::int64_t> balances_;
  /// The DEBIT or DECLINE of each transfer from an account of this shard.
  std::map<TransferKey, JournalEntry> decisions_;
  /// Debited, but not settled.
  std::set<TransferKey> pending_transfers_;
  std::set<TransferKey> credited_transfers_;
};

}  // namespace payments
