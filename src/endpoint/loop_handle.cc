#include "endpoint/loop_handle.h"

#include "endpoint/event_loop.h"

namespace crpc::detail {

void LoopHandle::dispatch_task(const std::function<void()>& task) {
  if (fork_detector_.is_inherited()) return;  // `mutex_` may be locked for ever.
  if (EventLoop::get_current_endpoint() != nullptr && EventLoop::get_current().get_handle().get() == this)
    return task();
  const std::lock_guard lock(mutex_);
  if (loop_ != nullptr) loop_->post_task(task);
}

void LoopHandle::detach_from_loop() {
  const std::lock_guard lock(mutex_);
  loop_ = nullptr;
}

}  // namespace crpc::detail
