// Moves money between two shards, a debit and then a credit, over sockets that lose datagrams.
//
// crpc runs a call at most once, but a retry is a new call. A retrying session acts on each outcome:
//   kExecuted     It returns the result.
//   kNotExecuted  It retries, with backoff.
//   kUnknown      It waits for the resolution. If none arrives, as after a restart of the server, the outcome
//                 stays unknown. Then only an idempotency key makes a retry safe; see payments/.
#include <crpc/crpc.h>

#include <iostream>

namespace {

using namespace std::chrono_literals;

/// Adds an amount to the shard's balance and returns the new balance. It is not idempotent.
constexpr crpc::Method<std::int64_t, std::int64_t> kAddAmount{1};
constexpr std::uint32_t kInsufficientFunds = 1;

struct Shard {
  Shard(const std::string& name, const crpc::ClusterKey& key, crpc::Client& client)
      : server({.listen = "127.0.0.1:0", .credentials = key, .faults = {.loss = 0.1}, .service_name = name}),
        session(crpc::make_retrying_session(
            client.open_session(server.get_local_address(), {.service_name = name}),
            {.resolution_timeout = 30s})) {
    kAddAmount.register_member(server, *this, &Shard::add_amount);
    server.start();
  }

  crpc::Task<> add_amount(std::int64_t amount, crpc::TypedCall<std::int64_t> call) {
    if (refusal_count > 0) {
      --refusal_count;
      co_return call.refuse("the account is locked");
    }
    if (balance + amount < 0) co_return call.fail("insufficient funds", kInsufficientFunds);
    balance += amount;
    if (is_slow.exchange(false)) co_await crpc::sleep_for(call.get_call().get_remaining_time() + 50ms);
    call.respond(balance);
  }

  // Atomic only because main reads them. The check of the balance relies on the server's single thread.
  std::atomic<std::int64_t> balance = 100;
  std::atomic<int> refusal_count = 0;
  std::atomic<bool> is_slow = false;
  crpc::Server server;
  crpc::Session session;
};

void transfer_funds(const Shard& source, const Shard& destination, std::int64_t amount,
                    crpc::Duration debit_timeout = 30s) {
  const auto debit = kAddAmount.call_blocking(source.session, -amount, {.timeout = debit_timeout});
  if (debit.error_code == kInsufficientFunds || debit.execution == crpc::Execution::kNotExecuted) {
    std::cout << "  declined: " << debit.error_message << '\n';
    return;
  }
  if (!debit.is_ok()) throw crpc::Error("the debit needs reconciliation: " + debit.error_message);
  const auto credit = kAddAmount.call_blocking(destination.session, amount, {.timeout = 30s});
  if (!credit.is_ok()) throw crpc::Error("the credit needs reconciliation: " + credit.error_message);
  std::cout << "  transferred " << amount << "; the balances are " << debit.get_response() << " and "
            << credit.get_response() << '\n';
}

}  // namespace

int main() {
  const auto key = crpc::ClusterKey::generate();
  crpc::Client client({.credentials = key, .faults = {.loss = 0.1}});
  Shard source("balances/0", key, client);
  Shard destination("balances/1", key, client);

  std::cout << "The destination refuses the credit three times:\n";
  destination.refusal_count = 3;
  transfer_funds(source, destination, 10);

  std::cout << "The funds are insufficient:\n";
  transfer_funds(source, destination, 1000);
  if (source.balance != 90) return 1;

  std::cout << "The source answers the debit after its timeout:\n";
  source.is_slow = true;
  transfer_funds(source, destination, 10, 200ms);
  return source.balance + destination.balance == 200 ? 0 : 1;
}
