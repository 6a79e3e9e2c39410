// A server and a client in one process.
#include <crpc/crpc.h>

#include <iostream>
#include <string>

constexpr crpc::MethodId kGreet = 1;

int main() {
  // Separate processes share a key file: crpc::Credentials::load_file("cluster.key").
  const crpc::ClusterKey key = crpc::ClusterKey::generate();

  crpc::Server server(
      {.listen = "127.0.0.1:0", .thread_count = 2, .credentials = key, .service_name = "greeter"});
  server.register_method(kGreet, [](crpc::ServerCall call) {
    call.respond(crpc::as_bytes(std::string("hello, ").append(crpc::as_text(call.request()))));
  });
  server.start();

  crpc::Client client({.credentials = key});
  // If the address leads to another service, calls fail with wrong_service instead of running there.
  const crpc::Session session = client.open_session(server.get_local_address(), {.service_name = "greeter"});
  const crpc::CallResult result = session.call_blocking(kGreet, crpc::as_bytes("world"));
  if (!result.is_ok()) {
    std::cerr << to_string(result.status) << ": " << result.get_error_message() << '\n';
    return 1;
  }
  std::cout << crpc::as_text(result.response()) << '\n';
}
