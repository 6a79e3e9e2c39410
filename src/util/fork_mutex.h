#pragma once

#include <pthread.h>

#include <atomic>
#include <mutex>

namespace crpc::detail {

/// A process-wide mutex that `fork` holds, so that the child can use what it guards.
class ForkMutex : public std::mutex {
 public:
  /// Each module that links the library calls this, and the dynamic linker may give them one mutex.
  template <ForkMutex& (*GetMutex)()>
  static void register_fork_handlers() {
    const auto unlock_mutex = [] { GetMutex().unlock_after_fork(); };
    pthread_atfork([] { GetMutex().lock_for_fork(); }, unlock_mutex, unlock_mutex);
  }

 private:
  void lock_for_fork() {
    if (forking_thread_ == pthread_self()) return;
    lock();
    forking_thread_ = pthread_self();
  }
  void unlock_after_fork() {
    if (forking_thread_ != pthread_self()) return;
    forking_thread_ = pthread_t{};
    unlock();
  }

  std::atomic<pthread_t> forking_thread_{};
};

}  // namespace crpc::detail
