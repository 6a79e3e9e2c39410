#include "shard.h"

#include "payments.crpc.h"

namespace payments {

using crpc::replication::Operation;

Shard::Shard(const crpc::replication::ReplicaOptions& options) : replica(state, options) {
  ShardService::register_methods(replica, state,
                                 {.import_page = {.allowed_identities = {"operator"}},
                                  .debit_account = {.allowed_identities = {"gateway"}},
                                  .decline_transfer = {.allowed_identities = {"gateway"}},
                                  .credit_account = {.allowed_identities = {"gateway"}},
                                  .settle_transfer = {.allowed_identities = {"gateway"}},
                                  .list_pending_transfers = {.allowed_identities = {"gateway"}}});
  replica.start();
}

void ShardState::apply_command(Operation& command) {
  if (command.get_method() == ShardService::kImportPage.id || check_initialized(command))
    ShardService::dispatch_operation(command, *this);
}

void ShardState::run_query(Operation& query) const {
  if (check_initialized(query)) ShardService::dispatch_operation(query, *this);
}

bool ShardState::check_initialized(Operation& operation) const {
  if (!header_.is_initialized())
    operation.decline("the shard has no initial state; run `initialize` or `import`");
  return header_.is_initialized();
}

void ShardState::import_page(const StatePage& page, Operation& command) {
  const std::uint64_t page_count = header_.imported_page_count();
  if (page_count > 0 && page.import_id() != header_.import_id())
    return command.decline("the shard already has another initial state, or a part of one");
  if (page.page_index() < page_count) return;
  if (page.page_index() > page_count || header_.is_initialized())
    return command.decline("page_index is not " + std::to_string(page_count));
  for (const Step& step : page.steps()) apply_step(step.kind(), Transfer::from_request(step.transfer()));
  header_.set_import_id(page.import_id());
  header_.set_imported_page_count(page_count + 1);
  header_.set_is_initialized(page.is_last());
}

void ShardState::debit_account(const TransferRequest& request, Operation& command) {
  // Stored logs have debits that follow such a decline under the same key, so it must not reserve that key.
  if (request.amount() <= 0) return command.decline("amount must be positive", INVALID_AMOUNT);
  decide_transfer(Transfer::from_request(request), command);
}

void ShardState::decline_transfer(const TransferRequest& request, Operation& command) {
  if (request.amount() > 0) return command.decline("amount is positive; expected a call of DebitAccount");
  decide_transfer(Transfer::from_request(request), command);
}

void ShardState::decide_transfer(const Transfer& transfer, Operation& command) {
  if (!transfer.has_key_in(debits_) && !transfer.has_key_in(declines_)) {
    // A decline is recorded too. Otherwise a delayed attempt could succeed after the decline was reported.
    const bool is_accepted =
        transfer.amount > 0 && balances_[transfer.source_account] - transfer.amount >= -kOverdraftLimit;
    apply_step(is_accepted ? Step::DEBIT : Step::DECLINE, transfer);
  }
  if (debits_.contains(transfer)) return;
  if (!declines_.contains(transfer))
    return command.decline("source_account has used transfer_id for a different transfer",
                           TRANSFER_ID_REUSED);
  if (transfer.amount <= 0) return command.decline("amount must be positive", INVALID_AMOUNT);
  command.decline("insufficient funds", INSUFFICIENT_FUNDS);
}

Receipt ShardState::credit_account(const TransferRequest& request) {
  apply_step(Step::CREDIT, Transfer::from_request(request));
  return {};
}

Receipt ShardState::settle_transfer(const TransferRequest& request) {
  apply_step(Step::SETTLEMENT, Transfer::from_request(request));
  return {};
}

Total ShardState::get_total(const Query& /*query*/) const {
  Total total;
  for (const auto& [account, balance] : balances_) total.set_amount(total.amount() + balance);
  return total;
}

TransferList ShardState::list_pending_transfers(const PendingQuery& query) const {
  // Each destination shard has its own limit, so an unavailable one does not keep the others off the list.
  const std::uint32_t shard_count = std::max(query.shard_count(), 1U);
  const std::uint32_t limit = std::clamp(50'000 / shard_count, 1U, 1000U);
  std::map<std::uint32_t, std::uint32_t> transfer_counts;
  TransferList list;
  for (const Transfer& transfer : pending_transfers_) {
    if (++transfer_counts[transfer.destination_account % shard_count] <= limit)
      *list.add_transfers() = transfer.make_step(Step::DEBIT).transfer();
  }
  return list;
}

void ShardState::apply_step(Step::Kind kind, const Transfer& transfer) {
  if (kind == Step::DECLINE) {
    declines_.insert(transfer);
  } else if (kind == Step::DEBIT && debits_.insert(transfer).second) {
    pending_transfers_.insert(transfer);
    balances_[transfer.source_account] -= transfer.amount;
  } else if (kind == Step::CREDIT && credits_.insert(transfer).second) {
    balances_[transfer.destination_account] += transfer.amount;
  } else if (kind == Step::SETTLEMENT) {
    pending_transfers_.erase(transfer);
  }
}

void ShardState::write_snapshot(crpc::replication::SnapshotWriter& writer) const {
  SnapshotHeader header = header_;
  header.set_step_count(declines_.size() + credits_.size() + 2 * debits_.size() - pending_transfers_.size());
  writer.write_message(header);
  for (const Transfer& transfer : declines_) writer.write_message(transfer.make_step(Step::DECLINE));
  for (const Transfer& transfer : credits_) writer.write_message(transfer.make_step(Step::CREDIT));
  for (const Transfer& transfer : debits_) {
    writer.write_message(transfer.make_step(Step::DEBIT));
    if (!pending_transfers_.contains(transfer)) writer.write_message(transfer.make_step(Step::SETTLEMENT));
  }
}

void ShardState::read_snapshot(crpc::replication::SnapshotReader& reader) {
  *this = {};
  header_ = reader.read_message<SnapshotHeader>();
  for (std::uint64_t index = 0; index < header_.step_count(); ++index) {
    const auto step = reader.read_message<Step>();
    apply_step(step.kind(), Transfer::from_request(step.transfer()));
  }
}

}  // namespace payments
