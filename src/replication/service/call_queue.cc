#include "replication/service/call_queue.h"

#include <fmt/format.h>

#include "replication/service/claim_check.h"
#include "replication/service/resolution.h"
#include "util/exception_text.h"

namespace crpc::replication::detail {
namespace {

/// A batch of this size takes no further call, and a free batch keeps no more storage.
constexpr std::size_t kFullBatchBytes = std::size_t{32} << 10;
/// A queued command cannot be refused any more, so a call needs this many times the backlog.
constexpr int kBacklogFactor = 4;
/// An operation starts only while its call has this part of the time that it had on arrival, so that the
/// refusal arrives before the deadline.
constexpr int kRefusalMarginDivisor = 8;
/// After batches with this many bytes of results, the thread receives and sends before it answers more.
constexpr std::size_t kMaxAnsweredBytes = std::size_t{1} << 20;
constexpr std::size_t kMaxFreeBatches = 64;
constexpr std::size_t kExpectedResultBytes = 16;
constexpr std::size_t kMaxPrefetchedBufferBytes = 1024;
/// The rest of the ring is for the reserved methods, which overload must not shed.
constexpr std::uint64_t kMaxOperationBatches = BatchRing::kCapacity / 2;

constexpr std::size_t count_header_bytes(bool has_method) {
  return sizeof(OperationHeader) + (has_method ? sizeof(std::uint64_t) : 0);
}

void write_operation_header(std::byte* input, std::size_t input_bytes, std::uint64_t sequence_offset,
                            const ReplicatedMethod* new_method) {
  const bool has_method = new_method != nullptr;
  store_value(input - count_header_bytes(has_method),
              OperationHeader{static_cast<std::uint32_t>(input_bytes),
                              static_cast<std::uint16_t>(sequence_offset), has_method});
  if (has_method) store_value(input - sizeof(std::uint64_t), std::uint64_t{new_method->id});
}

TimePoint compute_refusal_time(const ServerCall& call, TimePoint now) {
  return call.get_deadline() - (call.get_deadline() - now) / kRefusalMarginDivisor;
}

// A second handle would let a late command of the first one pass that one's fence.
void refuse_second_open(ServerCall& call) {
  call.refuse("the connection was opened before", Status::kUnavailable, kNotServingErrorCode);
}

template <class Message>
std::optional<Message> decode_or_refuse(ServerCall& call) {
  std::optional<Message> message = decode_client_message<Message>(call.request());
  if (!message) call.refuse("the request of a reserved method does not parse", Status::kInvalidMessage);
  return message;
}

}  // namespace

CallQueue::CallQueue(crpc::detail::HeldCalls& socket, const CallQueueContext& context)
    : socket_(socket),
      context_(context),
      max_input_bytes_(compute_max_input_bytes(context.max_message_bytes)),
      ring_(socket.get_signal()) {
  context.serving.add_socket(socket.get_signal());
}

inline bool CallQueue::admit_call(ServerCall& call, std::uint64_t max_batches) {
  if (context_.serving.get_period() == kNotServing) [[unlikely]] {
    context_.serving.refuse_call(call);
    return false;
  }
  if (ring_.count_outstanding_batches() < max_batches) [[likely]]
    return true;
  call.refuse(fmt::format("{} batches of calls of one socket wait for the log thread, which is the limit",
                          max_batches),
              Status::kServerOverloaded);
  return false;
}

bool CallQueue::check_cluster(ServerCall& call, std::uint64_t expected_id) const {
  const std::uint64_t cluster_id = context_.serving.get_history().cluster_id;
  if (cluster_id == 0) {
    context_.serving.refuse_call(call);
  } else if (expected_id != 0 && expected_id != cluster_id) {
    call.refuse(
        fmt::format("the shard's address has a replica of cluster {:016x}, but the session belongs to "
                    "cluster {:016x}",
                    cluster_id, expected_id),
        Status::kWrongService);
  }
  return static_cast<bool>(call);
}

inline const CallQueue::Binding& CallQueue::find_binding(std::uint64_t connection_id) {
  if (cached_connection_id_ != connection_id) {
    // This is the first call of a received batch, so finish_batch follows.
    ring_.prefetch_submission();
    crpc::detail::prefetch_for_read(&context_.gather_signal, sizeof(context_.gather_signal));
    const auto position = bindings_.find(connection_id);
    if (position != bindings_.end()) context_.serving.count_active_connection(position->second.counted_round);
    cached_binding_ = position != bindings_.end() ? position->second : Binding();
    cached_connection_id_ = connection_id;
  }
  return cached_binding_;
}

inline CallQueue::SocketBatch& CallQueue::get_open_batch() {
  if (open_batch_) return *open_batch_;
  if (free_batches_.empty()) free_batches_.push_back(std::make_unique<SocketBatch>());
  open_batch_ = std::move(free_batches_.back());
  free_batches_.pop_back();
  return *open_batch_;
}

inline bool CallQueue::run_prepare(ServerCall& call, const ReplicatedMethod& method,
                                   Proposal& proposal) const {
  try {
    method.prepare(call, proposal);
  } catch (...) {
    if (call)
      call.refuse("Prepare threw: " + crpc::detail::describe_current_exception(), Status::kHandlerError);
  }
  if (!call) return false;
  if (proposal.selected_ == nullptr) [[unlikely]] {
    call.refuse("Prepare neither set the proposal nor answered the call", Status::kHandlerError);
    return false;
  }
  if (method.is_unknown_to_peer.load(std::memory_order_relaxed) && proposal.selected_ == &proposal.commands_)
      [[unlikely]] {
    call.refuse(kUnknownToPeerMessage, Status::kUnavailable);
    return false;
  }
  const std::size_t input_bytes = proposal.selected_->bytes->size() - proposal.selected_->input_offset;
  if (input_bytes <= max_input_bytes_) [[likely]]
    return true;
  call.refuse(
      fmt::format("the command or query has {} bytes, but the limit is {}", input_bytes, max_input_bytes_),
      Status::kRequestTooLarge);
  return false;
}

inline bool CallQueue::check_wait(ServerCall& call, Duration wait) const {
  if (wait == Duration::zero() || kBacklogFactor * wait <= call.get_remaining_time()) [[likely]]
    return true;
  call.refuse("the log thread's backlog exceeds a quarter of the call's remaining time",
              Status::kServerOverloaded);
  return false;
}

inline RunHeader CallQueue::make_run_header(ConnectionHandle handle, std::uint64_t sequence) {
  return handle != kNoConnection ? RunHeader{sequence, socket_.get_acknowledged_sequence()} : kRegisteredRun;
}

template <class Prepare, class GetRunHeader>
[[gnu::always_inline]] inline bool CallQueue::write_operation(QueuedCall& call, std::uint64_t sequence,
                                                              ConnectionHandle handle, Prepare prepare,
                                                              GetRunHeader get_run_header) {
  const std::uint64_t connection_id = call.connection_id;
  const ReplicatedMethod& method = *call.method;
  // Prepare writes the input in place, so both kinds of header are planned first.
  SocketBatch& batch = get_open_batch();
  const std::size_t record_bytes = batch.records.size();
  const std::size_t query_bytes = batch.queries.size();
  const bool starts_run = run_.method == nullptr || run_.connection_id != connection_id ||
                          sequence < run_.last_sequence || sequence - run_.first_sequence > UINT16_MAX;
  const bool changes_command_method = starts_run || run_.method != &method;
  const bool changes_query_method = last_query_method_ != &method;
  const std::size_t command_offset = record_bytes +
                                     (starts_run ? sizeof(RecordHeader) + sizeof(RunHeader) : 0) +
                                     count_header_bytes(changes_command_method);
  Proposal proposal({&batch.records, command_offset},
                    {&batch.queries, query_bytes + count_header_bytes(changes_query_method)});
  const Proposal::Destination* const destination = prepare(proposal) ? proposal.selected_ : nullptr;
  if (destination != &proposal.commands_) batch.records.truncate(record_bytes);
  if (destination != &proposal.queries_) batch.queries.truncate(query_bytes);
  if (destination == nullptr) return false;

  std::byte* const input = destination->bytes->data() + destination->input_offset;
  const std::size_t input_bytes = destination->bytes->size() - destination->input_offset;
  const bool is_query = destination == &proposal.queries_;
  if (is_query) {
    write_operation_header(input, input_bytes, 0, changes_query_method ? &method : nullptr);
    last_query_method_ = &method;
    batch.refusal_time = std::min(batch.refusal_time, call.refusal_time);
  } else {
    if (starts_run) {
      run_ = {.connection_id = connection_id, .first_sequence = sequence, .record_offset = record_bytes};
      store_value(batch.records.data() + record_bytes + sizeof(RecordHeader), get_run_header());
    }
    const std::size_t body_bytes = batch.records.size() - run_.record_offset - sizeof(RecordHeader);
    store_value(batch.records.data() + run_.record_offset,
                RecordHeader{RecordKind::kCalls, static_cast<std::uint32_t>(body_bytes), handle});
    write_operation_header(input, input_bytes, sequence - run_.first_sequence,
                           changes_command_method ? &method : nullptr);
    run_.last_sequence = sequence;
    run_.method = &method;
  }
  call.input_offset = static_cast<std::uint32_t>(destination->input_offset);
  call.input_bytes = static_cast<std::uint32_t>(input_bytes);
  call.kind = is_query ? CallKind::kQuery : CallKind::kCommand;
  return true;
}

// The estimates limit the work ahead of a call. The age covers what they miss: operations that have become
// slow, a stall, or a log that accepts no entry.
inline bool CallQueue::is_window_full(TimePoint now, Duration max_unexpected_wait) const {
  if (submitted_batches_.empty() || context_.serving.is_rate_high()) return false;
  const Duration window = context_.serving.get_window();
  const std::int64_t socket_count =
      context_.serving.get_queue_totals().socket_count.load(std::memory_order_relaxed);
  return charged_time_ * std::max<std::int64_t>(socket_count, 1) >= window ||
         get_oldest_age(now) > window + max_unexpected_wait;
}

void CallQueue::submit_operation(ServerCall& call, const ReplicatedMethod& method) {
  if (!admit_call(call, kMaxOperationBatches)) return;
  const crpc::detail::ServerCallId id = socket_.get_call_id();
  const Binding& binding = find_binding(id.connection_id);
  if (binding.handle != kNoConnection && binding.period != context_.serving.get_period()) [[unlikely]] {
    return call.refuse("the replica has stopped serving since the connection was opened",
                       Status::kUnavailable, kNotServingErrorCode);
  }
  if (!has_open_operation_) {
    open_time_ = socket_.get_time();
    const Duration max_wait =
        std::min(kMaxUnexpectedWait, (call.get_deadline() - open_time_) / kRefusalMarginDivisor);
    if ((waiting_calls_.is_active(open_time_) && !context_.serving.is_rate_high()) ||
        is_window_full(open_time_, max_wait)) [[unlikely]]
      return postpone_operation(call, method);
  }
  if (!check_wait(call, context_.serving.get_backlog())) return;
  QueuedCall queued_call{.connection_id = id.connection_id,
                         .method = &method,
                         .refusal_time = compute_refusal_time(call, open_time_)};
  if (write_operation(
          queued_call, id.sequence, binding.handle,
          [&](Proposal& proposal) { return run_prepare(call, method, proposal); },
          [&] { return make_run_header(binding.handle, id.sequence); })) {
    has_open_operation_ = true;
    hold_call(call, queued_call);
  }
}

void CallQueue::postpone_operation(ServerCall& call, const ReplicatedMethod& method) {
  const auto [connection_id, sequence] = socket_.get_call_id();
  const Binding binding = find_binding(connection_id);
  if (!check_wait(call, context_.serving.get_backlog() + waiting_calls_.estimate_wait(connection_id))) return;
  WaitingCall waiting_call{
      .connection_id = connection_id,
      .period = binding.handle != kNoConnection ? binding.period : context_.serving.get_period(),
      .method = &method,
      .refusal_time = compute_refusal_time(call, open_time_),
      .input = {}};
  Proposal proposal({&waiting_call.input, 0}, {&waiting_call.input, 0});
  if (!run_prepare(call, method, proposal)) return;
  waiting_call.is_query = proposal.selected_ == &proposal.queries_;
  waiting_call.run = make_run_header(binding.handle, sequence);
  waiting_call.handle = binding.handle;
  waiting_call.id = socket_.hold_call(call);
  waiting_calls_.add_call(std::move(waiting_call), open_time_);
  socket_.request_wake(is_window_full(open_time_) ? waiting_calls_.get_next_deadline() : TimePoint{});
}

void CallQueue::submit_waiting_calls(TimePoint now) {
  finish_batch();
  while (!waiting_calls_.empty() && !is_window_full(now) &&
         ring_.count_outstanding_batches() < kMaxOperationBatches) {
    const FairQueue::Turn turn = waiting_calls_.get_next_turn();
    const TimePoint end_time =
        now + std::max(context_.serving.get_backlog(), get_oldest_age(now)) + turn.expected_time;
    const SocketBatch& batch = get_open_batch();
    while (batch.calls.size() < turn.max_call_count && batch.count_input_bytes() < kFullBatchBytes) {
      const std::optional<WaitingCall> call = waiting_calls_.take_call(turn.connection_id);
      if (!call) break;
      end_time < call->refusal_time ? write_waiting_call(*call) : refuse_late_call(*call);
    }
    if (!batch.calls.empty()) submit_open_batch(&turn);
  }
}

void CallQueue::write_waiting_call(const WaitingCall& call) {
  if (call.period != context_.serving.get_period()) return refuse_outdated_call(call);
  if (!call.is_query && call.method->is_unknown_to_peer.load(std::memory_order_relaxed)) {
    return socket_.answer_call(call.id, [](ServerCall refused_call) {
      refused_call.refuse(kUnknownToPeerMessage, Status::kUnavailable);
    });
  }
  QueuedCall queued_call{.id = call.id,
                         .connection_id = call.connection_id,
                         .method = call.method,
                         .refusal_time = call.refusal_time};
  const auto copy_input = [&](Proposal& proposal) {
    call.is_query ? proposal.set_query(call.input.get_view()) : proposal.set_command(call.input.get_view());
    return true;
  };
  write_operation(queued_call, call.run.first_sequence, call.handle, copy_input, [&] { return call.run; });
  open_batch_->calls.push_back(queued_call);
}

void CallQueue::refuse_late_call(const WaitingCall& call) {
  socket_.answer_call(call.id, [](ServerCall refused_call) {
    refused_call.refuse("the call has waited for the log thread until too little of its time remained",
                        Status::kServerOverloaded);
  });
}

void CallQueue::refuse_outdated_call(const WaitingCall& call) {
  socket_.answer_call(call.id,
                      [this](ServerCall refused_call) { context_.serving.refuse_call(refused_call); });
}

// A connection that needs less than the waiting ones overtakes them, so their queue must not limit its slots.
Duration CallQueue::get_backlog(std::uint64_t connection_id) const {
  const FairQueueTotals& totals = context_.serving.get_queue_totals();
  const Duration backlog =
      context_.serving.get_backlog() + Duration(totals.expected_time.load(std::memory_order_relaxed));
  const std::int64_t connection_count = totals.connection_count.load(std::memory_order_relaxed);
  if (connection_count == 0 || context_.serving.is_rate_high()) return backlog;
  const Duration own_time = waiting_calls_.find_outstanding_time(connection_id).value_or(charged_time_);
  return std::min(backlog, own_time * (connection_count + 1));
}

void CallQueue::submit_open(ServerCall& call) {
  if (find_binding(socket_.get_call_id().connection_id).handle != kNoConnection)
    return refuse_second_open(call);
  const auto request = decode_or_refuse<OpenRequest>(call);
  if (!request || !check_cluster(call, request->cluster_id.value_or(0))) return;
  submit_record(call, CallKind::kOpen, RecordKind::kOpen, kNoConnection,
                encode_record_body(request->secret, request->claims).get_view(),
                request->max_response_bytes.value_or(0));
}

void CallQueue::submit_resolve_request(ServerCall& call, CallKind kind) {
  const auto request = decode_or_refuse<ResolveRequest>(call);
  if (!request || !check_cluster(call, request->cluster_id.value_or(0))) return;
  const ByteBuffer body = encode_resolution_record(*request);
  submit_record(call, kind, RecordKind::kResolve, request->connection.handle, body.get_view(),
                request->max_response_bytes);
}

void CallQueue::submit_release(ServerCall& call) {
  const auto request = decode_or_refuse<ReleaseRequest>(call);
  if (!request || !check_cluster(call, request->cluster_id.value_or(0))) return;
  submit_record(call, CallKind::kRelease, RecordKind::kRelease, request->connection.handle,
                encode_record_body(request->connection.secret, request->claims).get_view());
}

ByteBuffer CallQueue::encode_record_body(const ConnectionSecret& secret,
                                         const TailField<std::vector<CommitClaim>>& claims) const {
  return encode_connection_record(secret, claims.value_or(std::vector<CommitClaim>()),
                                  context_.serving.get_history().epoch);
}

void CallQueue::submit_record(ServerCall& call, CallKind kind, RecordKind record_kind,
                              ConnectionHandle handle, ByteView body, std::uint32_t max_response_bytes) {
  if (!admit_call(call, BatchRing::kCapacity)) return;
  ByteBuffer& records = get_open_batch().records;
  append_record(records, record_kind, handle, body);
  run_.method = nullptr;
  hold_call(call, {.connection_id = socket_.get_call_id().connection_id,
                   .input_offset = static_cast<std::uint32_t>(records.size() - body.size()),
                   .input_bytes = static_cast<std::uint32_t>(body.size()),
                   .kind = kind,
                   .max_response_bytes = max_response_bytes});
}

bool CallQueue::try_add_record(const Binding& binding, CallKind kind, RecordKind record_kind, ByteView body) {
  if (binding.period != context_.serving.get_period() ||
      ring_.count_outstanding_batches() >= kMaxOperationBatches)
    return false;
  SocketBatch& batch = get_open_batch();
  append_record(batch.records, record_kind, binding.handle, body);
  batch.calls.push_back({.kind = kind});
  run_.method = nullptr;
  if (batch.count_input_bytes() >= kFullBatchBytes) finish_batch();
  return true;
}

bool CallQueue::try_add_acknowledgement(Binding& binding, std::uint64_t sequence) {
  const RunHeader run{sequence, sequence};
  if (sequence <= binding.acknowledged_sequence ||
      !try_add_record(binding, CallKind::kAcknowledge, RecordKind::kCalls, std::as_bytes(std::span(&run, 1))))
    return false;
  binding.acknowledged_sequence = sequence;
  return true;
}

void CallQueue::log_acknowledgements() {
  for (auto& [connection_id, binding] : bindings_) {
    try_add_acknowledgement(binding, socket_.find_acknowledged_sequence(connection_id));
    socket_.request_watermark(connection_id);
  }
  finish_batch();
}

// The batch already has the operation, so an exception would pair the later calls with the wrong results.
inline void CallQueue::hold_call(ServerCall& call, QueuedCall queued_call) noexcept {
  queued_call.id = socket_.hold_call(call);
  open_batch_->calls.push_back(queued_call);
  if (open_batch_->count_input_bytes() >= kFullBatchBytes ||
      open_batch_->calls.size() >= context_.serving.get_full_batch_call_count()) [[unlikely]]
    finish_batch();
}

void CallQueue::SocketBatch::take_calls(SocketBatch& other) {
  for (QueuedCall& call : other.calls)
    call.input_offset +=
        static_cast<std::uint32_t>((call.kind == CallKind::kQuery ? queries : records).size());
  calls.insert(calls.end(), other.calls.begin(), other.calls.end());
  records.append_bytes(other.records.get_view());
  queries.append_bytes(other.queries.get_view());
  refusal_time = std::min(refusal_time, std::exchange(other.refusal_time, TimePoint::max()));
  other.calls.clear();
  other.records.truncate(0);
  other.queries.truncate(0);
}

// Some processors move a modified line to the core that reads it, so the inputs have left this core too. The
// batch is written again after its answers.
inline void CallQueue::SocketBatch::prefetch_shared_lines() const {
  crpc::detail::prefetch_for_write(static_cast<const CallBatch*>(this), sizeof(CallBatch));
  for (const ByteView bytes : submitted_views) {
    crpc::detail::prefetch_for_write(
        bytes.data(), std::min(bytes.size() + crpc::detail::kCacheLineBytes, kMaxPrefetchedBufferBytes));
  }
}

bool CallQueue::try_withdraw_batch() {
  if (submitted_batches_.empty()) return false;
  const SocketBatch& last = *submitted_batches_.back();
  return !last.turn && last.count_input_bytes() + open_batch_->count_input_bytes() <= kFullBatchBytes &&
         last.calls.size() + open_batch_->calls.size() <= context_.serving.get_full_batch_call_count() &&
         ring_.try_withdraw_batch();
}

void CallQueue::finish_batch() {
  if (open_batch_ && !open_batch_->calls.empty()) submit_open_batch(nullptr);
}

// A batch costs the log thread about ten cache misses, so the calls for one entry share one.
void CallQueue::submit_open_batch(const FairQueue::Turn* turn) {
  run_.method = last_query_method_ = nullptr;
  cached_connection_id_.reset();
  has_open_operation_ = false;
  if (turn == nullptr && try_withdraw_batch()) {
    charged_time_ -= submitted_batches_.back()->charged_time;
    submitted_batches_.back()->take_calls(*open_batch_);
  } else {
    open_batch_->exchange_count = 0;
    open_batch_->submit_time = socket_.get_time();
    submitted_batches_.push_back(std::move(open_batch_));
  }
  SocketBatch& batch = *submitted_batches_.back();
  // The openings and resolutions of a takeover say nothing about the time of operations.
  const Duration::rep call_count =
      std::ranges::count_if(batch.calls, [](const QueuedCall& call) { return call.method != nullptr; });
  const Duration expected_time =
      (turn != nullptr ? turn->expected_time : waiting_calls_.get_default_call_time()) * call_count;
  if (turn != nullptr) {
    batch.turn = *turn;
    batch.charged_time = turn->charged_time * call_count;
    batch.window_deadline = batch.refusal_time;
    waiting_calls_.start_turn(*turn, batch.charged_time);
  } else {
    batch.charged_time = expected_time;
    // These queries may be the cause of that wait, so they return to be scheduled by their connections.
    batch.window_deadline =
        std::min(batch.refusal_time, batch.submit_time + context_.serving.get_window() + kMaxUnexpectedWait);
  }
  batch.query_deadline = batch.refusal_time;
  charged_time_ += batch.charged_time;
  batch.expected_result_bytes = std::min(batch.results.capacity(), batch.calls.size() * kExpectedResultBytes);
  batch.submitted_views = {batch.records.get_view(), batch.queries.get_view(),
                           ByteView(batch.results.data(), batch.expected_result_bytes)};
  ring_.submit_batch(batch, batch.calls.size(), ++batch.exchange_count, expected_time);
  if (!context_.gather_signal.is_raised()) context_.gather_signal.raise_signal();
}

void CallQueue::send_answers() {
  if (const std::uint64_t round = context_.serving.get_acknowledgement_round();
      std::exchange(acknowledgement_round_, round) != round) [[unlikely]]
    log_acknowledgements();
  if (const std::uint64_t round = context_.serving.get_retirement_round();
      std::exchange(retirement_round_, round) != round) [[unlikely]] {
    for (const auto& entry : bindings_) socket_.retire_connection(entry.first);
  }
  if (const std::byte* const input = context_.serving.get_hung_query()) [[unlikely]]
    refuse_hung_query(input);
  const ServingPeriod period = context_.serving.get_period();
  if (period > checked_period_) [[unlikely]]
    retire_outdated_connections(period);
  // An abort closes the connection, so the refusals of its other calls leave first, in an earlier poll.
  const auto is_settled = [&] { return submitted_batches_.empty() || period != kNotServing; };
  if (!undecided_ids_.empty() && is_settled()) [[unlikely]] {
    for (const crpc::detail::HeldCallId id : std::exchange(undecided_ids_, {})) socket_.abort_call(id);
  }
  if (std::exchange(answered_period_, period) != period) [[unlikely]] {
    if (period != kNotServing) waiting_calls_.set_default_call_time(context_.serving.get_initial_call_time());
    for (const WaitingCall& call : waiting_calls_.take_calls_if(
             [period](const WaitingCall& waiting_call) { return waiting_call.period != period; }))
      refuse_outdated_call(call);
  }
  const TimePoint now = socket_.get_time();
  answer_batches(now);
  if (now >= waiting_calls_.get_next_deadline()) [[unlikely]] {
    for (const WaitingCall& call : waiting_calls_.take_late_calls(now)) refuse_late_call(call);
  }
  if (!waiting_calls_.empty()) [[unlikely]]
    submit_waiting_calls(now);
  socket_.request_wake(!undecided_ids_.empty() && is_settled() ? TimePoint{}
                                                               : waiting_calls_.get_next_deadline());
}

void CallQueue::refuse_hung_query(const std::byte* input) {
  const QueuedCall* hung_call = nullptr;
  // That client's later queries of the method are likely to hang the next primary, and so the shard.
  const auto is_related = [&](const auto& call) {
    return hung_call != nullptr && call.connection_id == hung_call->connection_id &&
           call.method == hung_call->method;
  };
  const auto refuse_query = [&](crpc::detail::HeldCallId id) {
    socket_.answer_call(id, [is_hung = id == hung_call->id](ServerCall refused_call) {
      refused_call.refuse(
          fmt::format("run_query has not returned {}within {} election timeouts",
                      is_hung ? "" : "from an earlier call of this method ", WorkMonitor::kMaxBusyTimeouts),
          Status::kHandlerError);
    });
  };
  for (const auto& batch : submitted_batches_) {
    for (QueuedCall& call : batch->calls) {
      if (call.kind != CallKind::kQuery) continue;
      if (hung_call == nullptr && batch->queries.data() + call.input_offset == input) hung_call = &call;
      if (!is_related(call)) continue;
      call.kind = CallKind::kRefusedQuery;
      refuse_query(call.id);
    }
  }
  for (const WaitingCall& call : waiting_calls_.take_calls_if([&](const WaitingCall& waiting_call) {
         return waiting_call.is_query && is_related(waiting_call);
       }))
    refuse_query(call.id);
}

void CallQueue::retire_outdated_connections(ServingPeriod period) {
  checked_period_ = period;
  for (const auto& [connection_id, binding] : bindings_) {
    if (binding.period < period) socket_.retire_connection(connection_id);
  }
}

void CallQueue::answer_batches(TimePoint now) {
  if (submitted_batches_.empty()) return;
  submitted_batches_.front()->prefetch_shared_lines();
  for (std::size_t answered_bytes = 0; ring_.has_returned_batch();) {
    if (answered_bytes >= kMaxAnsweredBytes) [[unlikely]]
      return socket_.get_signal()->raise_signal();
    ring_.reclaim_batch();
    std::unique_ptr<SocketBatch> batch = std::move(submitted_batches_.front());
    submitted_batches_.pop_front();
    if (ring_.has_returned_batch()) submitted_batches_.front()->prefetch_shared_lines();
    answer_batch(*batch, now);
    answered_bytes += batch->results.size();
    if (free_batches_.size() == kMaxFreeBatches) continue;
    for (ByteBuffer* bytes : {&batch->records, &batch->queries, &batch->results})
      bytes->clear(2 * kFullBatchBytes);
    batch->calls.clear();
    batch->refusal_time = TimePoint::max();
    batch->turn.reset();
    free_batches_.push_back(std::move(batch));
  }
}

void CallQueue::postpone_query(const SocketBatch& batch, const QueuedCall& call, TimePoint now) {
  if (!batch.turn) waiting_calls_.forget_call_time(call.connection_id);
  ByteBuffer input;
  input.append_bytes(batch.queries.get_view().subspan(call.input_offset, call.input_bytes));
  waiting_calls_.add_call({.id = call.id,
                           .connection_id = call.connection_id,
                           .period = batch.period,
                           .method = call.method,
                           .is_query = true,
                           .refusal_time = call.refusal_time,
                           .input = std::move(input)},
                          now);
}

inline void CallQueue::record_work_time(const SocketBatch& batch, std::size_t finished_count, TimePoint now) {
  charged_time_ -= batch.charged_time;
  if (batch.outcome != BatchOutcome::kApplied) return;
  if (batch.turn) waiting_calls_.finish_turn(*batch.turn, batch.charged_time, batch.work_time);
  if (finished_count == 0) return;
  const Duration call_time = batch.work_time / static_cast<Duration::rep>(finished_count);
  waiting_calls_.record_batch(batch.work_time, call_time, now);
  if (batch.turn) waiting_calls_.record_turn(batch.turn->connection_id, call_time, now);
}

void CallQueue::answer_batch(const SocketBatch& batch, TimePoint now) {
  current_batch_ = &batch;
  socket_.set_stage_times(batch.stage_times);
  FieldReader record_results(batch.results.get_view());
  FieldReader query_results(batch.results.get_view().subspan(batch.query_offset));
  std::size_t finished_count = 0;
  for (const QueuedCall& call : batch.calls) {
    if (call.kind >= CallKind::kRefusedQuery) [[unlikely]] {
      FieldReader& results = call.kind == CallKind::kExpire ? record_results : query_results;
      if (call.kind != CallKind::kAcknowledge && !results.is_finished()) read_result(results);
      continue;
    }
    current_call_ = &call;
    if (batch.outcome == BatchOutcome::kApplied) [[likely]] {
      FieldReader& results = call.kind == CallKind::kQuery ? query_results : record_results;
      if (results.is_finished()) [[unlikely]] {
        postpone_query(batch, call, now);
        continue;
      }
      current_result_ = read_result(results);
      finished_count += call.method != nullptr;
    } else if (batch.outcome == BatchOutcome::kUndecided && call.kind == CallKind::kCommand) {
      // The next primary may commit the command. Any other call has no effect that a repetition would double.
      undecided_ids_.push_back(call.id);
      continue;
    }
    socket_.answer_call(call.id, answer_handler_);
    if (call.kind == CallKind::kOpen && batch.outcome == BatchOutcome::kApplied) [[unlikely]] {
      const auto handle = FieldReader(current_result_.payload).read_value<ConnectionHandle>();
      if (find_binding(call.connection_id).handle != handle) context_.report_detached_handle(handle);
    }
  }
  record_work_time(batch, finished_count, now);
}

void CallQueue::answer_current_call(ServerCall& call) {
  const SocketBatch& batch = *current_batch_;
  const QueuedCall& queued_call = *current_call_;
  if (batch.outcome != BatchOutcome::kApplied) [[unlikely]]
    return context_.serving.refuse_call(call);
  const ByteBuffer& inputs = queued_call.kind == CallKind::kQuery ? batch.queries : batch.records;
  const ByteView input(inputs.data() + queued_call.input_offset, queued_call.input_bytes);
  if (queued_call.method != nullptr) [[likely]]
    return queued_call.method->answer_call(call, input, current_result_);
  if (queued_call.kind == CallKind::kOpen) return bind_connection(call);
  if (queued_call.kind == CallKind::kRelease) {
    if (current_result_.payload.empty()) return call.respond(ByteView());
    return call.respond(encode_client_message(ReleaseResponse{read_claim_findings(current_result_.payload)}));
  }
  if (queued_call.kind == CallKind::kFetch)
    return send_first_response(call, input, current_result_.payload, context_.methods);
  const std::size_t max_bytes =
      std::min<std::size_t>(context_.max_message_bytes, queued_call.max_response_bytes);
  call.respond(build_resolve_response(input, current_result_.payload, context_.methods, max_bytes,
                                      context_.serving.get_first_intact_generation(),
                                      context_.statistics.calls_resolved));
}

void CallQueue::bind_connection(ServerCall& call) {
  const auto handle = FieldReader(current_result_.payload).read_value<ConnectionHandle>();
  cached_connection_id_.reset();
  const Binding binding{handle, current_batch_->period};
  if (!bindings_.try_emplace(current_call_->connection_id, binding).second) return refuse_second_open(call);
  socket_.mark_resolvable(current_call_->connection_id);
  if (binding.period < checked_period_) socket_.retire_connection(current_call_->connection_id);
  OpenResponse response{.handle = handle,
                        .epoch = current_batch_->epoch,
                        .cluster_id = context_.serving.get_history().cluster_id,
                        .findings = read_claim_findings(current_result_.payload.subspan(sizeof(handle)))};
  std::size_t response_bytes = encode_client_message(response).size();
  std::vector<MethodId>& methods = response.replicated_methods.emplace();
  for (const auto& entry : context_.methods) {
    response_bytes += sizeof(MethodId);
    if (response_bytes <= current_call_->max_response_bytes) methods.push_back(entry.first);
  }
  std::vector<MethodId>& commands = response.command_methods.emplace();
  for (const auto& [id, method] : context_.methods) {
    if (!method->is_always_command) continue;
    response_bytes += sizeof(MethodId);
    if (response_bytes <= current_call_->max_response_bytes) commands.push_back(id);
  }
  if (ShardLocation location = context_.serving.get_location(); location.epoch == response.epoch)
    response.locations.emplace().push_back(std::move(location));
  if (encode_client_message(response).size() > current_call_->max_response_bytes) response.locations.reset();
  std::vector<MethodId>& queries = response.query_methods.emplace();
  for (const auto& [id, method] : context_.methods) {
    if (method->is_always_query) queries.push_back(id);
  }
  if (encode_client_message(response).size() > current_call_->max_response_bytes) queries.clear();
  call.respond(encode_client_message(response));
}

void CallQueue::handle_connection_end(std::uint64_t connection_id, bool is_final,
                                      std::uint64_t acknowledged_sequence) {
  cached_connection_id_.reset();
  const auto node = bindings_.extract(connection_id);
  if (!node) return;
  // The record follows the connection's commands. If it is lost, so is the serving period, and the next one
  // lets the connection expire.
  if (is_final && try_add_record(node.mapped(), CallKind::kExpire, RecordKind::kExpire, {}))
    return finish_batch();
  // Rounds start only with entry version 2, which an acknowledgement needs.
  if (acknowledgement_round_ > 0 && try_add_acknowledgement(node.mapped(), acknowledged_sequence))
    finish_batch();
  context_.report_detached_handle(node.mapped().handle);
}

}  // namespace crpc::replication::detail
