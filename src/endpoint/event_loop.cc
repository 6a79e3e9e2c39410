#include "endpoint/event_loop.h"

#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <cstdio>

#include "transport/open_transport.h"
#include "util/assert.h"
#include "util/steady_clock.h"

namespace crpc::detail {
namespace {

/// Pulls resume when half of the limit is free, which must hold a datagram of any size.
constexpr std::size_t kMinPulledBytes = std::size_t{2} * kMaxMtu;

thread_local Endpoint* current_endpoint = nullptr;

void log_to_standard_error(LogLevel level, std::string_view message) {
  if (level == LogLevel::kInfo) return;
  std::fputs(fmt::format("crpc: {}: {}\n", level == LogLevel::kError ? "error" : "warning", message).c_str(),
             stderr);
}

EndpointOptions complete_options(EndpointOptions options) {
  validate_options(options);
  if (!options.log) options.log = log_to_standard_error;
  options.log = [log = std::move(options.log)](LogLevel level, std::string_view message) {
    try {
      log(level, message);
    } catch (...) {
      log_to_standard_error(LogLevel::kError, "the log callback threw: " + describe_current_exception());
    }
  };
  return options;
}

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
      statistics_(std::make_unique<Statistics>()),
      transport_(environment.transport ? std::move(environment.transport)
                                       : open_transport(options_, *statistics_, environment.sockets.get())),
      wait_until_(std::move(environment.wait_until)),
      waker_(std::make_shared<Waker>()),
      context_(options_, *statistics_, *transport_,
               environment.clock ? environment.clock : std::make_shared<SteadyClock>(),
               environment.entropy ? std::move(environment.entropy) : fill_from_system_entropy),
      client_(context_, std::max(kMinPulledBytes, transport_->get_receive_capacity() * 3 / 4)) {
  context_.shares_thread = environment.clock == nullptr;
  client_.get_connections().set_wake_callback([waker = waker_] { waker->wake_endpoint(); });
  if (!options_.listen.empty()) {
    context_.listen_address = transport_->get_local_address();
    if (environment.group) context_.source_ports.avoid_main_port();
    server_ = std::make_unique<ServerEngine>(context_, environment.group, environment.group_index,
                                             [waker = waker_] { waker->wake_endpoint(); });
  }
}

EventLoop::~EventLoop() {
  handle_->detach_from_loop();
  waker_->wait_for_producers();
  CRPC_ASSERT(!is_polling_ && continuations_.empty());
  for (EndpointSession& session : sessions_) session.detach_from_loop();
  sessions_.clear();
}

void EventLoop::shut_down() {
  const PollScope scope(*this);
  is_shut_down_ = true;
  client_.shut_down();
  tasks_.take_shutdown_tasks(continuations_);
  // These may submit calls, which are now refused.
  if (run_continuations()) client_.shut_down();
  if (server_) server_->run_pending_work(receive_horizon_);
  context_.writer.flush_batches();
}

Endpoint* EventLoop::get_current_endpoint() { return current_endpoint; }

void EventLoop::close_inherited_descriptors() {
  CRPC_ASSERT(is_inherited());
  transport_->close_inherited_descriptors();
  waker_->close_descriptors();
}

void EventLoop::post_task(std::function<void()> task) {
  waker_->publish_and_wake([&] { tasks_.post_task(std::move(task)); });
}

bool EventLoop::post_continuation(std::function<void()> continuation) {
  if (!is_shut_down_) continuations_.push_back(std::move(continuation));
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

ServerEngine& EventLoop::get_server() const {
  if (!server_) throw Error("this endpoint is a client only: EndpointOptions::listen is empty");
  return *server_;
}

bool EventLoop::poll_once() {
  const PollScope scope(*this);
  waker_->prepare_poll();
  const TimePoint start_time = context_.clock->get_time();
  const auto count_calls = [this] { return statistics_->calls_succeeded + statistics_->handlers_run; };
  const std::uint64_t previous_call_count = count_calls();
  bool has_work = run_continuations();
  TimePoint now = has_work ? context_.clock->get_time() : start_time;
  has_work |= receive_datagrams(now);
  transport_->release_batches();
  if (server_ && server_->has_postponed_batches()) [[unlikely]] {
    server_->serve_postponed_batches(now, [this](const ReceivedBatch& batch, TimePoint time) {
      dispatch_batch(batch, time - batch.arrival_time, time);
    });
    has_work = true;
  }
  if (call_source_ != nullptr) has_work |= call_source_->forward_calls();
  for (const PathError& error : transport_->take_path_errors()) context_.path_errors.record_error(error, now);
  if (tasks_.get_next_deadline() <= now) {
    if (server_) server_->end_reply();
    context_.writer.flush_batches();
    for (const TaskQueue::Task& task : tasks_.take_due_tasks(now)) context_.run_callback(task);
    has_work = true;
  }
  if (server_) has_work |= server_->run_pending_work(receive_horizon_);
  if (has_work) {
    context_.writer.flush_batches();
    now = context_.clock->get_time();
  }
  has_work |= client_.run_pending_work(receive_horizon_, now);
  context_.writer.flush_batches();

  waker_->watch_source_ports(transport_->get_source_port_descriptor());
  memory_trimmer_.record_usage(*statistics_, context_.pool, now);
  poll_time_ = now;
  if (has_work) {
    const TimePoint end_time = context_.clock->get_time();
    idle_waiter_.record_work(std::min(start_time, receive_horizon_), end_time,
                             count_calls() - previous_call_count);
    if (server_) server_->record_busy_period(start_time, end_time);
    statistics_->loop_busy_nanoseconds += static_cast<std::uint64_t>((end_time - start_time).count());
  }
  return has_work;
}

bool EventLoop::receive_datagrams(TimePoint now) {
  const std::span<const ReceivedBatch> batches = transport_->receive_batches(now);
  if (batches.empty()) {
    receive_horizon_ = now;
    busy_start_time_ = TimePoint::max();
    return false;
  }
  busy_start_time_ = std::min(busy_start_time_, now);
  if (server_ && batches.size() > 1) server_->prefetch_connections(batches);
  for (const ReceivedBatch& batch : batches) {
    now = context_.clock->get_time();
    // The time to wake up from blocking is not queueing, so it must not cause batching.
    if (!server_ || !server_->postpone_batch(batch, now))
      dispatch_batch(batch, now - std::max(batch.arrival_time, busy_start_time_), now);
    receive_horizon_ = std::max(receive_horizon_, batch.arrival_time);
  }
  return true;
}

void EventLoop::dispatch_batch(const ReceivedBatch& batch, Duration queue_delay, TimePoint now) {
  statistics_->bytes_received += batch.bytes.size();
  for (ByteView bytes = batch.bytes; !bytes.empty();) {
    const ByteView datagram = bytes.first(std::min(bytes.size(), batch.segment_size));
    bytes = bytes.subspan(datagram.size());
    ++statistics_->datagrams_received;
    dispatch_datagram(datagram, batch, queue_delay, now);
  }
  if (server_) server_->finish_batch(batch, queue_delay, now);
}

void EventLoop::dispatch_datagram(ByteView datagram, const ReceivedBatch& batch, Duration queue_delay,
                                  TimePoint now) {
  const auto type = static_cast<DatagramType>(datagram.front());
  ConnectionPool& connections = client_.get_connections();
  // The source ports of outgoing connections must not be a way around a firewall rule for the listen port.
  const bool is_for_server = server_ && batch.destination.port == 0;
  if (type == DatagramType::kClientData && is_for_server) {
    server_->handle_data(datagram, batch, queue_delay, now);
  } else if (type == DatagramType::kServerData) {
    connections.handle_data(datagram, batch.source, batch.arrival_time, now);
  } else if (type == DatagramType::kHello && is_for_server) {
    server_->handle_hello(datagram, batch, now);
  } else if (type == DatagramType::kWelcome) {
    connections.handle_welcome(datagram, batch.source, batch.arrival_time, now);
  } else if (type == DatagramType::kNotice) {
    connections.handle_notice(datagram, batch.source, now);
  } else if (type == DatagramType::kReset) {
    connections.handle_reset(datagram, batch.source, now);
  } else {
    ++statistics_->datagrams_malformed;
  }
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
  if (call_source_ == nullptr || call_source_->enable_wake()) {
    waker_->wait_for_event(transport_->get_file_descriptor(), timeout);
  } else {
    sched_yield();  // The producer may need this core to finish its call.
  }
  if (call_source_ != nullptr) call_source_->disable_wake();
}

TimePoint EventLoop::get_next_deadline() const {
  if (!continuations_.empty()) return TimePoint{};
  return std::min(
      {client_.get_next_deadline(), server_ ? server_->get_next_deadline() : TimePoint::max(),
       tasks_.get_next_deadline(), transport_->get_next_deadline(), memory_trimmer_.get_trim_time(),
       is_socket_exposed_ ? transport_->get_source_port_poll_time(poll_time_) : TimePoint::max()});
}

}  // namespace crpc::detail
