#pragma once

#include <compare>
#include <cstdint>

#include "payments.pb.h"

namespace payments {

/// A TransferRequest as a value, ordered by its idempotency key first.
struct Transfer {
  std::uint32_t source_account = 0;
  std::uint64_t transfer_id = 0;
  std::uint32_t destination_account = 0;
  std::int32_t amount = 0;

  static Transfer from_request(const TransferRequest& request) {
    return {request.source_account(), request.transfer_id(), request.destination_account(), request.amount()};
  }

  Step make_step(Step::Kind kind) const {
    Step step;
    step.set_kind(kind);
    step.mutable_transfer()->set_source_account(source_account);
    step.mutable_transfer()->set_transfer_id(transfer_id);
    step.mutable_transfer()->set_destination_account(destination_account);
    step.mutable_transfer()->set_amount(amount);
    return step;
  }

  /// Returns whether the ordered set `transfers` has any with this one's idempotency key.
  bool has_key_in(const auto& transfers) const {
    const auto first = transfers.lower_bound({source_account, transfer_id, 0, INT32_MIN});
    return first != transfers.end() && first->source_account == source_account &&
           first->transfer_id == transfer_id;
  }

  // NOLINTNEXTLINE(modernize-use-nullptr): the generated code compares an ordering with 0.
  friend auto operator<=>(const Transfer&, const Transfer&) = default;
};

}  // namespace payments
