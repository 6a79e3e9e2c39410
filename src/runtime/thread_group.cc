#include "runtime/thread_group.h"

#include <fmt/format.h>
#include <sched.h>

#include <future>

#include "crpc/task.h"
#include "endpoint/event_loop.h"

namespace crpc::detail {

void check_option_range(std::string_view name, std::int64_t value, std::int64_t minimum,
                        std::int64_t maximum) {
  if (value < minimum || value > maximum) {
    throw Error(fmt::format("{} is {}, but must be from {} to {}", name, value, minimum, maximum));
  }
}

void check_blocking_allowed(std::string_view function_name) {
  if (EndpointThread::is_any_current()) {
    throw Error(fmt::format("{} blocks, so it must not be called on an endpoint thread", function_name));
  }
}

ThreadGroup::ThreadGroup(std::string owner_name, std::size_t thread_count, std::vector<int> cpus)
    : owner_name_(std::move(owner_name)), cpus_(std::move(cpus)) {
  check_option_range("thread_count", thread_count, 1, 256);
  for (const int cpu : cpus_) check_option_range("an element of cpus", cpu, 0, CPU_SETSIZE - 1);
}

void ThreadGroup::add_thread(std::shared_ptr<EndpointThread> thread) {
  is_insecure_ = EventLoop::get_loop(thread->get_endpoint()).get_context().options.credentials.is_insecure();
  threads_.push_back(std::move(thread));
}

void ThreadGroup::start() {
  const std::lock_guard lock(setup_mutex_);
  is_in_setup_ = false;
  for (std::size_t index = 0; index < threads_.size(); ++index) {
    threads_[index]->start(fmt::format("crpc-{}-{}", owner_name_, index),
                           cpus_.empty() ? std::nullopt : std::optional(cpus_[index % cpus_.size()]));
  }
  for (const auto& thread : threads_) thread->wait_until_ready();
}

void ThreadGroup::stop() {
  {
    const std::lock_guard lock(setup_mutex_);
    is_in_setup_ = false;
    for (const auto& thread : threads_) thread->request_stop();
  }
  const ThreadJoiner joiner;
  for (const auto& thread : threads_) thread->join(joiner);
}

void ThreadGroup::run_on_endpoints(std::string_view function_name,
                                   const std::function<void(Endpoint&, std::size_t)>& task) {
  check_not_inherited();
  check_blocking_allowed(fmt::format("{}::{}", owner_name_, function_name));
  if (const std::lock_guard lock(setup_mutex_); is_in_setup_) {
    for (std::size_t index = 0; index < threads_.size(); ++index) {
      const ForkGuard fork_guard;
      task(threads_[index]->get_endpoint(), index);
    }
    return;
  }
  for (std::size_t index = 0; index < threads_.size(); ++index) {
    const auto finished = std::make_shared<std::promise<void>>();
    const std::future<void> future = finished->get_future();
    std::exception_ptr exception;
    const bool is_posted = threads_[index]->post_task([&, finished](Endpoint& endpoint) {
      try {
        const ForkGuard fork_guard;
        task(endpoint, index);
      } catch (...) {
        exception = std::current_exception();
      }
      finished->set_value();
    });
    if (is_posted) future.wait();
    if (exception) std::rethrow_exception(exception);
  }
}

void ThreadGroup::set_credentials(const Credentials& credentials) {
  check_not_inherited();
  check_blocking_allowed(owner_name_ + "::set_credentials");
  std::unique_lock lock(setup_mutex_);
  if (is_in_setup_) {
    for (const auto& thread : threads_) thread->get_endpoint().set_credentials(credentials);
    return;
  }
  validate_new_credentials(credentials, is_insecure_);
  // The sockets get the keys from here. A late thread would overwrite newer keys with its own.
  if (const std::shared_ptr<SocketPool> pool = pool_.lock()) pool->post_credentials(credentials);
  std::vector<std::future<void>> completions;
  for (const auto& thread : threads_) {
    const auto completion = std::make_shared<std::promise<void>>();
    const bool is_posted = thread->post_urgent_task([credentials, completion](Endpoint& endpoint) {
      EventLoop& loop = EventLoop::get_loop(endpoint);
      loop.set_own_credentials(credentials);
      if (PoolThread* const pool_thread = loop.get_pool_thread())
        pool_thread->post_to_home_sockets([](PooledSocket&) {});  // Runs the tasks posted above.
      completion->set_value();
    });
    if (!is_posted) break;
    completions.push_back(completion->get_future());
  }
  lock.unlock();
  std::uint32_t check_count = 0;
  for (std::size_t index = 0; index < completions.size(); ++index) {
    const auto can_wait = [&] {
      const std::shared_ptr<SocketPool> pool = pool_.lock();
      return check_count < ThreadProgress::kStuckCheckCount &&
             !(pool && pool->get_progress(index).is_stuck());
    };
    while (can_wait() &&
           completions[index].wait_for(ThreadProgress::kCheckInterval) != std::future_status::ready)
      ++check_count;
  }
}

Statistics ThreadGroup::get_statistics() const {
  check_not_inherited();
  Statistics total;
  const std::string_view role = owner_name_ == "Server" ? "server" : "client";
  for (std::uint32_t index = 0; index < threads_.size(); ++index) {
    // A thread's numbers are what it adds to the total. A copy of its histograms would double the cost.
    ThreadStatistics& row = total.threads.find_or_add_row(index, role);
#define CRPC_SUBTRACT_TOTAL(name, type, description) row.name -= total.name;
#define CRPC_ADD_TOTAL(name, type, description) row.name += total.name;
    CRPC_FOR_EACH_THREAD_METRIC(CRPC_SUBTRACT_TOTAL)
    threads_[index]->add_statistics(total);
    CRPC_FOR_EACH_THREAD_METRIC(CRPC_ADD_TOTAL)
#undef CRPC_SUBTRACT_TOTAL
#undef CRPC_ADD_TOTAL
  }
  return total;
}

std::vector<ConnectionInfo> ThreadGroup::list_connections() {
  std::vector<ConnectionInfo> all_connections;
  run_on_endpoints("list_connections", [&](Endpoint& endpoint, std::size_t) {
    const std::vector<ConnectionInfo> connections = endpoint.list_connections();
    all_connections.insert(all_connections.end(), connections.begin(), connections.end());
  });
  return all_connections;
}

}  // namespace crpc::detail
