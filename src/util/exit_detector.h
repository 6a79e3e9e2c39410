#pragma once

namespace crpc::detail {

/// Tells a destructor that `exit` runs it, on a thread that is inside a handler, callback or task and will
/// never return from it. `exit` destroys the caller's thread-local objects before any static one.
class ExitDetector {
 public:
  /// Call it on a thread before that runs application code.
  static void watch_current_thread() { thread_local const ExitDetector detector; }
  static bool is_current_thread_exiting() { return is_exiting; }

  ~ExitDetector() { is_exiting = true; }

 private:
  static inline constinit thread_local bool is_exiting = false;
};

}  // namespace crpc::detail
