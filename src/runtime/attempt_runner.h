#pragma once

#include <mutex>
#include <unordered_map>

#include "core/path/name_state.h"
#include "endpoint/event_loop.h"
#include "runtime/redirectable_session.h"
#include "runtime/retried_call.h"
#include "runtime/retry_policy.h"
#include "util/adaptive_mutex.h"
#include "util/exception_text.h"

namespace crpc::detail {

/// The part of a retrying session that takes a RetriedCall through its attempts, backoffs and resolutions.
class AttemptRunner : public RedirectableSession, public RetryHandler {
 public:
  AttemptRunner(const Session& session, const RetryOptions& options,
                std::span<const MethodId> idempotent_methods)
      : RedirectableSession(session),
        resolution_timeout_(options.resolution_timeout),
        policy_(options, idempotent_methods,
                backend_.share_retry_budget(options.budget_ratio, options.budget_burst)) {
    budget_ = &policy_.get_budget();
  }

  void recycle_call(RetriedCall& call) {
    call.reset_state();
    if (!calls_.return_call(call)) return;
    const std::lock_guard lock(mutex_);
    calls_.collect_returned_calls();
  }

 protected:
  using CallPointer = RetriedCallPointer;

  struct AttemptCallback : PrefetchingCallable {
    void operator()(const CallResult& result) const {
      prefetch_state();
      const bool is_final = result.execution != Execution::kUnknown;
      session->handle_result(
          is_final ? std::exchange(call->attempt_reference, nullptr) : call->attempt_reference, result);
    }
    void prefetch_state() const { call->prefetch_completion_state(); }

    RetriedCall* call;
    AttemptRunner* session;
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
    Submission submission = call->make_submission();
    if (policy_.has_further_attempt(call->attempt_count)) submission.attempt_owner = this;
    CallId attempt_id = 0;
    call->attempt_reference = call;
    try {
      attempt_id = backend->submit_call(submission, options, AttemptCallback{{}, call.get(), this});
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
    post_continuation([self = boost::intrusive_ptr(this), address, attempt_start] {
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
    // A redirected call completes after follow_redirect_later, or the caller's next call would precede that.
    if (!is_unknown && !begin_backoff(*call) && result.status != Status::kRedirected)
      return give_up_call(*call, result);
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
    // A stream takes the answer to a repeated chunk for that of its only transmission.
    if (call->callback && call->abort_status == Status::kOk && call->stream_role == StreamRole::kNone &&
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
    if (!call->is_in_backoff && call->result->execution != Execution::kUnknown)
      return give_up_call(*call, *call->result);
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
  RetryPolicy policy_;
  /// The ids in `calls_` by RetriedCall::adopted_id. Only the endpoint's thread uses it.
  std::unordered_map<CallId, CallId> adopted_calls_;

  alignas(64) AdaptiveMutex mutex_;
  RetriedCallTable calls_;
};

}  // namespace crpc::detail
