#include "crpc/server_call.h"

#include "util/exception_text.h"
#include "util/fork_detector.h"

namespace crpc {
namespace {

/// Set while a coroutine handler that threw is destroyed.
constinit thread_local const std::string* exception_message = nullptr;

/// Forwards to another context and shows its reply to an observer.
class ObservedContext final : public detail::CallContext {
 public:
  ObservedContext(CallContext& context, std::function<void(const CallResult&)> observer)
      : CallContext(context), context_(&context), observer_(std::move(observer)) {}

  void send_reply(const detail::Reply& reply) override {
    const std::unique_ptr<ObservedContext> self(this);
    notify_observer(reply);
    context_->send_reply(reply);
  }
  void drop_call() noexcept override {
    const std::unique_ptr<ObservedContext> self(this);
    notify_observer(detail::make_abort_reply("handler threw or dropped the call"));
    context_->drop_call();
  }
  CallContext* defer_call() override {
    context_ = context_->defer_call();
    return &CallContext::operator=(*context_);
  }
  void record_stage_times(const detail::StageTimes& times) override { context_->record_stage_times(times); }
  bool is_cancelled() const override { return context_->is_cancelled(); }
  TimePoint get_time() const override { return context_->get_time(); }

 private:
  void notify_observer(const detail::Reply& reply) const noexcept {
    if (fork_detector_.is_inherited()) return;  // The reply of a child process is never sent.
    const detail::ForkGuard fork_guard;
    observer_(CallResult({.status = reply.status,
                          .execution = reply.execution,
                          .payload = reply.payload,
                          .storage = reply.storage,
                          .error_code = reply.error_code}));
  }

  const detail::ForkDetector fork_detector_;
  CallContext* context_;
  std::function<void(const CallResult&)> observer_;
};

}  // namespace

void ServerCall::add_reply_observer(OnceCallback<const CallResult&> observer) {
  context_ = new ObservedContext(get_context(), std::move(observer));
}

void detail::drop_unanswered_call(CallContext& context) noexcept {
  if (exception_message == nullptr) return context.drop_call();
  context.send_reply(make_abort_reply(*exception_message));
}

void detail::fail_dropped_calls(const std::function<void()>& destroy_handler) {
  const std::string message = "handler threw: " + describe_current_exception();
  const std::string* const outer_message = std::exchange(exception_message, &message);
  destroy_handler();
  exception_message = outer_message;
}

void ServerCall::forward_result(const CallResult& result) {
  if (result.is_ok()) {
    send_reply({.payload = result.response(), .storage = result.get_completion().storage});
  } else if (result.execution == Execution::kNotExecuted) {
    send_reply({Status::kUnavailable, Execution::kNotExecuted, as_bytes(result.get_error_message()), nullptr,
                result.get_error_code(), result.get_completion().is_retry_exhausted});
  } else if (result.execution == Execution::kExecuted) {
    // The status tells a handler that failed from one whose response was lost.
    send_reply({result.status, Execution::kExecuted, as_bytes(result.get_error_message()), nullptr,
                result.get_error_code()});
  } else {
    report_unknown_outcome(result.get_error_message());
  }
}

}  // namespace crpc
