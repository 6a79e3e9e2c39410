#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "crpc/detail/session_backend.h"
#include "util/fork_detector.h"

namespace crpc::detail {

/// Keeps the final outcome of a call for its Resolution handles. Thread-safe.
class ResolutionState : public std::enable_shared_from_this<ResolutionState> {
 public:
  explicit ResolutionState(std::shared_ptr<SessionBackend> backend) : backend_(std::move(backend)) {}

  /// Returns a state that receives the resolution of the call that is submitted with `options`.
  static std::shared_ptr<ResolutionState> track_call(std::shared_ptr<SessionBackend> backend,
                                                     CallOptions& options);
  /// Makes this object the resolution of `result`, the call's completion.
  void attach_to_result(CallResult& result);

  void notify_on_result(CallCallback callback);
  CallResult wait_for_result(Duration timeout);

 private:
  void set_result(const CallResult& result);

  const std::shared_ptr<SessionBackend> backend_;
  const ForkDetector fork_detector_;
  std::mutex mutex_;
  std::condition_variable condition_;
  /// Constant once it is set.
  std::optional<CallResult> result_;
  std::vector<CallCallback> callbacks_;
};

}  // namespace crpc::detail
