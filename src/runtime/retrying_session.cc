#include <mutex>
#include <new>
#include <unordered_map>

#include "api/allocation_refusal.h"
#include "api/intercepting_session.h"
#include "api/refusal_delivery.h"
#include "core/path/name_state.h"
#include "crpc/typed.h"
#include "endpoint/event_loop.h"
#include "runtime/endpoint_thread.h"
#include "runtime/redirectable_session.h"
#include "runtime/result_waiter.h"
#include "runtime/retried_call.h"
#include "runtime/retry_policy.h"
#include "util/adaptive_mutex.h"

namespace crpc {
namespace detail {

/// Submits the first attempt of a call as a plain call, which costs no copy and no allocation. The call gets
/// a RetriedCall only if that attempt is not executed: the session then *adopts* it. A timed call, or that of
/// a stream, has one from the start (journal/retries-without-copies.md).
class RetryingSession final : public RedirectableSession, public RetryHandler {
 public:
  RetryingSession(const Session& session, const RetryOptions& options,
                  std::span<const MethodId> idempotent_methods)
      : RedirectableSession(session),
        resolution_timeout_(options.resolution_timeout),
        policy_(options, idempotent_methods,
                backend_.share_retry_budget(options.budget_ratio, options.budget_burst)) {
    budget_ = &policy_.get_budget();
  }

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
                        .metadata = MetadataView(metadata),
                        .wait_for_ready = call.waits_for_ready};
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
    bool is_idempotent = false;  // The predicate is the application's code, and may throw.
    EventLoop::get_current().get_context().run_callback(
        [&] { is_idempotent = policy_.is_idempotent(call.method); });
    if (!is_idempotent) return false;
    const std::lock_guard lock(mutex_);
    return policy_.can_retry(1, call.deadline - get_time());
  }

  void recycle_call(RetriedCall& call) {
    call.reset_state();
    if (!calls_.return_call(call)) return;
    const std::lock_guard lock(mutex_);
    calls_.collect_returned_calls();
  }

 private:
  using CallPointer = RetriedCallPointer;
  using SessionPointer = boost::intrusive_ptr<RetryingSession>;

  struct AttemptCallback : PrefetchingCallable {
    void operator()(const CallResult& result) const {
      prefetch_state();
      const bool is_final = result.execution != Execution::kUnknown;
      session->handle_result(
          is_final ? std::exchange(call->attempt_reference, nullptr) : call->attempt_reference, result);
    }
    void prefetch_state() const { call->prefetch_completion_state(); }

    RetriedCall* call;
    RetryingSession* session;
  };

  CallPointer find_call(CallId table_id) {
    const std::lock_guard lock(mutex_);
    return calls_.find_call(table_id);
  }

  /// Returns a call of the table with a copy of the arguments. Throws std::bad_alloc.
  CallPointer create_call(const Submission& submission, const CallOptions& options, TimePoint submit_time) {
    std::unique_lock lock(mutex_);
    const auto [spare_call, serial_number] = calls_.take_spare_call();
    lock.unlock();
    CallPointer call = RetriedCallTable::activate_call(*spare_call, serial_number);
    call->session = this;
    call->store_arguments(submission, options, submit_time);
    return call;
  }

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

  std::function<void(const CallResult&)> make_resolution_callback(RetriedCall& call) {
    return [this, &call](const CallResult& resolution) {
      handle_resolution(std::exchange(call.attempt_reference, nullptr), resolution);
    };
  }

  void start_attempt(const CallPointer& call, TimePoint now) {
    if (call->is_timed && call->result) [[unlikely]]
      call->earlier_timing = call->sum_timings(call->result->get_completion().timing, now);
    const bool is_first = ++call->attempt_count == 1;
    CRPC_ASSERT(is_first || call->result->execution == Execution::kNotExecuted);
    end_backoff(*call);
    call->result.reset();
    call->attempt_start = {now, NameState::get_change_count()};
    CallOptions options = call->options;
    options.on_resolution = make_resolution_callback(*call);
    SessionBackend* const backend = call->attempt_backend = current_backend_;
    CallId attempt_id = 0;
    call->attempt_reference = call;
    try {
      attempt_id =
          backend->submit_call(call->make_submission(), options, AttemptCallback{{}, call.get(), this});
    } catch (...) {
      call->attempt_reference.reset();
      throw;
    }
    // The endpoint's thread may have started the second attempt already.
    CallId no_id = 0;
    if (is_first) {
      call->attempt_id.compare_exchange_strong(no_id, attempt_id);
    } else {
      call->attempt_id = attempt_id;
    }
  }

  /// Later calls follow the redirect too, even if this one has no attempt left.
  void follow_redirect_later(const CallResult& result, const AttemptStart& attempt_start) {
    const std::optional<Address> address = result.get_redirect_address();
    if (!address) return;
    post_continuation([self = SessionPointer(this), address, attempt_start] {
      self->apply_redirect(*address, attempt_start);
    });
  }

  /// Completes the call with a refusal that it would have retried with more attempts, budget or time.
  void give_up_call(RetriedCall& call, const CallResult& result) {
    Completion completion = result.get_completion();
    completion.is_retry_exhausted = true;
    complete_call(call, completion);
  }

  /// After a local refusal this runs on the submitting thread.
  void handle_result(const CallPointer& call, const CallResult& result) {
    if (result.status == Status::kRedirected) [[unlikely]]
      follow_redirect_later(result, call->attempt_start);
    const bool is_unknown = result.execution == Execution::kUnknown;
    if (is_unknown ? call->abort_status != Status::kOk : !RetryPolicy::is_retryable(result))
      return complete_call(*call, result.get_completion());
    if (!is_unknown && call->stream_role == StreamRole::kLaterChunk &&
        (result.status == Status::kQueueFull || result.status == Status::kServerOverloaded))
      return complete_call(*call, result.get_completion());
    if (!is_unknown && !begin_backoff(*call)) return give_up_call(*call, result);
    call->result = result;
    call->needs_reset = true;
    // A resolution can arrive, and replace an unknown result, before the continuation runs.
    const bool is_posted = post_continuation([this, call, execution = result.execution] {
      if (call->callback && call->result->execution == execution) start_wait(call);
    });
    if (!is_posted) complete_on_close(*call, result);
  }

  void handle_resolution(const CallPointer& call, const CallResult& resolution) {
    if (call->callback && resolution.execution != Execution::kUnknown) {
      cancel_timer(*call);
      if (resolution.status != Status::kCancelled || resolution.execution != Execution::kNotExecuted)
        return handle_result(call, resolution);
      // The client itself cancelled the attempt, because of the error in its unknown result.
      const CallResult result = std::move(*call->result);
      Completion completion = result.get_completion();
      completion.execution = Execution::kNotExecuted;
      completion.timing = resolution.get_completion().timing;
      return complete_call(*call, completion);
    }
    if (call->callback && call->abort_status == Status::kOk &&
        policy_.is_repeatable(call->method, resolution)) {
      cancel_timer(*call);
      call->may_have_run = true;
      Completion completion = resolution.get_completion();
      completion.execution = Execution::kNotExecuted;  // For the retry. complete_call reports kUnknown.
      return handle_result(call, CallResult(completion));
    }
    report_resolution(call, resolution.get_completion(),
                      call->callback ? &call->result->get_completion() : nullptr);
  }

  /// Completes the call with `completion` first, unless that is null.
  void report_resolution(const CallPointer& call, Completion resolution, const Completion* completion) {
    if (call->may_have_run && resolution.execution == Execution::kNotExecuted)
      resolution.execution = Execution::kUnknown;
    // A later poll orders this after the callback, and after the return of a blocking call.
    const auto run_callback = [call, result = add_earlier_attempts(*call, resolution)] {
      call->options.on_resolution(result);
    };
    const bool must_report = call->options.on_resolution && !post_continuation(run_callback);
    if (completion != nullptr)
      EventLoop::get_current().get_context().run_callback([&] { complete_call(*call, *completion); });
    if (must_report) run_callback();
  }

  bool begin_backoff(RetriedCall& call) {
    const Duration remaining_time = call.options.deadline - get_time();
    const std::lock_guard lock(mutex_);
    call.is_in_backoff = policy_.can_retry(call.attempt_count, remaining_time) && admit_retry();
    if (call.is_in_backoff) policy_.begin_backoff();
    return call.is_in_backoff;
  }

  void end_backoff(RetriedCall& call) {
    if (!std::exchange(call.is_in_backoff, false)) return;
    const std::lock_guard lock(mutex_);
    policy_.end_backoff();
  }

  void start_wait(const CallPointer& call) {
    if (call->abort_status != Status::kOk) return end_wait(call);
    EventLoop& loop = EventLoop::get_current();
    const TimePoint now = loop.get_time();
    Duration delay = resolution_timeout_;
    if (call->is_in_backoff) {
      delay = policy_.draw_delay(call->attempt_count, loop.get_context().entropy);
      if (delay >= call->options.deadline - now) return give_up_call(*call, *call->result);
    }
    call->timer =
        loop.start_timer(add_saturating(std::min(now, call->options.deadline), delay), [this, call] {
          if (std::exchange(call->timer, std::nullopt)) end_wait(call);
        });
    if (!call->timer) complete_on_close(*call, *call->result);
  }

  /// The endpoint has closed before a wait could start. The result is the same as for a close during the
  /// wait.
  void complete_on_close(RetriedCall& call, const CallResult& last_result) {
    if (last_result.execution == Execution::kUnknown)
      return complete_call(call, last_result.get_completion());
    complete_call(call, {.status = Status::kClosed, .execution = Execution::kNotExecuted});
  }

  void end_wait(const CallPointer& call) {
    const bool is_unknown = call->result->execution == Execution::kUnknown;
    if (!is_unknown && call->abort_status != Status::kOk) {
      complete_call(*call, {.status = call->abort_status, .execution = Execution::kNotExecuted});
    } else if (is_unknown || get_time() >= call->options.deadline) {
      complete_call(*call, call->result->get_completion());
    } else {
      ++EventLoop::get_current().get_context().statistics.calls_retried;
      try {
        start_attempt(call, get_time());
      } catch (...) {
        if (!call->callback) throw;
        const std::string message = describe_current_exception();
        complete_call(*call, {.status = Status::kResourceExhausted,
                              .execution = Execution::kNotExecuted,
                              .payload = as_bytes(message)});
      }
    }
  }

  void abort_call(const CallPointer& call, Status status) {
    // Without an id, the submitting thread still uses the call. If it has completed the call, it did so
    // first.
    const CallId attempt_id = call->attempt_id;
    if (attempt_id == 0 || call->id == 0) return;
    call->abort_status = status;
    if (call->timer) {
      end_wait(call);
    } else if (status == Status::kCancelled) {
      call->attempt_backend->cancel_call(attempt_id);
    }
  }

  /// Returns a result that owns `completion`, with the timing of the whole call.
  CallResult add_earlier_attempts(const RetriedCall& call, Completion completion) const {
    CallTiming timing;
    if (call.is_timed) {
      // A call that ends during its backoff has a completion of this session's own.
      if (completion.timing == nullptr && call.result)
        completion.timing = call.result->get_completion().timing;
      timing = call.sum_timings(completion.timing, get_time());
      completion.timing = &timing;
    }
    const CallResult borrowed_result(completion);
    return CallResult(borrowed_result);
  }

  void complete_call(RetriedCall& call, const Completion& completion) {
    if (call.may_have_run && completion.execution == Execution::kNotExecuted) [[unlikely]] {
      Completion unknown = completion;
      unknown.execution = Execution::kUnknown;
      return report_resolution(CallPointer(&call), unknown, &unknown);
    }
    if (call.is_timed) [[unlikely]]
      return invoke_callback(call, add_earlier_attempts(call, completion).get_completion());
    invoke_callback(call, completion);
  }

  void invoke_callback(RetriedCall& call, const Completion& completion) {
    call.id.store(0, std::memory_order_relaxed);
    if (call.adopted_id) adopted_calls_.erase(*std::exchange(call.adopted_id, std::nullopt));
    end_backoff(call);
    cancel_timer(call);
    CallCallback(std::move(call.callback)).invoke(completion);
  }

  static void cancel_timer(RetriedCall& call) {
    if (call.timer) EventLoop::get_current().cancel_timer(*std::exchange(call.timer, std::nullopt));
  }

  const Duration resolution_timeout_;
  const ForkDetector fork_detector_;

  RetryPolicy policy_;
  std::atomic<bool> is_closed_{false};
  /// The ids in `calls_` by RetriedCall::adopted_id. Only the endpoint's thread uses it.
  std::unordered_map<CallId, CallId> adopted_calls_;

  alignas(64) AdaptiveMutex mutex_;
  RetriedCallTable calls_;
  /// When `name_change_count_` was read.
  TimePoint name_change_time_ = TimePoint::min();
};

void intrusive_ptr_add_ref(RetriedCall* call) {
  call->reference_count.fetch_add(1, std::memory_order_relaxed);
}

void intrusive_ptr_release(RetriedCall* call) {
  if (call->reference_count.fetch_sub(1, std::memory_order_acq_rel) == 1)
    static_cast<RetryingSession&>(*std::exchange(call->session, nullptr)).recycle_call(*call);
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
