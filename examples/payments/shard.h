#pragma once

#include <crpc/crpc.h>

#include <map>
#include <mutex>
#include <set>

#include "journal.h"
#include "payments.crpc.h"

namespace payments {

/// Holds balances, which start at zero. Only the identity "gateway" may change them. Must outlive its server.
class Shard {
 public:
  static constexpr std::int64_t kOverdraftLimit = 1000;

  /// Replays the journal and registers the methods.
  Shard(crpc::Server& server, const std::string& journal_path);

  void debit_account(const TransferRequest& transfer, crpc::TypedCall<Receipt> call);
  Receipt credit_account(const TransferRequest& transfer);
  Receipt settle_transfer(const TransferRequest& transfer);
  TransferList list_pending_transfers(const Query& query);
  Total get_total(const Query& query);

 private:
  /// The source account and the transfer id.
  using TransferKey = std::pair<std::uint32_t, std::uint64_t>;

  static TransferKey get_key(const TransferRequest& transfer) {
    return {transfer.source_account(), transfer.transfer_id()};
  }
  /// Writes an entry to the journal, and only then applies it. Needs `mutex_`.
  void commit_step(JournalEntry::Step step, const TransferRequest& transfer);
  void apply_entry(const JournalEntry& entry);

  std::mutex mutex_;
  Journal journal_;
  std::map<std::uint32_t, std::int64_t> balances_;
  /// The DEBIT or DECLINE of each transfer from an account of this shard.
  std::map<TransferKey, JournalEntry> decisions_;
  /// Debited, but not settled.
  std::set<TransferKey> pending_transfers_;
  std::set<TransferKey> credited_transfers_;
};

}  // namespace payments
