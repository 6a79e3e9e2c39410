#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "endpoint/log_queue.h"
#include "endpoint/pooled_socket.h"
#include "endpoint/thread_progress.h"

namespace crpc::detail {

/// The sockets of a multi-threaded server, and what its threads know of each other. Each socket has a home
/// thread, which normally runs it; see PoolThread. The threads' endpoints own the pool together. Thread-safe.
class SocketPool {
 public:
  /// Returns the surroundings of the socket with the given index. It is called in order of index.
  using SocketFactory = std::function<Environment(std::size_t socket_index)>;

  static std::size_t count_sockets(std::size_t thread_count);

  /// `options` are those of each thread. Throws Error.
  SocketPool(const EndpointOptions& options, std::size_t thread_count, const EntropySource& entropy,
             const SocketFactory& create_environment);

  std::size_t get_thread_count() const { return threads_.size(); }
  std::size_t get_socket_count() const { return sockets_.size(); }
  PooledSocket& get_socket(std::size_t socket_index) { return *sockets_[socket_index]; }

  std::span<PooledSocket* const> get_home_sockets(std::size_t thread_index) const {
    return threads_[thread_index].sockets;
  }
  ThreadProgress& get_progress(std::size_t thread_index) { return threads_[thread_index].progress; }
  const std::shared_ptr<Statistics>& get_statistics(std::size_t thread_index) const {
    return threads_[thread_index].statistics;
  }
  std::shared_ptr<Waker> get_waker(std::size_t thread_index) const {
    return {wakers_, &(*wakers_)[thread_index]};
  }

  Duration get_batch_delay() const { return group_->get_batch_delay(); }
  /// Returns the index of a stuck thread, if there is one.
  std::optional<std::size_t> find_stuck_thread() const;
  std::mutex& get_shutdown_mutex() { return shutdown_mutex_; }

  /// Makes each socket use `credentials` from its next datagram on. Requires the real clock.
  void post_credentials(const Credentials& credentials);

  /// Logs without waiting for the callback, which may be blocked by the same output or lock as a stuck
  /// thread. A simulated pool has no real threads, and runs the callback at once.
  void post_log_message(LogLevel level, std::string_view message);
  const LogQueue& get_log_queue() const { return log_queue_; }

 private:
  struct Thread {
    ThreadProgress progress;
    std::shared_ptr<Statistics> statistics = std::make_shared<Statistics>();
    std::vector<PooledSocket*> sockets;
  };

  std::shared_ptr<ServerGroup> group_;
  std::shared_ptr<std::vector<Waker>> wakers_;
  std::vector<Thread> threads_;
  std::vector<std::unique_ptr<PooledSocket>> sockets_;
  std::mutex shutdown_mutex_;
  const LogCallback log_;
  LogQueue log_queue_{log_};
};

}  // namespace crpc::detail
