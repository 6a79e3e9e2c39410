#include "core/client/call_exchange.h"

#include <algorithm>

namespace crpc::detail {
namespace {

/// A transfer of at most this size overtakes longer ones of its priority.
constexpr std::size_t kShortTransferBytes = std::size_t{24} << 10;
constexpr Duration kAllocationRetryInterval = std::chrono::milliseconds(1);

ByteView get_block_metadata(const Call& call) {
  return {call.request + call.request_bytes, call.metadata_bytes};
}

}  // namespace

void CallExchange::admit_queued_call(DetachedCall& call) {
  queues_.dequeue_call(call);
  if (is_small_call(call.method, call.request_bytes, call.metadata_bytes)) {
    Call& moved_call = window_.append_call([&] { return std::move(static_cast<Call&>(call)); });
    write_to_block(moved_call, call.message.metadata.get_view());
    queues_.destroy_call(call);
    return;
  }
  queues_.acquire_slot(call);
  ++call_count_;
  if (call.request_bytes > kMaxSmallMessageBytes) ++call.session->large_request_count;
  insert_call(deadlines_, call);
  start_push(call);
}

DetachedCall* CallExchange::find_detached_call(std::uint64_t sequence) {
  const auto position = detached_calls_.find(sequence);
  return position != detached_calls_.end() ? &*position : nullptr;
}

DetachedCall& CallExchange::remove_unsent_call(Call& call) {
  CRPC_ASSERT(call.state == CallState::kUnsent);
  --unsent_count_;
  unsent_bytes_ -= call.get_entry_bytes();
  release_slot(call);
  call.state = CallState::kDone;
  const ByteView metadata = get_block_metadata(call);
  DetachedCall& removed_call = queues_.detach_request(std::move(call), nullptr, metadata);
  removed_call.state = CallState::kQueued;
  return removed_call;
}

DetachedCall& CallExchange::remove_unsent_transfer(DetachedCall& call) {
  set_state(call, CallState::kQueued);
  release_resources(call);
  release_slot(call);
  return call;
}

DetachedCall& CallExchange::detach_call(std::uint64_t sequence, bool keeps_request) {
  Call& record = window_[sequence];
  CRPC_ASSERT(record.state == CallState::kRequested);
  record.state = CallState::kDetached;
  const ByteView metadata = get_block_metadata(record);
  DetachedCall& call = keeps_request ? queues_.detach_request(std::move(record), nullptr, metadata)
                                     : queues_.detach_call(std::move(record));
  call.state = CallState::kRequested;
  call.sequence = sequence;
  insert_call(detached_calls_, call);
  insert_call(deadlines_, call);
  return call;
}

void CallExchange::release_sequence(const DetachedCall& call) {
  if (call.has_sequence() && window_.contains(call.sequence)) window_[call.sequence].state = CallState::kDone;
}

void CallExchange::set_state(DetachedCall& call, CallState state) {
  if (call.state == CallState::kPending) --pending_count_;
  if (state == CallState::kPending) ++pending_count_;
  unlink_element<QueueTag>(call);
  if (state > CallState::kPushing) call.message = {};
  if (call.transfer && call.transfer->response) free_response(*call.transfer);
  call.state = state;
}

void CallExchange::release_resources(DetachedCall& call) {
  erase_call(deadlines_, call);
  if (call.transfer) set_shared_credits(call, 0);
  call.transfer.reset();
  if (call.request_bytes > kMaxSmallMessageBytes) --call.session->large_request_count;
}

void CallExchange::finish_call(DetachedCall& call, const Completion& completion, TimePoint now) {
  set_state(call, CallState::kSettling);
  release_sequence(call);
  // An answer proves nothing about the byte ranges in flight, because it may predate them.
  if (call.transfer && call.transfer->unsettled_range_count > 0) {
    erase_call(deadlines_, call);
    queues_.report_outcome(call, completion, true, now);
    return;
  }
  release_resources(call);
  end_call(call, completion, now);
  queues_.destroy_call(call);
}

void CallExchange::query_call(DetachedCall& call) {
  set_state(call, CallState::kQuerying);
  lost_queries_.push_back(call.sequence);
}

void CallExchange::start_push(DetachedCall& call) {
  if (call.message.body.empty()) call.message.body = Buffer::copy_from(call.get_request());
  // An empty request, which is pushed for its allowance, is scheduled as one byte.
  start_transfer(call, CallState::kPushing, {{0, std::max<std::size_t>(call.message.size(), 1)}, 0});
}

void CallExchange::start_transfer(DetachedCall& call, CallState state, const RangeScheduler& scheduler) {
  set_state(call, state);
  if (!call.transfer) call.transfer = std::make_unique<Transfer>();
  call.transfer->scheduler = scheduler;
  // A request counts with its allowance, or new calls would starve the pulls of earlier ones.
  const std::size_t byte_count =
      scheduler.get_unsent_bytes() + (state == CallState::kPushing ? predict_response_bytes(call.method) : 0);
  call.transfer->rank = 2 * static_cast<int>(call.priority) + (byte_count <= kShortTransferBytes ? 1 : 0);
  schedule_transfer(call);
}

void CallExchange::schedule_transfer(DetachedCall& call) {
  unlink_element<QueueTag>(call);
  if (call.state == CallState::kPulling && !call.transfer->response)
    return pulls_awaiting_memory_.push_back(call);
  insert_by_rank(transfers_, call, [](const DetachedCall& element) { return element.transfer->rank; });
}

void CallExchange::allocate_responses(TimePoint now) {
  while (!pulls_awaiting_memory_.empty()) {
    DetachedCall& call = pulls_awaiting_memory_.front();
    if (!response_memory_.try_charge_bytes(call.transfer->response_bytes)) {
      allocation_retry_time_ = now + kAllocationRetryInterval;
      return;
    }
    call.transfer->response.emplace(call.transfer->response_bytes, 0);
    // It has not asked for its turn meanwhile. If that is still to come, the server suspends it again.
    call.transfer->is_waiting = false;
    schedule_transfer(call);
  }
  response_memory_.cancel_wait();
  allocation_retry_time_ = TimePoint::max();
}

void CallExchange::free_response(Transfer& transfer) {
  response_memory_.refund_bytes(transfer.response_bytes);
  transfer.response.reset();
}

void CallExchange::yield_response_memory() {
  response_memory_.cancel_wait();
  allocation_retry_time_ = TimePoint::max();
  if (!response_memory_.has_waiters()) return;
  for (auto next = transfers_.begin(); next != transfers_.end();) {
    DetachedCall& call = *next++;
    if (!call.transfer->response) continue;
    free_response(*call.transfer);
    call.transfer->scheduler.restart_message();
    schedule_transfer(call);
  }
}

std::size_t CallExchange::get_reply_fragment_bytes() const {
  return compute_fragment_bytes(
      channel_.compute_plaintext_bytes(channel_.reply_datagram_limit, context_.protector.get_tag_bytes()));
}

void CallExchange::update_credits(DetachedCall& call) {
  const Transfer& transfer = *call.transfer;
  const auto count_further_fragments = [](std::size_t byte_count, std::size_t fragment_bytes) {
    return byte_count > 0 ? (byte_count - 1) / fragment_bytes : 0;
  };
  const std::size_t outstanding_bytes = transfer.scheduler.get_outstanding_bytes();
  const std::size_t credit_count =
      call.state == CallState::kPulling
          ? count_further_fragments(outstanding_bytes, get_reply_fragment_bytes())
          : count_further_fragments(outstanding_bytes, channel_.get_fragment_bytes()) +
                count_further_fragments(transfer.allowance_bytes, get_reply_fragment_bytes());
  // After the datagram size has shrunk, the same bytes make more fragments than they took credits.
  set_shared_credits(call, std::min<std::size_t>(credit_count, transfer.shared_credit_count +
                                                                   call.session->get_free_shared_credits()));
}

void CallExchange::set_shared_credits(DetachedCall& call, std::size_t credit_count) {
  const std::uint32_t previous_count =
      std::exchange(call.transfer->shared_credit_count, static_cast<std::uint32_t>(credit_count));
  CRPC_ASSERT(previous_count <= call.session->used_shared_credit_count);
  call.session->used_shared_credit_count += call.transfer->shared_credit_count - previous_count;
  context_.statistics.shared_credits_in_use += credit_count - previous_count;
}

void CallExchange::abandon_call(std::uint64_t sequence, const CallError& error, TimePoint now) {
  if (window_[sequence].state == CallState::kUnsent) {
    queues_.fail_call(remove_unsent_call(window_[sequence]), error);
  } else {
    abandon_call(detach_call(sequence, false), error, now);
  }
}

void CallExchange::abandon_call(DetachedCall& call, const CallError& error, TimePoint now) {
  const Completion completion = describe_error(call, error);
  if (completion.execution == Execution::kUnknown) {
    erase_call(deadlines_, call);
    query_call(call);
    queues_.report_outcome(call, completion, false, now);
    return;
  }
  if (completion.execution == Execution::kExecuted) {
    releases_.push_back({call.sequence, call.sequence + 1});
    schedule_release(call.transfer->response_bytes, now);
  }
  finish_call(call, completion, now);
}

void CallExchange::abandon_calls(const CallSelector& select_call, TimePoint now) {
  for (auto next = deadlines_.begin(); next != deadlines_.end();) {
    DetachedCall& call = *next++;
    if (const auto error = select_call(call)) abandon_call(call, *error, now);
  }
  for (std::uint64_t sequence = window_.get_watermark(), end = window_.get_end(); sequence < end;
       ++sequence) {
    if (window_[sequence].state > CallState::kRequested) continue;
    if (const auto error = select_call(window_[sequence])) abandon_call(sequence, *error, now);
  }
  window_.advance_watermark();
}

void CallExchange::expire_calls(const CallSelector& explain_timeout, TimePoint now) {
  while (get_earliest_deadline(deadlines_) <= now)
    abandon_call(*deadlines_.begin(), *explain_timeout(*deadlines_.begin()), now);
  if (window_.get_min_deadline() > now) return;
  for (const std::uint64_t sequence : window_.take_expired_calls(now))
    abandon_call(sequence, *explain_timeout(window_[sequence]), now);
  window_.advance_watermark();
}

void CallExchange::return_unsent_calls() {
  for (auto next = transfers_.begin(); next != transfers_.end();) {
    DetachedCall& call = *next++;
    if (!call.is_transmitted) queues_.enqueue_call(remove_unsent_transfer(call), true);
  }
  for (std::uint64_t sequence = window_.get_end(); unsent_count_ > 0;) {
    Call& call = window_[--sequence];
    if (call.state == CallState::kUnsent) queues_.enqueue_call(remove_unsent_call(call), true);
  }
  window_.advance_watermark();
}

void CallExchange::fail_calls(const CallError& error, TimePoint now) {
  while (!detached_calls_.empty()) {
    DetachedCall& call = *detached_calls_.begin();
    if (call.transfer) call.transfer->unsettled_range_count = 0;
    finish_call(call, describe_error(call, error), now);
  }
  for (std::uint64_t sequence = window_.get_watermark(); sequence < window_.get_end(); ++sequence) {
    Call& call = window_[sequence];
    if (call.state == CallState::kRequested) end_call(call, describe_error(call, error), now);
  }
  window_.advance_watermark();
  CRPC_ASSERT(call_count_ == 0 && pending_count_ == 0 && unsent_bytes_ == 0);
}

template <class Predicate>
bool CallExchange::has_transmitted_call(Predicate predicate) const {
  for (std::uint64_t sequence = window_.get_watermark(); sequence < window_.get_end(); ++sequence) {
    if (window_[sequence].state == CallState::kRequested && predicate(window_[sequence])) return true;
  }
  return std::any_of(detached_calls_.begin(), detached_calls_.end(), predicate);
}

bool CallExchange::has_live_call() const {
  return has_transmitted_call([](const Call& call) { return !call.is_cancelled_in_handler(); });
}

bool CallExchange::is_blocking_session() const {
  return has_transmitted_call([](const Call& call) {
    return call.session->queued_count > 0 && call.session->get_ready_call() == nullptr;
  });
}

Duration CallExchange::measure_hang_duration() {
  const TimePoint max_time = confirmed_poll_time_ - context_.options.tuning.give_up_timeout;
  if (min_cancel_time_ > max_time) return {};
  min_cancel_time_ = TimePoint::max();
  for (const DetachedCall& call : detached_calls_) {
    if (call.is_cancelled_in_handler()) min_cancel_time_ = std::min(min_cancel_time_, call.pending_time);
  }
  return min_cancel_time_ > max_time ? Duration::zero() : confirmed_poll_time_ - min_cancel_time_;
}

Bottleneck CallExchange::find_bottleneck() const {
  for (const DetachedCall& call : transfers_) {
    if (call.transfer->scheduler.get_unsent_bytes() == 0) continue;
    return call.session->get_free_shared_credits() == 0 ? Bottleneck::kCredits
                                                        : Bottleneck::kCongestionWindow;
  }
  return pending_count_ > 0 ? Bottleneck::kHandler : Bottleneck::kApplication;
}

}  // namespace crpc::detail
