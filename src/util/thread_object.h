#pragma once

#include <memory>

namespace crpc::detail {

/// An object that is destroyed when its thread ends. `exit` and `dlclose` do not destroy it.
struct ThreadObject {
  virtual ~ThreadObject() = default;

  /// The object that the thread created before this one.
  std::unique_ptr<ThreadObject> previous;
};

void attach_to_current_thread(std::unique_ptr<ThreadObject> object);

/// Returns the calling thread's instance of `T`.
///
/// Use it instead of a thread_local object with a destructor. Registering that destructor takes the dynamic
/// loader's lock, which `dlopen` holds while a static initializer waits for a call.
template <class T>
T& get_thread_object() {
  static constinit thread_local T* instance = nullptr;
  struct Owner final : ThreadObject {
    Owner() { instance = &value; }
    ~Owner() override { instance = nullptr; }
    T value{};
  };
  if (instance == nullptr) [[unlikely]]
    attach_to_current_thread(std::make_unique<Owner>());
  return *instance;
}

}  // namespace crpc::detail
