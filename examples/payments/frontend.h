#pragma once

#include <crpc/crpc.h>

#include "payments.crpc.h"

namespace payments {

/// Returns the final result of `transfer`, or the error after the last attempt. `session` is a retrying
/// session.
///
/// That session repeats only calls that did not run. After a crash the outcome can stay unknown, and only the
/// transfer id makes it safe to call again. A real frontend stores the transfer until it has a final result.
inline crpc::Task<crpc::TypedResult<Receipt>> complete_transfer(const crpc::Session& session,
                                                                const TransferRequest& transfer,
                                                                std::string_view traceparent) {
  constexpr int kMaxAttempts = 100;
  crpc::Metadata metadata;
  metadata.set("traceparent", traceparent);
  const crpc::CallOptions options{.metadata = metadata};
  const GatewayClient gateway(session);

  auto result = co_await gateway.transfer_funds(transfer, options);
  for (int attempt = 1; attempt < kMaxAttempts && result.execution == crpc::Execution::kUnknown; ++attempt) {
    co_await crpc::sleep_for(session, std::chrono::milliseconds(50));
    const auto next_result = co_await gateway.transfer_funds(transfer, options);
    // A refusal of this attempt says nothing about the earlier ones.
    if (next_result.execution == crpc::Execution::kExecuted) result = next_result;
  }
  co_return result;
}

}  // namespace payments
