#include "api/intercepting_session.h"

#include "api/control_methods.h"

namespace crpc::detail {
namespace {

bool is_application_call(const Submission& submission) {
  return submission.stream_role == StreamRole::kNone && !is_control_method(submission.method);
}

// An exception would lose the result of a call that has taken effect.
void notify_completion_observers(const std::vector<std::function<void(const CallResult&)>>& observers,
                                 const CallResult& result) noexcept {
  for (const auto& observer : observers) observer(result);
}

}  // namespace

Session InterceptingSession::wrap_session(Session session, const ClientInterceptor& interceptor,
                                          const ServiceName& service_name) {
  if (!interceptor) return session;
  return Session(std::make_shared<InterceptingSession>(std::move(session), interceptor, service_name));
}

CallId InterceptingSession::submit_call(const Submission& submission, const CallOptions& options,
                                        CallCallback&& callback) {
  if (!callback || !is_application_call(submission))
    return backend_.submit_call(submission, options, std::move(callback));
  ClientCall call(submission.method, submission.request, service_name_.get_text(), options);
  interceptor_(call);
  if (call.observers_.empty()) return backend_.submit_call(submission, call.options_, std::move(callback));
  return backend_.submit_call(submission, call.options_,
                              [observers = std::move(call.observers_),
                               callback = std::move(callback)](const CallResult& result) mutable {
                                notify_completion_observers(observers, result);
                                callback.invoke(result.get_completion());
                              });
}

CallResult InterceptingSession::call_blocking(const Submission& submission, const CallOptions& options) {
  if (!is_application_call(submission)) return backend_.call_blocking(submission, options);
  ClientCall call(submission.method, submission.request, service_name_.get_text(), options);
  interceptor_(call);
  CallResult result = backend_.call_blocking(submission, call.options_);
  notify_completion_observers(call.observers_, result);
  return result;
}

}  // namespace crpc::detail
