#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "endpoint/waker.h"

namespace crpc::detail {

/// Tells a pool's threads that a socket has work other than datagrams. Thread-safe. It outlives the pool
/// while deferred calls refer to it.
class SocketSignal {
 public:
  /// `wakers` has an element for each thread.
  SocketSignal(std::shared_ptr<std::vector<Waker>> wakers, std::size_t home_index)
      : wakers_(std::move(wakers)), home_index_(home_index) {}

  /// Call it after the work is published.
  void raise_signal() {
    is_raised_.store(true);
    wake_threads();
  }
  bool is_raised() const { return is_raised_.load(); }
  /// Work that was published before raise_signal is visible afterwards.
  void clear_signal() {
    if (is_raised()) is_raised_.exchange(false);
  }

  /// Wakes the home thread and the substitute.
  void wake_threads() const {
    (*wakers_)[home_index_].wake_endpoint();
    if (const std::size_t index = substitute_index_.load(); index != kNoSubstitute)
      (*wakers_)[index].wake_endpoint();
  }
  /// Makes `thread_index` the one thread that blocks on the socket while its home thread is busy. Returns
  /// false if there is another.
  bool set_substitute(std::size_t thread_index) {
    std::size_t expected_index = kNoSubstitute;
    return substitute_index_.compare_exchange_strong(expected_index, thread_index);
  }
  void clear_substitute() { substitute_index_.store(kNoSubstitute); }

 private:
  static constexpr std::size_t kNoSubstitute = ~std::size_t{0};

  const std::shared_ptr<std::vector<Waker>> wakers_;
  const std::size_t home_index_;
  std::atomic<std::size_t> substitute_index_{kNoSubstitute};
  std::atomic<bool> is_raised_{false};
};

}  // namespace crpc::detail
