#pragma once

#include <concepts>
#include <cstring>
#include <memory>
#include <new>
#include <type_traits>
#include <utility>

#include "crpc/call_result.h"
#include "crpc/callback.h"
#include "crpc/detail/fork_guard.h"

namespace crpc {
namespace detail {

/// The base of a callable that has `void prefetch_state() const`. See CallCallback::prefetch_state.
struct PrefetchingCallable {};

}  // namespace detail

/// A move-only holder for any callable that takes a CallResult and is not a coroutine. A callable of up
/// to kInlineBytes is stored without allocation.
class CallCallback {
 public:
  static constexpr std::size_t kInlineBytes = 48;

  CallCallback() noexcept {}  // NOLINT(modernize-use-equals-default): leaves storage_ uninitialized.

  template <class Function>
  requires(!std::same_as<Function, CallCallback> && detail::NonCoroutineFunction<Function, CallResult>)
      CallCallback(Function function) {  // NOLINT(google-explicit-constructor)
    if (detail::is_empty_callable(function)) return;
    if constexpr (sizeof(Function) <= kInlineBytes && alignof(Function) <= alignof(void*)) {
      store_object(std::move(function));
      invoke_ = [](void* object, const detail::Completion* completion) {
        run_function(*static_cast<Function*>(object), completion);
      };
    } else {
      store_object(std::make_unique<Function>(std::move(function)));
      invoke_ = [](void* object, const detail::Completion* completion) {
        run_function(**static_cast<std::unique_ptr<Function>*>(object), completion);
      };
    }
  }

  CallCallback(CallCallback&& other) noexcept { move_from(other); }
  CallCallback& operator=(CallCallback&& other) noexcept {
    if (this != &other) {
      reset();
      move_from(other);
    }
    return *this;
  }
  ~CallCallback() { reset(); }

  explicit operator bool() const { return invoke_ != nullptr; }
  void invoke(const detail::Completion& completion) {
    const detail::ForkGuard fork_guard;
    invoke_(storage_, &completion);
  }
  /// Lets one of the library's own callables start to load what it will read. It has no effect on others.
  void prefetch_state() { invoke_(storage_, nullptr); }

  /// Returns the start of the callable's captures, which is usually a pointer to what it will read. Only for
  /// prefetching.
  const void* get_first_word() const {
    const void* word = nullptr;
    std::memcpy(&word, storage_, sizeof(word));
    return word;
  }

  void reset() noexcept {
    invoke_ = nullptr;
    if (relocate_ != nullptr) std::exchange(relocate_, nullptr)(storage_, nullptr);
  }

 private:
  template <class Function>
  static void run_function(Function& function, const detail::Completion* completion) {
    if (completion != nullptr) [[likely]] {
      function(CallResult(*completion));
    } else if constexpr (std::is_base_of_v<detail::PrefetchingCallable, Function>) {
      function.prefetch_state();
    }
  }

  template <class Object>
  void store_object(Object object) {
    new (storage_) Object(std::move(object));
    if constexpr (!std::is_trivially_copyable_v<Object>) {
      relocate_ = [](void* source, void* destination) {
        if (destination != nullptr) new (destination) Object(std::move(*static_cast<Object*>(source)));
        static_cast<Object*>(source)->~Object();
      };
    }
  }

  void move_from(CallCallback& other) noexcept {
    invoke_ = std::exchange(other.invoke_, nullptr);
    relocate_ = std::exchange(other.relocate_, nullptr);
    if (relocate_ != nullptr) {
      relocate_(other.storage_, storage_);
    } else {
      std::memcpy(storage_, other.storage_, kInlineBytes);
    }
  }

  void (*invoke_)(void* object, const detail::Completion* completion) = nullptr;
  /// Moves the object to `destination`, if that is set, and destroys `source`. Null for trivial objects.
  void (*relocate_)(void* source, void* destination) = nullptr;
  alignas(void*) std::byte storage_[kInlineBytes];
};

}  // namespace crpc
