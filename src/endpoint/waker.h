#pragma once

#include <poll.h>

#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

#include "crpc/types.h"
#include "util/file_descriptor.h"
#include "util/fork_detector.h"

namespace crpc::detail {

/// Blocks an endpoint's thread until its socket is readable or another thread has work for it.
class Waker {
 public:
  /// Thread-safe and async-signal-safe. Makes a system call only if the endpoint may be blocked.
  void wake_endpoint();
  /// As wake_endpoint, but does not rely on a concurrent wake, whose thread may be preempted before its
  /// system call.
  void force_wake();
  /// Runs `publish` and then wake_endpoint. What it publishes may make the endpoint's thread destroy the
  /// endpoint, which therefore calls wait_for_producers first.
  template <class Function>
  void publish_and_wake(Function publish) {
    producer_count_.fetch_add(1, std::memory_order_relaxed);
    try {
      publish();
    } catch (...) {
      producer_count_.fetch_sub(1, std::memory_order_release);
      throw;
    }
    wake_endpoint();
    producer_count_.fetch_sub(1, std::memory_order_release);
  }
  void wait_for_producers() const;

  /// Call it before each poll. Work that was published before a wake is visible afterwards.
  void prepare_poll() {
    if (epoll_.is_open() && state_.load(std::memory_order_relaxed) == State::kNotified) rearm_descriptor();
  }
  /// Returns at once if there was a wake since the previous wait. Duration::max() means no timeout.
  /// It sets the results in `sockets`.
  void wait_for_event(std::span<pollfd> sockets, Duration timeout);
  /// Returns one descriptor for the socket and for wakes. From then on the endpoint counts as blocked
  /// between polls.
  int get_combined_descriptor(int socket);
  bool has_combined_descriptor() const { return epoll_.is_open(); }
  /// Makes waits and the combined descriptor watch `descriptor` too. There is at most one such descriptor.
  void watch_source_ports(int descriptor) {
    if (descriptor != source_ports_ && (!epoll_.is_open() || add_interest(epoll_, descriptor) == 0))
      source_ports_ = descriptor;
  }
  void close_descriptors();

 private:
  enum class State : std::uint8_t { kRunning, kBlocked, kNotified };

  /// An endpoint that never blocks needs no event descriptor. Returns false, with errno set, on failure.
  bool open_event();
  static int add_interest(const FileDescriptor& epoll, int descriptor);
  void rearm_descriptor();
  /// Returns whether the event was set.
  bool clear_event();

  const ForkDetector fork_detector_;
  FileDescriptor event_;
  /// The number of `event_`, for force_wake.
  std::atomic<int> event_number_{-1};
  FileDescriptor epoll_;
  int source_ports_ = -1;
  /// Storage for wait_for_event.
  std::vector<pollfd> descriptors_;
  /// prepare_poll has cleared a wake since the previous wait.
  bool has_consumed_wake_ = false;
  alignas(64) std::atomic<State> state_{State::kRunning};
  alignas(64) std::atomic<std::uint32_t> producer_count_{0};
};

}  // namespace crpc::detail
