#include "gateway.h"

namespace payments {
namespace {

/// A nested call inherits the deadline and the metadata, which includes the traceparent.
crpc::CallOptions make_nested_options(const crpc::ServerCall& call) {
  return {.deadline = call.get_deadline(), .metadata = call.get_metadata()};
}

/// One failure cancels the calls to the other shards.
crpc::Task<std::optional<std::int64_t>> fetch_total(ShardClient shard, crpc::CallOptions options,
                                                    std::stop_source stop_source) {
  const std::stop_token stop_token = stop_source.get_token();
  const auto result = co_await shard.get_total(Query(), options, stop_token);
  if (result.is_ok()) co_return result.get_response().amount();
  stop_source.request_stop();
  co_return std::nullopt;
}

}  // namespace

Gateway::Gateway(crpc::Server& server, crpc::replication::ShardedSession shards, DebitObserver on_debit)
    : shards_(std::move(shards)), on_debit_(std::move(on_debit)) {
  GatewayService::register_methods(server, *this, {.transfer_funds = {.allowed_identities = {"frontend"}}});
  for (std::uint32_t index = 0; index < shards_.get_shard_count(); ++index)
    crpc::spawn_task(recover_transfers(shards_.get_shard(index)));
}

crpc::Task<> Gateway::transfer_funds(const TransferRequest& transfer, crpc::TypedCall<Receipt> call) const {
  const crpc::CallOptions options = make_nested_options(call.get_call());
  if (transfer.amount() <= 0) {
    const auto decline = co_await get_shard(transfer.source_account()).decline_transfer(transfer, options);
    co_return call.forward_error(decline);
  }
  const auto debit = co_await get_shard(transfer.source_account()).debit_account(transfer, options);
  if (!debit.is_ok()) co_return call.forward_error(debit);
  // The debit has taken effect, so from here on this call must not be refused or declined.
  const bool is_credited = co_await credit_and_settle(transfer, options);
  if (!is_credited) co_return call.report_unknown_outcome("the credit is pending");
  call.respond({});
}

crpc::Task<bool> Gateway::credit_and_settle(TransferRequest transfer, crpc::CallOptions options) const {
  on_debit_(transfer);
  const auto credit = co_await get_shard(transfer.destination_account()).credit_account(transfer, options);
  if (!credit.is_ok()) co_return false;
  // After a failure the transfer stays pending, and recover_transfers repeats both steps.
  std::ignore = co_await get_shard(transfer.source_account()).settle_transfer(transfer, options);
  co_return true;
}

crpc::Task<> Gateway::recover_transfers(crpc::Session session) const {
  PendingQuery query;
  query.set_shard_count(shards_.get_shard_count());
  while (co_await crpc::sleep_for(session, std::chrono::seconds(1))) {
    const auto pending = co_await ShardClient(session).list_pending_transfers(query);
    if (!pending.is_ok()) continue;
    std::vector<crpc::Task<bool>> tasks;
    for (const TransferRequest& transfer : pending.get_response().transfers())
      tasks.push_back(credit_and_settle(transfer, {}));
    co_await crpc::when_all(std::move(tasks));
  }
}

crpc::Task<> Gateway::get_total(const Query& /*query*/, crpc::TypedCall<Total> call) const {
  const crpc::CallOptions options = make_nested_options(call.get_call());
  const std::stop_source stop_source;
  std::vector<crpc::Task<std::optional<std::int64_t>>> tasks;
  tasks.reserve(shards_.get_shard_count());
  for (std::uint32_t index = 0; index < shards_.get_shard_count(); ++index)
    tasks.push_back(fetch_total(get_shard(index), options, stop_source));
  const auto amounts = co_await crpc::when_all(std::move(tasks));

  Total total;
  for (const auto& amount : amounts) {
    if (!amount) co_return call.refuse("a shard is unavailable");
    total.set_amount(total.amount() + *amount);
  }
  call.respond(total);
}

}  // namespace payments
