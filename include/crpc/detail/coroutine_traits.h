#pragma once

#include <coroutine>
#include <exception>
#include <type_traits>

namespace crpc {

template <class Value = void>
class Task;

namespace detail {

/// A callable that returns a coroutine object or an awaitable. Discarding that may leave its work unstarted.
template <class Function, class... Arguments>
concept CoroutineFunction = requires {
  typename std::coroutine_traits<std::invoke_result_t<Function&, Arguments...>, Arguments...>::promise_type;
}
|| requires(std::invoke_result_t<Function&, Arguments...>& result) { result.await_ready(); };

/// A callable that has done its work when it returns.
template <class Function, class... Arguments>
concept NonCoroutineFunction =
    std::is_invocable_v<Function&, Arguments...> && !CoroutineFunction<Function, Arguments...>;

/// A callable that may modify its own members, such as a `mutable` lambda.
template <class Function, class... Arguments>
concept MutableFunction =
    std::is_invocable_v<Function&, Arguments...> && !std::is_invocable_v<const Function&, Arguments...> &&
    !std::is_empty_v<Function>;

/// A coroutine that starts at once and frees itself.
struct DetachedTask {
  struct promise_type {
    DetachedTask get_return_object() { return {}; }
    std::suspend_never initial_suspend() noexcept { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }
  };
};

}  // namespace detail
}  // namespace crpc
