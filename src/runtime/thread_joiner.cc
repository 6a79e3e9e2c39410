#include "runtime/thread_joiner.h"

#include <pthread.h>

#include "endpoint/log_queue.h"
#include "runtime/endpoint_thread.h"
#include "runtime/worker_pool.h"
#include "util/exit_detection.h"

namespace crpc::detail {
namespace {

/// Lets the handlers that do not depend on the exiting thread return before the static objects are destroyed.
constexpr std::chrono::seconds kExitJoinTimeout{5};

constinit thread_local bool has_join_timed_out = false;

}  // namespace

std::optional<ThreadJoiner::Deadline> ThreadJoiner::compute_deadline() {
  const bool is_in_callback = EndpointThread::is_any_current() || WorkerPool::get_current() != nullptr ||
                              LogQueue::get_current() != nullptr;
  if (!is_in_callback || !is_current_thread_exiting()) return std::nullopt;
  return std::chrono::system_clock::now() + kExitJoinTimeout;
}

bool ThreadJoiner::has_abandoned_thread() { return has_join_timed_out; }

void ThreadJoiner::join_thread(std::jthread& thread) const {
  if (!deadline_) return thread.join();
  const std::chrono::nanoseconds time = deadline_->time_since_epoch();
  const timespec deadline{.tv_sec = time.count() / std::nano::den, .tv_nsec = time.count() % std::nano::den};
  if (pthread_timedjoin_np(thread.native_handle(), nullptr, &deadline) != 0) has_join_timed_out = true;
  // The destructor of the handle would join again.
  retain_inherited_object(new std::jthread(std::move(thread)));
}

std::unique_lock<std::timed_mutex> ThreadJoiner::lock_mutex(std::timed_mutex& mutex) const {
  if (!deadline_) return std::unique_lock(mutex);
  std::unique_lock lock(mutex, *deadline_);
  if (!lock) has_join_timed_out = true;
  return lock;
}

}  // namespace crpc::detail
