#pragma once

#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

#include "crpc/task.h"

namespace crpc {
namespace detail {

template <class Awaitable>
using AwaitResult = decltype(std::declval<Awaitable&>().await_resume());

template <class Awaitable>
using AwaitValue =
    std::conditional_t<std::is_void_v<AwaitResult<Awaitable>>, std::monostate, AwaitResult<Awaitable>>;

/// Runs any awaitable as a RunningTask.
template <class Awaitable>
class ChildTask : public RunningTask<AwaitValue<Awaitable>> {
 public:
  explicit ChildTask(Awaitable&& awaitable)
      : RunningTask<AwaitValue<Awaitable>>(await_value(std::move(awaitable))) {}

  AwaitValue<Awaitable> take_value() { return std::move(this->get_value()); }

 private:
  static Task<AwaitValue<Awaitable>> await_value(Awaitable awaitable) {
    if constexpr (std::is_void_v<AwaitResult<Awaitable>>) {
      co_await awaitable;
      co_return std::monostate{};
    } else {
      co_return co_await awaitable;
    }
  }
};

template <class... Awaitables>
Task<std::tuple<AwaitValue<Awaitables>...>> await_children(ChildTask<Awaitables>... children) {
  (children.start_task(), ...);
  (co_await children, ...);
  co_return std::tuple<AwaitValue<Awaitables>...>{children.take_value()...};
}

}  // namespace detail

/// Returns a task that starts calls, sleeps or tasks in order, waits for all of them and returns a tuple of
/// their results, with std::monostate for void. If any throws, it still waits for all and then rethrows the
/// exception of the first in argument order.
template <class... Awaitables>
Task<std::tuple<detail::AwaitValue<Awaitables>...>> when_all(Awaitables... awaitables) {
  return detail::await_children(detail::ChildTask<Awaitables>(std::move(awaitables))...);
}

/// As above, for any number of awaitables of one type.
template <class Awaitable>
Task<std::vector<detail::AwaitValue<Awaitable>>> when_all(std::vector<Awaitable> awaitables) {
  std::vector<detail::ChildTask<Awaitable>> children;
  children.reserve(awaitables.size());
  for (Awaitable& awaitable : awaitables) children.emplace_back(std::move(awaitable));
  for (auto& child : children) child.start_task();
  for (auto& child : children) co_await child;
  std::vector<detail::AwaitValue<Awaitable>> values;
  values.reserve(children.size());
  for (auto& child : children) values.push_back(child.take_value());
  co_return values;
}

}  // namespace crpc
