#pragma once

// Passes results from endpoint threads to Python threads. Nothing here uses the interpreter, so an endpoint
// thread never waits for the GIL: retransmissions and deadlines continue while Python code runs.

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "crpc/call_result.h"

namespace crpc::python {

/// Collects the tokens of finished results for one event loop. Thread-safe.
class CompletionQueue {
 public:
  /// Throws Error if the process has no free file descriptor.
  CompletionQueue();
  CompletionQueue(const CompletionQueue&) = delete;
  CompletionQueue& operator=(const CompletionQueue&) = delete;
  ~CompletionQueue();

  /// Returns an eventfd that is readable while the queue has tokens.
  int get_descriptor() const { return descriptor_; }
  void push_token(std::uint64_t token);
  /// Leaves the tokens in the queue, so that none is lost if an exception interrupts their processing.
  std::vector<std::uint64_t> copy_tokens();
  /// Removes the oldest `token_count` tokens.
  void remove_tokens(std::size_t token_count);

 private:
  const int descriptor_;
  std::mutex mutex_;
  std::vector<std::uint64_t> tokens_;
};

/// A result that is set once and can have any number of waiters. Thread-safe.
class PendingResult {
 public:
  void set_result(const CallResult& result);

  bool is_ready() const { return is_ready_.load(std::memory_order_acquire); }
  /// Requires is_ready().
  const CallResult& get_result() const { return *result_; }

  /// Polls for up to 100 us, or not at all if that has recently failed on this thread. Returns whether the
  /// result arrived meanwhile. Waking a blocked thread would take as long as a round trip in a rack.
  bool spin_until_ready() const;
  /// Returns whether the result became ready within about `timeout`.
  bool wait_for(Duration timeout);
  /// Pushes `token` to `queue` once the result is ready.
  void add_listener(std::shared_ptr<CompletionQueue> queue, std::uint64_t token);
  void remove_listener(const CompletionQueue& queue, std::uint64_t token);

 private:
  struct Listener {
    std::shared_ptr<CompletionQueue> queue;
    std::uint64_t token;
  };

  std::optional<CallResult> result_;
  std::atomic<bool> is_ready_{false};
  std::mutex mutex_;
  std::condition_variable ready_condition_;
  std::vector<Listener> listeners_;
};

}  // namespace crpc::python
