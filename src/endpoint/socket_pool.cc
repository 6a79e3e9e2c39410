#include "endpoint/socket_pool.h"

#include <algorithm>

#include "endpoint/complete_options.h"
#include "util/tunable.h"

namespace crpc::detail {
namespace {

/// A blocked handler stalls one socket, and so this fraction of its thread's clients. Each further socket
/// costs a system call per round. journal/thread-pool.md compares other values.
constexpr std::size_t kSocketsPerThread = 4;
/// A datagram names its socket in one byte.
constexpr std::size_t kMaxSocketCount = 256;

}  // namespace

std::size_t SocketPool::count_sockets(std::size_t thread_count) {
  return thread_count * std::min<std::size_t>(TUNE(sockets, 4), kMaxSocketCount / thread_count);
}

SocketPool::SocketPool(const EndpointOptions& options, std::size_t thread_count, const EntropySource& entropy,
                       const SocketFactory& create_environment)
    : group_(std::make_shared<ServerGroup>(thread_count, count_sockets(thread_count), entropy)),
      wakers_(std::make_shared<std::vector<Waker>>(thread_count)),
      threads_(thread_count),
      log_(complete_options(options).log) {
  const std::size_t socket_count = group_->get_socket_count();
  EndpointOptions socket_options = complete_options(options);
  for (std::size_t index = 0; index < socket_count; ++index) {
    const std::size_t home_index = group_->get_home_thread(index);
    Thread& home = threads_[home_index];
    socket_options.faults.seed = derive_fault_seed(options.faults.seed, thread_count + index);
    sockets_.push_back(std::make_unique<PooledSocket>(
        socket_options, create_environment(index), group_, index,
        std::make_shared<SocketSignal>(wakers_, home_index), *home.statistics));
    home.sockets.push_back(sockets_.back().get());
  }
}

void SocketPool::post_credentials(const Credentials& credentials) {
  for (const auto& socket : sockets_)
    socket->post_task([credentials](PooledSocket& target) { target.set_credentials(credentials); });
}

void SocketPool::post_log_message(LogLevel level, std::string_view message) {
  const bool is_simulated = sockets_.front()->get_descriptor() < 0;
  is_simulated ? log_(level, message) : log_queue_.post_message(level, message);
}

std::optional<std::size_t> SocketPool::find_stuck_thread() const {
  for (std::size_t index = 0; index < threads_.size(); ++index) {
    if (threads_[index].progress.is_stuck()) return index;
  }
  return std::nullopt;
}

}  // namespace crpc::detail
