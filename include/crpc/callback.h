#pragma once

#include <concepts>
#include <functional>
#include <memory>
#include <mutex>
#include <type_traits>
#include <utility>

#include "crpc/detail/coroutine_traits.h"
#include "crpc/types.h"

namespace crpc {

/// As `std::function<void(Arguments...)>`, but it does not accept a coroutine, which would never start. Call
/// spawn_task in the callback instead.
template <class... Arguments>
class Callback {
 public:
  using Function = std::function<void(Arguments...)>;

  Callback() = default;
  // NOLINTBEGIN(google-explicit-constructor)
  Callback(std::nullptr_t) {}
  template <class Callable>
  requires(!std::derived_from<Callable, Callback> && detail::NonCoroutineFunction<Callable, Arguments...>)
      Callback(Callable callable)
      : function_(std::move(callable)) {}

  // With one of these missing, std::function would wrap an empty callback and appear to be set.
  operator Function() const& { return function_; }
  operator Function() & { return function_; }
  operator Function() && { return std::move(function_); }
  // NOLINTEND(google-explicit-constructor)

  explicit operator bool() const { return static_cast<bool>(function_); }
  bool operator==(std::nullptr_t) const { return !function_; }
  void operator()(Arguments... arguments) const { function_(std::forward<Arguments>(arguments)...); }

 private:
  Function function_;
};

namespace detail {

/// A holder such as std::function, whose type does not show whether its target is `mutable`.
template <class Callable>
concept ErasedFunction = requires(const Callable& callable) {
  typename Callable::result_type;
  callable.target_type();
};

/// True for a holder or a Callback, whose target may be `mutable`. A function pointer has no state.
template <class Callable>
bool may_hide_state(const Callable& /*callable*/) {
  return ErasedFunction<Callable> || requires { requires ErasedFunction<typename Callable::Function>; };
}
template <class Result, class... Parameters>
bool may_hide_state(const std::function<Result(Parameters...)>& function) {
  if constexpr (ErasedFunction<std::function<Result(Parameters...)>>) {
    // The pointer's signature may differ from the holder's. In the Itanium C++ ABI, "P" starts a pointer
    // type.
    return function.target_type().name()[0] != 'P';
  } else {  // RTTI is disabled.
    return function.template target<Result (*)(Parameters...)>() == nullptr;
  }
}

/// True for a null function pointer or an empty holder.
template <class Callable>
bool is_empty_callable(const Callable& callable) {
  if constexpr (std::is_pointer_v<Callable> || ErasedFunction<Callable>) {
    return callable == nullptr;
  } else {
    return false;
  }
}

}  // namespace detail

/// A Callback that several threads run. A `mutable` callable, or a std::function, which may hold one, keeps
/// one state: all copies share it, and its invocations take a lock. Any other callable is copied, and the
/// copies run concurrently.
template <class... Arguments>
class ConcurrentCallback : public Callback<Arguments...> {
 public:
  ConcurrentCallback() = default;
  // NOLINTBEGIN(google-explicit-constructor)
  ConcurrentCallback(std::nullptr_t) {}
  template <class Callable>
  requires(!std::derived_from<Callable, ConcurrentCallback> &&
           detail::NonCoroutineFunction<Callable, Arguments...>) ConcurrentCallback(Callable callable)
      : Callback<Arguments...>(share_state(std::move(callable))) {}
  // NOLINTEND(google-explicit-constructor)

 private:
  template <class Callable>
  static Callback<Arguments...> share_state(Callable callable) {
    if constexpr (detail::MutableFunction<Callable, Arguments...> || detail::ErasedFunction<Callable>) {
      if (detail::is_empty_callable(callable)) return nullptr;
      struct State {
        explicit State(Callable&& source) : callable(std::move(source)) {}

        Callable callable;
        std::recursive_mutex mutex;
      };
      return [state = std::make_shared<State>(std::move(callable))](Arguments... arguments) {
        const std::lock_guard lock(state->mutex);
        std::invoke(state->callable, std::forward<Arguments>(arguments)...);
      };
    } else {
      return callable;
    }
  }
};

/// A parameter for a callable that runs at most once. It may be move-only, but not a coroutine: call
/// spawn_task in it instead. Throws Error if the callable is empty.
template <class... Arguments>
class OnceCallback {
 public:
  using Function = std::function<void(Arguments...)>;

  // NOLINTBEGIN(google-explicit-constructor)
  template <detail::NonCoroutineFunction<Arguments...> Callable>
  OnceCallback(Callable callable) {
    if constexpr (std::same_as<Callable, Function> ||
                  (std::is_trivially_copyable_v<Callable> && std::is_copy_constructible_v<Callable>)) {
      function_ = std::move(callable);
    } else if (!detail::is_empty_callable(callable)) {
      // std::is_copy_constructible cannot select this case: it is true for a vector of move-only elements.
      function_ = [owner = std::make_shared<Callable>(std::move(callable))](Arguments... arguments) {
        std::invoke(*owner, std::forward<Arguments>(arguments)...);
      };
    }
    if (!function_)
      throw Error("the task or callback is empty: it is a null pointer or an empty std::function");
  }
  operator Function() && { return std::move(function_); }
  // NOLINTEND(google-explicit-constructor)

 private:
  Function function_;
};

}  // namespace crpc
