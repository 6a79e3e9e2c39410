#pragma once

#include <memory>

#include "core/client/peer.h"
#include "endpoint/loop_handle.h"
#include "util/intrusive_list.h"

namespace crpc::detail {

inline constexpr ErrorText kSessionInherited{
    "the session was inherited through fork: the child process must create its own Client or Endpoint"};

/// The backend of a session that an Endpoint opened. It may outlive the endpoint.
class EndpointSession final : public ClientSession, public ListHook<EndpointSession> {
 public:
  EndpointSession(EventLoop& loop, std::shared_ptr<LoopHandle> loop_handle)
      : loop_handle_(std::move(loop_handle)) {
    endpoint = &loop;
  }

  /// Returns the application's reference to `session`. Its last copy may be released on any thread.
  static std::shared_ptr<SessionBackend> make_handle(std::shared_ptr<EndpointSession> session);

  void detach_from_loop() { endpoint = nullptr; }

  std::shared_ptr<ClientSession> create_sibling() const override {
    return std::make_shared<EndpointSession>(*get_owner(), loop_handle_);
  }
  bool can_gather() const override { return true; }
  CallId submit_call(const Submission& submission, const CallOptions& options,
                     CallCallback&& callback) override;
  CallResult call_blocking(const Submission& submission, const CallOptions& options) override;
  void cancel_call(CallId id) override;
  void notify_on_capacity(std::size_t request_bytes, std::function<void()> callback) override;
  void close_session() override;
  bool has_closed() const override;
  bool post_continuation(std::function<void()> continuation) override;
  void dispatch_task(const std::function<void()>& task) override { loop_handle_->dispatch_task(task); }
  std::shared_ptr<RetryBudget> share_retry_budget(double ratio, std::uint32_t burst) override;
  bool has_connection() const override;
  std::shared_ptr<SessionBackend> follow_redirect(const Address& address,
                                                  const AttemptStart& attempt_start) override;
  bool has_own_thread() const override { return false; }
  void run_loop_until(const std::function<bool()>& condition, Duration timeout) override;
  TimePoint get_time() const override;

 private:
  /// Returns null if the endpoint was destroyed or inherited through fork. Throws Error if another thread
  /// runs it.
  EventLoop* get_loop() const;
  /// Returns null if the endpoint was destroyed.
  EventLoop* get_owner() const { return static_cast<EventLoop*>(endpoint); }

  const std::shared_ptr<LoopHandle> loop_handle_;
  std::shared_ptr<SessionBackend> redirected_session_;
};

}  // namespace crpc::detail
