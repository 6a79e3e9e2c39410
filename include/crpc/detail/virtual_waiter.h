#pragma once

#include <functional>

#include "crpc/types.h"

namespace crpc::detail {

/// Lets the library's blocking functions wait in the virtual time of crpc::testing.
class VirtualWaiter {
 public:
  /// Returns when `condition` holds, `timeout` has passed or nothing can change any more.
  virtual void wait_until(const std::function<bool()>& condition, Duration timeout) = 0;

  /// Set on a simulated worker thread, and on the thread of a simulation that has a service.
  static inline constinit thread_local VirtualWaiter* current = nullptr;

 protected:
  ~VirtualWaiter() = default;
};

}  // namespace crpc::detail
