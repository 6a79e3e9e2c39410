#pragma once

#include "core/client/call.h"

namespace crpc::detail {

inline constexpr CallError kTransfersRefused{
    Status::kServerOverloaded,
    {"the server is overloaded: it kept refusing the large messages ahead of this call"}};
inline constexpr const char* kServerMessageLimitFormat =
    "the request has {value} bytes, but the server's max_message_bytes is {limit}";

inline CallError describe_memory_refusals(std::uint64_t limit_bytes) {
  return {
      Status::kServerOverloaded,
      {"the server kept refusing the large messages ahead of this call: max_server_memory_bytes is {limit}",
       0, limit_bytes}};
}
inline CallError describe_queue_timeout(const Call& call) {
  return {Status::kTimeout,
          {"the call could not leave the client's queue within its timeout of {value} us",
           call.get_timeout_us()}};
}

/// For a call that an overloaded session sheds. See CongestionController::get_heavy_loss_rate.
inline CallError describe_shed_call(const Call& call, double heavy_loss_rate) {
  if (heavy_loss_rate > 0) {
    return {Status::kTimeout,
            {"the path to the server loses {value}% of its datagrams: the call spent too much of its timeout "
             "of {limit} us in the client's queue",
             static_cast<std::uint64_t>(100 * heavy_loss_rate), call.get_timeout_us()}};
  }
  return {Status::kServerOverloaded,
          {"the server or the path is overloaded: the call spent too much of its timeout of {value} us in "
           "the client's queue",
           call.get_timeout_us()}};
}

/// Returns the completion of a call that ends without a final answer. This alone infers an Execution.
Completion describe_error(const Call& call, const CallError& error);

/// Returns the completion that the final answer `answer` to `call` stands for. A status or a refusal reason
/// of a later version becomes a generic one with the same Execution.
Completion describe_answer(const Call& call, const AnswerEntry& answer);

}  // namespace crpc::detail
