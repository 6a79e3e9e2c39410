#include "initialize/initialize_command.h"

#include "common/console.h"
#include "replication/protocol.h"

namespace ledger {
namespace {

constexpr crpc::Duration kRetryDelay = std::chrono::milliseconds(10);

/// Runs `endpoint` for kRetryDelay. Returns false if `deadline` has passed by then.
bool wait_for_retry(crpc::Endpoint& endpoint, crpc::TimePoint deadline) {
  const crpc::TimePoint retry_time = endpoint.get_time() + kRetryDelay;
  for (auto now = endpoint.get_time(); now < retry_time; now = endpoint.get_time())
    endpoint.run_once(retry_time - now);
  return endpoint.get_time() < deadline;
}

void create_ledger(crpc::Endpoint& endpoint, const crpc::Session& session, crpc::TimePoint deadline) {
  std::string cause;
  do {
    // The server waits up to kPeerTimeout for its peer. A shorter timeout would leave the outcome unknown.
    const crpc::Duration timeout = std::max(deadline - endpoint.get_time(), 2 * kPeerTimeout);
    const crpc::CallResult result =
        session.call_blocking(kInitializeMethod, crpc::ByteView(), {.timeout = timeout});
    if (result.is_ok()) return;
    if (result.status == crpc::Status::kUnknownMethod)
      throw crpc::Error("it was started with neither --replicate-to nor --backup-of");
    cause = result.get_error_message();
    if (result.execution == crpc::Execution::kUnknown) cause += "; the ledger may have been created";
    if (result.execution != crpc::Execution::kNotExecuted || result.status == crpc::Status::kWrongService)
      break;
  } while (wait_for_retry(endpoint, deadline));
  throw crpc::Error(cause);
}

void wait_for_synchronization(crpc::Endpoint& endpoint, const crpc::Session& session,
                              crpc::TimePoint deadline) {
  do {
    const crpc::CallResult result =
        session.call_blocking(kStatusMethod, crpc::ByteView(), {.timeout = kPeerTimeout});
    if (result.is_ok() && parse_value<ReplicaStatus>(result.response()).is_synchronized != 0) return;
  } while (wait_for_retry(endpoint, deadline));
  throw crpc::Error("the ledger was created, but the other replica did not copy it within --timeout-ms");
}

}  // namespace

void initialize_pair(crpc::Endpoint& endpoint, const crpc::Address& server, crpc::Duration timeout,
                     const std::string& service_name) try {
  const crpc::TimePoint deadline = endpoint.get_time() + timeout;
  const crpc::Session session = endpoint.open_session(server, {.service_name = service_name});
  create_ledger(endpoint, session, deadline);
  wait_for_synchronization(endpoint, session, deadline);
} catch (const crpc::Error& error) {
  throw crpc::Error(fmt::format("cannot initialize {}: {}", server.to_string(), error.what()));
}

int run_initialize(const InitializeCommand& command) {
  crpc::Endpoint endpoint(make_endpoint_options(command.endpoint, {}));
  initialize_pair(endpoint, crpc::Address::resolve(command.server), command.timeout,
                  command.endpoint.service_name);
  print_line("initialized the ledger of " + command.server);
  return 0;
}

}  // namespace ledger
