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

Gateway::Gateway(crpc::Server& server, crpc::Client& client,
                 const std::vector<crpc::Address>& shard_addresses) {
  for (const crpc::Address& address : shard_addresses) {
    const crpc::SessionOptions options{.service_name = get_shard_service_name(sessions_.size())};
    server_names_.emplace_back(std::vector{address});
    sessions_.push_back(crpc::make_retrying_session(client.open_session(server_names_.back(), options)));
  }
  // Resolving a host name blocks, so move_shard runs on a worker.
  GatewayService::register_methods(
      server, *this,
      {.transfer_funds = {.allowed_identities = {"frontend"}},
       .move_shard = {.dispatch = crpc::Dispatch::kWorkerPool, .allowed_identities = {"operator"}}});
  for (const crpc::Session& session : sessions_) crpc::spawn_task(recover_transfers(session));
}

crpc::Task<> Gateway::transfer_funds(const TransferRequest& transfer, crpc::TypedCall<Receipt> call) const {
  const crpc::CallOptions options = make_nested_options(call.get_call());
  const auto debit = co_await get_shard(transfer.source_account()).debit_account(transfer, options);
  if (!debit.is_ok()) co_return call.forward_error(debit);
  // The debit has taken effect, so from here on this call must not be refused or declined.
  const bool is_credited = co_await credit_and_settle(transfer, options);
  if (!is_credited) co_return call.report_unknown_outcome("the credit is pending");
  call.respond({});
}

crpc::Task<bool> Gateway::credit_and_settle(TransferRequest transfer, crpc::CallOptions options) const {
  const auto credit = co_await get_shard(transfer.destination_account()).credit_account(transfer, options);
  if (!credit.is_ok()) co_return false;
  // After a failure the transfer stays pending, and recover_transfers repeats both steps.
  std::ignore = co_await get_shard(transfer.source_account()).settle_transfer(transfer, options);
  co_return true;
}

crpc::Task<> Gateway::recover_transfers(crpc::Session session) const {
  while (co_await crpc::sleep_for(session, std::chrono::seconds(1))) {
    const auto pending = co_await ShardClient(session).list_pending_transfers(Query());
    if (!pending.is_ok()) continue;
    std::vector<crpc::Task<bool>> tasks;
    for (const TransferRequest& transfer : pending.get_response().transfers())
      tasks.push_back(credit_and_settle(transfer, {}));
    co_await crpc::when_all(std::move(tasks));
  }
}

void Gateway::move_shard(const ShardAddress& request, crpc::TypedCall<Receipt> call) const {
  if (request.shard_index() >= server_names_.size()) return call.fail("shard_index names no shard");
  try {
    server_names_[request.shard_index()].set_addresses({crpc::Address::resolve(request.address())});
  } catch (const crpc::Error& error) {
    return call.fail(error.what());
  }
  call.respond({});
}

crpc::Task<> Gateway::get_total(const Query& /*query*/, crpc::TypedCall<Total> call) const {
  const crpc::CallOptions options = make_nested_options(call.get_call());
  const std::stop_source stop_source;
  std::vector<crpc::Task<std::optional<std::int64_t>>> tasks;
  tasks.reserve(sessions_.size());
  for (const crpc::Session& session : sessions_)
    tasks.push_back(fetch_total(ShardClient(session), options, stop_source));
  const auto amounts = co_await crpc::when_all(std::move(tasks));

  Total total;
  for (const auto& amount : amounts) {
    if (!amount) co_return call.refuse("a shard is unavailable");
    total.set_amount(total.amount() + *amount);
  }
  call.respond(total);
}

}  // namespace payments
