#pragma once

#include <atomic>
#include <concepts>
#include <functional>
#include <memory>
#include <mutex>
#include <type_traits>
#include <utility>

#include "crpc/callback.h"
#include "crpc/detail/virtual_waiter.h"

namespace crpc::detail {

/// A std::function or a Callback, whose target may be `mutable`.
template <class Function>
concept PossiblyMutableFunction = ErasedFunction<Function> || ErasedFunction<typename Function::Function>;

/// Gives a PossiblyMutableFunction one state. All copies of this object share the function, and their
/// invocations take a lock. A target that is a function pointer has no state, and needs no lock.
template <class Function>
class SerializedFunction {
 public:
  explicit SerializedFunction(Function function) : state_(std::make_shared<State>(std::move(function))) {}

  /// Runs `invoker(Function&)`. Passing the arguments through would move, and so defer, a ServerCall.
  template <class Invoker>
  void run_locked(Invoker invoker) const {
    std::unique_lock lock(*state_, std::defer_lock);
    if (!state_->is_stateless) lock.lock();
    invoker(state_->function);
  }

 private:
  template <class Result, class... Parameters>
  static bool holds_function_pointer(const std::function<Result(Parameters...)>& function) {
    return function.template target<Result (*)(Parameters...)>() != nullptr;
  }
  static bool holds_function_pointer(const auto& /*function*/) { return false; }

  struct State {
    explicit State(Function&& source) : function(std::move(source)) {}

    void lock() {
      if (VirtualWaiter::current == nullptr) {
        mutex.lock();
      } else if (!mutex.try_lock()) {
        // A simulated worker that blocks in the mutex would stop the simulation, and with it the holder.
        VirtualWaiter::current->wait_until([this] { return lock_count == 0; }, Duration::max());
        if (!mutex.try_lock())
          throw Error("the simulated server stopped while the call waited for its handler");
      }
      ++lock_count;
    }
    void unlock() {
      --lock_count;
      mutex.unlock();
    }

    Function function;
    const bool is_stateless = holds_function_pointer(function);
    std::recursive_mutex mutex;
    std::atomic<std::size_t> lock_count{0};
  };

  std::shared_ptr<State> state_;
};

}  // namespace crpc::detail
