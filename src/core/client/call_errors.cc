#include "core/client/call_errors.h"

#include "wire/failure.h"

namespace crpc::detail {
namespace {

Completion describe_refusal(const Call& call, const Refusal& refusal) {
  const auto make_completion = [&](const char* format, std::uint64_t value = 0) {
    return Completion{.status = get_refusal_status(refusal.reason),
                      .execution = Execution::kNotExecuted,
                      .error = {format, value, refusal.limit}};
  };
  switch (refusal.reason) {
    case RefusalReason::kUnknownMethod:
      return make_completion("the server has no handler for method {value}", call.method);
    case RefusalReason::kDeadlineExpired:
      return make_completion("the call waited in the server until it could not meet its deadline");
    case RefusalReason::kCancelled:
      return make_completion("the server recorded the cancellation before the call ran");
    case RefusalReason::kRequestTooLarge:
      return make_completion(kServerMessageLimitFormat, call.request_bytes);
    case RefusalReason::kMemoryLimit:
      return make_completion(
          "the server refused a request of {value} bytes: max_server_memory_bytes is {limit}",
          call.request_bytes);
    case RefusalReason::kResponseMemoryLimit:
      return make_completion(
          "the server has no memory for a large response of method {value}: max_server_memory_bytes is "
          "{limit}",
          call.method);
    case RefusalReason::kDeferredCallLimit:
      return make_completion("the server refused the call: max_deferred_calls is {limit}");
    case RefusalReason::kOverloaded:
      return make_completion("the server is overloaded: calls wait too long in its socket");
    case RefusalReason::kHandlerBacklog:
      return make_completion(
          "the server is overloaded: too many calls are ahead of this call to method {value}", call.method);
    case RefusalReason::kTransferBacklog:
      return make_completion("the server is overloaded: too many large messages are in progress");
    case RefusalReason::kAllocationFailed:
      return make_completion("the server could not allocate memory for a request of {value} bytes",
                             call.request_bytes);
    case RefusalReason::kDraining:
      return make_completion("the server is draining");
    case RefusalReason::kKeyRetired:
      return make_completion("the server has retired the connection's key");
    default:
      return make_completion("the server refused the call for reason {value}",
                             static_cast<std::uint64_t>(refusal.reason));
  }
}

Completion describe_failure(ByteView payload) {
  const ByteView message = payload.subspan(sizeof(FailureHeader));
  const FailureHeader& header = *read_layout<FailureHeader>(payload);
  const FailureHeader failure = decode_failure(header);
  return {.status = failure.status,
          .execution = failure.execution,
          .payload = message,
          .error_code = failure.error_code,
          .is_retry_exhausted = header.status == kRetryExhaustedStatus};
}

}  // namespace

Completion describe_error(const Call& call, const CallError& error) {
  Execution execution = call.is_transmitted ? Execution::kUnknown : Execution::kNotExecuted;
  if (call.state == CallState::kPulling) execution = Execution::kExecuted;
  return {.status = error.status,
          .execution = execution,
          .payload = error.message != nullptr ? as_bytes(*error.message) : ByteView{},
          .error = error.text};
}

Completion describe_answer(const Call& call, const AnswerEntry& answer) {
  if (answer.get_kind() == AnswerKind::kResponse) return {.payload = answer.get_payload()};
  if (answer.get_kind() == AnswerKind::kFailure) return describe_failure(answer.get_payload());
  CRPC_ASSERT(answer.get_kind() == AnswerKind::kRefusal);
  return describe_refusal(call, *read_layout<Refusal>(answer.get_payload()));
}

}  // namespace crpc::detail
