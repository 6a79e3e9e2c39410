#include "gateway.h"

namespace payments {
namespace {

/// A nested call inherits the deadline and the metadata, which includes the traceparent.
crpc::CallOptions make_nested_options(const crpc::ServerCall& call) {
  return {.deadline = call.get_deadline(), .metadata = call.get_metadata()};
}

/// One failure cancels the calls to the other shards.
crpc::Task<std::optional<std::int64_t>> fetch_total(const ShardClient& shard, const TotalRequest& request,
                                                    const crpc::CallOptions& options,
                                                    std::stop_source& stop_source) {
  const std::stop_token stop_token = stop_source.get_token();
  const auto result = co_await shard.get_total(request, options, stop_token);
  if (result.is_ok()) co_return result.response.amount();
  stop_source.request_stop();
  co_return std::nullopt;
}

}  // namespace

Gateway::Gateway(crpc::Server& server, crpc::Client& client,
                 const std::vector<std::string>& shard_addresses) {
  for (const std::string& address : shard_addresses)
    shards_.emplace_back(crpc::make_retrying_session(client.open_session(address)));
  GatewayService::register_methods(server, *this, {.transfer_funds = {.allowed_identities = {"frontend"}}});
}

crpc::Task<> Gateway::transfer_funds(const TransferRequest& transfer, crpc::TypedCall<Receipt> call) const {
  if (transfer.amount() <= 0) co_return call.fail("amount must be positive", INVALID_AMOUNT);
  const crpc::CallOptions options = make_nested_options(call.get_call());
  LegRequest leg;
  leg.set_transfer_id(transfer.transfer_id());
  leg.set_amount(transfer.amount());

  leg.set_account(transfer.source_account());
  const auto debit = co_await get_shard(leg.account()).debit_account(leg, options);
  if (!debit.is_ok()) co_return call.forward_error(debit);

  leg.set_account(transfer.destination_account());
  const auto credit = co_await get_shard(leg.account()).credit_account(leg, options);
  // The debit has taken effect, so this call must not be reported as not executed.
  if (!credit.is_ok())
    co_return call.report_unknown_outcome("the credit is pending: " + credit.error_message);
  call.respond({});
}

crpc::Task<> Gateway::get_total(const TotalRequest& request, crpc::TypedCall<Total> call) const {
  const crpc::CallOptions options = make_nested_options(call.get_call());
  std::stop_source stop_source;
  std::vector<crpc::Task<std::optional<std::int64_t>>> tasks;
  tasks.reserve(shards_.size());
  for (const ShardClient& shard : shards_) tasks.push_back(fetch_total(shard, request, options, stop_source));
  const auto amounts = co_await crpc::when_all(std::move(tasks));

  Total total;
  for (const auto& amount : amounts) {
    if (!amount) co_return call.refuse("a shard is unavailable");
    total.set_amount(total.amount() + *amount);
  }
  call.respond(total);
}

}  // namespace payments
