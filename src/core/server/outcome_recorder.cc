#include "core/server/outcome_recorder.h"

#include <fmt/format.h>

#include "wire/error_message.h"
#include "wire/failure.h"

namespace crpc::detail {

Reply make_missing_reply(std::string_view exception_message) {
  return make_abort_reply(exception_message.empty() ? kDroppedCallMessage : exception_message);
}

Status OutcomeRecorder::record_reply(MethodId method, std::uint64_t sequence, SideEntry* entry,
                                     const Reply& reply, TimePoint start_time, const CallLifetime& lifetime) {
  if (entry != nullptr && start_time != TimePoint{})
    entry->handler_ticks = encode_ticks<4>(std::max(kTick, context_.clock->get_time() - start_time));
  if (reply.status != Status::kOk) {
    record_failure(sequence, entry, reply);
  } else if (reply.payload.size() > replies_.get_connection()->channel.get_small_message_limit()) {
    return record_large_response(method, sequence, entry, reply, lifetime);
  } else {
    record_answer(sequence, entry, AnswerKind::kResponse, reply.payload);
  }
  return reply.status;
}

void OutcomeRecorder::record_answer(std::uint64_t sequence, SideEntry* entry, AnswerKind kind,
                                    ByteView payload) {
  if (entry == nullptr) return replies_.write_new_answer(sequence, kind, payload);
  replies_.get_connection()->side_table.store_answer(*entry, kind, payload, memory_);
  replies_.write_late_answer(*entry);
}

void OutcomeRecorder::record_failure(std::uint64_t sequence, SideEntry* entry, const Reply& reply) {
  Statistics& statistics = context_.statistics;
  if (reply.execution == Execution::kNotExecuted) {
    ++statistics.calls_refused;
  } else if (reply.status != Status::kHandlerError) {
    ++statistics.handlers_failed;
  }
  const std::size_t size = cut_error_message(reply.payload).size();
  std::array<std::byte, sizeof(FailureHeader) + kMaxErrorMessageBytes> payload;
  new (payload.data()) FailureHeader{reply.is_retry_exhausted ? kRetryExhaustedStatus : reply.status,
                                     reply.execution, reply.error_code};
  copy_bytes(&payload[sizeof(FailureHeader)], reply.payload.first(size));
  record_answer(sequence, entry, AnswerKind::kFailure, {payload.data(), sizeof(FailureHeader) + size});
}

void OutcomeRecorder::discard_expired_response(SideEntry& entry) {
  const std::string message =
      fmt::format("the server discarded a response of {} bytes that the client had not read by its deadline",
                  entry.response.size());
  replies_.get_connection()->side_table.clear_entry(entry, memory_);
  record_failure(entry.sequence, &entry, {Status::kTimeout, Execution::kExecuted, as_bytes(message)});
}

Status OutcomeRecorder::record_large_response(MethodId method, std::uint64_t sequence, SideEntry* entry,
                                              const Reply& reply, const CallLifetime& lifetime) {
  ServerConnection& connection = *replies_.get_connection();
  const std::size_t response_bytes = reply.payload.size();
  // Not kServerOverloaded, which invites the caller to repeat a call that has run.
  const auto discard_response = [&](std::string_view cause) {
    const std::string message =
        fmt::format("the server discarded a response of {} bytes: {}", response_bytes, cause);
    record_failure(sequence, entry, {Status::kResponseTooLarge, Execution::kExecuted, as_bytes(message)});
    return Status::kResponseTooLarge;
  };
  if (response_bytes > connection.channel.max_message_bytes)
    return discard_response(
        fmt::format("the connection's max_message_bytes is {}", connection.channel.max_message_bytes));
  replies_.end_run();
  if (entry == nullptr) entry = &connection.side_table.create_entry(sequence, memory_);
  Buffer response;
  try {
    response = reply.storage != nullptr ? *reply.storage : Buffer::copy_from(reply.payload);
  } catch (const std::bad_alloc&) {
    return discard_response("it could not allocate memory for a copy");
  }
  CRPC_ASSERT(!entry->is_finished());
  connection.side_table.clear_entry(*entry, memory_, {connection.client_id, method, response_bytes, true});
  entry->response = std::move(response);
  admission_.track_transfer(connection, *entry, lifetime);
  replies_.write_side_entry(*entry);
  return Status::kOk;
}

}  // namespace crpc::detail
