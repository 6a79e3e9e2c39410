// A typed method whose messages are Protocol Buffers.
#include <crpc/crpc.h>
#include <crpc/protobuf.h>

#include <iostream>

#include "balance.pb.h"

constexpr crpc::Method<example::BalanceRequest, example::BalanceResponse> kGetBalance{1};

int main() {
  const crpc::ClusterKey key = crpc::ClusterKey::generate();

  crpc::Server server({.listen = "127.0.0.1:0", .credentials = key});
  kGetBalance.register_handler(server, [](const example::BalanceRequest& request) {
    example::BalanceResponse response;
    response.set_balance_cents(request.account() == "savings" ? 1250 : 0);
    return response;
  });
  server.start();

  crpc::Client client({.credentials = key});
  const crpc::Session session = client.open_session(server.get_local_address());
  example::BalanceRequest request;
  request.set_account("savings");
  const auto result = kGetBalance.call_blocking(session, request);
  std::cout << "balance: " << result.response.balance_cents() << '\n';

  // Bytes that do not parse are refused before the handler runs.
  const crpc::CallResult malformed = session.call_blocking(kGetBalance.id, crpc::as_bytes("\xff"));
  std::cout << malformed.get_error_message() << '\n';
  return result.response.balance_cents() == 1250 && malformed.status == crpc::Status::kInvalidMessage ? 0 : 1;
}
