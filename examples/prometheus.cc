// Serves a Server's metrics and health probes over HTTP, beside those of a Client.
//
//   crpc-example-prometheus 127.0.0.1:9400   serves /metrics, /healthz and /readyz until standard input ends
//   crpc-example-prometheus                  starts on a free port, and exits
#include <crpc/crpc.h>
#include <crpc/http_endpoint.h>

#include <atomic>
#include <iostream>
#include <limits>

int main(int argc, char** argv) try {
  const crpc::ClusterKey key = crpc::ClusterKey::generate();
  crpc::Server server({.listen = "127.0.0.1:0", .credentials = key, .service_name = "echo"});
  server.start();
  crpc::Client client({.credentials = key});

  std::atomic<bool> has_called{false};
  crpc::HttpEndpointOptions options = crpc::make_http_options(argc > 1 ? argv[1] : "127.0.0.1:0", server);
  options.format_metrics = [&] {
    return crpc::format_prometheus(
        {{"server", server.get_statistics()}, {"client", client.get_statistics()}});
  };
  options.check_readiness = [&] { return has_called ? "" : "the first call has not succeeded"; };
  const crpc::HttpEndpoint http(options);
  std::cout << "serving http://" << http.get_local_address().to_string() << "/metrics" << std::endl;

  has_called = client.open_session(server.get_local_address(), {.service_name = "echo"})
                   .call_blocking(crpc::kPingMethod, crpc::ByteView{})
                   .is_ok();
  if (argc > 1) std::cin.ignore(std::numeric_limits<std::streamsize>::max());
  return has_called ? 0 : 1;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
