#pragma once

#include <poll.h>

#include <memory>
#include <vector>

#include "endpoint/socket_pool.h"

namespace crpc::detail {

/// Decides which socket of a pool one thread runs next. In each round, the thread runs those of its home
/// sockets that have work. It also looks at one other thread, and steals the sockets that have waited clearly
/// longer than its own. Before it blocks, it becomes the substitute for the sockets of late threads.
class PoolThread {
 public:
  /// `thread` and `clock` outlive this object.
  PoolThread(std::shared_ptr<SocketPool> pool, std::size_t thread_index, ThreadContext& thread,
             const Clock& clock);

  /// Call it before each poll runs any application code. A thread that counts as waiting is never late.
  void end_wait(TimePoint now) {
    if (progress_.has_waited(now)) record_round(now);
  }
  /// Polls sockets until one has had work, and returns false if none has. See BatchReceiver for
  /// `busy_start_time`.
  bool run_next_socket(TimePoint now, TimePoint busy_start_time);
  /// Returns when a home socket has work that its descriptor does not signal.
  TimePoint get_next_deadline() const;

  /// Returns the receive horizon of the socket that the latest run_next_socket found work in, or else
  /// TimePoint::max().
  TimePoint get_receive_horizon() const { return receive_horizon_; }

  /// Blocks until `waker` wakes, a socket has work or `timeout` has passed. It may return earlier.
  void block_for(Duration timeout, Waker& waker);
  /// For a simulated thread, which has no descriptors. It waits from `time` until its next poll.
  void record_wait(TimePoint time) { progress_.record_wait(time); }
  /// For a simulated thread. Returns when, from `time` on, it would find work of a late thread.
  TimePoint find_steal_time(TimePoint time) const;

  /// Runs `task` with each home socket: at once, or else before that socket handles further datagrams.
  void post_to_home_sockets(const PooledSocket::Task& task);
  /// Drains the sockets of all threads, also those of a stuck one.
  void start_server_drain();
  DrainState get_drain_state() const;
  /// Omits the connections of a socket that another thread holds for more than 50 ms.
  void list_connections(std::vector<ConnectionInfo>& output);
  /// Sends the answers that are ready. The thread runs no socket afterwards.
  void shut_down();

  std::span<PooledSocket* const> get_home_sockets() const { return home_sockets_; }
  SocketPool& get_pool() const { return *pool_; }
  void close_inherited_descriptors();

 private:
  /// Sends the answers of the home sockets' CallHolders, and advances `now`. Returns whether there were any.
  bool send_held_answers(TimePoint& now);
  /// Returns the present time, until which `socket` has worked.
  TimePoint record_busy_period(PooledSocket& socket, TimePoint start_time) const;
  /// Runs the remaining sockets of the round until one has had work, and returns false if none has.
  bool continue_round(TimePoint now, TimePoint busy_start_time);
  void begin_round(TimePoint now);
  void clear_round();
  void add_to_round(PooledSocket& socket);
  /// Requires the results of polling `descriptors_`.
  void remove_idle_sockets(TimePoint now);
  /// Shows the other threads that this one keeps up.
  void record_round(TimePoint now);
  /// As ThreadProgress::is_late. It also reports a thread that has become stuck.
  bool check_thread(std::size_t thread_index, TimePoint time, TimePoint now);
  bool run_socket(PooledSocket& socket, TimePoint now, TimePoint busy_start_time);
  /// Runs `function` while the thread holds `socket`, which a caller further up may already do. Returns false
  /// if another thread holds it.
  bool try_with_socket(PooledSocket& socket, const std::function<void()>& function);
  void post_to_socket(PooledSocket& socket, const PooledSocket::Task& task);
  void release_socket(PooledSocket& socket, TimePoint now);
  bool is_home_socket(const PooledSocket& socket) const;

  const std::shared_ptr<SocketPool> pool_;
  const std::size_t thread_index_;
  const std::span<PooledSocket* const> home_sockets_;
  ThreadProgress& progress_;
  ThreadContext& thread_;
  const Clock& clock_;

  /// The sockets of the current round, and the index of the next one.
  std::vector<PooledSocket*> round_;
  std::size_t next_index_ = 0;
  /// Those of `round_`, until remove_idle_sockets.
  std::vector<pollfd> descriptors_;
  TimePoint round_time_;
  /// The home socket that last had work, and how often in a row before that, up to kMinRepeatCount.
  PooledSocket* latest_socket_ = nullptr;
  int repeat_count_ = 0;
  /// The thread that the latest round looked at.
  std::size_t victim_index_;
  /// The socket whose handlers may be running.
  PooledSocket* running_socket_ = nullptr;
  TimePoint receive_horizon_;
};

}  // namespace crpc::detail
