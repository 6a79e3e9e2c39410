#pragma once

#include <atomic>
#include <coroutine>
#include <exception>
#include <future>
#include <optional>
#include <type_traits>
#include <utility>

#include "crpc/detail/coroutine_traits.h"
#include "crpc/detail/virtual_waiter.h"
#include "crpc/endpoint.h"

namespace crpc {
namespace detail {

template <class Value>
class RunningTask;

template <class Value>
struct TaskValue {
  void return_value(Value&& returned) { value.emplace(std::move(returned)); }
  void return_value(const Value& returned) { value.emplace(returned); }
  Value take_value() { return std::move(*value); }

  std::optional<Value> value;
};

template <>
struct TaskValue<void> {
  static void return_void() {}
  static void take_value() {}
};

/// Resumes `continuation`, which awaits the task `finished`. If this function resumed that task too, its
/// earlier invocation takes over, so that a chain of completions needs constant stack. It is not inlined,
/// because a coroutine may cache the address of a thread-local variable while it changes threads.
[[gnu::noinline]] inline void resume_continuation(std::coroutine_handle<> finished,
                                                  std::coroutine_handle<> continuation) noexcept {
  struct Trampoline {
    std::coroutine_handle<> running, next;
  };
  static constinit thread_local Trampoline* current = nullptr;
  if (current != nullptr && current->running == finished) {
    *current = {nullptr, continuation};
    return;
  }
  Trampoline trampoline{nullptr, continuation};
  Trampoline* const outer = std::exchange(current, &trampoline);
  while (trampoline.next) {
    trampoline.running = std::exchange(trampoline.next, nullptr);
    trampoline.running.resume();
  }
  current = outer;
}

}  // namespace detail

/// A coroutine that starts when it is awaited, once, or passed to spawn_task or sync_wait. It has no
/// scheduler: after `co_await session.call(...)` it continues on the endpoint's thread. Destroying a
/// suspended task discards the result of the call that it awaits.
template <class Value>
class [[nodiscard]] Task {
 public:
  struct promise_type : detail::TaskValue<Value> {
    struct FinalAwaiter : std::suspend_always {
      void await_suspend(std::coroutine_handle<promise_type> coroutine) noexcept {
        promise_type& promise = coroutine.promise();
        if (promise.rendezvous.exchange(true, std::memory_order_acq_rel))
          detail::resume_continuation(coroutine, promise.continuation);
      }
    };

    Task get_return_object() { return Task(std::coroutine_handle<promise_type>::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { exception = std::current_exception(); }

    std::coroutine_handle<> continuation;
    std::exception_ptr exception;
    /// Set by the first of await_suspend and the coroutine to finish; the second continues the awaiter.
    /// Unlike symmetric transfer, this bounds the stack in builds without tail calls too.
    std::atomic<bool> rendezvous{false};
  };

  Task(Task&& other) noexcept : coroutine_(std::exchange(other.coroutine_, nullptr)) {}
  Task& operator=(Task&& other) noexcept {
    Task moved(std::move(other));
    std::swap(coroutine_, moved.coroutine_);
    return *this;
  }
  ~Task() {
    if (coroutine_) coroutine_.destroy();
  }

  /// Throws Error if the task was moved from or has been started.
  bool await_ready() const {
    if (!coroutine_ || coroutine_.promise().continuation)
      throw Error("a Task can be started only once, and not after it was moved from");
    return false;
  }
  bool await_suspend(std::coroutine_handle<> continuation) {
    promise_type& promise = coroutine_.promise();
    promise.continuation = continuation;
    coroutine_.resume();
    return !promise.rendezvous.exchange(true, std::memory_order_acq_rel);
  }
  Value await_resume() {
    promise_type& promise = coroutine_.promise();
    if (promise.exception) std::rethrow_exception(promise.exception);
    return promise.take_value();
  }

 private:
  friend class detail::RunningTask<Value>;

  explicit Task(std::coroutine_handle<promise_type> coroutine) : coroutine_(coroutine) {}

  std::coroutine_handle<promise_type> coroutine_;
};

namespace detail {

/// A task that runs concurrently with its parent from start_task until the parent awaits this object.
template <class Value>
class RunningTask : public std::suspend_always {
 public:
  /// Throws Error if `task` was moved from or has been started.
  explicit RunningTask(Task<Value> task) : task_(std::move(task)) { task_.await_ready(); }

  /// Returns whether the task has finished already.
  bool start_task() {
    task_.coroutine_.resume();
    return task_.coroutine_.promise().rendezvous.load(std::memory_order_acquire);
  }
  bool await_suspend(std::coroutine_handle<> parent) {
    auto& promise = task_.coroutine_.promise();
    promise.continuation = parent;
    return !promise.rendezvous.exchange(true, std::memory_order_acq_rel);
  }
  /// Returns the value of the finished task, or rethrows its exception.
  Value& get_value() {
    auto& promise = task_.coroutine_.promise();
    if (promise.exception) std::rethrow_exception(promise.exception);
    return *promise.value;
  }

 private:
  Task<Value> task_;
};

inline DetachedTask run_detached(Task<> task) { co_await task; }

/// Awaits a task and leaves its result in it.
template <class Value>
struct CompletionAwaiter : std::suspend_always {
  bool await_suspend(std::coroutine_handle<> continuation) { return task->await_suspend(continuation); }

  Task<Value>* task;
};

template <class Value, class Function>
DetachedTask run_and_notify(Task<Value>& task, Function on_completion) {
  co_await CompletionAwaiter<Value>{{}, &task};
  on_completion();
}

/// Throws Error, naming `function_name`, on an endpoint thread.
void check_blocking_allowed(std::string_view function_name);

template <class Value>
void wait_for_future(const std::future<Value>& future) {
  if (VirtualWaiter::current != nullptr) {
    VirtualWaiter::current->wait_until(
        [&] { return future.wait_for(Duration::zero()) == std::future_status::ready; }, Duration::max());
  }
  future.wait();
}

}  // namespace detail

/// Runs `task` on the calling thread until it first suspends, and frees it when it ends. As with
/// std::thread, an exception that leaves it terminates the process. Throws Error if `task` was started or
/// moved from.
inline void spawn_task(Task<> task) {
  task.await_ready();
  detail::run_detached(std::move(task));
}

/// Starts `task`, blocks until it ends, and returns its value or rethrows its exception. For tasks that
/// use the sessions of a Client. Throws Error on an endpoint thread.
template <class Value>
Value sync_wait(Task<Value> task) {
  detail::check_blocking_allowed("sync_wait");
  task.await_ready();
  std::promise<void> completion;
  const std::future<void> future = completion.get_future();
  detail::run_and_notify(task, [completion = std::move(completion)]() mutable { completion.set_value(); });
  detail::wait_for_future(future);
  return task.await_resume();
}

/// As above, but runs the event loop of `endpoint` meanwhile.
template <class Value>
Value sync_wait(Endpoint& endpoint, Task<Value> task) {
  detail::check_blocking_allowed("sync_wait");
  task.await_ready();
  bool is_complete = false;
  endpoint.poll();  // If this thread cannot run `endpoint`, this throws before the task starts.
  // The task may end on another thread.
  detail::run_and_notify(task, [&] { endpoint.post_task([&is_complete] { is_complete = true; }); });
  while (!is_complete) endpoint.run_once();
  return task.await_resume();
}

}  // namespace crpc
