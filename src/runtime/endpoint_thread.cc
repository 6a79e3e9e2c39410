#include "runtime/endpoint_thread.h"

#include <fmt/format.h>
#include <pthread.h>
#include <sched.h>

#include <atomic>
#include <cstdlib>
#include <system_error>

#include "endpoint/event_loop.h"
#include "util/assert.h"
#include "util/heap_reserve.h"
#include "util/start_thread.h"

namespace crpc::detail {
namespace {

/// A thread that destroyed its own owner. Each such thread joins the one before it, and the process joins the
/// last at exit, so that its callbacks do not outlive the static objects.
struct OrphanedThread {
  const ForkDetector fork_detector;
  std::jthread thread;
};

/// It has no mutex, which another thread could hold during fork.
constinit std::atomic<OrphanedThread*> last_orphaned_thread{nullptr};

/// Returns the previous thread, unless there is none or it belongs to the parent process.
std::jthread exchange_orphaned_thread(OrphanedThread* orphan) {
  std::unique_ptr<OrphanedThread> previous(last_orphaned_thread.exchange(orphan));
  if (previous && previous->fork_detector.is_inherited()) retain_inherited_object(previous.release());
  return previous ? std::move(previous->thread) : std::jthread();
}

void join_last_orphaned_thread() {
  std::jthread thread = exchange_orphaned_thread(nullptr);
  if (thread.get_id() == std::this_thread::get_id()) thread.detach();
  if (thread.joinable()) ThreadJoiner().join_thread(thread);
}

}  // namespace

EndpointThread::EndpointThread(const EndpointOptions& options, Environment&& environment,
                               std::size_t reserved_bytes)
    : endpoint_(std::make_unique<Endpoint>(options, std::move(environment))),
      reserved_bytes_(reserved_bytes) {}

void EndpointThread::start(const std::string& name, std::optional<int> cpu) {
  CRPC_ASSERT(!thread_.joinable() && !is_joined_);
  thread_ = start_thread(name, [self = shared_from_this()] { self->run_event_loop(); });
  if (!cpu) return;
  cpu_set_t cpu_set;
  CPU_ZERO(&cpu_set);
  CPU_SET(*cpu, &cpu_set);
  const int error = pthread_setaffinity_np(thread_.native_handle(), sizeof(cpu_set), &cpu_set);
  if (error != 0) {
    throw Error(fmt::format("cpus contains {}, which is not available to this process: {}", *cpu,
                            std::generic_category().message(error)));
  }
}

void EndpointThread::close_inherited_descriptors() {
  if (endpoint_) EventLoop::get_loop(*endpoint_).close_inherited_descriptors();
}

void EndpointThread::request_stop() {
  close_submissions();
  const std::lock_guard lock(mutex_);
  if (std::exchange(accepts_tasks_, false)) endpoint_->post_task([this] { is_running_ = false; });
}

void EndpointThread::join(const ThreadJoiner& joiner) {
  if (std::exchange(is_joined_, true)) return;
  if (!thread_.joinable()) {
    destroy_endpoint();
  } else if (is_current()) {
    [[maybe_unused]] static const int error = std::atexit(join_last_orphaned_thread);
    previous_orphaned_thread_ = exchange_orphaned_thread(new OrphanedThread{{}, std::move(thread_)});
  } else {
    joiner.join_thread(thread_);
  }
}

bool EndpointThread::post_task(EndpointTask task) {
  if (is_inherited()) return false;
  const std::lock_guard lock(mutex_);
  if (accepts_tasks_)
    EventLoop::get_loop(*endpoint_).post_task([this, task = std::move(task)] { task(*endpoint_); });
  return accepts_tasks_;
}

bool EndpointThread::post_urgent_task(EndpointTask task) {
  const std::lock_guard lock(mutex_);
  if (accepts_tasks_)
    EventLoop::get_loop(*endpoint_).post_urgent_task([this, task = std::move(task)] { task(*endpoint_); });
  return accepts_tasks_;
}

void EndpointThread::add_statistics(Statistics& total) const {
  const std::lock_guard lock(mutex_);
  total += endpoint_ ? endpoint_->get_statistics() : *final_statistics_;
}

void EndpointThread::run_event_loop() {
  current_thread = this;
  const HeapReserve reserve(reserved_bytes_);
  readiness_.set_value();
  {
    const ThreadOwnership::Scope ownership_scope(EventLoop::get_loop(*endpoint_).get_ownership());
    while (is_running_) endpoint_->run_once();
    finish_work();
  }
  destroy_endpoint();
  if (previous_orphaned_thread_.joinable()) previous_orphaned_thread_.join();
}

void EndpointThread::destroy_endpoint() {
  // Declared before the lock: the destructor runs callbacks, which may use this object.
  std::shared_ptr<Endpoint> endpoint;
  const std::lock_guard lock(mutex_);
  if (!endpoint_) return;
  // Not a copy: the destructor and the server's other threads still count the last replies.
  final_statistics_ = EventLoop::get_loop(*endpoint_).share_statistics();
  endpoint = std::move(endpoint_);
}

}  // namespace crpc::detail
