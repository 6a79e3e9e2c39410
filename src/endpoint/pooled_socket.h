#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "endpoint/batch_receiver.h"
#include "endpoint/environment.h"
#include "endpoint/memory_trimmer.h"
#include "endpoint/socket_signal.h"

namespace crpc::detail {

/// One socket of a multi-threaded server, with its connections. Any thread of the pool can run it, and one at
/// a time holds it. The members are thread-safe unless they require that.
class PooledSocket final : private DatagramSink {
 public:
  using Task = std::function<void(PooledSocket&)>;

  /// The socket's gauges are added to `home_statistics`, which outlives it. Throws Error.
  PooledSocket(const EndpointOptions& options, Environment&& environment,
               const std::shared_ptr<ServerGroup>& group, std::size_t socket_index,
               std::shared_ptr<SocketSignal> signal, Statistics& home_statistics);

  /// Makes `thread` the holder, and runs the posted tasks. Returns false if another thread holds the socket,
  /// or held it after `now`.
  bool try_acquire(ThreadContext& thread, TimePoint now);
  /// Requires the socket.
  void release(TimePoint now);
  /// Runs `task` at the next try_acquire.
  void post_task(Task task);

  // These require the socket.
  /// Handles received datagrams and other due work, and returns whether there was any. See BatchReceiver for
  /// `busy_start_time`.
  bool poll_once(TimePoint now, TimePoint busy_start_time);
  /// As poll_once, without reading the socket.
  void send_answers();
  /// Sends the answers that are ready, and runs no handler.
  void flush_replies();
  void run_posted_tasks();
  void set_credentials(const Credentials& credentials);
  ServerEngine& get_engine() { return engine_; }
  TimePoint get_receive_horizon() const { return receiver_.get_horizon(); }
  SocketLoad& get_load() { return load_; }

  /// Whether a CallHolder has answers to send.
  bool has_held_answers() {
    const HeldCalls& calls = engine_.get_held_calls();
    return signal_->is_raised() && calls.get_holder() != nullptr && calls.get_signal()->is_raised();
  }
  bool is_held() const { return is_held_.load(); }
  TimePoint get_release_time() const { return release_time_.load(std::memory_order_relaxed); }
  /// Returns when the socket has work, apart from datagrams that its descriptor signals. While it is held,
  /// that is TimePoint::max().
  TimePoint get_due_time() const;
  /// As of the latest release.
  DrainState get_drain_state() const { return drain_state_.load(); }
  int get_descriptor() const { return descriptor_; }
  SocketSignal& get_signal() const { return *signal_; }
  Transport& get_transport() const { return *transport_; }

 private:
  void send_batches(std::span<const OutgoingBatch> batches) override;
  /// Moves the counters to the holder's statistics, and the changes of the gauges to the home thread's.
  void publish_statistics();

  const EndpointOptions options_;
  const std::shared_ptr<SocketSignal> signal_;
  Statistics& home_statistics_;
  SocketLoad& load_;
  /// What has not been published yet.
  Statistics statistics_;
  const std::unique_ptr<Transport> transport_;
  const int descriptor_ = transport_->get_file_descriptor();
  CoreContext context_;
  ServerEngine engine_;
  BatchReceiver receiver_;
  MemoryTrimmer memory_trimmer_;

  std::mutex task_mutex_;
  std::vector<Task> tasks_;
  std::atomic<bool> has_tasks_{false};

  alignas(64) std::atomic<bool> is_held_{false};
  std::atomic<DrainState> drain_state_{DrainState::kWaiting};
  std::atomic<TimePoint> release_time_{TimePoint{}};
  std::atomic<TimePoint> deadline_{TimePoint::max()};
};

}  // namespace crpc::detail
