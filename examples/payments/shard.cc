#include "shard.h"

#include <google/protobuf/util/message_differencer.h>

namespace payments {

Shard::Shard(crpc::Server& server, crpc::Client& client, ShardOptions options)
    : options_(std::move(options)), journal_(options_.journal_path) {
  for (const JournalEntry& entry : journal_.get_entries()) apply_entry(entry);

  // The handlers block on the journal, its mutex and the standby, so they run on workers.
  const auto allow_only = [](const std::string& identity) {
    return crpc::MethodOptions{.dispatch = crpc::Dispatch::kWorkerPool, .allowed_identities = {identity}};
  };
  ShardService::register_methods(server, *this,
                                 {.debit_account = allow_only("gateway"),
                                  .credit_account = allow_only("gateway"),
                                  .settle_transfer = allow_only("gateway"),
                                  .list_pending_transfers = allow_only("gateway"),
                                  .get_total = {.dispatch = crpc::Dispatch::kWorkerPool},
                                  .promote_standby = allow_only("operator")});
  crpc::register_stream(
      server, kJournalStream, [this](crpc::ServerCall& call) { return accept_journal(call); },
      allow_only("shard"));
  if (options_.standby) {
    replicator_.emplace(client.open_session(*options_.standby, {.service_name = options_.service_name}),
                        journal_.get_entries());
  }
}

void Shard::debit_account(const TransferRequest& transfer, crpc::TypedCall<Receipt> call) {
  if (transfer.amount() <= 0) return call.fail("amount must be positive", INVALID_AMOUNT);
  JournalEntry decision;
  const auto decide_transfer = [&] {
    if (!decisions_.contains(get_key(transfer))) {
      // A decline is recorded too. Otherwise a delayed attempt could succeed after the decline was reported.
      const bool has_funds = balances_[transfer.source_account()] - transfer.amount() >= -kOverdraftLimit;
      commit_step(has_funds ? JournalEntry::DEBIT : JournalEntry::DECLINE, transfer);
    }
    decision = decisions_.at(get_key(transfer));
  };
  if (!run_transaction(call.get_call(), decide_transfer)) return;
  if (!google::protobuf::util::MessageDifferencer::Equivalent(decision.transfer(), transfer))
    return call.fail("source_account has used transfer_id for a different transfer", TRANSFER_ID_REUSED);
  if (decision.step() == JournalEntry::DECLINE) return call.fail("insufficient funds", INSUFFICIENT_FUNDS);
  call.respond({});
}

void Shard::credit_account(const TransferRequest& transfer, crpc::TypedCall<Receipt> call) {
  const auto credit_once = [&] {
    if (!credited_transfers_.contains(get_key(transfer))) commit_step(JournalEntry::CREDIT, transfer);
  };
  if (run_transaction(call.get_call(), credit_once)) call.respond({});
}

void Shard::settle_transfer(const TransferRequest& transfer, crpc::TypedCall<Receipt> call) {
  const auto settle_once = [&] {
    if (pending_transfers_.contains(get_key(transfer))) commit_step(JournalEntry::SETTLEMENT, transfer);
  };
  if (run_transaction(call.get_call(), settle_once)) call.respond({});
}

void Shard::list_pending_transfers(const Query& /*query*/, crpc::TypedCall<TransferList> call) {
  constexpr int kMaxListedTransfers = 1000;
  TransferList list;
  const auto fill_list = [&] {
    for (const TransferKey& key : pending_transfers_) {
      if (list.transfers_size() == kMaxListedTransfers) break;
      *list.add_transfers() = decisions_.at(key).transfer();
    }
  };
  if (run_transaction(call.get_call(), fill_list)) call.respond(list);
}

void Shard::get_total(const Query& /*query*/, crpc::TypedCall<Total> call) {
  Total total;
  const auto sum_balances = [&] {
    for (const auto& [account, balance] : balances_) total.set_amount(total.amount() + balance);
  };
  if (run_transaction(call.get_call(), sum_balances)) call.respond(total);
}

bool Shard::run_transaction(crpc::ServerCall& call, const std::function<void()>& operation) {
  std::unique_lock lock(mutex_);
  if (is_standby_) {
    call.redirect(*options_.primary);
  } else if (replicator_ && replicator_->is_standby_promoted()) {
    call.redirect(*options_.standby);
  } else if (replicator_ && !replicator_->is_connected()) {
    call.refuse("the standby is unavailable");
  }
  if (!call) return false;
  operation();
  lock.unlock();
  if (replicator_) replicator_->wait_for_standby();
  return true;
}

void Shard::commit_step(JournalEntry::Step step, const TransferRequest& transfer) {
  JournalEntry entry;
  entry.set_step(step);
  *entry.mutable_transfer() = transfer;
  entry.set_previous_checksum(journal_.get_last_checksum());
  journal_.append_entry(entry);
  apply_entry(entry);
  if (replicator_) replicator_->add_entry(entry);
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
  } else if (entry.step() == JournalEntry::PROMOTION) {
    is_standby_ = false;
  }
}

}  // namespace payments
