#include "core/client/call_queues.h"

#include <algorithm>

#include "core/client/address_balancer.h"
#include "core/client/delay_recorder.h"
#include "util/prefetch.h"

namespace crpc::detail {
namespace {

std::uint32_t count_trailing_bytes(std::size_t request_bytes) {
  return request_bytes <= kMaxSmallMessageBytes ? static_cast<std::uint32_t>(request_bytes) : 0;
}

/// Makes `call` independent of the bytes that its `request` points to. Its block has room for a small one.
[[gnu::always_inline]] inline void store_request(DetachedCall& call) {
  call.trailing_bytes = count_trailing_bytes(call.request_bytes);
  auto* trailing = reinterpret_cast<std::byte*>(&call + 1);
  copy_bytes(trailing, call.get_request().first(call.trailing_bytes));
  call.request = call.message.body.empty() ? trailing : call.message.body.data();
}

}  // namespace

CallExtras* CallQueues::create_extras(const CallOptions& options, RetryHandler* handler) {
  CallExtras extras;
  extras.on_resolution = options.on_resolution;  // The copy may throw.
  extras.retry_handler = handler;
  return new (slabs_.allocate_block(context_.pool, sizeof(CallExtras))) CallExtras(std::move(extras));
}

void CallQueues::mark_possibly_executed(Call& call, const char* reason) {
  if (call.extras == nullptr || call.has_shared_extras) {
    call.extras = create_extras({}, static_cast<RetryHandler*>(call.extras));
    call.has_shared_extras = false;
  }
  call.extras->unknown_reason = reason;
}

DetachedCall& CallQueues::construct_detached_call(void* block, Call&& call, Message message) noexcept {
  auto& detached = *new (block) DetachedCall(std::move(call));
  detached.message = std::move(message);
  store_request(detached);
  return detached;
}

DetachedCall& CallQueues::make_detached_call(const NewCall& call) {
  const Submission& submission = call.submission;
  const std::size_t block_bytes = sizeof(DetachedCall) + count_trailing_bytes(submission.request.size());
  if (!slabs_.has_room(context_.pool, block_bytes)) throw std::bad_alloc();
  ids_.reserve_calls(statistics_.queued_calls);
  if (has_backlog()) deadlines_.reserve_wheel();
  // Everything that can throw precedes the construction, which takes the callback.
  std::optional<Message> message;
  if (const ByteView metadata = call.options.metadata.get_bytes();
      !metadata.empty() || submission.request.size() > kMaxSmallMessageBytes) {
    message = Message{.metadata = Buffer::copy_from(metadata)};
    if (submission.request.size() > kMaxSmallMessageBytes) {
      call.session.add_large_request_group(submission.method);
      message->body =
          submission.storage != nullptr ? *submission.storage : Buffer::copy_from(submission.request);
    }
  }
  void* const block = slabs_.allocate_block(context_.pool, block_bytes);
  try {
    auto& detached = *new (block) DetachedCall(call, acquire_references(call));
    if (message) detached.message = std::move(*message);
    store_request(detached);
    return detached;
  } catch (...) {
    slabs_.free_block(context_.pool, block, block_bytes);
    throw;
  }
}

DetachedCall& CallQueues::detach_request(Call&& call, ByteView metadata) {
  CRPC_ASSERT(call.request_bytes <= kMaxSmallMessageBytes);
  Message message{.metadata = Buffer::copy_from(metadata)};
  void* const block = slabs_.allocate_block(context_.pool, sizeof(DetachedCall) + call.request_bytes);
  return construct_detached_call(block, std::move(call), std::move(message));
}

void CallQueues::offer_slot(ClientSession& session, Duration excess_rtt) {
  session.adapt_extra_slots(excess_rtt);
  if (session.queued_count > 0) update_readiness(session);
}

void CallQueues::update_large_readiness(ClientSession& session) {
  const DetachedCall* call = session.is_closed ? nullptr : session.get_ready_call();
  if (call == nullptr || session.large_queue.empty() || call->request_bytes <= kMaxSmallMessageBytes) {
    session.large_ready_hook.unlink();
  } else if (!session.large_ready_hook.is_linked()) {
    session.peer->large_ready_sessions.push_back(session);
  }
}

// Each step reads only what the previous call of this function has prefetched.
void CallQueues::prefetch_next_sessions(const Peer& peer) {
  constexpr std::size_t kCallBytes = sizeof(DetachedCall) + 4 * kCacheLineBytes;
  auto session = peer.ready_sessions.begin();
  const auto advance_session = [&] { return ++session != peer.ready_sessions.end(); };
  if (!advance_session()) return;
  if (auto call = session->queue.begin(); call != session->queue.end() && ++call != session->queue.end())
    prefetch_for_write(&*call, kCallBytes);
  if (!advance_session()) return;
  if (!session->queue.empty()) prefetch_for_write(&session->queue.front(), kCallBytes);
  if (advance_session()) prefetch_for_write(&*session, 4 * kCacheLineBytes);
}

[[gnu::always_inline]] inline void CallQueues::add_to_session(DetachedCall& call, bool is_returned) {
  ClientSession& session = *call.session;
  if (has_backlog() && !is_returned) expiry_limiter_.add_call(call);
  call.is_returned = is_returned;
  if (call.request_bytes > kMaxSmallMessageBytes) {
    // Returned calls take the next slots, so they do not accumulate over several connections.
    const auto get_rank = [](const Call& element) {
      return std::pair<Priority, bool>(element.priority, element.is_returned);
    };
    insert_by_rank(session.large_queue, call, get_rank);
    insert_by_rank(session.get_large_request_group(call.method).queue, call, get_rank);
  } else {
    session.queue.insert(is_returned ? session.queue.begin() : session.queue.end(), call);
  }
  if (session.queue.empty() || &session.queue.front() == &call) ExpiryLimiter::record_first_call(session);
  ++session.queued_count;
  ++session.peer->queued_count;
  session.peer->queued_bytes += call.get_queued_bytes();
  if (call.is_oldest_stream_chunk) {
    session.peer->stream_chunk_bytes += call.request_bytes;
    stream_chunk_bytes_ += call.request_bytes;
  }
  update_readiness(session);
}

void CallQueues::enqueue_call(DetachedCall& call, bool is_returned) {
  CRPC_ASSERT(call.state == CallState::kQueued && !call.is_transmitted);
  add_to_session(call, is_returned);
  expiry_limiter_.add_deadline(call);
  deadlines_.add_call(call, has_backlog());
  ids_.add_call(call);
  ++statistics_.queued_calls;
  statistics_.queued_bytes += call.request_bytes;
  if (is_returned) displace_calls(call);
}

void CallQueues::displace_calls(const DetachedCall& call) {
  const Limits& limits = context_.options.limits;
  const Peer& peer = *call.session->peer;
  CallList& queue =
      call.request_bytes > kMaxSmallMessageBytes ? call.session->large_queue : call.session->queue;
  const CallError error{
      Status::kQueueFull,
      {"the client's endpoint queue is full, and a connection that ended has returned calls to it: "
       "max_queued_calls is {value}, and max_queued_bytes is {limit}",
       limits.max_queued_calls, limits.max_queued_bytes}};
  const std::size_t call_bytes = call.get_queued_bytes();
  const std::size_t previous_bytes = count_queued_bytes() - call_bytes;
  if (statistics_.queued_calls + count_reserve(peer.queued_count - 1) > limits.max_queued_calls)
    fail_queued_call(queue.back(), error);
  // An empty queue accepts a request of any size.
  while (count_queued_bytes() > std::max(previous_bytes, call_bytes) &&
         count_queued_bytes() + count_reserve(peer.queued_bytes - call_bytes) > limits.max_queued_bytes)
    fail_queued_call(queue.back(), error);
}

[[gnu::always_inline]] inline void CallQueues::remove_from_session(DetachedCall& call) {
  ClientSession& session = *call.session;
  CRPC_ASSERT(call.state == CallState::kQueued && session.queued_count > 0);
  if (!sweeps_.empty()) [[unlikely]] {
    if (const auto entry = sweeps_.find(&session); entry != sweeps_.end()) entry->second.skip_call(call);
  }
  unlink_element<QueueTag>(call);
  unlink_element<MethodTag>(call);
  // A long queue is cold. This function reads the next call, so it prefetches the one after that.
  if (auto next = session.queue.begin(); next != session.queue.end() && ++next != session.queue.end())
    prefetch_for_write(&*next, sizeof(DetachedCall) + call.trailing_bytes);
  if (--session.queued_count > 0) ExpiryLimiter::record_first_call(session);
  if (--session.peer->queued_count == 0) set_exemption_share(*session.peer, false);
  session.peer->queued_bytes -= call.get_queued_bytes();
  if (call.is_oldest_stream_chunk) {
    session.peer->stream_chunk_bytes -= call.request_bytes;
    stream_chunk_bytes_ -= call.request_bytes;
  }
  ++dequeue_count_;
  update_readiness(session);
}

void CallQueues::remove_from_queue(DetachedCall& call) {
  if (call.extras != nullptr) prefetch_for_write(call.extras, sizeof(CallExtras));
  remove_from_session(call);
  deadlines_.remove_call(call);
  CallIdIndex::remove_call(call);
  expiry_limiter_.remove_deadline(call);
  --statistics_.queued_calls;
  if (statistics_.queued_calls == 0) deadlines_.stop_wheel();
  statistics_.queued_bytes -= call.request_bytes;
}

void CallQueues::move_queued_call(DetachedCall& call, ClientSession& target) {
  if (call.request_bytes > kMaxSmallMessageBytes) target.add_large_request_group(call.method);
  remove_from_session(call);
  ++target.reference_count;
  release_session(*std::exchange(call.session, &target));
  add_to_session(call, false);
}

void CallQueues::change_server(Peer& peer, std::uint64_t incarnation, TimePoint now) {
  const std::uint64_t former_incarnation = std::exchange(peer.server_incarnation, incarnation);
  if (former_incarnation == incarnation) return;
  peer.failures.change_server(now);
  auto usage_by_session = std::move(peer.former_usage[incarnation]);
  peer.former_usage.erase(incarnation);
  for (const auto& session : peer.sessions) {
    if (!session) continue;
    if (session->usage.slot_count > 0)
      peer.find_former_usage(former_incarnation, session->index) = session->usage;
    const auto entry = usage_by_session.find(session->index);
    session->usage = entry != usage_by_session.end() ? entry->second : SlotUsage{};
    session->update_slot_limit();
    update_readiness(*session);
  }
}

void CallQueues::set_server_limits(Peer& peer, std::uint32_t max_slots, std::uint32_t max_credits) {
  if (peer.max_slots == max_slots && peer.max_credits == max_credits) return;
  peer.max_slots = max_slots;
  peer.max_credits = max_credits;
  for (const auto& session : peer.sessions) {
    if (!session) continue;
    session->update_slot_limit();
    update_readiness(*session);
  }
}

void CallQueues::report_with_extras(Call& call, Completion completion, bool is_final, TimePoint now) {
  if (call.extras == nullptr) return;
  if (completion.execution == Execution::kNotExecuted && call.extras->unknown_reason != nullptr) {
    completion = {.status = Status::kOutcomeUnknown,
                  .execution = Execution::kUnknown,
                  .payload = as_bytes(std::string_view(call.extras->unknown_reason))};
  }
  if (call.has_retry_handler) {
    RetryHandler& handler = call.take_retry_handler();
    handler.adopt_call(call, completion, *this);
    report_outcome(call, completion, is_final, now);
    return handler.remove_call();
  }
  CallExtras& extras = *call.extras;
  if (call.is_timed()) {
    if (!call.is_transmitted) extras.timing = {.queued = now - call.submit_time};
    completion.timing = &extras.timing;
  }
  if (!call.is_completed) {
    run_callback(call, completion, now);
    if (completion.execution != Execution::kUnknown) extras.on_resolution = nullptr;
  }
  if (!is_final) return;
  if (extras.on_resolution) context_.run_callback([&] { extras.on_resolution(CallResult(completion)); });
  extras.~CallExtras();
  slabs_.free_block(context_.pool, std::exchange(call.extras, nullptr), sizeof(CallExtras));
}

void CallQueues::postpone_callback(Call&& call, ByteView response) {
  const std::size_t offset = responses_.size();
  responses_.insert(responses_.end(), response.begin(), response.end());
  answered_calls_.push_back({std::move(call), offset, response.size()});
}

void CallQueues::run_postponed_callbacks(TimePoint now) {
  // Behind a long queue, what a callback reads has left the cache.
  constexpr std::size_t kPrefetchDistance = 2;
  Completion success;
  for (std::size_t index = 0; index < answered_calls_.size(); ++index) {
    if (index + kPrefetchDistance < answered_calls_.size())
      answered_calls_[index + kPrefetchDistance].call.callback.prefetch_state();
    auto& [call, response_offset, response_bytes] = answered_calls_[index];
    success.payload = ByteView(responses_).subspan(response_offset, response_bytes);
    report_outcome(call, success, true, now);
    release_session(*call.session);
  }
  answered_calls_.clear();
  responses_.clear();
}

bool CallQueues::run_sweep(ClientSession& session) {
  QueueSweep& sweep = sweeps_.at(&session);
  if (session.balancer && sweep.error.status != Status::kClosed && sweep.get_next_call() != nullptr) {
    session.balancer->move_queued_calls(session);
    if (is_over_visit_limit()) return false;
  }
  while (DetachedCall* const call = sweep.get_next_call()) {
    if (sweep.keeps_waiting_calls && call->waits_for_ready) {
      if (!try_count_visit()) return false;
      sweep.skip_call(*call);
    } else {
      if (!can_fail_call()) return false;
      fail_queued_call(*call, sweep.error);
    }
  }
  sweeps_.erase(&session);
  return true;
}

void CallQueues::fail_session_calls(ClientSession& session, const CallError& error,
                                    bool keeps_waiting_calls) {
  if (session.balancer && error.status != Status::kClosed) session.balancer->mark_unavailable(session);
  if (session.queued_count == 0) return;
  swept_sessions_.reserve_element();
  const QueueSweep sweep(session.large_queue, session.queue, error, keeps_waiting_calls);
  const auto [entry, is_new] = sweeps_.try_emplace(&session, sweep);
  if (entry->second.error.status != Status::kClosed) entry->second = sweep;
  if (!is_new || run_sweep(session)) return;
  ++session.reference_count;
  swept_sessions_.push_back(&session);
}

void CallQueues::continue_sweeps() {
  while (has_sweeps()) {
    ClientSession& session = *swept_sessions_.front();
    const bool is_complete = run_sweep(session);
    swept_sessions_.pop_front();
    // Sessions take turns, because each refused handshake extends a sweep.
    if (!is_complete) return swept_sessions_.push_back(&session);
    release_session(session);
  }
}

void CallQueues::fail_queued_calls(Peer& peer, const CallError& error) {
  if (peer.resolver && peer.resolver->handle_connect_error(error)) return;
  for (const auto& session : peer.sessions) {
    if (session) fail_session_calls(*session, error);
  }
}

void CallQueues::fail_calls_to_down_server(Peer& peer, const CallError& error) {
  for (const auto& session : peer.sessions) {
    if (session) fail_session_calls(*session, error, /*keeps_waiting_calls=*/true);
  }
}

void CallQueues::fail_calls_over_share(const Peer& peer, bool includes_returned_calls) {
  const Limits& limits = context_.options.limits;
  const bool is_over_share = deadlines_.visit_latest_calls([&](DetachedCall& call) {
    const std::size_t count = peer.queued_count;
    const bool exceeds_count = count > 0 && count + count_reserve(count - 1) > limits.max_queued_calls;
    if (call.session->peer != &peer || (call.is_returned && !includes_returned_calls) ||
        (!exceeds_count && call.get_queued_bytes() == 0))
      return true;
    const std::size_t other_bytes = peer.queued_bytes - call.get_queued_bytes();
    const bool exceeds_bytes =
        other_bytes > 0 && peer.queued_bytes + count_reserve(other_bytes) > limits.max_queued_bytes;
    if (!exceeds_count && !exceeds_bytes) return false;
    fail_queued_call(call, {Status::kQueueFull,
                            {"the client's endpoint queue is full, and another server needs its share: "
                             "max_queued_calls is {value}, and max_queued_bytes is {limit}",
                             limits.max_queued_calls, limits.max_queued_bytes}});
    return true;
  });
  if (is_over_share && !includes_returned_calls) fail_calls_over_share(peer, true);
}

bool CallQueues::fail_excess_calls(std::size_t max_count, TimePoint now) {
  if (now < get_excess_check_time()) return false;
  const ExpiryLimiter::Excess excess = expiry_limiter_.find_excess(now);
  if (excess.call_count == 0) return false;
  std::size_t count = 0;
  deadlines_.visit_early_calls(excess.max_deadline, [&](DetachedCall& call) {
    if (!ExpiryLimiter::may_fail_early(call, now)) return true;
    fail_queued_call(call, describe_excess_calls());
    return ++count < std::min(max_count, excess.call_count);
  });
  expiry_limiter_.record_early_failures(count, now);
  return true;
}

void CallQueues::deliver_failures(TimePoint now) {
  if (failures_.empty()) return;
  const TimePoint start_time = context_.clock->get_time();
  // NOLINTNEXTLINE(modernize-loop-convert): a callback can add failures.
  for (std::size_t index = 0; index < failures_.size(); ++index) {
    auto [call, error] = failures_[index];
    explain_missing_address(*call->session->peer, error);
    CRPC_ASSERT(!call->is_transmitted);
    PeerStatistics& peer_statistics = *call->session->peer->statistics;
    count_completion(peer_statistics, statistics_.slow_calls, *call, error.status, now);
    add_duration(peer_statistics.queue_nanoseconds, now - call->submit_time);
    report_outcome(*call, describe_error(*call, error), true, now);
    release_session(*call->session);
    destroy_call(*call);
  }
  expiry_limiter_.record_failures(failures_.size(), start_time, context_.clock->get_time());
  failures_.clear();
}

}  // namespace crpc::detail
