#pragma once

#include <atomic>

#include "crpc/session.h"
#include "runtime/proxy_session.h"
#include "util/prefetch.h"

namespace crpc::detail {

/// The part of a retrying session that forwards to the session below it, or after a redirect to that one's
/// second session. It fills the only cache line that the submitter of a first attempt reads.
class RedirectableSession : public SessionBackend {
 public:
  explicit RedirectableSession(const Session& session) : session_(session), backend_(session.get_backend()) {}

  void notify_on_capacity(std::size_t request_bytes, std::function<void()> callback) override {
    current_backend_.load()->notify_on_capacity(request_bytes, std::move(callback));
  }
  bool post_continuation(std::function<void()> continuation) override {
    return backend_.post_continuation(std::move(continuation));
  }
  bool can_gather() const override { return backend_.can_gather(); }
  bool has_closed() const override { return backend_.has_closed(); }
  bool admit_retry() override { return current_backend_.load()->admit_retry(); }
  bool has_connection() const override { return current_backend_.load()->has_connection(); }
  void dispatch_task(const std::function<void()>& task) override { backend_.dispatch_task(task); }
  bool has_own_thread() const override { return backend_.has_own_thread(); }
  void run_loop_until(const std::function<bool()>& condition, Duration timeout) override {
    backend_.run_loop_until(condition, timeout);
  }
  TimePoint get_time() const override { return backend_.get_time(); }

 protected:
  /// See SessionBackend::follow_redirect.
  void apply_redirect(const Address& address, const AttemptStart& attempt_start) {
    if (const auto backend = backend_.follow_redirect(address, attempt_start)) {
      current_backend_ = backend.get();
      current_proxy_ = dynamic_cast<ProxyBackend*>(backend.get());
    }
  }

  const Session session_;
  SessionBackend& backend_;
  /// Gets new attempts: `backend_`, or after a redirect the second session that it owns.
  std::atomic<SessionBackend*> current_backend_{&backend_};
  /// `current_backend_` if that is a proxy session, or else null.
  std::atomic<ProxyBackend*> current_proxy_{dynamic_cast<ProxyBackend*>(&backend_)};
  RetryBudget* budget_ = nullptr;
  std::atomic<std::uint64_t> name_change_count_{NameState::get_change_count()};
};
static_assert(sizeof(RedirectableSession) == kCacheLineBytes, "see RetryHandler::prefetch_state");

}  // namespace crpc::detail
