#pragma once

#include "core/server/registered_method.h"
#include "core/server/thread_context.h"

namespace crpc::detail {

/// Joins what one socket has measured of each method with the handler and the metrics of the running thread.
class MethodSet {
 public:
  /// `thread` refers to the running thread.
  explicit MethodSet(ThreadContext* const& thread) : thread_(thread) {}

  /// Returns null unless the running thread has a handler for `method`.
  RegisteredMethod* find_entry(MethodId method) {
    const ThreadContext::Method* registration = thread_->find_method(method);
    if (registration == nullptr) return nullptr;
    RegisteredMethod* entry = methods_.find_entry(method);
    if (entry == nullptr) [[unlikely]]
      entry = &add_entry(method);
    entry->handler = &registration->handler;
    entry->statistics = registration->statistics;
    entry->reserved_response_bytes = registration->reserved_response_bytes;
    return entry;
  }
  /// For a method that has run before, perhaps on another thread. The result may have no handler.
  RegisteredMethod& get_entry(MethodId method) {
    if (RegisteredMethod* entry = find_entry(method)) [[likely]]
      return *entry;
    RegisteredMethod& entry = *methods_.find_entry(method);
    entry.handler = nullptr;
    entry.statistics = &thread_->statistics.server_methods.find_or_add_row(method, entry.statistics->name);
    return entry;
  }

 private:
  [[gnu::noinline]] RegisteredMethod& add_entry(MethodId method) { return methods_.add_entry(method, {}); }

  ThreadContext* const& thread_;
  MethodTable<RegisteredMethod> methods_;
};

}  // namespace crpc::detail
