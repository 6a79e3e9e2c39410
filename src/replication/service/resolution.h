#pragma once

#include "replication/service/method_registry.h"
#include "replication/wire/client_methods.h"

namespace crpc::replication::detail {

/// Returns the body of the kResolve record for `request`.
ByteBuffer encode_resolution_record(const ResolveRequest& request);

/// Turns the `findings` of the kResolve record with `body` into outcomes, by running Respond again. Returns a
/// ResolveResponse of at most `max_message_bytes`, and adds the number of its outcomes to `resolved_count`.
Buffer build_resolve_response(ByteView body, ByteView findings, const MethodRegistry& methods,
                              std::size_t max_message_bytes, std::uint64_t first_intact_generation,
                              Counter& resolved_count);

/// As build_resolve_response, but answers `call` with the bare response of the first of the calls.
void send_first_response(ServerCall& call, ByteView body, ByteView findings, const MethodRegistry& methods);

}  // namespace crpc::replication::detail
