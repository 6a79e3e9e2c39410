#include "core/server/held_call_queue.h"

namespace crpc::detail {

HeldCallQueue::HeldCallQueue(CoreContext& context, ServerMemory& memory, ConnectionTable& connections,
                             ReplyWriter& replies, AdmissionController& admission, MethodSet& methods,
                             InlineCall& call, std::function<void()> wake_socket)
    : HeldCalls(std::move(wake_socket)),
      context_(context),
      memory_(memory),
      connections_(connections),
      replies_(replies),
      admission_(admission),
      methods_(methods),
      call_(call) {
  call_.held_calls = this;
}

void HeldCallQueue::shut_down() {
  for (ServerConnection& connection : connections_.get_confirmed_connections()) {
    if (connection.held_calls) connection.held_calls->holder = nullptr;
  }
}

HeldCallState& HeldCallQueue::get_state() const {
  ServerConnection& connection = *replies_.get_connection();
  if (!connection.held_calls) [[unlikely]]
    connection.held_calls = std::make_unique<HeldCallState>(connection.id);
  return *connection.held_calls;
}

// The watermark passes a call once the side table has it. Continuing from the previous result visits each
// entry of another method once, however long its handler runs.
std::uint64_t HeldCallQueue::get_acknowledged_sequence() {
  ServerConnection& connection = *replies_.get_connection();
  std::uint64_t& sequence = get_state().acknowledged_sequence;
  const std::uint64_t end = std::min(connection.window.get_watermark(), call_.get_sequence());
  if (sequence < end) sequence = connection.side_table.find_first_holdable({sequence, end});
  return sequence;
}

inline HeldCallId HeldCallQueue::hold_inline_call() {
  ServerConnection& connection = *replies_.get_connection();
  const TimePoint now = admission_.get_time();
  const AckQueue::Serial ack_serial = get_state().acks.add_call(now);
  const CallLifetime lifetime = call_.get_lifetime();
  Call& call = calls_.append_element();
  call.connection_id = connection.id;
  call.sequence = call_.get_sequence();
  call.hold_time = now;
  call.arrival_time = lifetime.arrival_time;
  call.deadline = lifetime.deadline;
  call.method = call_.method;
  call.ack_serial = ack_serial;
  call.is_response_discardable = lifetime.is_response_discardable;
  call.is_held = true;
  connection.side_table.add_held_call();
  memory_.charge_bytes(SideTable::kCallReserveBytes);
  call_.mark_held();
  return first_id_ + calls_.size() - 1;
}

HeldCallId HeldCallQueue::hold_call(ServerCall& call) {
  CRPC_ASSERT(&get_socket(call) == this && get_holder() != nullptr);
  has_new_calls_ = true;
  get_state().holder = get_holder();
  if (get_context(call) == &call_ && call_.can_hold()) [[likely]] {
    const HeldCallId id = hold_inline_call();
    release_context(call);
    return id;
  }
  const HeldCallId id = first_id_ + calls_.size();
  calls_.push_back({});
  remove_finished_calls();
  deferred_calls_.emplace(id, Deferred{replies_.get_connection()->id, std::move(call)});
  call_.get_entry()->was_held = true;
  return id;
}

void HeldCallQueue::withhold_response(ResponseGroupId group_id, ByteView response) {
  WithheldResponses& responses = context_.thread->response_groups.find_or_add_responses(group_id, *this);
  responses.bytes.insert(responses.bytes.end(), response.begin(), response.end());
  responses.calls.emplace_back() = {hold_inline_call(), response.size()};
}

void HeldCallQueue::queue_responses(WithheldResponses responses) {
  {
    const std::scoped_lock lock(response_mutex_);
    queued_responses_.push_back(std::move(responses));
    has_queued_responses_.store(true);
  }
  get_signal()->raise_signal();
}

inline void HeldCallQueue::remove_finished_calls() {
  for (; !calls_.empty() && !calls_.front().is_held; calls_.pop_front()) ++first_id_;
}

inline RegisteredMethod& HeldCallQueue::release_call(Call& call) {
  call.is_held = false;
  remove_finished_calls();
  memory_.refund_bytes(SideTable::kCallReserveBytes);
  admission_.get_deferred_calls().refund_amount(1);
  if (resumed_target_ == nullptr || resumed_method_ != call.method) {
    resumed_method_ = call.method;
    resumed_target_ = &methods_.get_entry(call.method);
    call_.set_target(*resumed_target_);
  }
  --resumed_target_->deferred_call_count;
  return *resumed_target_;
}

bool HeldCallQueue::select_connection(std::uint64_t connection_id) {
  ServerConnection* const connection = connections_.find_connection(connection_id);
  if (connection == nullptr) return false;
  if (replies_.get_connection() != connection) replies_.begin_reply(*connection);
  call_.set_connection(*connection);
  resumed_connection_ = connection;
  return true;
}

[[gnu::always_inline]] inline void HeldCallQueue::resume_call(Call& call, const Handler& handler) {
  RegisteredMethod& target = release_call(call);
  const bool is_selected = resumed_connection_ != nullptr && resumed_connection_->id == call.connection_id;
  if (!is_selected && !select_connection(call.connection_id)) return;
  ServerConnection& connection = *resumed_connection_;
  connection.side_table.remove_held_call();
  const AckQueue::Serial ack_serial = call.ack_serial;
  const std::uint64_t sequence = call.sequence;
  const TimePoint arrival_time = call.arrival_time;
  call_.set_held_call(call.method, {arrival_time, call.deadline, call.is_response_discardable});
  if (call_.run_handler(handler, sequence, {})) [[likely]] {
    target.statistics->count_calls(Status::kOk);
    target.record_deferred_success({connection.id, arrival_time, call_.deadline}, answer_time_);
  } else if (SideEntry* entry = connection.side_table.find_entry(sequence)) {
    entry->was_held = true;
  }
  connection.held_calls->acks.remove_call(ack_serial);
}

void HeldCallQueue::answer_call(HeldCallId id, const Handler& respond) {
  if (Call* call = find_call(id)) [[likely]]
    return resume_call(*call, respond);
  const auto node = deferred_calls_.extract(id);
  CRPC_ASSERT(node);
  // It is empty if the connection had ended when the call became late.
  if (ServerCall& call = node.mapped().call) context_.run_callback([&] { respond.forward_call(call); });
}

void HeldCallQueue::abort_call(HeldCallId id) {
  Call* const call = find_call(id);
  if (call != nullptr) release_call(*call);
  const std::uint64_t connection_id =
      call != nullptr ? call->connection_id : deferred_calls_.at(id).connection_id;
  resumed_connection_ = nullptr;
  if (ServerConnection* connection = connections_.find_connection(connection_id)) {
    replies_.send_close(*connection);
    connections_.remove_connection(*connection);
  }
  // Without its connection, a dropped call sends nothing.
  deferred_calls_.erase(id);
}

void HeldCallQueue::send_answers() {
  answer_time_ = context_.clock->get_time();
  if (get_holder() != nullptr) get_holder()->send_answers();
  if (!has_queued_responses_.load()) return;
  std::vector<WithheldResponses> groups;
  {
    const std::scoped_lock lock(response_mutex_);
    groups.swap(queued_responses_);
    has_queued_responses_.store(false);
  }
  ByteView response;
  const Handler respond = [&response](ServerCall call) { call.respond(response); };
  for (const WithheldResponses& group : groups) {
    const std::byte* cursor = group.bytes.data();
    for (const auto& [id, response_bytes] : group.calls) {
      response = {std::exchange(cursor, cursor + response_bytes), response_bytes};
      answer_call(id, respond);
    }
  }
}

void HeldCallQueue::defer_late_calls(TimePoint receive_horizon) {
  const auto has_late_call = [&] {
    return !calls_.empty() && calls_.front().hold_time + kMaxHoldDuration <= receive_horizon;
  };
  if (!has_late_call()) return;
  Deferred* deferred = nullptr;
  const Handler defer_call = [&deferred](ServerCall call) { deferred->call = std::move(call); };
  while (has_late_call()) {
    deferred = &deferred_calls_.emplace(first_id_, Deferred{calls_.front().connection_id, {}}).first->second;
    resume_call(calls_.front(), defer_call);
  }
}

}  // namespace crpc::detail
