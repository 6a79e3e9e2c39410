#include "endpoint/pool_thread.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>
#include "util/tunable.h"

namespace crpc::detail {
namespace {

/// How much longer than a thread's own sockets another socket must have waited. Its connections are in the
/// cache of its home thread.
constexpr Duration kStealDelay = std::chrono::microseconds(50);
/// A blocked thread wakes after this long, to find a late thread even if it has no traffic itself.
constexpr Duration kMaxWait = ThreadProgress::kCheckInterval / 2;
/// While one socket has had all of a thread's latest work, the thread reads it without polling first, for
/// this long after each round. That saves a lone client 2 us per call.
constexpr Duration kMaxDirectReadDuration = std::chrono::microseconds(10);
constexpr int kMinRepeatCount = 8;

}  // namespace

PoolThread::PoolThread(std::shared_ptr<SocketPool> pool, std::size_t thread_index, ThreadContext& thread,
                       const Clock& clock)
    : pool_(std::move(pool)),
      thread_index_(thread_index),
      home_sockets_(pool_->get_home_sockets(thread_index)),
      progress_(pool_->get_progress(thread_index)),
      thread_(thread),
      clock_(clock),
      victim_index_(thread_index) {}

bool PoolThread::run_next_socket(TimePoint now, TimePoint busy_start_time) {
  receive_horizon_ = TimePoint::max();
  const bool has_answered = send_held_answers(now);
  if (continue_round(now, busy_start_time)) return true;
  if (repeat_count_ == kMinRepeatCount && now < round_time_ + kMaxDirectReadDuration)
    return run_socket(*latest_socket_, now, busy_start_time) || has_answered;
  begin_round(now);
  return continue_round(now, busy_start_time) || has_answered;
}

// A held call has already waited for one round. It would otherwise wait for a second, and for a needless
// read.
bool PoolThread::send_held_answers(TimePoint& now) {
  bool has_answered = false;
  for (PooledSocket* socket : home_sockets_) {
    if (!socket->has_held_answers() || !socket->try_acquire(thread_, now)) continue;
    running_socket_ = socket;
    socket->send_answers();
    running_socket_ = nullptr;
    now = record_busy_period(*socket, now);
    release_socket(*socket, now);
    has_answered = true;
  }
  return has_answered;
}

TimePoint PoolThread::record_busy_period(PooledSocket& socket, TimePoint start_time) const {
  const TimePoint now = clock_.get_time();
  socket.get_load().record_busy_period(start_time, now);
  socket.get_engine().record_busy_time(now - start_time);
  return now;
}

bool PoolThread::continue_round(TimePoint now, TimePoint busy_start_time) {
  while (next_index_ < round_.size()) {
    if (run_socket(*round_[next_index_++], now, busy_start_time)) return true;
  }
  return false;
}

// One system call for all sockets costs as much as one read that finds nothing.
void PoolThread::begin_round(TimePoint now) {
  const TimePoint overdue_time = round_time_ - std::chrono::microseconds(TUNE(steal, 50));
  record_round(now);
  clear_round();
  victim_index_ = (victim_index_ + 1) % pool_->get_thread_count();
  if (check_thread(victim_index_, overdue_time, now)) {
    for (PooledSocket* socket : pool_->get_home_sockets(victim_index_)) {
      if (!socket->is_held() && socket->get_release_time() < overdue_time) add_to_round(*socket);
    }
  }
  for (PooledSocket* socket : home_sockets_) add_to_round(*socket);
  // Simulated sockets have no descriptors. They raise their signals instead.
  if (descriptors_.front().fd >= 0) poll(descriptors_.data(), descriptors_.size(), 0);
  remove_idle_sockets(now);
}

void PoolThread::clear_round() {
  round_.clear();
  descriptors_.clear();
  next_index_ = 0;
}

void PoolThread::add_to_round(PooledSocket& socket) {
  round_.push_back(&socket);
  descriptors_.push_back({socket.get_descriptor(), POLLIN, 0});
}

void PoolThread::remove_idle_sockets(TimePoint now) {
  std::size_t socket_count = 0;
  for (std::size_t index = 0; index < round_.size(); ++index) {
    if (descriptors_[index].revents != 0 || round_[index]->get_due_time() <= now)
      round_[socket_count++] = round_[index];
  }
  round_.resize(socket_count);
}

void PoolThread::record_round(TimePoint now) {
  round_time_ = now;
  if (!progress_.record_round(now)) [[likely]]
    return;
  thread_.statistics.stuck_threads.add_atomically(-1);
  pool_->post_log_message(LogLevel::kWarning,
                          fmt::format("server thread {} is no longer stuck", thread_index_));
}

bool PoolThread::check_thread(std::size_t thread_index, TimePoint time, TimePoint now) {
  ThreadProgress& progress = pool_->get_progress(thread_index);
  if (thread_index == thread_index_ || !progress.is_late(time, now)) return false;
  if (progress.record_lateness(now)) [[unlikely]] {
    pool_->get_statistics(thread_index)->stuck_threads.add_atomically(1);
    pool_->post_log_message(
        LogLevel::kError,
        fmt::format(
            "server thread {} is stuck: an inline handler, callback or task has not returned for {} ms",
            thread_index, (now - progress.get_round_time()) / std::chrono::milliseconds(1)));
  }
  return true;
}

bool PoolThread::run_socket(PooledSocket& socket, TimePoint now, TimePoint busy_start_time) {
  if (!socket.try_acquire(thread_, now)) return false;
  running_socket_ = &socket;
  const bool has_work = socket.poll_once(now, busy_start_time);
  running_socket_ = nullptr;
  if (has_work) {
    now = record_busy_period(socket, now);
    receive_horizon_ = socket.get_receive_horizon();
    if (is_home_socket(socket)) {
      const bool is_repeated = std::exchange(latest_socket_, &socket) == &socket;
      repeat_count_ = is_repeated ? std::min(repeat_count_ + 1, kMinRepeatCount) : 0;
    } else {
      ++thread_.statistics.socket_steals;
    }
  }
  release_socket(socket, now);
  return has_work;
}

// A thread that went to sleep meanwhile does not wait for this socket, or not for its new deadline.
void PoolThread::release_socket(PooledSocket& socket, TimePoint now) {
  socket.release(now);
  if (!is_home_socket(socket)) socket.get_signal().wake_threads();
}

bool PoolThread::is_home_socket(const PooledSocket& socket) const {
  return std::find(home_sockets_.begin(), home_sockets_.end(), &socket) != home_sockets_.end();
}

TimePoint PoolThread::get_next_deadline() const {
  TimePoint deadline = TimePoint::max();
  for (const PooledSocket* socket : home_sockets_) deadline = std::min(deadline, socket->get_due_time());
  return deadline;
}

void PoolThread::block_for(Duration timeout, Waker& waker) {
  const TimePoint now = clock_.get_time();
  TimePoint wake_time = now + std::min(timeout, kMaxWait);
  clear_round();
  for (std::size_t index = 0; index < pool_->get_thread_count(); ++index) {
    const bool is_own = index == thread_index_;
    if (!is_own && !check_thread(index, now - kStealDelay, now)) continue;
    for (PooledSocket* socket : pool_->get_home_sockets(index)) {
      if (socket->is_held() || (!is_own && !socket->get_signal().set_substitute(thread_index_))) continue;
      add_to_round(*socket);
      wake_time = std::min(wake_time, socket->get_due_time());
    }
  }
  progress_.record_wait(TimePoint{});
  waker.wait_for_event(descriptors_, std::max(wake_time, now) - now);
  for (PooledSocket* socket : round_) {
    if (!is_home_socket(*socket)) socket->get_signal().clear_substitute();
  }
  remove_idle_sockets(clock_.get_time());
}

TimePoint PoolThread::find_steal_time(TimePoint time) const {
  constexpr Duration kDelay = kStealDelay + Duration(1);
  TimePoint steal_time = TimePoint::max();
  for (std::size_t index = 0; index < pool_->get_thread_count(); ++index) {
    const ThreadProgress& progress = pool_->get_progress(index);
    const auto consider_time = [&](TimePoint candidate) {
      if (progress.is_late(candidate - kStealDelay, candidate)) steal_time = std::min(steal_time, candidate);
    };
    const TimePoint late_time = std::max(time, progress.get_round_time() + kDelay);
    if (index == thread_index_ || !progress.is_late(late_time, late_time)) continue;
    if (!progress.is_stuck()) consider_time(std::max(late_time, progress.get_check_time()));
    for (const PooledSocket* socket : pool_->get_home_sockets(index))
      consider_time(std::max({late_time, socket->get_due_time(), socket->get_release_time() + kDelay}));
  }
  return steal_time;
}

bool PoolThread::try_with_socket(PooledSocket& socket, const std::function<void()>& function) {
  if (&socket == running_socket_) {
    socket.run_posted_tasks();
    function();
    return true;
  }
  const TimePoint now = std::max(clock_.get_time(), socket.get_release_time());
  if (!socket.try_acquire(thread_, now)) return false;
  function();
  release_socket(socket, now);
  return true;
}

void PoolThread::post_to_socket(PooledSocket& socket, const PooledSocket::Task& task) {
  socket.post_task(task);
  try_with_socket(socket, [] {});
}

void PoolThread::post_to_home_sockets(const PooledSocket::Task& task) {
  for (PooledSocket* socket : home_sockets_) post_to_socket(*socket, task);
}

void PoolThread::start_server_drain() {
  for (std::size_t index = 0; index < pool_->get_socket_count(); ++index)
    post_to_socket(pool_->get_socket(index), [](PooledSocket& socket) { socket.get_engine().start_drain(); });
}

DrainState PoolThread::get_drain_state() const {
  DrainState state = DrainState::kComplete;
  for (const auto& socket : home_sockets_) state = std::min(state, socket->get_drain_state());
  return state;
}

void PoolThread::list_connections(std::vector<ConnectionInfo>& output) {
  const TimePoint deadline = std::chrono::steady_clock::now() + kMaxWait;
  for (PooledSocket* socket : home_sockets_) {
    while (!try_with_socket(*socket, [&] { socket->get_engine().list_connections(output); }) &&
           std::chrono::steady_clock::now() < deadline)
      std::this_thread::yield();
  }
}

void PoolThread::close_inherited_descriptors() {
  for (PooledSocket* socket : home_sockets_) socket->get_transport().close_inherited_descriptors();
}

// The thread's last callbacks may have answered calls of any socket. The threads do this one at a time, so
// that the last one finds no socket held.
void PoolThread::shut_down() {
  progress_.record_wait(TimePoint{});
  const std::scoped_lock lock(pool_->get_shutdown_mutex());
  for (std::size_t index = 0; index < pool_->get_socket_count(); ++index) {
    PooledSocket& socket = pool_->get_socket(index);
    try_with_socket(socket, [&] { socket.flush_replies(); });
  }
}

}  // namespace crpc::detail
