#pragma once

#include <pthread.h>

#include <utility>

namespace crpc::detail {

/// Calls a function when a thread that has registered itself ends. `exit` and `dlclose` do not call it.
class ThreadExitKey {
 public:
  explicit ThreadExitKey(void (*function)(void*)) : is_valid_(pthread_key_create(&key_, function) == 0) {}
  ThreadExitKey(const ThreadExitKey&) = delete;
  ThreadExitKey& operator=(const ThreadExitKey&) = delete;
  ~ThreadExitKey() {
    if (is_valid_) pthread_key_delete(key_);
  }

  void register_current_thread() const {
    if (is_valid_) pthread_setspecific(key_, this);
  }

 private:
  pthread_key_t key_{};
  const bool is_valid_;
};

/// Returns the calling thread's instance of `T`, which is destroyed when that thread ends.
///
/// Use it instead of a thread_local object with a destructor. Registering that destructor takes the dynamic
/// loader's lock, which `dlopen` holds while a static initializer waits for a call.
template <class T>
T& get_thread_object() {
  static constinit thread_local T* object = nullptr;
  if (object == nullptr) [[unlikely]] {
    static const ThreadExitKey key([](void*) { delete std::exchange(object, nullptr); });
    object = new T();
    key.register_current_thread();
  }
  return *object;
}

}  // namespace crpc::detail
