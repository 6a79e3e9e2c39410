#include "crpc/replication/http_options.h"

#include <fmt/format.h>

namespace crpc::replication {

HttpEndpointOptions make_http_options(std::string listen, Replica& replica) {
  const HttpEndpointOptions server = crpc::make_http_options(std::move(listen), replica.get_server());
  return {.listen = server.listen,
          .format_metrics =
              [server, &replica] {
                return server.format_metrics() + format_prometheus(replica.get_statistics());
              },
          .check_liveness =
              [server, &replica] {
                const ReplicaStatus status = replica.get_status();
                if (status.role == ReplicaRole::kFailed) return "the replica has failed: " + status.reason;
                return replica.get_statistics().is_log_thread_stuck != 0 ? "the log thread is stuck"
                                                                         : server.check_liveness();
              },
          .check_readiness =
              [&replica] {
                const ReplicaStatus status = replica.get_status();
                if (status.is_ready) return std::string();
                return fmt::format("the replica is no current member of its shard{}{}",
                                   status.reason.empty() ? "" : ": ", status.reason);
              }};
}

}  // namespace crpc::replication
