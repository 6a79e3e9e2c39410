#pragma once

#include <crpc/crpc.h>

#include "payments.crpc.h"

namespace payments {

/// Repeats `transfer`, which its id makes safe, until it succeeds or is declined. If it gives up, it returns
/// the last error with Execution::kUnknown. A real frontend stores the transfer until it has a final result.
inline crpc::Task<crpc::TypedResult<Receipt>> complete_transfer(crpc::Session session,
                                                                TransferRequest transfer,
                                                                std::string traceparent) {
  constexpr int kMaxAttempts = 100;
  crpc::Metadata metadata;
  metadata.set("traceparent", traceparent);
  const crpc::CallOptions options{.metadata = metadata};
  for (int attempt = 1;; ++attempt) {
    auto result = co_await GatewayClient(session).transfer_funds(transfer, options);
    // A decline has an error code. A timeout and an aborted handler have none, and decide nothing.
    if (result.is_ok() || result.error_code != NO_ERROR_CODE) co_return result;
    // kNotExecuted describes one call. An earlier call, even one of an earlier process, may have run.
    result.execution = crpc::Execution::kUnknown;
    const bool is_permanent =
        result.status == crpc::Status::kClosed || result.status == crpc::Status::kAuthenticationFailed ||
        result.status == crpc::Status::kWrongService || result.status == crpc::Status::kPermissionDenied;
    if (is_permanent || attempt == kMaxAttempts) co_return result;
    co_await crpc::sleep_for(session, std::chrono::milliseconds(50));
  }
}

}  // namespace payments
