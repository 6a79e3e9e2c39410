#pragma once

#include "crpc/http_endpoint.h"
#include "crpc/replication/replica.h"

namespace crpc::replication {

/// Returns the metrics of `replica` and of its server. It is live until it fails or a server thread or its
/// log thread is stuck, and ready as ReplicaStatus::is_ready says. `replica` must outlive the HttpEndpoint.
HttpEndpointOptions make_http_options(std::string listen, Replica& replica);

}  // namespace crpc::replication
