#pragma once

#include "crpc/types.h"

namespace crpc::detail {

/// Calls from other threads, which an event loop polls as it polls its socket.
class CallSource {
 public:
  /// Submits a bounded number of calls to the endpoint. Returns whether there were any.
  virtual bool forward_calls(TimePoint now) = 0;
  /// Makes producers wake the endpoint until disable_wake. Returns how long the endpoint may block: zero if a
  /// call is already on its way, and a short time if a preempted producer will add one without a wake.
  virtual Duration enable_wake() = 0;
  virtual void disable_wake() = 0;

 protected:
  ~CallSource() = default;
};

}  // namespace crpc::detail
