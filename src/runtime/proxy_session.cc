#include "runtime/proxy_session.h"

#include <new>

#include "api/allocation_refusal.h"
#include "api/refusal_delivery.h"
#include "core/path/name_state.h"
#include "endpoint/endpoint_session.h"
#include "runtime/result_waiter.h"
#include "util/assert.h"

namespace crpc::detail {
namespace {

class ProxySession final : public ProxyBackend {
 public:
  ProxySession(std::shared_ptr<ClientThread> thread, std::shared_ptr<SessionTarget> target)
      : thread_(std::move(thread)), target_(std::move(target)) {}
  ProxySession(const ProxySession&) = delete;
  ProxySession& operator=(const ProxySession&) = delete;
  ~ProxySession() override { thread_->release_target(std::move(target_)); }

  CallId submit_call(const Submission& submission, const CallOptions& options,
                     CallCallback&& callback) override {
    if (!callback) throw Error("Session::call: the callback is empty");
    if (thread_->is_inherited()) [[unlikely]]
      return thread_->refuse_call(submission.method, Status::kClosed, kSessionInherited, callback);
    if (is_closed_.load(std::memory_order_relaxed)) {
      return thread_->refuse_call(submission.method, Status::kClosed, kClosedRefusal.error, callback);
    }
    try {
      return thread_->submit_call(*target_, submission, options, std::move(callback));
    } catch (const std::bad_alloc&) {
      if (!callback) throw;  // NOLINT(bugprone-use-after-move): only a submitted call takes it.
      if (submission.retry_handler != nullptr) return 0;
      const Completion& refusal = get_allocation_refusal(*this);
      return thread_->refuse_call(submission.method, refusal.status, refusal.error, callback);
    }
  }

  CallResult call_blocking(const Submission& submission, const CallOptions& options) override {
    const ImmediateRefusalScope scope;
    ResultWaiter waiter;
    CallCallback callback = [&waiter](const CallResult& result) { waiter.set_result(result); };
    if (EndpointThread::is_any_current() && !thread_->is_inherited()) {
      thread_->refuse_call(submission.method, Status::kWouldDeadlock,
                           {"call_blocking was called on an endpoint thread; use a callback or co_await"},
                           callback);
    } else {
      submit_call(submission, options, std::move(callback));
    }
    return waiter.wait_for_result();
  }

  void cancel_call(CallId id) override { thread_->cancel_call(*target_, id); }

  void notify_on_capacity(std::size_t request_bytes, std::function<void()> callback) override {
    thread_->notify_on_capacity(*target_, request_bytes, callback);
  }

  void close_session() override {
    if (is_closed_.exchange(true)) return;
    if (has_redirected_session_) redirected_session_->is_closed_ = true;
    thread_->post_task([&target = *target_](Endpoint&) {
      target.is_closed = true;
      if (target.session) target.session.close();
    });
  }

  bool has_closed() const override { return is_closed_ || thread_->has_closed(); }

  bool admit_retry() override { return thread_->admit_retry(*target_); }

  void post_after_calls(std::function<void()> task) override {
    thread_->post_or_retain_task(std::move(task));
  }

  CallId try_refuse_without_retry(MethodId method, const CallOptions& options,
                                  CallCallback& callback) override {
    if (is_closed_.load(std::memory_order_relaxed)) return 0;
    return thread_->try_refuse_without_retry(*target_, method, options, callback);
  }

  std::shared_ptr<RetryBudget> share_retry_budget(double ratio, std::uint32_t burst) override {
    if (thread_->is_inherited()) return nullptr;
    return thread_->retry_budgets.share_budget(target_->server, ratio, burst);
  }

  std::shared_ptr<SessionBackend> follow_redirect(const Address& address,
                                                  const AttemptStart& attempt_start) override {
    std::shared_ptr<SessionBackend> backend =
        target_->session.get_backend().follow_redirect(address, attempt_start);
    if (!backend) return nullptr;
    if (!redirected_session_) {
      auto target = std::make_shared<SessionTarget>(target_->server, target_->options);
      target->session = Session(std::move(backend));
      redirected_session_ = std::make_shared<ProxySession>(thread_, std::move(target));
      has_redirected_session_ = true;
      if (is_closed_) redirected_session_->is_closed_ = true;
    }
    return redirected_session_;
  }

  bool has_connection() const override {
    return target_->session && target_->session.get_backend().has_connection();
  }

  bool post_continuation(std::function<void()> continuation) override {
    return thread_->post_continuation(std::move(continuation));
  }

  bool has_own_thread() const override { return true; }
  void run_loop_until(const std::function<bool()>& /*condition*/, Duration /*timeout*/) override {
    CRPC_ASSERT(!has_own_thread());
  }
  TimePoint get_time() const override { return std::chrono::steady_clock::now(); }

 private:
  const std::shared_ptr<ClientThread> thread_;
  std::shared_ptr<SessionTarget> target_;
  std::atomic<bool> is_closed_{false};
  /// Publishes `redirected_session_`, which the endpoint's thread sets once.
  std::atomic<bool> has_redirected_session_{false};
  std::shared_ptr<ProxySession> redirected_session_;
};

}  // namespace

Session make_proxy_session(std::shared_ptr<ClientThread> thread, const ServerName& server,
                           const SessionOptions& options) {
  auto target = std::make_shared<SessionTarget>(server, options);
  // The endpoint looks up only the host names of its sessions.
  if (const NameState* name = NameState::find_state(server); name != nullptr && name->has_resolver())
    thread->open_session(target);
  return Session(std::make_shared<ProxySession>(std::move(thread), std::move(target)));
}

}  // namespace crpc::detail
