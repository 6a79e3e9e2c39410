#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>
#include <utility>

#include "crpc/options.h"

namespace crpc::detail {

/// Passes messages to a log callback that may block, in order, on a thread that exists only while there are
/// messages. SIGPIPE, SIGXFSZ and SIGTTOU are blocked on that thread. Thread-safe.
class LogQueue {
 public:
  /// Further messages are discarded, and a later one states their number.
  static constexpr std::size_t kMaxQueuedMessages = 1024;

  /// `log` never throws.
  explicit LogQueue(LogCallback log) : log_(std::move(log)) {}
  LogQueue(const LogQueue&) = delete;
  LogQueue& operator=(const LogQueue&) = delete;
  ~LogQueue() { flush_messages(Duration::max()); }

  /// Returns the queue whose callback the calling thread runs, or null.
  static const LogQueue* get_current();

  /// Never waits for the callback.
  void post_message(LogLevel level, std::string_view message) noexcept;
  /// True while the thread has messages for which the callback has not returned.
  bool has_backlog() const { return has_backlog_.load(); }
  /// Waits up to `timeout` until the thread has delivered every message and ended.
  void flush_messages(Duration timeout);

 private:
  /// Requires the mutex. If no thread can be created, the messages wait for the next attempt.
  void start_delivery() noexcept;
  void deliver_messages();

  const LogCallback log_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<std::pair<LogLevel, std::string>> messages_;
  std::size_t discarded_count_ = 0;
  std::atomic<bool> has_backlog_{false};
  bool has_thread_ = false;
  bool is_flushing_ = false;
};

}  // namespace crpc::detail
