// Coroutines on both sides: the client awaits a gateway, whose handler awaits a nested call to a backend.
#include <crpc/crpc.h>

#include <iostream>
#include <string>

constexpr crpc::MethodId kReverse = 1;

// A coroutine outlives its caller, so it takes its parameters by value.
crpc::Task<> forward_call(crpc::Session backend, crpc::ServerCall call) {
  const crpc::CallOptions options{.deadline = call.get_deadline()};
  const crpc::CallResult result = co_await backend.call(call.get_method(), call.request(), options);
  // The caller learns what the gateway knows: executed, not executed, or Status::kOutcomeUnknown.
  call.forward_result(result);
}

crpc::Task<std::string> reverse_text(crpc::Session session, std::string text) {
  const crpc::CallResult result = co_await session.call(kReverse, crpc::as_bytes(text));
  if (!result.is_ok()) throw std::runtime_error(result.get_error_message());
  co_return std::string(crpc::as_text(result.response()));
}

int main() {
  const crpc::ClusterKey key = crpc::ClusterKey::generate();

  crpc::Server backend({.listen = "127.0.0.1:0", .credentials = key, .service_name = "backend"});
  backend.register_method(kReverse, [](crpc::ServerCall call) {
    const std::string_view text = crpc::as_text(call.request());
    call.respond(crpc::as_bytes(std::string(text.rbegin(), text.rend())));
  });
  backend.start();

  // Each gateway thread calls the backend through its own endpoint, so a call never changes threads.
  crpc::Server gateway(
      {.listen = "127.0.0.1:0", .thread_count = 2, .credentials = key, .service_name = "gateway"});
  gateway.run_on_endpoints([&](crpc::Endpoint& endpoint, std::size_t /*thread_index*/) {
    const crpc::Session session =
        endpoint.open_session(backend.get_local_address(), {.service_name = "backend"});
    endpoint.register_method(
        kReverse, [session](crpc::ServerCall call) { return forward_call(session, std::move(call)); });
  });
  gateway.start();

  crpc::Client client({.credentials = key});
  const std::string reversed = crpc::sync_wait(
      reverse_text(client.open_session(gateway.get_local_address(), {.service_name = "gateway"}), "ledger"));
  std::cout << reversed << '\n';
  return reversed == "regdel" ? 0 : 1;
}
