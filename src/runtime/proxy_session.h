#pragma once

#include <memory>

#include "runtime/client_thread.h"

namespace crpc::detail {

/// What a retrying session needs from the backend of a proxy session.
class ProxyBackend : public SessionBackend {
 public:
  bool can_gather() const override { return true; }
  /// Runs `task` on the endpoint's thread, once the calls and cancellations so far have reached the endpoint.
  /// If the Client is being destroyed, `task` is only kept until then.
  virtual void post_after_calls(std::function<void()> task) = 0;
  /// Completes the call if the calling thread would refuse it for a full queue or ring, and admit_retry would
  /// then return false. That may destroy this object. Returns an id that is unique per endpoint, or else
  /// zero. It writes to no memory that the endpoint's thread uses (journal/client-overload.md).
  virtual CallId try_refuse_without_retry(MethodId method, const CallOptions& options,
                                          CallCallback& callback) = 0;
};

/// Returns a thread-safe session that forwards to a session of the endpoint of `thread`.
Session make_proxy_session(std::shared_ptr<ClientThread> thread, const ServerName& server,
                           const SessionOptions& options);

}  // namespace crpc::detail
