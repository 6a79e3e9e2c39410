#include "core/path/path_error_log.h"

#include <array>

namespace crpc::detail {

// ErrorText needs string literals, which only the preprocessor can join.
#define CRPC_DESCRIBE(explanation)                                                                       \
  std::array{"the server did not complete the handshake within the timeout of {value} us: " explanation, \
             "the timeout of {value} us expired while the server answered no probe: " explanation,       \
             "the server is down, because it answered no probe for the failure_timeout of {limit} "      \
             "ms: " explanation}                                                                         \
      .at(static_cast<std::size_t>(effect))

const char* describe_silence(std::optional<PathError::Cause> cause, SilenceEffect effect) {
  using Cause = PathError::Cause;
  if (cause == Cause::kPortClosed) return CRPC_DESCRIBE("the port is closed (ICMP port unreachable)");
  if (cause == Cause::kProhibited)
    return CRPC_DESCRIBE("a firewall on the path rejects the datagrams (ICMP administratively prohibited)");
  if (cause == Cause::kHostUnreachable) return CRPC_DESCRIBE("the host or its network is unreachable (ICMP)");
  if (cause == Cause::kNoRoute) return CRPC_DESCRIBE("this host has no route to the server");
  if (cause == Cause::kLocalFirewall)
    return CRPC_DESCRIBE("this host's firewall does not permit the datagrams");
  return CRPC_DESCRIBE("the port is filtered, the host is down or the server is stalled");
}

#undef CRPC_DESCRIBE

}  // namespace crpc::detail
