#include "shard.h"

namespace payments {

Shard::Shard(crpc::Server& server, const std::string& journal_path) : journal_(journal_path, std::ios::app) {
  if (!journal_) throw crpc::Error("cannot open the journal " + journal_path);
  std::ifstream entries(journal_path);
  for (Entry entry; entries >> entry.transfer_id >> entry.account >> entry.delta;) apply_entry(entry);

  // The handlers block on the journal and its mutex, so they run on workers.
  const crpc::MethodOptions write_options{.dispatch = crpc::Dispatch::kWorkerPool,
                                          .allowed_identities = {"gateway"}};
  const crpc::MethodOptions read_options{.dispatch = crpc::Dispatch::kWorkerPool};
  ShardService::register_methods(
      server, *this,
      {.debit_account = write_options, .credit_account = write_options, .get_total = read_options});
}

void Shard::debit_account(const LegRequest& leg, crpc::TypedCall<Receipt> call) {
  commit_entry({leg.transfer_id(), leg.account(), -std::int64_t{leg.amount()}}, call);
}

void Shard::credit_account(const LegRequest& leg, crpc::TypedCall<Receipt> call) {
  commit_entry({leg.transfer_id(), leg.account(), leg.amount()}, call);
}

Total Shard::get_total(const TotalRequest& /*request*/) {
  const std::lock_guard lock(mutex_);
  Total total;
  for (const auto& [account, balance] : balances_) total.set_amount(total.amount() + balance);
  return total;
}

void Shard::commit_entry(const Entry& entry, crpc::TypedCall<Receipt>& call) {
  const std::lock_guard lock(mutex_);
  journal_ << entry.transfer_id << ' ' << entry.account << ' ' << entry.delta << std::endl;
  if (!journal_) return call.report_unknown_outcome("cannot write to the journal");
  if (!apply_entry(entry)) return call.fail("insufficient funds", INSUFFICIENT_FUNDS);
  call.respond({});
}

bool Shard::apply_entry(const Entry& entry) {
  std::int64_t& balance = balances_[entry.account];
  const auto [outcome, is_new] =
      outcomes_.try_emplace({entry.transfer_id, entry.delta < 0}, balance + entry.delta >= -kOverdraftLimit);
  if (is_new && outcome->second) balance += entry.delta;
  return outcome->second;
}

}  // namespace payments
