#pragma once

#include <functional>
#include <string_view>

#include "crpc/endpoint.h"
#include "workload/bulk.h"

namespace ledger {

/// Verifies the padding of `message`, one slice per poll of `endpoint`, and passes the result to `callback`.
void verify_in_slices(crpc::Endpoint& endpoint, const crpc::Buffer& message,
                      const std::function<void(bool is_intact)>& callback);

/// Sends `request` on `session`, which belongs to `endpoint`, and verifies the whole response. `callback`
/// receives "ok", "wrong_response" or the name of the error, and the error message.
void issue_bulk_call(crpc::Endpoint& endpoint, const crpc::Session& session, const BulkRequest& request,
                     const crpc::CallOptions& options,
                     std::function<void(std::string_view status, std::string_view message)> callback);

}  // namespace ledger
