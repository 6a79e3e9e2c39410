#include "crpc/server.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <future>

#include "crpc/builtin_methods.h"
#include "crpc/task.h"
#include "endpoint/event_loop.h"
#include "runtime/builtin_handlers.h"
#include "runtime/host.h"
#include "runtime/thread_group.h"
#include "runtime/worker_pool.h"
#include "util/exit_detection.h"

namespace crpc {
namespace {

constexpr Duration kDrainCheckInterval = std::chrono::microseconds(500);

/// A thread that has not reported this long after the timeout of a drain is stuck.
constexpr Duration kMaxDrainReportDelay =
    detail::ThreadProgress::kCheckInterval * detail::ThreadProgress::kStuckCheckCount;

/// Each thread touches this fraction of max_server_memory_bytes at its start. By default that is 4 MiB, the
/// retained answers of 15,000 typical calls.
constexpr std::size_t kReservedMemoryDivisor = 128;

void start_server_drain(Endpoint& endpoint) {
  detail::PoolThread* const thread = detail::EventLoop::get_loop(endpoint).get_pool_thread();
  thread != nullptr ? thread->start_server_drain() : endpoint.start_drain();
}

/// Sets `drained` to whether no outcome is lost, once the endpoint has drained or at `deadline`.
void report_when_drained(Endpoint& endpoint, TimePoint deadline,
                         const std::shared_ptr<std::promise<bool>>& drained) {
  if (endpoint.is_drained() || endpoint.get_time() >= deadline) {
    drained->set_value(endpoint.is_drained_without_loss());
    return;
  }
  endpoint.schedule_task(kDrainCheckInterval, [&endpoint, deadline, drained] {
    report_when_drained(endpoint, deadline, drained);
  });
}

}  // namespace

struct Server::State {
  explicit State(const ServerOptions& options)
      : workers(options.worker_thread_count, options.max_queued_worker_calls),
        threads("Server", options.thread_count, options.cpus) {
    detail::check_option_range("worker_thread_count", options.worker_thread_count, 1, 4096);
    detail::check_option_range("max_queued_worker_calls", options.max_queued_worker_calls, 1, 1 << 30);
  }

  /// Workers stop first, so that the endpoint threads still transmit their replies.
  void stop_threads() {
    is_in_setup = false;
    workers.stop();
    threads.stop();
  }

  bool is_log_thread_current() const {
    return log_queue != nullptr && log_queue == detail::LogQueue::get_current();
  }

  detail::WorkerPool workers;
  detail::ThreadGroup threads;
  detail::Host* host = nullptr;
  /// Of `threads`' pool, if any. It is only compared, and may have been destroyed.
  const detail::LogQueue* log_queue = nullptr;
  Address address;
  /// Serializes start and stop.
  std::timed_mutex lifecycle_mutex;
  std::atomic<bool> is_in_setup{true};
};

Server::Server(const ServerOptions& options) : state_(std::make_unique<State>(options)) {
  if (options.listen.empty())
    throw Error("listen is empty, but a Server needs an address such as 0.0.0.0:7400");

  const auto make_thread_options = [&](std::size_t index) {
    EndpointOptions endpoint_options = detail::make_endpoint_options(options, index);
    endpoint_options.interceptor = options.interceptor;
    endpoint_options.listen = options.listen;
    endpoint_options.service_name = options.service_name;
    endpoint_options.on_security_event = options.on_security_event;
    return endpoint_options;
  };
  std::shared_ptr<detail::SocketGroup> sockets;
  std::shared_ptr<detail::SocketPool> pool;
  if (options.thread_count > 1) {
    sockets = std::make_shared<detail::SocketGroup>(detail::SocketPool::count_sockets(options.thread_count));
    pool = std::make_shared<detail::SocketPool>(
        make_thread_options(0), options.thread_count, detail::fill_from_system_entropy,
        [&](std::size_t /*socket_index*/) { return detail::Environment{.sockets = sockets}; });
    state_->log_queue = &pool->get_log_queue();
    state_->threads.set_socket_pool(pool);
  }
  const auto client_group = std::make_shared<detail::ClientGroup>();
  for (std::size_t index = 0; index < options.thread_count; ++index) {
    const auto thread = std::make_shared<detail::EndpointThread>(
        make_thread_options(index),
        detail::Environment{
            .pool = pool, .thread_index = index, .client_group = client_group, .sockets = sockets},
        options.limits.max_server_memory_bytes / kReservedMemoryDivisor);
    state_->threads.add_thread(thread);
    detail::register_builtin_methods(thread->get_endpoint(), state_->threads);
  }
  state_->address = state_->threads.get_threads().front()->get_endpoint().get_local_address();
}

Server::Server(const ServerOptions& options, detail::Host& host) : state_(std::make_unique<State>(options)) {
  state_->host = &host;
  host.attach_server(state_->threads, state_->workers);
  for (const auto& thread : state_->threads.get_threads())
    detail::register_builtin_methods(thread->get_endpoint(), state_->threads);
  state_->address = state_->threads.get_threads()[0]->get_endpoint().get_local_address();
}

Server::~Server() {
  if (state_->threads.is_inherited()) {
    state_->threads.close_inherited_descriptors();
    detail::retain_inherited_object(state_.release());
  } else {
    stop();
    if (detail::ThreadJoiner::has_abandoned_thread()) detail::retain_inherited_object(state_.release());
  }
}

Handler detail::apply_dispatch(Server& server, MethodId method, const Handler& handler, Dispatch dispatch) {
  if (!server.state_->is_in_setup)
    throw Error(fmt::format("cannot register method {} after Server::start or Server::stop", method));
  return dispatch == Dispatch::kWorkerPool ? server.state_->workers.wrap_handler(handler) : handler;
}

void Server::register_method(MethodId method, Handler handler, MethodOptions options) {
  if (is_reserved_method(method)) {
    throw Error(fmt::format("method {} is reserved: a method number must be below 65280 (0xFF00)", method));
  }
  if (!handler) throw Error(fmt::format("the handler of method {} is empty", method));
  if (handler.is_mutable()) {
    throw Error(fmt::format(
        "the handler of method {} is mutable: each thread would modify its own copy of the state", method));
  }
  const std::size_t copy_count =
      options.dispatch == Dispatch::kWorkerPool ? state_->workers.get_thread_count() : get_thread_count();
  if (handler.may_hide_state() && copy_count > 1) {
    throw Error(
        fmt::format("the handler of method {} is a std::function, which may be mutable: each of {} threads "
                    "would modify its "
                    "own copy of the state; register the callable itself, or store it as a crpc::Handler",
                    method, copy_count));
  }
  handler =
      detail::apply_dispatch(*this, method, handler, std::exchange(options.dispatch, Dispatch::kInline));
  for (const auto& thread : state_->threads.get_threads())
    thread->get_endpoint().register_method(method, handler, options);
}

void Server::start() {
  state_->threads.check_not_inherited();
  const std::lock_guard lock(state_->lifecycle_mutex);
  if (!state_->is_in_setup.exchange(false)) throw Error("Server::start was called after start or stop");
  if (state_->host != nullptr) return;
  try {
    state_->workers.start();
    state_->threads.start();
  } catch (...) {
    state_->stop_threads();
    throw;
  }
}

void Server::stop() {
  if (state_->threads.is_inherited()) return;
  const auto& threads = state_->threads.get_threads();
  if ((state_->is_log_thread_current() || state_->workers.is_current() ||
       std::any_of(threads.begin(), threads.end(),
                   [](const auto& thread) { return thread->is_current(); })) &&
      !detail::is_current_thread_exiting()) {
    throw Error("a Server must not be stopped or destroyed on one of its own threads");
  }
  if (state_->host != nullptr) state_->host->stop_server();
  if (const auto lock = detail::ThreadJoiner().lock_mutex(state_->lifecycle_mutex)) state_->stop_threads();
}

bool Server::drain(SaturatingDuration timeout) {
  state_->threads.check_not_inherited();
  detail::check_blocking_allowed("Server::drain");
  if (state_->is_in_setup) {
    state_->threads.run_on_endpoints("drain",
                                     [](Endpoint& endpoint, std::size_t) { endpoint.start_drain(); });
    if (state_->is_in_setup) return true;
  }
  const TimePoint report_deadline = detail::add_saturating(
      detail::add_saturating(std::chrono::steady_clock::now(), timeout), kMaxDrainReportDelay);
  const auto has_started = std::make_shared<std::once_flag>();
  std::vector<std::future<bool>> reports;
  for (const auto& thread : state_->threads.get_threads()) {
    auto drained = std::make_shared<std::promise<bool>>();
    reports.push_back(drained->get_future());
    thread->post_task([timeout, has_started, drained = std::move(drained)](Endpoint& endpoint) {
      std::call_once(*has_started, start_server_drain, endpoint);
      report_when_drained(endpoint, detail::add_saturating(endpoint.get_time(), timeout), drained);
    });
  }
  // A thread that gives up on a silent client must not end the wait for the calls of other threads.
  bool is_complete = true;
  for (std::future<bool>& report : reports) {
    if (state_->host != nullptr) detail::wait_for_future(report);
    try {
      if (report.wait_until(report_deadline) != std::future_status::ready) return false;
      is_complete &= report.get();
    } catch (const std::future_error&) {
      return false;  // stop discarded the task.
    }
  }
  return is_complete;
}

void Server::set_credentials(const Credentials& credentials) { state_->threads.set_credentials(credentials); }

void Server::run_on_endpoints(const Callback<Endpoint&, std::size_t>& task) {
  state_->threads.run_on_endpoints("run_on_endpoints", task);
}

bool Server::post_task(std::size_t thread_index, OnceCallback<Endpoint&> task) {
  state_->threads.check_not_inherited();
  detail::check_option_range("thread_index", thread_index, 0, get_thread_count() - 1);
  return state_->threads.get_threads()[thread_index]->post_task(std::move(task));
}

std::size_t Server::get_thread_count() const { return state_->threads.get_threads().size(); }

Address Server::get_local_address() const { return state_->address; }

Statistics Server::get_statistics() const { return state_->threads.get_statistics(); }

std::vector<ConnectionInfo> Server::list_connections() const { return state_->threads.list_connections(); }

}  // namespace crpc
