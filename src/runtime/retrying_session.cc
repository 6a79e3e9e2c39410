#include <mutex>
#include <new>

#include "api/allocation_refusal.h"
#include "api/intercepting_session.h"
#include "api/refusal_delivery.h"
#include "core/path/name_state.h"
#include "crpc/typed.h"
#include "endpoint/event_loop.h"
#include "runtime/attempt_runner.h"
#include "runtime/endpoint_thread.h"
#include "runtime/result_waiter.h"

namespace crpc {
namespace detail {

/// Submits the first attempt of a call as a plain call, which costs no copy and no allocation. The call gets
/// a RetriedCall only if that attempt is not executed: the session then *adopts* it. A timed call, or that of
/// a stream, has one from the start (journal/retries-without-copies.md).
class RetryingSession final : public AttemptRunner {
 public:
  RetryingSession(const Session& session, const RetryOptions& options,
                  std::span<const MethodId> idempotent_methods)
      : AttemptRunner(session, options, idempotent_methods) {}

  /// Returns the application's reference. The calls in a Client's ring have none, so it outlasts them.
  std::shared_ptr<SessionBackend> make_handle() {
    return {this, [reference = SessionPointer(this)](RetryingSession* session) mutable {
              const SessionPointer self = std::move(reference);
              if (ProxyBackend* proxy = session->current_proxy_) proxy->post_after_calls([self] {});
            }};
  }

  CallId submit_call(const Submission& submission, const CallOptions& options,
                     CallCallback&& callback) override {
    if (submission.retry_handler != nullptr) return 0;  // An attempt has only one handler.
    if (callback) budget_->record_call();
    if (NameState::get_change_count() != name_change_count_.load(std::memory_order_relaxed)) [[unlikely]] {
      record_name_change();
    } else if (!options.record_timing && submission.stream_role == StreamRole::kNone) {
      const Submission attempt{.method = submission.method,
                               .request = submission.request,
                               .storage = submission.storage,
                               .retry_handler = this};
      if (const CallId id = current_backend_.load()->submit_call(attempt, options, std::move(callback)))
        return id;
    }
    // NOLINTNEXTLINE(bugprone-use-after-move): a backend that returns zero has not taken it.
    return submit_listed_call(submission, options, std::move(callback));
  }

  CallResult call_blocking(const Submission& submission, const CallOptions& options) override {
    if (EndpointThread::is_any_current()) return backend_.call_blocking(submission, options);  // Refuses.
    const SessionPointer self(has_own_thread() ? nullptr : this);  // A callback may destroy the last handle.
    const ImmediateRefusalScope scope;
    ResultWaiter waiter;
    submit_call(submission, options, [&waiter](const CallResult& result) { waiter.set_result(result); });
    if (self) {
      const bool is_refused = waiter.is_ready();
      run_loop_until([&] { return !is_refused && waiter.is_ready(); },
                     is_refused ? kRefusalWait : Duration::max());
    }
    return waiter.wait_for_result();
  }

  void cancel_call(CallId id) override {
    if (fork_detector_.is_inherited()) return;
    if (!RetriedCallTable::is_table_id(id)) return cancel_first_attempt(id);
    if (const CallPointer call = find_call(id))
      post_continuation([this, call] { abort_call(call, Status::kCancelled); });
  }

  void close_session() override {
    const SessionPointer self(this);
    is_closed_ = true;
    backend_.close_session();
    post_continuation([self] {
      std::unique_lock lock(self->mutex_);
      const auto calls = self->calls_.list_calls();
      lock.unlock();
      const CoreContext& context = EventLoop::get_current().get_context();
      for (const CallPointer& call : calls)
        context.run_callback([&] { self->abort_call(call, Status::kClosed); });
    });
  }

  void adopt_call(Call& call, const Completion& completion, CallQueues& queues) noexcept override {
    if (!needs_adoption(completion)) return;
    const Message* const message = call.is_in_block ? nullptr : &static_cast<DetachedCall&>(call).message;
    const ByteView metadata = message != nullptr
                                  ? message->metadata.get_view()
                                  : ByteView(call.request + call.request_bytes, call.get_metadata_bytes());
    CRPC_ASSERT(metadata.size() == call.get_metadata_bytes());
    const Submission submission{
        .method = call.method,
        .request = call.get_request(),
        .storage = call.request_bytes > kMaxSmallMessageBytes ? &message->body : nullptr,
        .submit_time = call.submit_time};
    CallOptions options{.timeout = Duration::max(),
                        .deadline = call.deadline,
                        .priority = call.priority,
                        .wait_for_ready = call.waits_for_ready,
                        .metadata = MetadataView(metadata)};
    try {
      if (call.extras != nullptr) {
        options.on_resolution = call.extras->on_resolution;
      } else if (completion.execution == Execution::kUnknown) {
        call.extras = queues.create_extras({}, nullptr);
      }
      RetriedCall& adopted_call = store_first_attempt(submission, options, call.id, call.callback);
      if (call.extras != nullptr) call.extras->on_resolution = make_resolution_callback(adopted_call);
    } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): the call ends with `completion`.
    }
  }

  void adopt_refused_call(const Submission& submission, const CallOptions& options, CallId id,
                          const Completion& completion, CallCallback& callback) noexcept override {
    try {
      if (needs_adoption(completion)) store_first_attempt(submission, options, id, callback);
    } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): the call ends with `completion`.
    }
  }

  bool can_repeat_call(const Call& call) override {
    if (call.is_stream_call) return false;
    bool is_idempotent = false;  // The predicate is the application's code, and may throw.
    EventLoop::get_current().get_context().run_callback(
        [&] { is_idempotent = policy_.is_idempotent(call.method); });
    if (!is_idempotent) return false;
    const std::lock_guard lock(mutex_);
    return policy_.can_retry(1, call.deadline - get_time());
  }

 private:
  using SessionPointer = boost::intrusive_ptr<RetryingSession>;

  [[gnu::noinline]] CallId submit_listed_call(const Submission& submission, const CallOptions& options,
                                              CallCallback&& callback) {
    if (!callback || fork_detector_.is_inherited())
      return backend_.submit_call(submission, options, std::move(callback));
    if (ProxyBackend* const proxy = current_proxy_; proxy != nullptr && !options.record_timing) {
      if (const CallId id = proxy->try_refuse_without_retry(submission.method, options, callback))
        return RetriedCallTable::make_unlisted_id(id);
    }
    CallPointer call;
    const TimePoint now = get_time();
    try {
      call = create_call(submission, options, now);
    } catch (const std::bad_alloc&) {
      if (has_own_thread() && !EndpointThread::is_any_current()) {
        deliver_refusal(std::move(callback), get_allocation_refusal(backend_));
      } else {
        // A callback that repeats the call must let this thread poll, or no call frees its memory.
        refuse_unallocated_call(session_, std::move(callback));
      }
      return RetriedCallTable::make_unlisted_id(0);
    }
    const CallId id = call->id;
    call->callback = std::move(callback);
    start_attempt(call, now);
    return id;
  }

  [[gnu::noinline]] void record_name_change() {
    if (fork_detector_.is_inherited()) return;
    const std::lock_guard lock(mutex_);
    name_change_count_ = NameState::get_change_count();
    name_change_time_ = get_time();
  }

  /// A first attempt records no count of name changes. One that may be older than the latest counts as older
  /// than all, so only the redirect of its next attempt is followed.
  AttemptStart find_attempt_start(TimePoint submit_time) {
    const std::lock_guard lock(mutex_);
    return {submit_time, submit_time > name_change_time_ ? name_change_count_.load() : 0};
  }

  /// A cancelled call does not wait for its resolution.
  static bool needs_adoption(const Completion& completion) {
    return completion.execution == Execution::kUnknown ? completion.status != Status::kCancelled
                                                       : RetryPolicy::is_retryable(CallResult(completion));
  }

  /// Creates the state that start_attempt would have left. Throws std::bad_alloc before it takes `callback`.
  RetriedCall& store_first_attempt(const Submission& submission, const CallOptions& options, CallId id,
                                   CallCallback& callback) {
    const TimePoint submit_time = submission.submit_time != TimePoint{} ? submission.submit_time : get_time();
    const CallPointer call = create_call(submission, options, submit_time);
    adopted_calls_[id % Call::kIdModulus] = call->id;
    call->adopted_id = id % Call::kIdModulus;
    call->attempt_start = find_attempt_start(submit_time);
    call->attempt_count = 1;
    call->attempt_id = id;
    call->attempt_backend = current_backend_;
    call->attempt_reference = call;
    if (is_closed_) call->abort_status = Status::kClosed;
    call->callback = std::exchange(callback, AttemptCallback{{}, call.get(), this});
    return *call;
  }

  // The attempt may fail before its backend applies the cancellation, which is in the poll after it has
  // reached the endpoint at the latest. So by the second check, the call has completed or is adopted.
  void cancel_first_attempt(CallId id) {
    const SessionPointer self(this);
    backend_.cancel_call(id);
    if (SessionBackend* const backend = current_backend_; backend != &backend_) backend->cancel_call(id);
    const auto check_twice = [self, id] {
      if (!self->cancel_adopted_call(id))
        self->post_continuation([self, id] { self->cancel_adopted_call(id); });
    };
    if (ProxyBackend* const proxy = current_proxy_) return proxy->post_after_calls(check_twice);
    post_continuation(check_twice);
  }

  /// Returns false if no adopted call has the application's `id`.
  bool cancel_adopted_call(CallId id) {
    const auto entry = adopted_calls_.find(id % Call::kIdModulus);
    const CallPointer call = entry != adopted_calls_.end() ? find_call(entry->second) : nullptr;
    if (call) abort_call(call, Status::kCancelled);
    return call != nullptr;
  }

  const ForkDetector fork_detector_;

  std::atomic<bool> is_closed_{false};
  /// When `name_change_count_` was read.
  TimePoint name_change_time_ = TimePoint::min();
};

void intrusive_ptr_add_ref(RetriedCall* call) {
  call->reference_count.fetch_add(1, std::memory_order_relaxed);
}

void intrusive_ptr_release(RetriedCall* call) {
  if (call->reference_count.fetch_sub(1, std::memory_order_acq_rel) == 1)
    static_cast<AttemptRunner&>(*std::exchange(call->session, nullptr)).recycle_call(*call);
}

}  // namespace detail

Session make_retrying_session(const Session& session, const RetryOptions& options,
                              std::span<const MethodId> idempotent_methods) {
  validate_options(options);
  if (const auto* outer = dynamic_cast<const detail::InterceptingSession*>(&session.get_backend())) {
    return outer->replace_inner_session(
        make_retrying_session(outer->get_inner_session(), options, idempotent_methods));
  }
  return Session((new detail::RetryingSession(session, options, idempotent_methods))->make_handle());
}

}  // namespace crpc
