#include "echo.h"

#include <crpc/client.h>
#include <crpc/server.h>
#include <crpc/testing.h>

namespace {

constexpr crpc::MethodId kEcho = 1;

void handle_echo(crpc::ServerCall call) { call.respond(call.request()); }

std::string call_echo(const crpc::Session& session, const std::string& request) {
  const crpc::CallResult result =
      session.call_blocking(kEcho, crpc::as_bytes(request), {.timeout = std::chrono::seconds(30)});
  return result.is_ok() ? std::string(crpc::as_text(result.response())) : result.get_error_message();
}

}  // namespace

std::string call_over_loopback(const std::string& request) {
  const crpc::ClusterKey key = crpc::ClusterKey::generate();
  crpc::Server server({.listen = "127.0.0.1:0", .credentials = key, .service_name = "echo"});
  server.register_method(kEcho, handle_echo);
  server.start();
  crpc::Client client({.credentials = key});
  return call_echo(client.open_session(server.get_local_address(), {.service_name = "echo"}), request);
}

std::string call_in_simulation(const std::string& request) {
  crpc::testing::Simulation simulation;
  const auto& server =
      simulation.add_server([](crpc::Endpoint& endpoint) { endpoint.register_method(kEcho, handle_echo); });
  return call_echo(simulation.add_client().open_session(server), request);
}
