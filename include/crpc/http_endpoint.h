#pragma once

#include <functional>
#include <memory>
#include <string>

#include "crpc/address.h"

namespace crpc {

class Server;

/// The functions run on the endpoint's own thread, one at a time. An exception gives status 500.
struct HttpEndpointOptions {
  /// A TCP address, such as "0.0.0.0:9400"; port 0 selects a free port.
  std::string listen{};
  /// Returns the text of /metrics. If empty, that text is empty.
  std::function<std::string()> format_metrics{};
  /// These two answer /healthz and /readyz. They return "" for status 200, or else the reason for status 503.
  /// An empty function always passes. A process that is not live is not ready either.
  std::function<std::string()> check_liveness{};
  std::function<std::string()> check_readiness{};
};

/// Returns the metrics of `server`, which is live unless one of its threads is stuck. `server` must outlive
/// the HttpEndpoint.
HttpEndpointOptions make_http_options(std::string listen, const Server& server);

/// Serves /metrics, /healthz and /readyz for Prometheus and for an orchestrator's probes, until it is
/// destroyed. It has no authentication.
class HttpEndpoint {
 public:
  /// Binds the port and starts a thread. Throws Error.
  explicit HttpEndpoint(const HttpEndpointOptions& options);
  HttpEndpoint(const HttpEndpoint&) = delete;
  HttpEndpoint& operator=(const HttpEndpoint&) = delete;
  ~HttpEndpoint();

  /// Returns the address with the port that was bound.
  Address get_local_address() const;

 private:
  class Listener;

  std::unique_ptr<Listener> listener_;
};

}  // namespace crpc
