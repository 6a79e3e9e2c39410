#include "pending_result.h"

#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "runtime/adaptive_spinner.h"
#include "runtime/result_waiter.h"

namespace crpc::python {

CompletionQueue::CompletionQueue() : descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (descriptor_ < 0) {
    throw Error("cannot create an eventfd for the event loop: " + std::generic_category().message(errno));
  }
}

CompletionQueue::~CompletionQueue() { close(descriptor_); }

void CompletionQueue::push_token(std::uint64_t token) {
  std::unique_lock lock(mutex_);
  tokens_.push_back(token);
  const bool was_empty = tokens_.size() == 1;
  lock.unlock();
  if (was_empty) eventfd_write(descriptor_, 1);
}

std::vector<std::uint64_t> CompletionQueue::copy_tokens() {
  const std::lock_guard lock(mutex_);
  return tokens_;
}

void CompletionQueue::remove_tokens(std::size_t token_count) {
  const std::lock_guard lock(mutex_);
  tokens_.erase(tokens_.begin(),
                tokens_.begin() + static_cast<std::ptrdiff_t>(std::min(token_count, tokens_.size())));
  eventfd_t counter = 0;
  if (tokens_.empty()) eventfd_read(descriptor_, &counter);
}

void PendingResult::set_result(const CallResult& result) {
  result_.emplace(result);
  std::unique_lock lock(mutex_);
  is_ready_.store(true, std::memory_order_release);
  const std::vector<Listener> listeners = std::exchange(listeners_, {});
  lock.unlock();
  ready_condition_.notify_all();
  for (const Listener& listener : listeners) listener.queue->push_token(listener.token);
}

bool PendingResult::spin_until_ready() const {
  thread_local detail::AdaptiveSpinner spinner;
  return spinner.spin_until(detail::kResultSpinDuration, [this] { return is_ready(); });
}

bool PendingResult::wait_for(Duration timeout) {
  if (spin_until_ready()) return true;
  std::unique_lock lock(mutex_);
  return ready_condition_.wait_for(lock, timeout, [this] { return is_ready(); });
}

void PendingResult::add_listener(std::shared_ptr<CompletionQueue> queue, std::uint64_t token) {
  const std::lock_guard lock(mutex_);
  if (is_ready()) {
    queue->push_token(token);
  } else {
    listeners_.push_back({std::move(queue), token});
  }
}

void PendingResult::remove_listener(const CompletionQueue& queue, std::uint64_t token) {
  const std::lock_guard lock(mutex_);
  std::erase_if(listeners_, [&](const Listener& listener) {
    return listener.queue.get() == &queue && listener.token == token;
  });
}

}  // namespace crpc::python
