#pragma once

#include <atomic>
#include <cstdint>

#include "crpc/types.h"
#include "util/file_descriptor.h"

namespace crpc::detail {

/// Blocks an endpoint's thread until its socket is readable or another thread has work for it.
class Waker {
 public:
  /// Thread-safe and async-signal-safe. Makes a system call only if the endpoint may be blocked.
  void wake_endpoint();

  /// Call it before each poll. Work that was published before a wake is visible afterwards.
  void prepare_poll() {
    if (epoll_.is_open() && state_.load(std::memory_order_relaxed) == State::kNotified) rearm_descriptor();
  }
  /// Returns at once if there was a wake since the previous wait. Duration::max() means no timeout.
  void wait_for_event(int socket, Duration timeout);
  /// Returns one descriptor for the socket and for wakes. From then on the endpoint counts as blocked
  /// between polls.
  int get_combined_descriptor(int socket);

 private:
  enum class State : std::uint8_t { kRunning, kBlocked, kNotified };

  /// An endpoint that never blocks needs no event descriptor.
  void open_event();
  void rearm_descriptor();
  /// Returns whether the event was set.
  bool clear_event();

  FileDescriptor event_;
  FileDescriptor epoll_;
  /// prepare_poll has cleared a wake since the previous wait.
  bool has_consumed_wake_ = false;
  alignas(64) std::atomic<State> state_{State::kRunning};
};

}  // namespace crpc::detail
