#include "endpoint/event_loop.h"

#include <sched.h>
#include <sys/resource.h>
#include <cstdio>
#include <unistd.h>

#include "endpoint/complete_options.h"
#include "util/assert.h"
#include "util/tunable.h"

namespace crpc::detail {
namespace {

/// Pulls resume when half of the limit is free, which must hold a datagram of any size.
constexpr std::size_t kMinPulledBytes = std::size_t{2} * kMaxMtu;

thread_local Endpoint* current_endpoint = nullptr;

}  // namespace

/// Marks the period in which the loop may run application code.
class EventLoop::PollScope {
 public:
  explicit PollScope(EventLoop& loop)
      : loop_(loop),
        ownership_scope_(loop.ownership_),
        mailbox_scope_(loop.server_ ? &loop.server_->get_mailbox() : nullptr),
        previous_endpoint_(current_endpoint) {
    loop.fork_detector_.check_not_inherited("Endpoint");
    if (loop.is_polling_)
      throw Error("an Endpoint cannot be polled or destroyed by its own handler, callback or task");
    loop.is_polling_ = true;
    current_endpoint = &loop.owner_;
  }
  PollScope(const PollScope&) = delete;
  PollScope& operator=(const PollScope&) = delete;
  ~PollScope() {
    loop_.is_polling_ = false;
    current_endpoint = previous_endpoint_;
  }

 private:
  EventLoop& loop_;
  ThreadOwnership::Scope ownership_scope_;
  ReplyMailbox::PollScope mailbox_scope_;
  Endpoint* previous_endpoint_;
};

EventLoop::EventLoop(Endpoint& owner, const EndpointOptions& options, Environment&& environment)
    : owner_(owner),
      options_(complete_options(options)),
      statistics_(environment.pool ? environment.pool->get_statistics(environment.thread_index)
                                   : std::make_shared<Statistics>()),
      transport_(environment.take_transport(options_, *statistics_)),
      wait_until_(std::move(environment.wait_until)),
      waker_(environment.pool ? environment.pool->get_waker(environment.thread_index)
                              : std::make_shared<Waker>()),
      context_(options_, *statistics_, *transport_, environment.take_clock(), environment.take_entropy()),
      client_(context_, std::max(kMinPulledBytes, transport_->get_receive_capacity() * 3 / 4)),
      thread_context_(options_.listen.empty() ? nullptr : std::make_unique<ThreadContext>(*statistics_)),
      server_(thread_context_ && !environment.pool
                  ? std::make_unique<ServerEngine>(context_, nullptr, 0,
                                                   [waker = waker_] { waker->wake_endpoint(); })
                  : nullptr),
      receiver_(*transport_, context_, &client_.get_connections(), server_.get()) {
  if (ClientGroup* group = environment.client_group.get()) {
    context_.client_link = LinkMeterPort(group->link_meter);
    group->client_id = context_.client_id = group->client_id.value_or(context_.client_id);
  }
  context_.shares_thread = !wait_until_;
  statistics_->slow_calls.start_recording(options_.tuning.slow_call_threshold, *context_.clock);
  client_.get_connections().set_wake_callback([waker = waker_] { waker->wake_endpoint(); });
  if (server_) {
    context_.listen_address = transport_->get_local_address();
    context_.thread = thread_context_.get();
  } else if (environment.pool) {
    context_.source_ports.avoid_main_port();
    pool_thread_ = std::make_unique<PoolThread>(std::move(environment.pool), environment.thread_index,
                                                *thread_context_, *context_.clock);
  }
}

EventLoop::~EventLoop() {
  handle_->detach_from_loop();
  waker_->wait_for_producers();
  CRPC_ASSERT(!is_polling_ && continuations_.empty());
  for (EndpointSession& session : sessions_) session.detach_from_loop();
  sessions_.clear();
}

void EventLoop::run_in_poll_scope(const std::function<void()>& task) {
  const PollScope scope(*this);
  task();
}

void EventLoop::shut_down() {
  const PollScope scope(*this);
  is_shut_down_ = true;
  client_.shut_down();
  tasks_.take_shutdown_tasks(continuations_);
  // These may submit calls, which are now refused.
  if (run_continuations()) client_.shut_down();
  if (server_) server_->run_pending_work(receiver_.get_horizon());
  if (pool_thread_) pool_thread_->shut_down();
  context_.security.flush_events();
  context_.writer.flush_batches();
}

Endpoint* EventLoop::get_current_endpoint() { return current_endpoint; }

void EventLoop::close_inherited_descriptors() {
  CRPC_ASSERT(is_inherited());
  transport_->close_inherited_descriptors();
  waker_->close_descriptors();
  if (pool_thread_) pool_thread_->close_inherited_descriptors();
}

void EventLoop::post_task(std::function<void()> task) {
  waker_->publish_and_wake([&] { tasks_.post_task(std::move(task)); });
}

void EventLoop::post_urgent_task(std::function<void()> task) {
  waker_->publish_and_wake([&] { urgent_tasks_.post_task(std::move(task)); });
}

bool EventLoop::run_urgent_tasks(TimePoint now) {
  bool has_work = false;
  for (; urgent_tasks_.get_next_deadline() <= now; has_work = true) {
    for (const TaskQueue::Task& task : urgent_tasks_.take_due_tasks(now)) context_.run_callback(task);
  }
  return has_work;
}

bool EventLoop::post_continuation(std::function<void()> continuation) {
  if (!is_shut_down_) continuations_.push_back(std::move(continuation));
  wake_foreign_loop();
  return !is_shut_down_;
}

bool EventLoop::run_continuations() {
  if (continuations_.empty()) return false;
  for (const auto& continuation : std::exchange(continuations_, {})) context_.run_callback(continuation);
  return true;
}

void EventLoop::validate_server(const ServerName& server) const {
  const std::vector<Address> addresses = server.get_addresses();
  for (const Address& address : addresses) {
    try {
      return transport_->validate_destination(address);
    } catch (const Error&) {
      if (&address == &addresses.back()) throw;
    }
  }
}

ThreadContext& EventLoop::get_thread_context() const {
  if (!thread_context_) throw Error("this endpoint is a client only: EndpointOptions::listen is empty");
  return *thread_context_;
}

std::vector<HeldCalls*> HeldCalls::list_sockets(Endpoint& endpoint) {
  return EventLoop::get_loop(endpoint).list_held_calls();
}

std::vector<HeldCalls*> EventLoop::list_held_calls() const {
  get_thread_context();
  if (server_) return {&server_->get_held_calls()};
  std::vector<HeldCalls*> sockets;
  for (PooledSocket* socket : pool_thread_->get_home_sockets())
    sockets.push_back(&socket->get_engine().get_held_calls());
  return sockets;
}

void EventLoop::start_drain() {
  get_thread_context();
  if (server_) return server_->start_drain();
  pool_thread_->post_to_home_sockets([](PooledSocket& socket) { socket.get_engine().start_drain(); });
}

DrainState EventLoop::get_drain_state() const {
  get_thread_context();
  return server_ ? server_->get_drain_state() : pool_thread_->get_drain_state();
}

Duration EventLoop::get_batch_delay() const {
  get_thread_context();
  return server_ ? server_->get_batch_delay() : pool_thread_->get_pool().get_batch_delay();
}

void EventLoop::set_own_credentials(const Credentials& credentials) {
  context_.key_ring = KeyRing(credentials, context_.key_ring);
  options_.credentials = credentials;
  client_.handle_key_change();
  if (server_) server_->handle_key_change();
}

void EventLoop::set_credentials(const Credentials& credentials) {
  set_own_credentials(credentials);
  if (pool_thread_) {
    pool_thread_->post_to_home_sockets(
        [credentials](PooledSocket& socket) { socket.set_credentials(credentials); });
  }
}

std::vector<ConnectionInfo> EventLoop::list_connections() {
  std::vector<ConnectionInfo> connections;
  client_.get_connections().list_connections(connections, get_time());
  if (server_) server_->list_connections(connections);
  if (pool_thread_) pool_thread_->list_connections(connections);
  return connections;
}

static void record_stall(TimePoint now, bool is_busy_polling) {
  static const int file = std::getenv("CRPC_STALLS") ? open(std::getenv("CRPC_STALLS"), O_WRONLY | O_APPEND) : -1;
  if (file < 0 || TUNE(no_sender, 0)) return;
  thread_local TimePoint previous, usage_time;
  thread_local rusage usage;
  const Duration gap = now - std::exchange(previous, now);
  const bool is_stall = gap > std::chrono::microseconds(500) && gap < std::chrono::seconds(1);
  if (!is_stall && now < usage_time) return;
  const rusage old = usage;
  getrusage(RUSAGE_THREAD, &usage);
  usage_time = now + std::chrono::milliseconds(1);
  if (!is_stall) return;
  char name[16];
  pthread_getname_np(pthread_self(), name, 16);
  dprintf(file, "%d %s %ld %ld %ld %ld %ld %d\n", getpid(), name, (now - gap).time_since_epoch().count(), gap.count() / 1000,
          usage.ru_minflt - old.ru_minflt, usage.ru_nivcsw - old.ru_nivcsw, usage.ru_nvcsw - old.ru_nvcsw, is_busy_polling);
}

bool EventLoop::poll_once() {
  const PollScope scope(*this);
  waker_->prepare_poll();
  const TimePoint start_time = context_.clock->get_time();
  record_stall(start_time, options_.tuning.busy_poll);
  if (pool_thread_) pool_thread_->end_wait(start_time);
  const auto count_calls = [this] {
    return statistics_->calls_succeeded + statistics_->handlers_run + task_call_count_;
  };
  const std::uint64_t previous_call_count = count_calls();
  bool has_work = run_continuations();
  TimePoint now = has_work ? context_.clock->get_time() : start_time;
  has_work |= run_urgent_tasks(now);
  has_work |= receive_datagrams(now);
  if (call_source_ != nullptr) has_work |= call_source_->forward_calls(now);
  has_work |= run_urgent_tasks(now);  // A callback may have blocked since the first check.
  if (tasks_.get_next_deadline() <= now) {
    if (server_) server_->end_reply();
    context_.writer.flush_batches();
    for (const TaskQueue::Task& task : tasks_.take_due_tasks(now)) context_.run_callback(task);
    has_work = true;
  }
  if (server_) has_work |= server_->run_pending_work(receiver_.get_horizon());
  if (has_work) {
    run_urgent_tasks(now);  // So may a task or a handler.
    context_.writer.flush_batches();
    now = context_.clock->get_time();
  }
  has_work |=
      client_.run_pending_work(receiver_.get_horizon(), now, [this] { run_urgent_tasks(TimePoint{}); });
  context_.writer.flush_batches();

  waker_->watch_source_ports(transport_->get_source_port_descriptor());
  const std::size_t server_bytes = server_ ? server_->get_memory_bytes() : 0;
  memory_trimmer_.record_usage(server_bytes + statistics_->response_memory_bytes + statistics_->queued_bytes,
                               context_.pool, now);
  poll_time_ = now;
  if (has_work) {
    const TimePoint end_time = context_.clock->get_time();
    const TimePoint arrival_time =
        pool_thread_ ? pool_thread_->get_receive_horizon() : receiver_.get_horizon();
    idle_waiter_.record_work(std::min(start_time, arrival_time), end_time,
                             count_calls() - previous_call_count);
    if (server_) server_->record_busy_time(end_time - start_time);
    statistics_->loop_busy_nanoseconds += static_cast<std::uint64_t>((end_time - start_time).count());
  }
  return has_work;
}

bool EventLoop::receive_datagrams(TimePoint now) {
  busy_start_time_ = std::min(busy_start_time_, now);
  bool has_work = receiver_.receive_batches(now, busy_start_time_);
  if (pool_thread_)
    has_work |= pool_thread_->run_next_socket(has_work ? context_.clock->get_time() : now, busy_start_time_);
  if (!has_work) busy_start_time_ = TimePoint::max();
  return has_work;
}

void EventLoop::run_once(Duration max_wait) {
  const ThreadOwnership::Scope ownership_scope(ownership_);
  if (poll_once() || (options_.tuning.busy_poll && !wait_until_)) return;
  const TimePoint wake_time = std::min(get_next_deadline(), add_saturating(poll_time_, max_wait));
  if (wait_until_) {
    wait_until_(wake_time);
  } else {
    idle_waiter_.wait_for_work(poll_time_, wake_time, [this](Duration timeout) { block_for(timeout); });
  }
}

void EventLoop::block_for(Duration timeout) {
  if (pool_thread_) return pool_thread_->block_for(timeout, *waker_);
  const Duration max_wait = call_source_ != nullptr ? call_source_->enable_wake() : Duration::max();
  if (max_wait > Duration::zero()) {
    pollfd socket{transport_->get_file_descriptor(), POLLIN, 0};
    waker_->wait_for_event({&socket, 1}, std::min(timeout, max_wait));
  } else {
    sched_yield();  // The producer may need this core to finish its call.
  }
  if (call_source_ != nullptr) call_source_->disable_wake();
}

TimePoint EventLoop::get_next_deadline() const {
  if (!continuations_.empty()) return TimePoint{};
  return std::min(
      {client_.get_next_deadline(), server_ ? server_->get_next_deadline() : TimePoint::max(),
       pool_thread_ ? pool_thread_->get_next_deadline() : TimePoint::max(), tasks_.get_next_deadline(),
       urgent_tasks_.get_next_deadline(), transport_->get_next_deadline(), memory_trimmer_.get_trim_time(),
       is_socket_exposed_ ? transport_->get_source_port_poll_time(poll_time_) : TimePoint::max()});
}

}  // namespace crpc::detail
