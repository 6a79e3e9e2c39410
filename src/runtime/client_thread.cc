#include "runtime/client_thread.h"

#include <algorithm>
#include <new>

#include "endpoint/event_loop.h"
#include "runtime/refusal_delivery.h"
#include "util/assert.h"
#include "util/exception_text.h"
#include "util/steady_clock.h"

namespace crpc::detail {
namespace {

/// A request up to this size, which covers one datagram at the default MTU, is copied into the ring.
constexpr std::size_t kMaxInlineRequestBytes = 1536;

constexpr ErrorText kClientDestroyed{"the session's Client was destroyed"};

/// Each origin numbers its calls independently, so that no counter is shared between threads.
enum class CallOrigin : std::uint8_t { kRing = 1, kEndpointThread = 2, kRefusal = 3 };

CallId make_call_id(CallOrigin origin, std::uint64_t number) {
  return number << 2 | static_cast<CallId>(origin);
}

/// Returns null until a call has opened the session.
ClientSession* find_session(const SessionTarget& target) {
  return target.session ? &static_cast<ClientSession&>(target.session.get_backend()) : nullptr;
}

}  // namespace

/// A call in the ring. A CallExtension, if any, the inline request and the metadata follow it.
struct ClientThread::CallRecord {
  CallCallback callback;
  SessionTarget* target;
  CallId id;
  TimePoint submit_time;
  TimePoint deadline;
  MethodId method;
  std::uint16_t inline_request_bytes;
  Priority priority;
  bool record_timing;
  bool has_extension;
};

/// The members that most calls do not need.
struct ClientThread::CallExtension {
  Buffer request;
  std::function<void(const CallResult&)> on_resolution;
  std::size_t metadata_bytes;
};

ClientThread::ClientThread(const EndpointOptions& options, std::size_t ring_bytes)
    : EndpointThread(options, Environment{}),
      limits_(options.limits),
      engine_(EventLoop::get_loop(get_endpoint()).get_client()),
      ring_(ring_bytes) {
  static_assert(sizeof(CallRecord) + sizeof(CallExtension) + kMaxInlineRequestBytes + kMaxMetadataBytes <=
                RecordRing::kMaxRecordBytes);
  EventLoop::get_loop(get_endpoint()).set_call_source(*this);
}

CallId ClientThread::submit_call(SessionTarget& target, const Submission& submission,
                                 const CallOptions& options, CallCallback&& callback) {
  if (!is_current()) return enqueue_call(target, submission, options, callback);
  if (is_finishing_) return refuse_call(submission.method, Status::kClosed, kClientDestroyed, callback);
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
    fail_submission(callback, describe_current_exception());
  }
}

void ClientThread::fail_submission(CallCallback& callback, std::string message) {
  const auto complete_call = [callback = std::make_shared<CallCallback>(std::move(callback)),
                              message = std::move(message)] {
    callback->invoke({Status::kResourceExhausted, Execution::kNotExecuted, as_bytes(message)});
  };
  const bool is_posted = EventLoop::get_loop(get_endpoint()).post_continuation(complete_call);
  CRPC_ASSERT(is_posted);
}

std::uint64_t ClientThread::count_refusal(MethodId method, Status status) {
  if (!is_inherited()) {
    const std::lock_guard lock(refused_methods_mutex_);
    refused_methods_.find_or_add_row(method).count_calls(status);
  }
  return refused_call_count_.fetch_add(1, std::memory_order_relaxed);
}

CallId ClientThread::refuse_call(MethodId method, Status status, const ErrorText& error,
                                 CallCallback& callback) {
  const CallId id = make_call_id(CallOrigin::kRefusal, count_refusal(method, status));
  deliver_refusal(std::move(callback),
                  {.status = status, .execution = Execution::kNotExecuted, .error = error});
  return id;
}

CallId ClientThread::enqueue_call(SessionTarget& target, const Submission& submission,
                                  const CallOptions& options, CallCallback& callback) {
  static constinit thread_local RecentTimeCache clock;
  const TimePoint submit_time = clock.get_time();
  ByteView inline_request = submission.request;
  // Everything that can throw precedes the reservation, because an uncommitted record blocks the ring.
  const ByteView metadata = options.metadata.get_bytes();
  CallExtension extension{.on_resolution = options.on_resolution, .metadata_bytes = metadata.size()};
  if (const std::size_t size = inline_request.size(); size > kMaxInlineRequestBytes) {
    if (size > limits_.max_message_bytes) {
      return refuse_call(submission.method, Status::kRequestTooLarge,
                         {"the request has {value} bytes, but the client's max_message_bytes is {limit}",
                          size, limits_.max_message_bytes},
                         callback);
    }
    const std::size_t queued_bytes = buffered_request_bytes_.load(std::memory_order_relaxed);
    if (queued_bytes != 0 && queued_bytes + size > limits_.max_queued_bytes) {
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

  const RecordRing::Reservation reservation =
      ring_.reserve_record(request_offset + inline_request.size() + metadata.size());
  if (reservation.record == nullptr) {
    if (ring_.is_closed()) return refuse_call(submission.method, Status::kClosed, kClientDestroyed, callback);
    return refuse_call(
        submission.method, Status::kQueueFull,
        {"the client's submission ring is full: ring_bytes is {limit}", 0, ring_.get_capacity_bytes()},
        callback);
  }
  // Either this load sees the flag or enable_wake sees the reservation. After the commit the callback
  // may release the last reference to this object, so the wake-up needs a reference of its own.
  const std::shared_ptr<EndpointThread> blocked_thread =
      needs_wake_.load() && needs_wake_.exchange(false) ? shared_from_this() : nullptr;

  const CallId id = make_call_id(CallOrigin::kRing, reservation.position / 64);
  new (reservation.record) CallRecord{std::move(callback),
                                      &target,
                                      id,
                                      submit_time,
                                      compute_deadline(options, submit_time),
                                      submission.method,
                                      static_cast<std::uint16_t>(inline_request.size()),
                                      options.priority,
                                      options.record_timing,
                                      has_extension};
  if (has_extension) {
    if (!extension.request.empty()) buffered_request_bytes_ += extension.request.size();
    new (reservation.record + sizeof(CallRecord)) CallExtension(std::move(extension));
    std::copy(metadata.begin(), metadata.end(), reservation.record + request_offset + inline_request.size());
  }
  std::copy(inline_request.begin(), inline_request.end(), reservation.record + request_offset);
  ring_.commit_record(reservation);
  if (blocked_thread) wake_endpoint();
  return id;
}

bool ClientThread::post_after_calls(std::function<void()> task) {
  return post_task([this, position = ring_.get_write_position(), task = std::move(task)](Endpoint&) {
    forward_calls_until(position);
    task();
  });
}

bool ClientThread::post_session_task(SessionTarget& target, std::function<void(SessionTarget&)> task) {
  return post_after_calls([&target, task = std::move(task)] { task(target); });
}

bool ClientThread::post_continuation(std::function<void()> continuation) {
  // Unlike post_task, this also works between request_stop and the end of the loop.
  if (is_current() && !is_finishing_ && !is_inherited())
    return EventLoop::get_loop(get_endpoint()).post_continuation(std::move(continuation));
  return post_task([continuation = std::move(continuation)](Endpoint&) { continuation(); });
}

void ClientThread::release_target(std::shared_ptr<SessionTarget> target) {
  if (is_inherited()) return retain_inherited_object(new std::shared_ptr(std::move(target)));
  if (post_after_calls([target] { target->session = Session(); })) return;
  const std::lock_guard lock(retired_targets_mutex_);
  retired_targets_.push_back(std::move(target));
}

void ClientThread::add_statistics(Statistics& total) const {
  EndpointThread::add_statistics(total);
  const std::uint64_t refused_call_count = refused_call_count_.load(std::memory_order_relaxed);
  total.calls_submitted += refused_call_count;
  total.calls_failed += refused_call_count;
  total.client_methods += refused_methods_;
}

bool ClientThread::enable_wake() {
  needs_wake_.store(true);
  return ring_.get_write_position() == ring_.get_read_position();
}

void ClientThread::finish_work() {
  is_finishing_ = true;
  ring_.close();
  // The endpoint's destructor completes these calls without transmitting them.
  forward_calls_until(ring_.get_write_position());
  CRPC_ASSERT(buffered_request_bytes_ == 0);
}

bool ClientThread::forward_calls() {
  std::size_t call_count = 0;
  std::size_t request_bytes = 0;
  const std::uint64_t previous_overflow_count = engine_.get_overflow_count();
  while (!intake_limit_.is_reached(call_count, request_bytes)) {
    const std::size_t batch_size = ring_.consume_batch([&](std::span<std::byte*> records) {
      prefetch_calls(records);
      for (std::byte* record : records) {
        CallRecord& call = *std::launder(reinterpret_cast<CallRecord*>(record));
        request_bytes += call.inline_request_bytes;
        forward_call(call);
      }
    });
    call_count += batch_size;
    if (batch_size < RecordRing::kMaxBatchRecords) return call_count != 0;
  }
  intake_limit_.record_poll(call_count, engine_.get_overflow_count() - previous_overflow_count);
  return true;
}

// With hundreds of servers, each link from a record to its connection's open block is a cache miss. Following
// one link for all calls at a time overlaps the misses (journal/client-runtime.md).
[[gnu::always_inline]] inline void ClientThread::prefetch_calls(std::span<std::byte*> records) {
  const auto get_call = [](std::byte* record) {
    return std::launder(reinterpret_cast<const CallRecord*>(record));
  };
  const auto find_connection = [&](std::byte* record) {
    const ClientSession* session = find_session(*get_call(record)->target);
    return session != nullptr ? session->peer->connection : nullptr;
  };
  for (std::byte* record : records) prefetch_for_write(record, sizeof(CallRecord));
  for (std::byte* record : records) {
    prefetch_for_read(get_call(record)->target, 1);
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

void ClientThread::forward_calls_until(std::uint64_t position) {
  while (ring_.get_read_position() < position) {
    if (!forward_calls()) std::this_thread::yield();
  }
}

void ClientThread::forward_call(CallRecord& record) {
  auto* suffix = reinterpret_cast<std::byte*>(&record + 1);
  CallOptions options{Duration::max(), record.deadline, record.priority, record.record_timing};
  Buffer storage;
  if (record.has_extension) {
    CallExtension* extension = std::launder(reinterpret_cast<CallExtension*>(suffix));
    storage = std::move(extension->request);
    options.on_resolution = std::move(extension->on_resolution);
    suffix += sizeof(CallExtension);
    options.metadata = MetadataView({suffix + record.inline_request_bytes, extension->metadata_bytes});
    std::destroy_at(extension);
  }
  Submission submission{
      record.method, {suffix, record.inline_request_bytes}, nullptr, record.id, record.submit_time};
  if (!storage.empty()) {
    submission.request = storage.get_view();
    submission.storage = &storage;
    CRPC_ASSERT(buffered_request_bytes_ >= storage.size());
    buffered_request_bytes_ -= storage.size();
  }
  submit_to_endpoint(*record.target, submission, options, record.callback);
  std::destroy_at(&record);
}

inline ClientSession& ClientThread::get_session(SessionTarget& target) {
  if (!target.session) [[unlikely]] {
    target.session = get_endpoint().open_session(target.server, target.options);
    if (target.is_closed) target.session.close();
  }
  return *find_session(target);
}

}  // namespace crpc::detail
