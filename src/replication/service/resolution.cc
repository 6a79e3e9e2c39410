#include "replication/service/resolution.h"

#include <fmt/format.h>

namespace crpc::replication::detail {
namespace {

/// Covers the fields of a ResolveResponse around one payload.
constexpr std::size_t kOutcomeOverheadBytes = 64;

/// Keeps the answer that Respond gives.
class AnswerRecorder final : public crpc::detail::CallContext {
 public:
  void send_reply(const crpc::detail::Reply& reply) override {
    storage = Buffer::copy_from(reply.payload);
    outcome = {reply.status, reply.execution, reply.error_code, storage.get_view()};
  }
  void drop_call() noexcept override {
    outcome = {Status::kHandlerAborted, Execution::kUnknown, 0, as_bytes("Respond threw or gave no answer")};
  }
  CallContext* defer_call() override { return this; }
  bool is_cancelled() const override { return false; }
  TimePoint get_time() const override { return {}; }

  ResolvedOutcome outcome;
  Buffer storage;
};

/// Consumes one of `requests` and its finding. The payload of the result refers to `storage`, or is static.
ResolvedOutcome read_outcome(FieldReader& requests, FieldReader& findings, const MethodRegistry& methods,
                             Buffer& storage) {
  const auto method = methods.find(requests.read_value<ResolutionRequest>().method);
  const auto report_unknown = [](std::string_view reason) {
    return ResolvedOutcome{Status::kOutcomeUnknown, Execution::kUnknown, 0, as_bytes(reason)};
  };
  const auto finding = findings.read_value<Finding>();
  if (finding == Finding::kUnknown)
    return report_unknown("the shard no longer has the outcomes of the connection");
  if (finding == Finding::kTooLarge) {
    return {Status::kResponseTooLarge, Execution::kExecuted, 0,
            as_bytes("the command and its result have about 1 GiB, which no resolution can carry")};
  }
  const bool is_recorded = finding == Finding::kRecorded;
  const ByteView input = is_recorded ? findings.read_bytes(findings.read_value<std::uint32_t>()) : ByteView();
  const Result result = is_recorded ? read_result(findings) : Result{};
  if (method == methods.end())
    return report_unknown("the connection has ended, and the method is not a replicated one");
  if (!is_recorded) {
    return {Status::kUnavailable, Execution::kNotExecuted, kNotServingErrorCode,
            as_bytes("the connection ended before the call was committed")};
  }
  AnswerRecorder recorder;
  try {
    ServerCall call(recorder);
    method->second->answer_call(call, input, result);
  } catch (...) {  // NOLINT(bugprone-empty-catch): the recorder has the answer, or has seen the call dropped.
  }
  storage = recorder.storage;
  return recorder.outcome;
}

}  // namespace

ByteBuffer encode_resolution_record(const ResolveRequest& request) {
  ByteBuffer body;
  body.append_value(compute_secret_digest(request.connection.secret));
  for (const UnresolvedCall& call : request.calls)
    body.append_value(ResolutionRequest{call.sequence, MethodId{call.method}});
  return body;
}

Buffer build_resolve_response(ByteView body, ByteView findings, const MethodRegistry& methods,
                              std::size_t max_message_bytes, std::uint64_t first_intact_generation,
                              Counter& resolved_count) {
  FieldReader requests(body.subspan(sizeof(SecretDigest)));
  ResolveResponse response{.first_intact_generation = first_intact_generation};
  std::vector<Buffer> payloads;
  std::size_t response_bytes = 0;
  for (FieldReader reader(findings); !reader.is_finished();) {
    Buffer& payload = payloads.emplace_back();
    ResolvedOutcome outcome = read_outcome(requests, reader, methods, payload);
    response_bytes += outcome.payload.size() + kOutcomeOverheadBytes;
    if (response_bytes > max_message_bytes) {
      if (!response.outcomes.empty()) break;
      if (outcome.status == Status::kOk) {
        response.has_withheld_response = outcome.payload.size() <= max_message_bytes;
        payload = Buffer::copy_from(as_bytes(
            fmt::format("the response has {} bytes, and with its resolution exceeds max_message_bytes of {}",
                        outcome.payload.size(), max_message_bytes)));
        outcome = {Status::kResponseTooLarge, Execution::kExecuted, 0, payload.get_view()};
      }
      const std::size_t max_text_bytes =
          max_message_bytes - std::min(max_message_bytes, kOutcomeOverheadBytes);
      outcome.payload = outcome.payload.first(std::min(outcome.payload.size(), max_text_bytes));
    }
    response.outcomes.push_back(outcome);
  }
  resolved_count.add_atomically(static_cast<std::int64_t>(response.outcomes.size()));
  return encode_client_message(response);
}

void send_first_response(ServerCall& call, ByteView body, ByteView findings, const MethodRegistry& methods) {
  FieldReader requests(body.subspan(sizeof(SecretDigest)));
  FieldReader reader(findings);
  Buffer payload;
  const ResolvedOutcome outcome = read_outcome(requests, reader, methods, payload);
  if (outcome.status == Status::kOk) return call.respond(payload);
  call.refuse(fmt::format("the call has no response, but the status {}", to_string(outcome.status)));
}

}  // namespace crpc::replication::detail
