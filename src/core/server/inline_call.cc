#include "core/server/inline_call.h"

#include <fmt/format.h>

#include "core/server/held_call_queue.h"

namespace crpc::detail {

void InlineCall::send_reply(const Reply& reply) {
  CRPC_ASSERT(progress_ == Progress::kRunning);
  if (reply.status == Status::kOk && reply.payload.size() < window_response_limit_) [[likely]] {
    progress_ = Progress::kRespondedInWindow;
    replies_.write_new_answer(sequence_, AnswerKind::kResponse, reply.payload);
  } else {
    progress_ = Progress::kAnswered;
    if (reply.status == Status::kPermissionDenied)
      context_.security.report_call(SecurityEventKind::kCallDenied, *this, method, reply.payload);
    status_ = outcomes_.record_reply(method, sequence_, entry_, reply, start_time_, get_lifetime());
    target_->statistics->count_calls(status_);
  }
}

CallContext* InlineCall::defer_call() {
  CRPC_ASSERT(progress_ == Progress::kRunning);
  ServerConnection& connection = *replies_.get_connection();
  const bool is_new_call = entry_ == nullptr;
  if (is_new_call) entry_ = &connection.side_table.create_entry(sequence_, memory_);
  DeferredCall& call = mailbox_->create_call(context_.pool, *this);
  call.connection_id = connection.id;
  call.sequence = sequence_;
  call.entry = entry_;
  call.start_time = start_time_;
  call.run_time = run_time;
  call.lifetime = get_lifetime();
  call.memory = {&mailbox_->get_account(),
                 {connection.client_id, method, call.request_storage != nullptr ? call.request.size() : 0},
                 target_->reserved_response_bytes};
  mailbox_->set_latest_memory(call.memory);
  connection.side_table.store_running_call(*entry_, call, memory_);
  // The call can outlive its connection, so the side table does not account for it.
  memory_.charge_bytes(call.get_overhead_bytes());
  memory_.charge_message(call.memory.request);
  count_deferral();
  progress_ = Progress::kDeferred;
  replies_.write_deferral(*entry_, is_new_call);
  return &call;
}

void InlineCall::record_sample(RegisteredMethod& target, TimePoint sample_time) {
  const Duration duration = get_time() - sample_time;
  target.record_inline_time(duration);
  target.next_sample_time = sample_time + RegisteredMethod::kMinSampleInterval;
  if (progress_ == Progress::kDeferred) {
    entry_->running_call->sample_time = sample_time;
  } else {
    target.statistics->handler_time.record_duration(duration);
  }
}

bool InlineCall::withhold_response(ResponseGroupId group_id, ByteView response) {
  CRPC_ASSERT(progress_ == Progress::kRunning);
  if (response.size() >= window_response_limit_) return false;
  static_cast<HeldCallQueue*>(held_calls)->withhold_response(group_id, response);
  return true;
}

void InlineCall::handle_exception() {
  const std::string message = "handler threw: " + describe_current_exception();
  if (response_space.used_bytes != ResponseSpace::kUnused) {
    replies_.commit_response(response_space.used_bytes);
    progress_ = Progress::kRespondedInWindow;
  }
  if (progress_ == Progress::kDeferred) {
    entry_->running_call->exception_message = message;
  } else if (progress_ == Progress::kRunning) {
    send_reply(make_missing_reply(message));
  } else {
    context_.options.log(LogLevel::kError, fmt::format("method {}, after its reply: {}", method, message));
  }
}

}  // namespace crpc::detail
