#pragma once

#include "crpc/detail/session_backend.h"
#include "util/intrusive_list.h"

namespace crpc::detail {

class EventLoop;
struct ClientSession;

/// The backend of a session that an Endpoint opened. It may outlive the endpoint.
class EndpointSession final : public SessionBackend, public ListHook<EndpointSession> {
 public:
  EndpointSession(EventLoop& loop, ClientSession& session) : loop_(&loop), session_(session) {}
  ~EndpointSession() override;

  void detach_from_loop() { loop_ = nullptr; }

  CallId submit_call(const Submission& submission, const CallOptions& options,
                     CallCallback&& callback) override;
  CallResult call_blocking(const Submission& submission, const CallOptions& options) override;
  void cancel_call(CallId id) override;
  void notify_on_capacity(std::size_t request_bytes, std::function<void()> callback) override;
  void close_session() override;

 private:
  EventLoop* loop_;
  ClientSession& session_;
};

}  // namespace crpc::detail
