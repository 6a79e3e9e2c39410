// A typed method whose messages are trivially copyable structs.
#include <crpc/crpc.h>

#include <iostream>

struct DebitRequest {
  std::int64_t amount_cents;
};
struct DebitResponse {
  std::int64_t balance_cents;
};
constexpr crpc::Method<DebitRequest, DebitResponse> kDebit{1};

int main() {
  const crpc::ClusterKey key = crpc::ClusterKey::generate();

  std::int64_t balance_cents = 1000;  // The server has one thread, so this needs no lock.
  crpc::Server server({.listen = "127.0.0.1:0", .credentials = key, .service_name = "accounts"});
  kDebit.register_handler(server, [&](DebitRequest request, crpc::TypedCall<DebitResponse> call) {
    if (request.amount_cents <= 0 || request.amount_cents > balance_cents) {
      call.fail("amount_cents must be positive and at most the balance");
      return;
    }
    balance_cents -= request.amount_cents;
    call.respond({balance_cents});
  });
  server.start();

  crpc::Client client({.credentials = key});
  const crpc::Session session = client.open_session(server.get_local_address(), {.service_name = "accounts"});
  const crpc::TypedResult<DebitResponse> first = kDebit.call_blocking(session, {.amount_cents = 700});
  std::cout << "first debit: balance " << first.get_response().balance_cents << '\n';
  const crpc::TypedResult<DebitResponse> second = kDebit.call_blocking(session, {.amount_cents = 700});
  std::cout << "second debit: " << second.error_message << '\n';
  return first.get_response().balance_cents == 300 && second.status == crpc::Status::kHandlerError ? 0 : 1;
}
