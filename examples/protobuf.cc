// A service and its client, generated from balance.proto by crpc_generate_stubs.
#include <crpc/crpc.h>

#include <iostream>

#include "balance.crpc.h"

struct Accounts {
  example::BalanceResponse get_balance(const example::BalanceRequest& request) const {
    example::BalanceResponse response;
    response.set_balance_cents(request.account() == "savings" ? savings_cents : 0);
    return response;
  }

  std::int64_t savings_cents = 1250;
};

int main() {
  const crpc::ClusterKey key = crpc::ClusterKey::generate();

  Accounts accounts;
  crpc::Server server({.listen = "127.0.0.1:0", .credentials = key, .service_name = "accounts"});
  example::AccountsService::register_methods(server, accounts);
  server.start();

  crpc::Client client({.credentials = key});
  const example::AccountsClient stub(
      client.open_session(server.get_local_address(), {.service_name = "accounts"}));
  example::BalanceRequest request;
  request.set_account("savings");
  const auto result = stub.get_balance_blocking(request);
  std::cout << "balance: " << result.get_response().balance_cents() << '\n';
  return result.get_response().balance_cents() == 1250 ? 0 : 1;
}
