#include "endpoint/log_queue.h"

#include <fmt/format.h>

#include <array>
#include <csignal>

#include "util/clock.h"
#include "util/start_thread.h"

namespace crpc::detail {
namespace {

/// Spares a series of messages the creation of a thread for each.
constexpr Duration kLogThreadIdleTimeout = std::chrono::milliseconds(100);

constinit thread_local const LogQueue* current_log_queue = nullptr;

}  // namespace

const LogQueue* LogQueue::get_current() { return current_log_queue; }

void LogQueue::post_message(LogLevel level, std::string_view message) noexcept {
  const std::lock_guard lock(mutex_);
  try {
    if (messages_.size() < kMaxQueuedMessages) {
      messages_.emplace_back(level, message);
    } else {
      ++discarded_count_;
    }
  } catch (const std::bad_alloc&) {
    ++discarded_count_;
  }
  start_delivery();
  has_backlog_ = has_thread_;
}

void LogQueue::flush_messages(Duration timeout) {
  if (get_current() == this) return;  // The callback has called exit.
  std::unique_lock lock(mutex_);
  is_flushing_ = true;
  if (has_thread_ || !messages_.empty()) start_delivery();
  condition_.wait_until(lock, add_saturating(std::chrono::steady_clock::now(), timeout),
                        [this] { return !has_thread_; });
  is_flushing_ = false;
}

void LogQueue::start_delivery() noexcept {
  if (has_thread_) return condition_.notify_all();
  try {
    start_thread("crpc-log", [this] { deliver_messages(); }).detach();
    has_thread_ = true;
  } catch (const std::exception&) {
    has_thread_ = false;
  }
}

void LogQueue::deliver_messages() {
  current_log_queue = this;
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGPIPE, SIGXFSZ, SIGTTOU}) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  std::unique_lock lock(mutex_);
  const auto has_work = [this] { return !messages_.empty() || discarded_count_ != 0; };
  while (condition_.wait_for(lock, kLogThreadIdleTimeout, [&] { return has_work() || is_flushing_; }) &&
         has_work()) {
    if (messages_.empty()) {
      const std::size_t count = std::exchange(discarded_count_, 0);
      lock.unlock();
      std::array<char, 96> text;
      log_(LogLevel::kWarning,
           {text.data(),
            fmt::format_to(text.data(), "discarded {} log messages: the output is too slow", count)});
    } else {
      const auto [level, message] = std::move(messages_.front());
      messages_.pop_front();
      lock.unlock();
      log_(level, message);
    }
    lock.lock();
    has_backlog_ = has_work();
  }
  has_thread_ = false;
  condition_.notify_all();  // Under the mutex, because the waiter may destroy this object.
}

}  // namespace crpc::detail
