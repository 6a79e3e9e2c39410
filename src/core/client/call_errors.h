#pragma once

#include "core/client/call.h"

namespace crpc::detail {

inline constexpr const char* kServerMessageLimitFormat =
    "the request has {value} bytes, but the server's max_message_bytes is {limit}";

inline CallError describe_queue_timeout(const Call& call) {
  return {Status::kTimeout,
          {"the call could not leave the client's queue within its timeout of {value} us",
           call.get_timeout_us()}};
}

/// Returns the completion of a call that ends without a final answer. This alone infers an Execution.
Completion describe_error(const Call& call, const CallError& error);

/// Returns the completion that the final answer `answer` to `call` stands for. A status or a refusal reason
/// of a later version becomes a generic one with the same Execution.
Completion describe_answer(const Call& call, const AnswerEntry& answer);

}  // namespace crpc::detail
