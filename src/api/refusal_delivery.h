#pragma once

#include <deque>
#include <utility>

#include "crpc/call_callback.h"

namespace crpc::detail {

/// Completes a refused call on the calling thread. A callback that answers each refusal with another call
/// would recurse without bound, so beyond a fixed depth a refusal waits until the running callback has
/// returned. If callbacks throw, all of them still run, and the last exception propagates.
void deliver_refusal(CallCallback callback, const Completion& completion);

/// The refusals that one thread is delivering.
struct RefusalNesting {
  unsigned depth = 0;
  /// Set at the maximum depth.
  std::deque<std::pair<CallCallback, Completion>>* queue = nullptr;
};

/// Keeps the next refusal on this thread from being queued, for a caller that blocks until it arrives.
class ImmediateRefusalScope {
 public:
  ImmediateRefusalScope();
  ImmediateRefusalScope(const ImmediateRefusalScope&) = delete;
  ImmediateRefusalScope& operator=(const ImmediateRefusalScope&) = delete;
  ~ImmediateRefusalScope();

 private:
  RefusalNesting previous_nesting_;
};

}  // namespace crpc::detail
