#include "shard.h"

#include <google/protobuf/util/message_differencer.h>

namespace payments {

Shard::Shard(crpc::Server& server, const std::string& journal_path) : journal_(journal_path) {
  for (const JournalEntry& entry : journal_.get_entries()) apply_entry(entry);

  // The handlers block on the journal and its mutex, so they run on workers.
  const crpc::MethodOptions gateway_only{.dispatch = crpc::Dispatch::kWorkerPool,
                                         .allowed_identities = {"gateway"}};
  ShardService::register_methods(server, *this,
                                 {.debit_account = gateway_only,
                                  .credit_account = gateway_only,
                                  .settle_transfer = gateway_only,
                                  .list_pending_transfers = gateway_only,
                                  .get_total = {.dispatch = crpc::Dispatch::kWorkerPool}});
}

void Shard::debit_account(const TransferRequest& transfer, crpc::TypedCall<Receipt> call) {
  if (transfer.amount() <= 0) return call.fail("amount must be positive", INVALID_AMOUNT);
  const std::lock_guard lock(mutex_);
  if (!decisions_.contains(get_key(transfer))) {
    // A decline is recorded too. Otherwise a delayed attempt could succeed after the decline was reported.
    const bool has_funds = balances_[transfer.source_account()] - transfer.amount() >= -kOverdraftLimit;
    commit_step(has_funds ? JournalEntry::DEBIT : JournalEntry::DECLINE, transfer);
  }
  const JournalEntry& decision = decisions_.at(get_key(transfer));
  if (!google::protobuf::util::MessageDifferencer::Equals(decision.transfer(), transfer))
    return call.fail("source_account has used transfer_id for a different transfer", TRANSFER_ID_REUSED);
  if (decision.step() == JournalEntry::DECLINE) return call.fail("insufficient funds", INSUFFICIENT_FUNDS);
  call.respond({});
}

Receipt Shard::credit_account(const TransferRequest& transfer) {
  const std::lock_guard lock(mutex_);
  if (!credited_transfers_.contains(get_key(transfer))) commit_step(JournalEntry::CREDIT, transfer);
  return {};
}

Receipt Shard::settle_transfer(const TransferRequest& transfer) {
  const std::lock_guard lock(mutex_);
  if (pending_transfers_.contains(get_key(transfer))) commit_step(JournalEntry::SETTLEMENT, transfer);
  return {};
}

TransferList Shard::list_pending_transfers(const Query& /*query*/) {
  constexpr int kMaxListedTransfers = 1000;
  const std::lock_guard lock(mutex_);
  TransferList list;
  for (const TransferKey& key : pending_transfers_) {
    if (list.transfers_size() == kMaxListedTransfers) break;
    *list.add_transfers() = decisions_.at(key).transfer();
  }
  return list;
}

Total Shard::get_total(const Query& /*query*/) {
  const std::lock_guard lock(mutex_);
  Total total;
  for (const auto& [account, balance] : balances_) total.set_amount(total.amount() + balance);
  return total;
}

void Shard::commit_step(JournalEntry::Step step, const TransferRequest& transfer) {
  JournalEntry entry;
  entry.set_step(step);
  *entry.mutable_transfer() = transfer;
  journal_.append_entry(entry);
  apply_entry(entry);
}

void Shard::apply_entry(const JournalEntry& entry) {
  const TransferRequest& transfer = entry.transfer();
  const TransferKey key = get_key(transfer);
  if (entry.step() == JournalEntry::DECLINE) {
    decisions_[key] = entry;
  } else if (entry.step() == JournalEntry::DEBIT) {
    decisions_[key] = entry;
    pending_transfers_.insert(key);
    balances_[transfer.source_account()] -= transfer.amount();
  } else if (entry.step() == JournalEntry::CREDIT) {
    credited_transfers_.insert(key);
    balances_[transfer.destination_account()] += transfer.amount();
  } else if (entry.step() == JournalEntry::SETTLEMENT) {
    pending_transfers_.erase(key);
  }
}

}  // namespace payments
