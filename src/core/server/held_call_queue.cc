#include "core/server/held_call_queue.h"

#include <bit>

#include "api/stage_divider.h"

namespace crpc::detail {
namespace {

/// A client is asked for its watermark while its latest reply has an age between these. That allows for
/// losses, and ends soon for a client that has gone.
constexpr Duration kMinWatermarkRequestAge = std::chrono::milliseconds(100);
constexpr Duration kMaxWatermarkRequestAge = std::chrono::milliseconds(500);
/// An extended hold ends this soon after another call's ack has begun to wait for it.
constexpr Duration kHoldCheckInterval = std::chrono::milliseconds(2);

}  // namespace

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

// Each DeferredCall has its own copy of the peer's address. A context that wraps one points to that too.
void HeldCallQueue::restore_call(ServerCall& call) {
  CallContext& context = *get_context(call);
  if (context.peer == call_.peer) [[likely]]
    return;
  const SideEntry* const entry = call_.get_entry();
  if (entry == nullptr || entry->running_call == nullptr || context.peer != entry->running_call->peer)
    return call.send_reply(make_abort_reply("an interceptor put this call in the place of another"));
  context.held_calls = this;
}

std::uint64_t HeldCallQueue::get_acknowledged_sequence() {
  return replies_.get_connection()->advance_acknowledged_sequence(get_state(), call_.get_sequence());
}

std::uint64_t HeldCallQueue::find_acknowledged_sequence(std::uint64_t connection_id) {
  ServerConnection* const connection = connections_.find_connection(connection_id);
  if (connection == nullptr || !connection->held_calls) return 0;
  return connection->advance_acknowledged_sequence(*connection->held_calls, UINT64_MAX);
}

void HeldCallQueue::request_watermark(std::uint64_t connection_id) {
  ServerConnection* const connection = connections_.find_connection(connection_id);
  if (connection == nullptr) return;
  const Duration age = answer_time_ - connection->last_reply_time;
  if (age < kMinWatermarkRequestAge || age > kMaxWatermarkRequestAge || connection->window.is_empty()) return;
  resumed_connection_ = nullptr;
  replies_.request_packet(*connection);
}

void HeldCallQueue::mark_resolvable(std::uint64_t connection_id) {
  if (ServerConnection* const connection = connections_.find_connection(connection_id))
    connection->use = ConnectionUse::kResolvable;
}

void HeldCallQueue::retire_connection(std::uint64_t connection_id) {
  if (ServerConnection* const connection = connections_.find_connection(connection_id))
    connection->is_retired = true;
}

[[gnu::always_inline]] inline HeldCallId HeldCallQueue::hold_inline_call() {
  ServerConnection& connection = *replies_.get_connection();
  const TimePoint now = admission_.get_time();
  const AckQueue::Serial ack_serial = get_state().acks.add_call(now);
  const CallLifetime lifetime = call_.get_lifetime();
  const HeldCallId id = next_id_++;
  const auto continues_run = [&](const Run& run) {
    return id - run.first_id < Run::kMaxCallCount && run.connection_id == connection.id &&
           call_.get_sequence() - run.first_sequence == id - run.first_id && run.method == call_.method &&
           run.ack_serial == ack_serial && run.lifetime.arrival_time == lifetime.arrival_time &&
           run.lifetime.deadline == lifetime.deadline &&
           run.lifetime.is_response_discardable == lifetime.is_response_discardable && run.held_mask != 0;
  };
  if (runs_.empty() || !continues_run(runs_.back())) {
    // A copy of a temporary would stall store forwarding.
    Run& run = runs_.append_element();
    run.connection_id = connection.id;
    run.first_id = id;
    run.first_sequence = call_.get_sequence();
    run.held_mask = 0;
    run.hold_time = now;
    run.lifetime.arrival_time = lifetime.arrival_time;
    run.lifetime.deadline = lifetime.deadline;
    run.lifetime.is_response_discardable = lifetime.is_response_discardable;
    run.method = call_.method;
    run.ack_serial = ack_serial;
    run.success_count = 0;
  }
  runs_.back().held_mask |= std::uint64_t{1} << (id - runs_.back().first_id);
  connection.side_table.add_held_call();
  memory_.charge_bytes(SideTable::kCallReserveBytes);
  call_.mark_held();
  return id;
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
  const HeldCallId id = next_id_++;
  deferred_calls_.emplace(id, Deferred{replies_.get_connection()->id, std::move(call)});
  call_.get_entry()->was_held = true;
  return id;
}

void HeldCallQueue::withhold_response(ResponseGroupId group_id, ByteView response) {
  WithheldResponses& responses = context_.thread->response_groups.find_or_add_responses(group_id, *this);
  if (responses.calls.empty()) [[unlikely]] {
    responses.calls.reserve(std::exchange(group_call_count_, 0));
    responses.bytes.reserve(std::exchange(group_bytes_, 0));
  }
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

inline std::optional<std::size_t> HeldCallQueue::find_run(HeldCallId id) const {
  if (runs_.empty() || id < runs_.front().first_id) return std::nullopt;
  std::size_t index = 0;
  if (runs_.size() > 1 && runs_[1].first_id <= id) [[unlikely]] {
    const auto is_not_after = [&](std::size_t candidate) { return runs_[candidate].first_id <= id; };
    std::size_t end = runs_.size();
    while (end - index > 1) (is_not_after((index + end) / 2) ? index : end) = (index + end) / 2;
  }
  const std::uint64_t offset = id - runs_[index].first_id;
  if (offset >= Run::kMaxCallCount || ((runs_[index].held_mask >> offset) & 1) == 0) return std::nullopt;
  return index;
}

inline void HeldCallQueue::release_calls(Run& run, HeldCallId first_id, std::uint32_t call_count) {
  run.held_mask &= ~(UINT64_MAX >> (Run::kMaxCallCount - call_count) << (first_id - run.first_id));
  memory_.refund_bytes(call_count * SideTable::kCallReserveBytes);
  admission_.get_deferred_calls().refund_amount(call_count);
  if (resumed_target_ == nullptr || resumed_method_ != run.method) {
    resumed_method_ = run.method;
    resumed_target_ = &methods_.get_entry(run.method);
    call_.set_target(*resumed_target_);
  }
  resumed_target_->deferred_call_count -= call_count;
}

inline void HeldCallQueue::check_latency(const Run& run, Status status, std::uint32_t call_count) {
  SlowCallLog& slow_calls = context_.thread->statistics.slow_calls;
  // Without its connection, `call_` has another peer or none.
  if (!slow_calls.is_slow(answer_time_ - run.lifetime.arrival_time) || resumed_connection_ == nullptr ||
      resumed_connection_->id != run.connection_id) [[likely]]
    return;
  record_slow_incoming_calls(slow_calls, call_, run.method, status,
                             {run.lifetime.arrival_time, run.hold_time, get_stage_times(), answer_time_},
                             call_count);
}

void HeldCallQueue::finish_run(const Run& run) {
  if (run.success_count > 0) {
    check_latency(run, Status::kOk, run.success_count);
    resumed_target_->record_deferred_success(
        {run.connection_id, run.lifetime.arrival_time, run.lifetime.deadline, run.success_count},
        answer_time_);
  }
  while (!runs_.empty() && runs_.front().held_mask == 0) runs_.pop_front();
}

inline bool HeldCallQueue::select_connection(std::uint64_t connection_id) {
  if (resumed_connection_ != nullptr && resumed_connection_->id == connection_id) [[likely]]
    return true;
  ServerConnection* const connection = connections_.find_connection(connection_id);
  if (connection == nullptr) return false;
  if (replies_.get_connection() != connection) replies_.begin_reply(*connection);
  call_.set_connection(*connection);
  resumed_connection_ = connection;
  return true;
}

// A handler may hold another call, which moves the runs.
[[gnu::always_inline]] inline void HeldCallQueue::resume_call(std::size_t run_index, HeldCallId id,
                                                              const Handler& handler) {
  Run& run = runs_[run_index];
  release_calls(run, id, 1);
  if (select_connection(run.connection_id)) [[likely]] {
    ServerConnection& connection = *resumed_connection_;
    connection.side_table.remove_held_call();
    const AckQueue::Serial ack_serial = run.ack_serial;
    const std::uint64_t sequence = run.first_sequence + (id - run.first_id);
    call_.set_held_call(run.method, run.lifetime);
    call_.run_time = run.hold_time;
    if (call_.run_handler(handler, sequence, {})) [[likely]] {
      resumed_target_->statistics->count_calls(Status::kOk);
      ++runs_[run_index].success_count;
    } else {
      if (SideEntry* entry = connection.side_table.find_entry(sequence)) entry->was_held = true;
      if (const auto status = call_.get_other_status()) check_latency(runs_[run_index], *status, 1);
    }
    connection.held_calls->acks.remove_call(ack_serial);
  }
  if (runs_[run_index].held_mask == 0) finish_run(runs_[run_index]);
}

std::size_t HeldCallQueue::write_responses(std::span<const WithheldResponses::Call> calls,
                                           const std::byte*& bytes) {
  const HeldCallId first_id = calls.front().id;
  const std::optional<std::size_t> run_index = find_run(first_id);
  if (!run_index || !select_connection(runs_[*run_index].connection_id)) return 0;
  Run& run = runs_[*run_index];
  ServerConnection& connection = *resumed_connection_;
  const std::uint64_t offset = first_id - run.first_id;
  const auto held_count = static_cast<std::size_t>(std::countr_one(run.held_mask >> offset));
  // The datagram size may have shrunk since the responses were stored.
  const std::size_t max_response_bytes = connection.channel.get_small_message_limit();
  std::uint32_t count = 0;
  for (const auto& [id, response_bytes] : calls.first(std::min(calls.size(), held_count))) {
    if (id != first_id + count || response_bytes > max_response_bytes) break;
    replies_.write_new_answer(run.first_sequence + offset + count++, AnswerKind::kResponse,
                              {std::exchange(bytes, bytes + response_bytes), response_bytes});
  }
  if (count == 0) return 0;
  for (std::uint32_t index = 0; index < count; ++index) {
    connection.side_table.remove_held_call();
    connection.held_calls->acks.remove_call(run.ack_serial);
  }
  release_calls(run, first_id, count);
  resumed_target_->statistics->count_calls(Status::kOk, count);
  run.success_count += count;
  if (run.held_mask == 0) finish_run(run);
  return count;
}

void HeldCallQueue::answer_call(HeldCallId id, const Handler& respond) {
  if (const std::optional<std::size_t> run_index = find_run(id)) [[likely]]
    return resume_call(*run_index, id, respond);
  const auto node = deferred_calls_.extract(id);
  CRPC_ASSERT(node);
  // It is empty if the connection had ended when the call became late.
  ServerCall& call = node.mapped().call;
  if (!call) return;
  record_stage_times(call, get_stage_times());
  context_.run_callback([&] { respond.forward_call(call); });
}

void HeldCallQueue::abort_call(HeldCallId id) {
  const std::optional<std::size_t> run_index = find_run(id);
  const std::uint64_t connection_id =
      run_index ? runs_[*run_index].connection_id : deferred_calls_.at(id).connection_id;
  if (run_index) {
    Run& run = runs_[*run_index];
    release_calls(run, id, 1);
    if (run.held_mask == 0) finish_run(run);
  }
  resumed_connection_ = nullptr;
  if (ServerConnection* connection = connections_.find_connection(connection_id)) {
    // A client whose calls are all acknowledged probes rarely, so it would notice a lost CLOSE late.
    for (int count = 0; count < 2; ++count) replies_.send_close(*connection);
    connections_.remove_connection(*connection);
  }
  // Without its connection, a dropped call sends nothing.
  if (const auto node = deferred_calls_.extract(id); node && node.mapped().call)
    record_stage_times(node.mapped().call, get_stage_times());
}

void HeldCallQueue::send_answers() {
  answer_time_ = context_.clock->get_time();
  clear_wake_time();
  if (get_holder() != nullptr) get_holder()->send_answers();
  set_stage_times({});
  if (!has_queued_responses_.load()) return;
  std::vector<WithheldResponses> groups;
  {
    const std::scoped_lock lock(response_mutex_);
    groups.swap(queued_responses_);
    has_queued_responses_.store(false);
  }
  for (const WithheldResponses& group : groups) {
    group_call_count_ = group.calls.size();
    group_bytes_ = group.bytes.size();
    const std::byte* bytes = group.bytes.data();
    for (std::span calls = group.calls; !calls.empty();) {
      const std::size_t count = write_responses(calls, bytes);
      if (count == 0) {
        const ByteView response(bytes, calls.front().response_bytes);
        bytes += response.size();
        answer_call(calls.front().id, [response](ServerCall call) { call.respond(response); });
      }
      calls = calls.subspan(std::max<std::size_t>(count, 1));
    }
  }
}

bool HeldCallQueue::can_extend_hold(const Run& run) const {
  const ServerConnection* const connection = connections_.find_connection(run.connection_id);
  return connection != nullptr && connection->held_calls->holder != nullptr &&
         connection->backlogged_rate == 0 && !connection->held_calls->acks.delays_other_calls();
}

void HeldCallQueue::defer_late_calls(TimePoint receive_horizon) {
  if (receive_horizon < get_late_time()) return;
  Deferred* deferred = nullptr;
  const Handler defer_call = [&deferred](ServerCall call) { deferred->call = std::move(call); };
  check_time_ = {};
  // The runs before `index` stay, so a deferral removes runs only while it is zero.
  for (std::size_t index = 0; index < runs_.size();) {
    const Run& run = runs_[index];
    const Duration age = receive_horizon - run.hold_time;
    if (age < (has_backlog() ? kMaxBacklogHoldDuration : kMaxHoldDuration)) return;
    if (run.held_mask == 0 || (age < kMaxBacklogHoldDuration && can_extend_hold(run))) {
      check_time_ = receive_horizon + kHoldCheckInterval;
      ++index;
      continue;
    }
    const HeldCallId id = run.first_id + static_cast<HeldCallId>(std::countr_zero(run.held_mask));
    deferred = &deferred_calls_.emplace(id, Deferred{run.connection_id, {}}).first->second;
    answer_call(id, defer_call);
  }
}

}  // namespace crpc::detail
