#include "runtime/client_thread.h"

#include <algorithm>
#include <new>

#include "api/refusal_delivery.h"
#include "endpoint/event_loop.h"
#include "util/assert.h"
#include "util/exception_text.h"
#include "util/steady_clock.h"

namespace crpc::detail {
namespace {

/// A request up to this size, which covers one datagram at the default MTU, is copied into the ring.
constexpr std::size_t kMaxInlineRequestBytes = 1536;

/// A call may wait in the ring for this fraction of its timeout.
constexpr int kRingWaitDivisor = 4;
/// These bound the time between two reads of the socket. The bytes are three quarters of the full batches
/// that one poll can send.
constexpr std::size_t kMaxCallsPerPoll = 1024;
constexpr std::size_t kMaxRequestBytesPerPoll = std::size_t{192} << 10;

/// How often the endpoint thread looks past an uncommitted record. That takes a cache line from the
/// producers.
constexpr Duration kSkipInterval = std::chrono::microseconds(50);
/// How long the endpoint thread sleeps before it checks the records of preempted producers again.
constexpr Duration kCommitCheckInterval = std::chrono::microseconds(200);

constexpr ErrorText kClientDestroyed{"the session's Client was destroyed"};

constinit thread_local RecentTimeCache submission_clock;

/// Each origin numbers its calls independently, so that no counter is shared between threads.
enum class CallOrigin : std::uint8_t { kRing = 1, kEndpointThread = 2, kRefusal = 3 };

CallId make_call_id(CallOrigin origin, std::uint64_t number) {
  return number << 2 | static_cast<CallId>(origin);
}

CallOrigin get_call_origin(CallId id) { return static_cast<CallOrigin>(id & 3); }
std::uint64_t get_call_number(CallId id) { return id >> 2; }

std::uint64_t count_microseconds(Duration duration) {
  return static_cast<std::uint64_t>(duration / std::chrono::microseconds(1));
}

/// Returns null until a call has opened the session.
ClientSession* find_session(const SessionTarget& target) {
  return target.session ? &static_cast<ClientSession&>(target.session.get_backend()) : nullptr;
}

}  // namespace

/// A call in the ring. A CallExtension, if any, the inline request and the metadata follow it.
struct ClientThread::CallRecord {
  static CallRecord& get_record(std::byte* bytes) {
    return *std::launder(reinterpret_cast<CallRecord*>(bytes));
  }

  /// Empty if the call has ended in the ring.
  CallCallback callback;
  SessionTarget* target;
  CallId id;
  TimePoint submit_time;
  TimePoint deadline;
  RetryHandler* retry_handler;
  MethodId method;
  std::uint16_t inline_request_bytes;
  Priority priority;
  bool record_timing;
  bool wait_for_ready;
  bool has_extension;
};

/// The members that most calls do not need.
struct ClientThread::CallExtension {
  Buffer request;
  Callback<const CallResult&> on_resolution;
  std::size_t metadata_bytes;
  RetryHandler* attempt_owner;
};

ClientThread::ClientThread(const EndpointOptions& options, std::size_t ring_bytes,
                           std::shared_ptr<ClientGroup> client_group)
    // After a stall, the calls of a full ring arrive at once.
    : EndpointThread(options, Environment{.client_group = std::move(client_group)}, ring_bytes),
      limits_(options.limits),
      loop_(EventLoop::get_loop(get_endpoint())),
      engine_(loop_.get_client()),
      statistics_(loop_.get_context().statistics),
      ring_(ring_bytes),
      waker_(loop_.get_waker()) {
  static_assert(sizeof(CallRecord) + sizeof(CallExtension) + kMaxInlineRequestBytes + kMaxMetadataBytes <=
                RecordRing::kMaxRecordBytes);
  loop_.set_call_source(*this);
}

CallId ClientThread::submit_call(SessionTarget& target, const Submission& submission,
                                 const CallOptions& options, CallCallback&& callback) {
  if (is_closed_.load(std::memory_order_relaxed)) [[unlikely]]
    return refuse_call(submission.method, Status::kClosed, kClientDestroyed, callback);
  if (!is_current()) return enqueue_call(target, submission, options, callback);
  Submission numbered = submission;
  numbered.id = make_call_id(CallOrigin::kEndpointThread, ++direct_call_count_);
  submit_to_endpoint(target, numbered, options, callback);
  return numbered.id;
}

inline void ClientThread::submit_to_endpoint(SessionTarget& target, const Submission& submission,
                                             const CallOptions& options, CallCallback& callback) {
  CRPC_ASSERT(is_current());
  try {
    engine_.submit_call(get_session(target), submission, options, std::move(callback));
  } catch (...) {
    if (!callback) throw;  // NOLINT(bugprone-use-after-move): a backend that throws may not have taken it.
    count_refusal(submission.method, Status::kResourceExhausted);
    if (submission.retry_handler != nullptr) {
      submission.retry_handler->adopt_refused_call(submission, options, submission.id,
                                                   {Status::kResourceExhausted, Execution::kNotExecuted},
                                                   callback);
    }
    fail_submission(callback, describe_current_exception());
  }
}

void ClientThread::fail_submission(CallCallback& callback, std::string message) {
  const auto complete_call = [callback = std::make_shared<CallCallback>(std::move(callback)),
                              message = std::move(message)] {
    callback->invoke({Status::kResourceExhausted, Execution::kNotExecuted, as_bytes(message)});
  };
  const bool is_posted = loop_.post_continuation(complete_call);
  CRPC_ASSERT(is_posted);
}

std::uint64_t ClientThread::count_refusal(MethodId method, Status status) {
  static constinit std::atomic<std::size_t> thread_count{0};
  thread_local const std::size_t submitter_index = 1 + thread_count++ % (refusal_counts_.size() - 1);
  const std::size_t index = is_current() ? 0 : submitter_index;
  RefusalCounts& counts = refusal_counts_[index];
  if (!is_inherited()) {
    const std::lock_guard lock(counts.mutex);
    counts.methods.find_or_add_row(method).count_calls(status);
  }
  return counts.call_count.fetch_add(1, std::memory_order_relaxed) * refusal_counts_.size() + index;
}

CallId ClientThread::refuse_call(MethodId method, Status status, const ErrorText& error,
                                 CallCallback& callback, bool is_retry_exhausted) {
  const CallId id = make_call_id(CallOrigin::kRefusal, count_refusal(method, status));
  Completion completion{.status = status, .execution = Execution::kNotExecuted, .error = error};
  completion.is_retry_exhausted = is_retry_exhausted;
  deliver_refusal(std::move(callback), completion);
  return id;
}

CallId ClientThread::refuse_for_full_queue(const SessionTarget& target, MethodId method,
                                           CallCallback& callback, bool is_retry_exhausted) {
  return refuse_call(
      method, Status::kQueueFull,
      {"the client's queue is full: max_queued_calls is {value} for the session and {limit} for "
       "the endpoint; a stalled queue takes calls only as fast as the thread can fail them",
       target.options.max_queued_calls, limits_.max_queued_calls},
      callback, is_retry_exhausted);
}

std::size_t ClientThread::compute_max_backlog(Duration timeout) const {
  return drain_rate_.predict_bytes(timeout / kRingWaitDivisor, ring_.get_capacity_bytes());
}

CallId ClientThread::refuse_for_ring(MethodId method, Duration timeout, std::size_t max_backlog_bytes,
                                     CallCallback& callback, bool is_retry_exhausted) {
  if (ring_.is_closed()) return refuse_call(method, Status::kClosed, kClientDestroyed, callback);
  if (max_backlog_bytes < ring_.get_capacity_bytes()) {
    return refuse_call(method, Status::kQueueFull,
                       {"the client's thread is overloaded: the call would wait in the submission ring for "
                        "more than a quarter of its timeout of {value} us",
                        count_microseconds(timeout)},
                       callback, is_retry_exhausted);
  }
  return refuse_call(
      method, Status::kQueueFull,
      {"the client's submission ring is full: ring_bytes is {limit}", 0, ring_.get_capacity_bytes()},
      callback, is_retry_exhausted);
}

CallId ClientThread::enqueue_call(SessionTarget& target, const Submission& submission,
                                  const CallOptions& options, CallCallback& callback) {
  // Only the endpoint's thread may use the handler, so the retrying session gets the call back instead.
  const bool returns_refused_call = submission.retry_handler != nullptr;
  if (is_queue_full(target)) [[unlikely]] {
    if (returns_refused_call) return 0;
    return refuse_for_full_queue(target, submission.method, callback, /*is_retry_exhausted=*/false);
  }
  const TimePoint submit_time = submission_clock.get_time();
  ByteView inline_request = submission.request;
  // Everything that can throw precedes the reservation, because an uncommitted record is never freed.
  const ByteView metadata = options.metadata.get_bytes();
  CallExtension extension{.on_resolution = options.on_resolution,
                          .metadata_bytes = metadata.size(),
                          .attempt_owner = submission.attempt_owner};
  if (const std::size_t size = inline_request.size(); size > kMaxInlineRequestBytes) {
    if (size > limits_.max_message_bytes) {
      return refuse_call(submission.method, Status::kRequestTooLarge,
                         {"the request has {value} bytes, but the client's max_message_bytes is {limit}",
                          size, limits_.max_message_bytes},
                         callback);
    }
    const std::size_t queued_bytes = buffered_request_bytes_.load(std::memory_order_relaxed);
    if (queued_bytes != 0 && queued_bytes + size > limits_.max_queued_bytes) {
      if (returns_refused_call) return 0;
      return refuse_call(
          submission.method, Status::kQueueFull,
          {"the client's submission ring would hold {value} request bytes, but max_queued_bytes is {limit}",
           queued_bytes + size, limits_.max_queued_bytes},
          callback);
    }
    extension.request =
        submission.storage != nullptr ? *submission.storage : Buffer::copy_from(inline_request);
    inline_request = {};
  }
  const bool has_extension = !extension.request.empty() || extension.on_resolution || !metadata.empty();
  const std::size_t request_offset = sizeof(CallRecord) + (has_extension ? sizeof(CallExtension) : 0);

  const TimePoint deadline = compute_deadline(options, submit_time);
  const std::size_t max_backlog_bytes = compute_max_backlog(deadline - submit_time);
  const RecordRing::Reservation reservation =
      ring_.reserve_record(request_offset + inline_request.size() + metadata.size(), max_backlog_bytes);
  if (reservation.record == nullptr) {
    if (returns_refused_call) return 0;
    return refuse_for_ring(submission.method, deadline - submit_time, max_backlog_bytes, callback,
                           /*is_retry_exhausted=*/false);
  }
  // Either this load sees the wait or enable_wake sees the reservation. After the commit the callback
  // may release the last reference to this object, so the wake-up needs a reference of its own.
  std::uint64_t wait_number = wait_number_.load();
  const std::shared_ptr<EndpointThread> blocked_thread = wait_number != 0 ? shared_from_this() : nullptr;

  const CallId id = make_call_id(CallOrigin::kRing, reservation.position / RecordRing::kCellBytes);
  new (reservation.record) CallRecord{std::move(callback),
                                      &target,
                                      id,
                                      submit_time,
                                      deadline,
                                      submission.retry_handler,
                                      submission.method,
                                      static_cast<std::uint16_t>(inline_request.size()),
                                      options.priority,
                                      options.record_timing,
                                      options.wait_for_ready,
                                      has_extension};
  if (has_extension) {
    if (!extension.request.empty()) buffered_request_bytes_ += extension.request.size();
    new (reservation.record + sizeof(CallRecord)) CallExtension(std::move(extension));
    std::copy(metadata.begin(), metadata.end(), reservation.record + request_offset + inline_request.size());
  }
  std::copy(inline_request.begin(), inline_request.end(), reservation.record + request_offset);
  ring_.commit_record(reservation);
  if (blocked_thread) {
    // Until the wake is complete, other producers send their own: this one may be preempted.
    waker_->force_wake();
    wait_number_.compare_exchange_strong(wait_number, 0);
  }
  return id;
}

void ClientThread::expect_several_peers() {
  post_task([this](Endpoint&) { engine_.expect_several_peers(); });
}

void ClientThread::open_session(std::shared_ptr<SessionTarget> target) {
  post_task([this, target = std::move(target)](Endpoint&) { get_session(*target); });
}

void ClientThread::cancel_call(SessionTarget& target, CallId id) {
  if (get_call_origin(id) == CallOrigin::kRefusal) return;
  post_task([this, &target, id](Endpoint&) {
    std::byte* const bytes = get_call_origin(id) == CallOrigin::kRing
                                 ? ring_.find_record(get_call_number(id) * RecordRing::kCellBytes)
                                 : nullptr;
    if (bytes == nullptr) {
      if (target.session) target.session.cancel(id);
    } else if (CallRecord& record = CallRecord::get_record(bytes);
               record.target == &target && record.id == id && record.callback) {
      fail_call(record, kCallCancelled.status, kCallCancelled.text);
    }
  });
}

void ClientThread::notify_on_capacity(SessionTarget& target, std::size_t request_bytes,
                                      const std::function<void()>& callback) {
  // When the task runs, the calls that filled the ring have left it.
  const bool is_posted = post_after_calls([this, &target, request_bytes, callback] {
    wait_for_capacity({target.shared_from_this(), request_bytes, callback});
  });
  if (!is_posted) callback();
}

void ClientThread::wait_for_capacity(CapacityWaiter waiter) {
  if (is_ring_blocked(*waiter.target)) return ring_waiters_.push_back(std::move(waiter));
  if (!waiter.target->session) return waiter.callback();
  waiter.target->session.notify_on_capacity(waiter.request_bytes, [this, waiter]() mutable {
    set_queue_full(*waiter.target, false);
    if (is_ring_blocked(*waiter.target)) return ring_waiters_.push_back(std::move(waiter));
    waiter.callback();
  });
}

bool ClientThread::is_ring_blocked(const SessionTarget& target) const {
  return ring_.has_skipped_records() && !ring_.has_room(RecordRing::kMaxRecordBytes, SIZE_MAX) &&
         !target.is_closed && !is_finishing_;
}

bool ClientThread::resume_ring_waiters() {
  const std::size_t waiter_count = ring_waiters_.size();
  for (CapacityWaiter& waiter : std::exchange(ring_waiters_, {}))
    loop_.get_context().run_callback([&] { wait_for_capacity(std::move(waiter)); });
  return ring_waiters_.size() < waiter_count;
}

// If the first free entry ended the refusals, most of the calls that then enter the ring would be refused
// here.
void ClientThread::check_queue_limit(SessionTarget& target) {
  ClientSession& session = *find_session(target);
  const std::optional<CallError> error = engine_.check_admission(session, 0);
  if (!error || error->status != Status::kQueueFull) return;
  set_queue_full(target, true);
  if (std::exchange(target.has_capacity_waiter, true)) return;
  const std::size_t max_count =
      std::min<std::size_t>(target.options.max_queued_calls, limits_.max_queued_calls);
  const auto end_refusals = [this, target = target.shared_from_this()] {
    target->has_capacity_waiter = false;
    waiting_targets_.back()->waiting_index = target->waiting_index;
    waiting_targets_[target->waiting_index] = waiting_targets_.back();
    waiting_targets_.pop_back();
    set_queue_full(*target, false);
  };
  engine_.notify_on_capacity(session, 0, end_refusals,
                             std::clamp<std::size_t>(max_count / 8, 1, kMaxCallsPerPoll));
  target.waiting_index = waiting_targets_.size();
  waiting_targets_.push_back(&target);
}

// The calls of other sessions may hold the room that check_queue_limit waits for until their deadlines.
void ClientThread::resume_idle_sessions() {
  for (std::size_t count = std::min<std::size_t>(waiting_targets_.size(), kMaxCallsPerPoll); count > 0;
       --count) {
    SessionTarget* const target = waiting_targets_[checked_target_count_++ % waiting_targets_.size()];
    const ClientSession* const session = is_queue_full(*target) ? find_session(*target) : nullptr;
    if (session != nullptr && session->queued_count == 0 && !engine_.check_admission(*session, 0))
      set_queue_full(*target, false);
  }
}

void ClientThread::set_queue_full(SessionTarget& target, bool is_full) {
  if (target.is_queue_full.exchange(is_full) != is_full) is_full ? ++full_queue_count_ : --full_queue_count_;
}

// A retry bypasses the ring. Without a limit over all sessions, an overloaded thread would do little else.
// A full queue refuses a retry on this thread. The RetryBudget does not bound these further attempts, because
// refused calls refill it too.
bool ClientThread::admit_retry(const SessionTarget& target) {
  if (is_current() && !is_queue_full(target)) return true;
  if (is_retry_limit_reached()) return false;
  retry_debt_.fetch_add(kCallsPerRetry, std::memory_order_relaxed);
  return true;
}

CallId ClientThread::try_refuse_without_retry(const SessionTarget& target, MethodId method,
                                              const CallOptions& options, CallCallback& callback) {
  if (!is_retry_limit_reached() || is_current() || is_closed_.load()) return 0;
  if (is_queue_full(target))
    return refuse_for_full_queue(target, method, callback, /*is_retry_exhausted=*/true);
  const TimePoint now = submission_clock.get_time();
  const Duration timeout = compute_deadline(options, now) - now;
  const std::size_t max_backlog_bytes = compute_max_backlog(timeout);
  if (ring_.has_room(RecordRing::kMaxRecordBytes, max_backlog_bytes)) return 0;
  return refuse_for_ring(method, timeout, max_backlog_bytes, callback, /*is_retry_exhausted=*/true);
}

bool ClientThread::post_after_calls(std::function<void()> task) {
  return post_task([this, position = ring_.get_write_position(), task = std::move(task)](Endpoint&) mutable {
    ordered_tasks_.push_back({position, std::move(task)});
    run_ordered_tasks();
  });
}

void ClientThread::run_ordered_tasks() {
  while (!ordered_tasks_.empty() && ring_.is_consumed_until(ordered_tasks_.front().ring_position)) {
    const std::function<void()> task = std::move(ordered_tasks_.front().task);
    ordered_tasks_.pop_front();
    loop_.get_context().run_callback(task);
  }
}

bool ClientThread::post_continuation(std::function<void()> continuation) {
  // Unlike post_task, this also works between request_stop and the end of the loop.
  if (is_current() && !is_finishing_ && !is_inherited())
    return loop_.post_continuation(std::move(continuation));
  return post_task([continuation = std::move(continuation)](Endpoint&) { continuation(); });
}

void ClientThread::post_or_retain_task(std::function<void()> task) {
  if (is_inherited() || post_after_calls(task)) return;
  const std::lock_guard lock(retirement_mutex_);
  if (!is_ring_drained_) retained_tasks_.push_back(std::move(task));
}

void ClientThread::release_target(std::shared_ptr<SessionTarget> target) {
  if (is_inherited()) return retain_inherited_object(new std::shared_ptr(std::move(target)));
  if (post_after_calls([target] { target->session = Session(); })) return;
  const std::lock_guard lock(retirement_mutex_);
  retired_targets_.push_back(std::move(target));
}

void ClientThread::add_statistics(Statistics& total) const {
  EndpointThread::add_statistics(total);
  for (const RefusalCounts& counts : refusal_counts_) {
    const std::uint64_t call_count = counts.call_count.load(std::memory_order_relaxed);
    total.calls_submitted += call_count;
    total.calls_failed += call_count;
    total.client_methods += counts.methods;
  }
}

Duration ClientThread::enable_wake() {
  resume_idle_sessions();
  wait_number_.store(++wait_count_);
  if (!ring_.is_consumed_until(ring_.get_write_position())) return Duration::zero();
  return ring_.has_skipped_records() ? kCommitCheckInterval : Duration::max();
}

void ClientThread::finish_work() {
  loop_.run_in_poll_scope([this] { drain_ring(); });
}

void ClientThread::drain_ring() {
  is_finishing_ = true;
  ring_.close();
  // The endpoint's destructor completes these calls without transmitting them.
  while (ring_.get_read_position() < ring_.get_write_position() || ring_.has_skipped_records()) {
    if (!forward_calls(loop_.get_time())) std::this_thread::sleep_for(kCommitCheckInterval);
  }
  CRPC_ASSERT(buffered_request_bytes_ == 0);
  run_ordered_tasks();
  std::vector<std::function<void()>> tasks;  // Their destructors may take the mutex.
  const std::lock_guard lock(retirement_mutex_);
  is_ring_drained_ = true;
  tasks.swap(retained_tasks_);
}

bool ClientThread::forward_calls(TimePoint now) {
  resume_idle_sessions();
  const auto [call_count, has_backlog] = forward_batches(now);
  if (has_backlog) {
    now = loop_.get_time();
    drain_rate_.record_backlog(ring_.get_read_position(), now);
    expire_calls(now);
  } else {
    drain_rate_.record_empty_ring(call_count > 0);
  }
  if (call_count > 0 && retry_debt_.load(std::memory_order_relaxed) > 0)
    retry_debt_.fetch_sub(static_cast<std::int64_t>(call_count), std::memory_order_relaxed);
  const std::size_t task_count = ordered_tasks_.size();
  if (task_count > 0) run_ordered_tasks();
  const bool has_resumed = !ring_waiters_.empty() && resume_ring_waiters();
  return call_count > 0 || ordered_tasks_.size() < task_count || has_resumed;
}

// A call that overflows a connection which only waits for this thread shows that the thread is behind. Calls
// to a slow or silent server are queued too, but must not hold up the calls behind them in the ring.
inline std::pair<std::size_t, bool> ClientThread::forward_batches(TimePoint now) {
  const std::uint64_t max_overflow_count = engine_.get_overflow_count() + RecordRing::kMaxBatchRecords;
  std::size_t call_count = 0;
  std::size_t request_bytes = 0;
  const auto forward_records = [&](std::span<std::byte*> records) {
    prefetch_calls(records);
    for (std::byte* record : records) {
      CallRecord& call = CallRecord::get_record(record);
      request_bytes += call.inline_request_bytes;
      forward_call(call);
    }
  };
  for (bool skips_uncommitted = false;;) {
    const std::size_t batch_size = ring_.consume_batch(forward_records, skips_uncommitted);
    call_count += batch_size;
    if (batch_size < RecordRing::kMaxBatchRecords) {
      if (now < next_skip_time_) return {call_count, false};
      next_skip_time_ = now + kSkipInterval;
      skips_uncommitted = true;
    } else if (call_count >= kMaxCallsPerPoll || request_bytes >= kMaxRequestBytesPerPoll ||
               engine_.get_overflow_count() >= max_overflow_count || loop_.has_task_backlog()) {
      return {call_count, true};
    }
  }
}

void ClientThread::expire_calls(TimePoint now) {
  deadline_index_.check_records(ring_, now, [&](std::byte* bytes) {
    CallRecord& record = CallRecord::get_record(bytes);
    if (record.deadline > now) return record.deadline;
    if (record.callback) {
      fail_call(
          record, Status::kTimeout,
          {"the client's thread is overloaded: the call waited in the submission ring for its timeout of "
           "{value} us",
           count_microseconds(record.deadline - record.submit_time)});
    }
    return TimePoint::max();
  });
}

void ClientThread::fail_call(CallRecord& record, Status status, const ErrorText& error) {
  if (record.has_extension) take_extension(record);
  count_refusal(record.method, status);
  const CallTiming timing{.queued = loop_.get_time() - record.submit_time};
  loop_.get_context().run_callback([&] {
    CallCallback(std::move(record.callback))
        .invoke({.status = status,
                 .execution = Execution::kNotExecuted,
                 .timing = record.record_timing ? &timing : nullptr,
                 .error = error,
                 .is_retry_exhausted = record.retry_handler != nullptr && status == Status::kTimeout});
  });
}

ClientThread::CallExtension ClientThread::take_extension(CallRecord& record) {
  CallExtension* const stored_extension = std::launder(reinterpret_cast<CallExtension*>(&record + 1));
  CallExtension extension = std::move(*stored_extension);
  std::destroy_at(stored_extension);
  if (!extension.request.empty()) {
    CRPC_ASSERT(buffered_request_bytes_ >= extension.request.size());
    buffered_request_bytes_ -= extension.request.size();
  }
  return extension;
}

// With hundreds of servers, each link from a record to its connection's open block is a cache miss. Following
// one link for all calls at a time overlaps the misses (journal/client-runtime.md).
[[gnu::always_inline]] inline void ClientThread::prefetch_calls(std::span<std::byte*> records) {
  const auto get_call = [](std::byte* record) { return &CallRecord::get_record(record); };
  const auto find_connection = [&](std::byte* record) {
    const ClientSession* session = find_session(*get_call(record)->target);
    return session != nullptr ? session->peer->connection : nullptr;
  };
  for (std::byte* record : records) prefetch_for_write(record, sizeof(CallRecord));
  for (std::byte* record : records) {
    prefetch_for_read(get_call(record)->target, 1);
    if (const RetryHandler* handler = get_call(record)->retry_handler) handler->prefetch_state();
    prefetch_for_read(record, sizeof(CallRecord) + get_call(record)->inline_request_bytes);
  }
  // The state of one busy session is already in the cache.
  if (get_call(records.front())->target == get_call(records.back())->target) return;
  for (std::byte* record : records) prefetch_for_read(find_session(*get_call(record)->target), 1);
  for (std::byte* record : records) {
    if (const ClientSession* session = find_session(*get_call(record)->target))
      prefetch_for_read(session->peer, 1);
  }
  for (std::byte* record : records) {
    if (const ClientConnection* connection = find_connection(record)) connection->prefetch_submission_state();
  }
  for (std::byte* record : records) {
    if (const ClientConnection* connection = find_connection(record))
      connection->prefetch_open_block(get_call(record)->inline_request_bytes);
  }
}

void ClientThread::forward_call(CallRecord& record) {
  if (!record.callback) [[unlikely]]
    return std::destroy_at(&record);
  auto* suffix = reinterpret_cast<std::byte*>(&record + 1);
  CallOptions options;  // GCC would clear it with `rep stos` for a braced list.
  options.timeout = Duration::max();
  options.deadline = record.deadline;
  options.priority = record.priority;
  options.record_timing = record.record_timing;
  options.wait_for_ready = record.wait_for_ready;
  Buffer storage;
  RetryHandler* attempt_owner = nullptr;
  if (record.has_extension) {
    CallExtension extension = take_extension(record);
    storage = std::move(extension.request);
    options.on_resolution = std::move(extension.on_resolution);
    attempt_owner = extension.attempt_owner;
    suffix += sizeof(CallExtension);
    options.metadata = MetadataView({suffix + record.inline_request_bytes, extension.metadata_bytes});
  }
  Submission submission{
      record.method, {suffix, record.inline_request_bytes}, nullptr, record.id, record.submit_time};
  submission.retry_handler = record.retry_handler;
  submission.attempt_owner = attempt_owner;
  if (!storage.empty()) {
    submission.request = storage.get_view();
    submission.storage = &storage;
  }
  const std::uint64_t failed_count = statistics_.calls_failed;
  submit_to_endpoint(*record.target, submission, options, record.callback);
  const ClientSession* const session = find_session(*record.target);
  if (session != nullptr &&
      (statistics_.calls_failed != failed_count || engine_.is_over_expiry_limit(*session))) [[unlikely]]
    check_queue_limit(*record.target);
  std::destroy_at(&record);
}

inline ClientSession& ClientThread::get_session(SessionTarget& target) {
  if (!target.session) [[unlikely]] {
    target.session = Session(loop_.open_session(target.server, target.options, false));
    if (target.is_closed) target.session.close();
  }
  return *find_session(target);
}

}  // namespace crpc::detail
