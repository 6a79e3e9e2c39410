#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>
#include <vector>

#include "core/server/thread_balancer.h"
#include "util/entropy.h"
#include "wire/datagram.h"

namespace crpc::detail {

/// Returns a random, nonzero incarnation.
std::uint64_t draw_incarnation(const EntropySource& entropy);

/// An authenticated HELLO and its addresses.
struct ReceivedHello {
  Hello hello;
  Address source;
  LocalAddress destination;
};

/// What the endpoints of one multi-threaded server share. Thread-safe.
class ServerGroup {
 public:
  ServerGroup(std::size_t thread_count, const EntropySource& entropy)
      : incarnation_(draw_incarnation(entropy)), balancer_(thread_count), inboxes_(thread_count) {}

  /// Call it for every thread before any of them polls. `wake_endpoint` may outlive its endpoint.
  void set_wake_callback(std::size_t thread_index, std::function<void()> wake_endpoint) {
    inboxes_[thread_index].wake_endpoint = std::move(wake_endpoint);
  }

  std::uint64_t get_incarnation() const { return incarnation_; }
  std::size_t get_thread_count() const { return inboxes_.size(); }
  ThreadLoad& get_load(std::size_t thread_index) { return balancer_.get_load(thread_index); }

  /// Returns the thread that gets the connection. `max_connections` is the limit of each thread.
  std::size_t assign_thread(const Hello& hello, std::size_t max_connections, TimePoint now);
  /// Drops `hello` if the thread's inbox is full.
  void forward_hello(std::size_t thread_index, const ReceivedHello& hello, TimePoint now);
  bool has_hellos(std::size_t thread_index) const {
    return inboxes_[thread_index].oldest_time.load() != TimePoint::max();
  }
  std::vector<ReceivedHello> take_hellos(std::size_t thread_index);

 private:
  struct alignas(64) Inbox {
    /// When the first element of `hellos` was added, or TimePoint::max().
    std::atomic<TimePoint> oldest_time{TimePoint::max()};
    std::mutex mutex;
    std::vector<ReceivedHello> hellos;
    std::function<void()> wake_endpoint;
  };

  std::uint64_t incarnation_;
  ThreadBalancer balancer_;
  std::vector<Inbox> inboxes_;
};

}  // namespace crpc::detail
