#pragma once

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <thread>
#include <vector>

#include "core/admission/queue_delay_limiter.h"
#include "core/server/memory_account.h"
#include "crpc/server_call.h"
#include "runtime/caller_queue.h"

namespace crpc::detail {

/// Threads that run blocking handlers from one bounded queue, in which connections take turns. The owner
/// serializes wrap_handler, start and stop.
class WorkerPool {
 public:
  WorkerPool(std::size_t thread_count, std::size_t max_queued_calls)
      : thread_count_(thread_count), max_queued_calls_(max_queued_calls), workers_(thread_count) {}

  std::size_t get_thread_count() const { return thread_count_; }
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;
  ~WorkerPool() { stop(); }

  /// Returns an inline handler that queues its calls for `handler`. It must not outlive the pool.
  Handler wrap_handler(const Handler& handler);

  /// Starts the threads if wrap_handler was called.
  void start();
  /// Refuses queued and later calls, and waits for running handlers.
  void stop();
  bool is_current() const;
  /// Returns the pool of the calling worker, or null on any other thread.
  static WorkerPool* get_current();
  /// Continues the work of the calling worker. Its argument is false in stop.
  using Continuation = std::function<void(bool)>;
  /// For a worker of this pool. Continuations run in FIFO order, and share each worker's time equally with
  /// queued calls. They do not count against the queue's limit. `call` serves as the clock until
  /// `continuation` runs. Returns false, and discards `continuation`, after stop.
  bool yield_worker(const ServerCall& call, Continuation continuation);
  /// Continuations included.
  bool has_queued_calls() const { return has_queued_calls_.load(std::memory_order_relaxed); }

  /// For a Host, which runs the workers instead of calling start. Requires has_queued_calls.
  void run_queued_call(std::size_t worker_index);

 private:
  struct alignas(64) WorkerHandler {
    Handler handler;
    Duration handler_time{};
  };

  enum class WorkKind { kNone, kCall, kContinuation };

  /// Each worker applies admission control by itself, so that no state is shared.
  struct alignas(64) Worker {
    QueueDelayLimiter limiter;
    /// The handler of the previous call, or null if that was refused.
    WorkerHandler* previous_handler = nullptr;
    /// Of the previous call or continuation.
    TimePoint previous_start_time;
    /// The real time at which dequeue_call returned its latest call.
    TimePoint claim_time;
    /// The work since `previous_start_time` that `call_credit` does not include yet.
    WorkKind uncharged_work = WorkKind::kNone;
    /// The run time of continuations minus that of calls. A call runs next if it is positive.
    Duration call_credit{};
    /// When the oldest batch was queued, as of the worker's latest turn.
    TimePoint oldest_enqueue_time;
    /// Set if the previous call was refused. That does not end the turn of its connection.
    std::optional<std::uint64_t> refused_connection_id;
    /// The calls that it has claimed. Other threads only read it.
    std::atomic<std::size_t> claimed_count{0};
  };

  struct QueuedCall {
    ServerCall call;
    WorkerHandler* handlers = nullptr;  ///< One copy per worker.
    std::uint64_t connection_id = 0;
    /// From this time on, the call cannot finish.
    TimePoint expiry_time{};
    const CallMemory* memory = nullptr;
  };

  /// Consecutive calls, in about the order of their expiry. Workers claim them one by one, without the mutex.
  /// While they keep up, a batch may mix connections, and then has kMixedConnectionId.
  struct Batch : ListHook<Batch> {
    bool is_exhausted() const { return next_index.load(std::memory_order_relaxed) >= calls.size(); }
    std::size_t count_claimed_calls() const {
      return std::min(next_index.load(std::memory_order_relaxed), calls.size());
    }

    std::vector<QueuedCall> calls;
    /// If set, `calls` has one empty element, and the worker that claims it runs this instead.
    Continuation continuation;
    const ServerCall* clock_call = nullptr;
    std::uint64_t connection_id = 0;
    TimePoint enqueue_time;
    std::atomic<std::size_t> next_index{0};
  };

  static constexpr std::uint64_t kMixedConnectionId = 0;

  /// Adds `call` to those of the calling endpoint, which are queued together when they are many or the poll
  /// ends.
  void collect_call(ServerCall& call, WorkerHandler* handlers);
  /// Empties `calls`. Refuses those that exceed the queue's limit, or all after stop.
  void enqueue_calls(std::vector<QueuedCall>& calls);
  /// Moves `calls` to new batches, which it appends to `batches`.
  static void make_batches(std::span<QueuedCall> calls, TimePoint enqueue_time, bool mixes_connections,
                           std::vector<std::shared_ptr<Batch>>& batches);
  /// Returns when refuse_expired_calls must visit `batch`, whose first unclaimed call has `index`.
  static TimePoint get_visit_time(const Batch& batch, std::size_t index);
  /// Gives each connection of the mixed batches that have waited its own turns. Requires the mutex.
  void split_mixed_batches(TimePoint now);
  /// Returns how many of `call_count` new calls fit the queue. Requires the mutex.
  std::size_t count_fitting_calls(std::size_t call_count);
  /// Makes room for more than `free_count` calls of `batch`, as long as another connection has twice its
  /// backlog: it moves that connection's latest calls to `refused_calls`. Returns how many calls then fit.
  /// Requires the mutex.
  std::size_t displace_calls(const Batch& batch, std::size_t free_count,
                             std::vector<ServerCall>& refused_calls);
  /// Returns null once every call of `batch` is taken.
  static QueuedCall* claim_call(Batch& batch);
  /// Makes the calling endpoint run refuse_expired_calls at `time`, unless one does so earlier. Requires the
  /// mutex.
  void schedule_expiry(TimePoint time);
  /// Refuses the calls that cannot finish, so that their clients need not wait for a worker to learn that.
  void refuse_expired_calls(TimePoint scheduled_time);
  /// Blocks until it can claim a call, and sets `batch` to the call's owner. Returns null after stop.
  QueuedCall* dequeue_call(Worker& worker, std::shared_ptr<Batch>& batch);
  /// Removes exhausted batches, and returns whether a call or continuation is queued. Requires the mutex.
  bool trim_queue();
  /// Returns the next batch or continuation, whichever kind had less time on `worker`. Requires the mutex
  /// and a trim_queue that returned true.
  std::shared_ptr<Batch> select_batch(Worker& worker);
  /// Releases `lock`, and wakes a worker if a call is queued and no other worker is about to wake.
  void unlock_and_wake(std::unique_lock<std::mutex>& lock);
  /// Runs or refuses a claimed call.
  void dispatch_call(std::size_t worker_index, QueuedCall& queued, const Batch& batch, TimePoint now);
  void run_worker(std::size_t worker_index);

  const std::size_t thread_count_;
  const std::size_t max_queued_calls_;
  std::deque<std::vector<WorkerHandler>> handlers_;
  std::vector<Worker> workers_;
  std::vector<std::jthread> threads_;

  std::mutex mutex_;
  std::condition_variable condition_;
  CallerQueue<Batch> queue_;
  std::deque<std::shared_ptr<Batch>> continuations_;
  /// When refuse_expired_calls runs next.
  TimePoint expiry_time_ = TimePoint::max();
  /// The calls that were ever queued and have not expired, and an earlier sum of Worker::claimed_count.
  std::size_t enqueued_count_ = 0;
  std::size_t claimed_count_ = 0;
  std::size_t idle_worker_count_ = 0;
  /// A worker is spinning or was notified, and will look at the queue.
  bool is_wake_pending_ = false;
  bool is_stopped_ = false;
  /// Lets the spinning worker poll without the mutex.
  alignas(64) std::atomic<bool> has_queued_calls_{false};
  /// Every worker reads these two before each call.
  alignas(64) std::atomic<bool> has_continuations_{false};
  std::atomic<bool> has_several_callers_{false};
  /// The queue has not been empty since a mixed batch was split.
  std::atomic<bool> has_backlog_{false};
};

}  // namespace crpc::detail
