#pragma once

#include "crpc/client_call.h"
#include "crpc/session.h"

namespace crpc::detail {

/// Runs a ClientInterceptor before it forwards a call. It is always the outermost layer of a session, so that
/// retries, redirects and the thread of a Client lie below it.
class InterceptingSession final : public SessionBackend {
 public:
  /// Returns `session` itself if `interceptor` is empty.
  static Session wrap_session(Session session, const ClientInterceptor& interceptor,
                              const ServiceName& service_name);

  InterceptingSession(Session session, ClientInterceptor interceptor, const ServiceName& service_name)
      : session_(std::move(session)),
        backend_(session_.get_backend()),
        interceptor_(std::move(interceptor)),
        service_name_(service_name) {}

  const Session& get_inner_session() const { return session_; }
  /// Returns `session` with the interceptor of this one.
  Session replace_inner_session(Session session) const {
    return wrap_session(std::move(session), interceptor_, service_name_);
  }

  CallId submit_call(const Submission& submission, const CallOptions& options,
                     CallCallback&& callback) override;
  CallResult call_blocking(const Submission& submission, const CallOptions& options) override;

  void cancel_call(CallId id) override { backend_.cancel_call(id); }
  void notify_on_capacity(std::size_t request_bytes, std::function<void()> callback) override {
    backend_.notify_on_capacity(request_bytes, std::move(callback));
  }
  void close_session() override { backend_.close_session(); }
  bool has_closed() const override { return backend_.has_closed(); }
  bool post_continuation(std::function<void()> continuation) override {
    return backend_.post_continuation(std::move(continuation));
  }
  bool has_connection() const override { return backend_.has_connection(); }
  void dispatch_task(const std::function<void()>& task) override { backend_.dispatch_task(task); }
  bool has_own_thread() const override { return backend_.has_own_thread(); }
  void run_loop_until(const std::function<bool()>& condition, Duration timeout) override {
    backend_.run_loop_until(condition, timeout);
  }
  TimePoint get_time() const override { return backend_.get_time(); }

 private:
  const Session session_;
  SessionBackend& backend_;
  const ClientInterceptor interceptor_;
  const ServiceName service_name_;
};

}  // namespace crpc::detail
