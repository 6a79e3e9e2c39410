#include "endpoint/pooled_socket.h"

#include <string_view>

namespace crpc::detail {

PooledSocket::PooledSocket(const EndpointOptions& options, Environment&& environment,
                           const std::shared_ptr<ServerGroup>& group, std::size_t socket_index,
                           std::shared_ptr<SocketSignal> signal, Statistics& home_statistics)
    : options_(options),
      signal_(std::move(signal)),
      home_statistics_(home_statistics),
      load_(group->get_load(socket_index)),
      transport_(environment.take_transport(options_, statistics_)),
      context_(options_, statistics_, *this, environment.take_clock(), environment.take_entropy(),
               group->count_home_sockets()),
      engine_(context_, group, socket_index, [signal = signal_] { signal->raise_signal(); }),
      receiver_(*transport_, context_, nullptr, &engine_) {
  context_.key_statistics = &home_statistics.keys;
  context_.listen_address = transport_->get_local_address();
}

bool PooledSocket::try_acquire(ThreadContext& thread, TimePoint now) {
  // The socket's time must not run backwards.
  if (is_held_.load(std::memory_order_relaxed) || now < get_release_time() ||
      is_held_.exchange(true, std::memory_order_acquire))
    return false;
  if (now < get_release_time()) [[unlikely]] {
    is_held_.store(false, std::memory_order_release);
    signal_->wake_threads();  // A thread that found the socket held meanwhile does not wait for it.
    return false;
  }
  context_.thread = &thread;
  signal_->clear_signal();
  run_posted_tasks();
  return true;
}

void PooledSocket::release(TimePoint now) {
  engine_.return_leases();
  publish_statistics();
  deadline_.store(std::min({engine_.get_next_deadline(), transport_->get_next_deadline(),
                            memory_trimmer_.get_trim_time()}),
                  std::memory_order_relaxed);
  drain_state_.store(engine_.get_drain_state(), std::memory_order_release);
  release_time_.store(now, std::memory_order_relaxed);
  is_held_.store(false, std::memory_order_release);
}

void PooledSocket::post_task(Task task) {
  {
    const std::scoped_lock lock(task_mutex_);
    tasks_.push_back(std::move(task));
    has_tasks_.store(true);
  }
  signal_->raise_signal();
}

void PooledSocket::run_posted_tasks() {
  if (!has_tasks_.load()) [[likely]]
    return;
  std::vector<Task> tasks;
  {
    const std::scoped_lock lock(task_mutex_);
    tasks.swap(tasks_);
    has_tasks_.store(false);
  }
  for (const Task& task : tasks) task(*this);
}

bool PooledSocket::poll_once(TimePoint now, TimePoint busy_start_time) {
  const ReplyMailbox::PollScope mailbox_scope(&engine_.get_mailbox());
  bool has_work = receiver_.receive_batches(now, busy_start_time);
  has_work |= engine_.run_pending_work(receiver_.get_horizon());
  context_.writer.flush_batches();
  memory_trimmer_.record_usage(engine_.get_memory_bytes(), context_.pool, now);
  return has_work;
}

void PooledSocket::send_answers() {
  const ReplyMailbox::PollScope mailbox_scope(&engine_.get_mailbox());
  engine_.run_pending_work(receiver_.get_horizon());
  context_.writer.flush_batches();
}

void PooledSocket::flush_replies() {
  engine_.run_pending_work(receiver_.get_horizon());
  context_.writer.flush_batches();
  context_.security.flush_events();
}

void PooledSocket::set_credentials(const Credentials& credentials) {
  context_.key_ring = KeyRing(credentials);
  engine_.handle_key_change();
}

TimePoint PooledSocket::get_due_time() const {
  if (is_held()) return TimePoint::max();
  return std::max(get_release_time(),
                  signal_->is_raised() ? TimePoint{} : deadline_.load(std::memory_order_relaxed));
}

// A client that has an answer can rely on the statistics to include its call.
void PooledSocket::send_batches(std::span<const OutgoingBatch> batches) {
  publish_statistics();
  transport_->send_batches(batches);
}

void PooledSocket::publish_statistics() {
  Statistics& thread_statistics = context_.thread->statistics;
#define CRPC_PUBLISH_METRIC(name, type, description)                           \
  if (const std::uint64_t change = statistics_.name; change != 0) {            \
    statistics_.name.set_value(0);                                             \
    if constexpr (std::string_view(#type) == "gauge") {                        \
      home_statistics_.name.add_atomically(static_cast<std::int64_t>(change)); \
    } else {                                                                   \
      thread_statistics.name += change;                                        \
    }                                                                          \
  }
  CRPC_FOR_EACH_METRIC(CRPC_PUBLISH_METRIC)
#undef CRPC_PUBLISH_METRIC
}

}  // namespace crpc::detail
