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

}  // namespace

CallExtras* CallQueues::create_extras(const CallOptions& options, RetryHandler* handler) {
  CallExtras extras;
  extras.on_resolution = options.on_resolution;  // The copy may throw.
  extras.retry_handler = handler;
  return new (slabs_.allocate_block(context_.pool, sizeof(CallExtras))) CallExtras(std::move(extras));
}

DetachedCall& CallQueues::construct_detached_call(void* block, Call&& call, Message message) noexcept {
  auto& detached = *new (block) DetachedCall(std::move(call));
  detached.message = std::move(message);
  detached.trailing_bytes = count_trailing_bytes(detached.request_bytes);
  auto* trailing = reinterpret_cast<std::byte*>(&detached + 1);
  copy_bytes(trailing, detached.get_request().first(detached.trailing_bytes));
  detached.request = detached.message.body.empty() ? trailing : detached.message.body.data();
  return detached;
}

DetachedCall& CallQueues::make_detached_call(const NewCall& call) {
  const Submission& submission = call.submission;
  const std::size_t block_bytes = sizeof(DetachedCall) + count_trailing_bytes(submission.request.size());
  if (!slabs_.has_room(context_.pool, block_bytes)) throw std::bad_alloc();
  Message message{.metadata = Buffer::copy_from(call.options.metadata.get_bytes())};
  if (submission.request.size() > kMaxSmallMessageBytes) {
    call.session.add_large_request_group(submission.method);
    message.body =
        submission.storage != nullptr ? *submission.storage : Buffer::copy_from(submission.request);
  }
  void* const block = slabs_.allocate_block(context_.pool, block_bytes);
  try {
    return construct_detached_call(block, make_call(call), std::move(message));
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

void CallQueues::update_readiness(ClientSession& session) {
  const DetachedCall* call = session.get_ready_call();
  if (call == nullptr) {
    session.ready_hook.unlink();
  } else if (!session.ready_hook.is_linked()) {
    session.peer->ready_sessions.push_back(session);
  }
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

void CallQueues::enqueue_call(DetachedCall& call, bool is_returned) {
  CRPC_ASSERT(call.state == CallState::kQueued && !call.is_transmitted);
  ClientSession& session = *call.session;
  if (has_backlog() && !is_returned) expiry_limiter_.add_call(call);
  expiry_limiter_.add_deadline(call);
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
  if (ordered_deadlines_.empty() || ordered_deadlines_.back().deadline <= call.deadline) {
    ordered_deadlines_.push_back(call);
  } else {
    insert_call(other_deadlines_, call);
  }
  if (session.queue.empty() || &session.queue.front() == &call) ExpiryLimiter::record_first_call(session);
  ++session.queued_count;
  ++session.peer->queued_count;
  session.peer->queued_bytes += call.get_queued_bytes();
  if (call.is_oldest_stream_chunk) {
    session.peer->stream_chunk_bytes += call.request_bytes;
    stream_chunk_bytes_ += call.request_bytes;
  }
  ++statistics_.queued_calls;
  statistics_.queued_bytes += call.request_bytes;
  update_readiness(session);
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

void CallQueues::remove_from_queue(DetachedCall& call) {
  ClientSession& session = *call.session;
  CRPC_ASSERT(call.state == CallState::kQueued && session.queued_count > 0);
  unlink_element<QueueTag>(call);
  unlink_element<MethodTag>(call);
  // A long queue is cold. This function reads the next call, so it prefetches the one after that.
  if (auto next = session.queue.begin(); next != session.queue.end() && ++next != session.queue.end())
    prefetch_for_write(&*next, sizeof(DetachedCall) + call.trailing_bytes);
  if (call.extras != nullptr) prefetch_for_write(call.extras, sizeof(CallExtras));
  unlink_element<DeadlineTag>(call);
  erase_call(other_deadlines_, call);
  expiry_limiter_.remove_deadline(call);
  if (--session.queued_count > 0) ExpiryLimiter::record_first_call(session);
  if (--session.peer->queued_count == 0) set_exemption_share(*session.peer, false);
  session.peer->queued_bytes -= call.get_queued_bytes();
  if (call.is_oldest_stream_chunk) {
    session.peer->stream_chunk_bytes -= call.request_bytes;
    stream_chunk_bytes_ -= call.request_bytes;
  }
  --statistics_.queued_calls;
  statistics_.queued_bytes -= call.request_bytes;
  ++dequeue_count_;
  update_readiness(session);
}

void CallQueues::move_queued_call(DetachedCall& call, ClientSession& target) {
  if (call.request_bytes > kMaxSmallMessageBytes) target.add_large_request_group(call.method);
  remove_from_queue(call);
  ++target.reference_count;
  release_session(*std::exchange(call.session, &target));
  enqueue_call(call, false);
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

void CallQueues::fail_queued_calls(Peer& peer, const CallError& error) {
  if (peer.resolver && peer.resolver->handle_connect_error(error)) return;
  for (const auto& session : peer.sessions) {
    if (!session) continue;
    if (session->balancer && error.status != Status::kClosed)
      session->balancer->handle_unavailable_server(*session);
    for (CallList* queue : {&session->large_queue, &session->queue}) {
      while (!queue->empty()) fail_queued_call(queue->front(), error);
    }
  }
}

void CallQueues::fail_calls_to_down_server(Peer& peer, const CallError& error) {
  for (const auto& session : peer.sessions) {
    if (!session) continue;
    if (session->balancer) session->balancer->handle_unavailable_server(*session);
    for (CallList* queue : {&session->large_queue, &session->queue}) {
      for (auto next = queue->begin(); next != queue->end();) {
        if (DetachedCall& call = *next++; !call.waits_for_ready) fail_queued_call(call, error);
      }
    }
  }
}

void CallQueues::fail_calls_over_share(const Peer& peer, bool includes_returned_calls) {
  const Limits& limits = context_.options.limits;
  // Each points behind the next call to check, so removing that call leaves it valid.
  auto ordered = ordered_deadlines_.rbegin();
  auto other = other_deadlines_.rbegin();
  while (ordered != ordered_deadlines_.rend() || other != other_deadlines_.rend()) {
    const bool is_ordered = other == other_deadlines_.rend() ||
                            (ordered != ordered_deadlines_.rend() && ordered->deadline >= other->deadline);
    DetachedCall& call = is_ordered ? *ordered : *other;
    const std::size_t count = peer.queued_count;
    const bool exceeds_count = count > 0 && count + count_reserve(count - 1) > limits.max_queued_calls;
    if (call.session->peer != &peer || (call.is_returned && !includes_returned_calls) ||
        (!exceeds_count && call.get_queued_bytes() == 0)) {
      is_ordered ? std::advance(ordered, 1) : std::advance(other, 1);
      continue;
    }
    const std::size_t other_bytes = peer.queued_bytes - call.get_queued_bytes();
    const bool exceeds_bytes =
        other_bytes > 0 && peer.queued_bytes + count_reserve(other_bytes) > limits.max_queued_bytes;
    if (!exceeds_count && !exceeds_bytes) return;
    fail_queued_call(call, {Status::kQueueFull,
                            {"the client's endpoint queue is full, and another server needs its share: "
                             "max_queued_calls is {value}, and max_queued_bytes is {limit}",
                             limits.max_queued_calls, limits.max_queued_bytes}});
  }
  if (!includes_returned_calls) fail_calls_over_share(peer, true);
}

bool CallQueues::fail_excess_calls(std::size_t max_count, TimePoint now) {
  if (now < get_excess_check_time()) return false;
  const ExpiryLimiter::Excess excess = expiry_limiter_.find_excess(now);
  if (excess.call_count == 0) return false;
  std::size_t count = 0;
  const auto fail_calls = [&](auto& calls) {
    for (auto next = calls.begin(); next != calls.end() && next->deadline <= excess.max_deadline &&
                                    count < std::min(max_count, excess.call_count);) {
      if (DetachedCall& call = *next++; ExpiryLimiter::may_fail_early(call, now)) {
        fail_queued_call(call, describe_excess_calls());
        ++count;
      }
    }
  };
  fail_calls(ordered_deadlines_);
  fail_calls(other_deadlines_);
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
