#pragma once

#include <memory>

#include "runtime/client_thread.h"

namespace crpc::detail {

/// Implemented by the backend of a proxy session. It lets a retrying session refuse a call before it copies
/// the call's arguments or writes to memory that the endpoint's thread uses (journal/client-overload.md).
class OverloadGate {
 public:
  /// True if the calling thread would refuse a call for a full queue, and admit_retry would then return
  /// false.
  virtual bool must_refuse_without_retry() const = 0;
  /// Completes the call with that refusal, which may destroy this object. Returns an id that is unique per
  /// endpoint.
  virtual CallId refuse_without_retry(MethodId method, CallCallback& callback) = 0;

 protected:
  ~OverloadGate() = default;
};

/// Returns a thread-safe session that forwards to a session of the endpoint of `thread`.
Session make_proxy_session(std::shared_ptr<ClientThread> thread, const ServerName& server,
                           const SessionOptions& options);

}  // namespace crpc::detail
