#pragma once

namespace crpc::detail {

/// Calls from other threads, which an event loop polls as it polls its socket.
class CallSource {
 public:
  /// Submits a bounded number of calls to the endpoint. Returns whether there were any.
  virtual bool forward_calls() = 0;
  /// Makes producers wake the endpoint until disable_wake. Returns false if a call is already on its way.
  virtual bool enable_wake() = 0;
  virtual void disable_wake() = 0;

 protected:
  ~CallSource() = default;
};

}  // namespace crpc::detail
