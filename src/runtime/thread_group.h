#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "endpoint/complete_options.h"
#include "runtime/endpoint_thread.h"

namespace crpc::detail {

class SocketPool;

/// Throws Error if `value` is outside `minimum` to `maximum`.
void check_option_range(std::string_view name, std::int64_t value, std::int64_t minimum,
                        std::int64_t maximum);

/// Returns the options of one thread of a Server or Client.
template <class Options>
EndpointOptions make_endpoint_options(const Options& options, std::size_t thread_index) {
  EndpointOptions result{.credentials = options.credentials,
                         .limits = options.limits,
                         .tuning = options.tuning,
                         .faults = options.faults,
                         .log = options.log,
                         .client_interceptor = options.client_interceptor};
  result.faults.seed = derive_fault_seed(options.faults.seed, thread_index);
  return result;
}

/// The endpoint threads of a Server or Client. Thread-safe after the last add_thread.
class ThreadGroup {
 public:
  /// `owner_name` appears in error messages and thread names. Throws Error for an invalid option.
  ThreadGroup(std::string owner_name, std::size_t thread_count, std::vector<int> cpus);
  ThreadGroup(const ThreadGroup&) = delete;
  ThreadGroup& operator=(const ThreadGroup&) = delete;
  ~ThreadGroup() { stop(); }

  void add_thread(std::shared_ptr<EndpointThread> thread);
  const std::vector<std::shared_ptr<EndpointThread>>& get_threads() const { return threads_; }

  bool is_inherited() const { return fork_detector_.is_inherited(); }
  void check_not_inherited() const { fork_detector_.check_not_inherited(owner_name_); }
  void close_inherited_descriptors() {
    for (const auto& thread : threads_) thread->close_inherited_descriptors();
  }

  /// The owner serializes start and stop.
  void start();
  void stop();

  /// Runs `task` on each thread in turn, or on the calling thread before start.
  void run_on_endpoints(std::string_view function_name,
                        const std::function<void(Endpoint&, std::size_t)>& task);

  /// Before start, for the threads of a multi-threaded Server.
  void set_socket_pool(const std::shared_ptr<SocketPool>& pool) { pool_ = pool; }

  /// A blocked thread delays the change on no other thread or socket. It waits for the end of each thread's
  /// key overlap, but ends the overlap instead if that takes as long as a thread needs to count as stuck.
  void set_credentials(const Credentials& credentials);
  Statistics get_statistics() const;
  std::vector<ConnectionInfo> list_connections();

 private:
  const ForkDetector fork_detector_;
  const std::string owner_name_;
  const std::vector<int> cpus_;
  std::vector<std::shared_ptr<EndpointThread>> threads_;
  std::weak_ptr<SocketPool> pool_;
  bool is_insecure_ = false;
  /// Held while a task runs on the calling thread, and while new credentials are posted. Recursive, because
  /// that task may use this object.
  std::recursive_mutex setup_mutex_;
  bool is_in_setup_ = true;
};

}  // namespace crpc::detail
