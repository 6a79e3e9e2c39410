#pragma once

#include <memory>

#include "runtime/client_thread.h"

namespace crpc::detail {

/// Implemented by the backend of a proxy session. It lets a retrying session refuse a call before it copies
/// the call's arguments or writes to memory that the endpoint's thread uses (journal/client-overload.md).
class OverloadGate {
 public:
  /// Completes the call if the calling thread would refuse it for a full queue or ring, and admit_retry would
  /// then return false. That may destroy this object. Returns an id that is unique per endpoint, or else
  /// zero.
  virtual CallId try_refuse_without_retry(MethodId method, const CallOptions& options,
                                          CallCallback& callback) = 0;

 protected:
  ~OverloadGate() = default;
};

/// Returns a thread-safe session that forwards to a session of the endpoint of `thread`.
Session make_proxy_session(std::shared_ptr<ClientThread> thread, const ServerName& server,
                           const SessionOptions& options);

}  // namespace crpc::detail
