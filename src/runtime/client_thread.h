#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "endpoint/call_source.h"
#include "endpoint/environment.h"
#include "endpoint/retry_budget.h"
#include "runtime/drain_rate_estimator.h"
#include "runtime/endpoint_thread.h"
#include "runtime/record_ring.h"
#include "runtime/ring_deadline_index.h"

namespace crpc::detail {

class ClientEngine;
class EventLoop;
class Waker;
struct ClientSession;

/// The endpoint thread's side of a Client's session.
struct SessionTarget : std::enable_shared_from_this<SessionTarget> {
  SessionTarget(ServerName server_name, SessionOptions session_options)
      : server(std::move(server_name)), options(std::move(session_options)) {}

  Session session;  ///< Opened on first use, or by ClientThread::open_session.
  /// While this is set, the submitting threads refuse the session's calls.
  std::atomic<bool> is_queue_full{false};
  bool has_capacity_waiter = false;
  /// The index in ClientThread::waiting_targets_, while `has_capacity_waiter` holds.
  std::size_t waiting_index = 0;
  bool is_closed = false;
  ServerName server;
  SessionOptions options;
};

/// An endpoint thread that takes calls from other threads through a ring. Public members are
/// thread-safe, and remain usable after the thread has ended.
///
/// If the thread is overloaded, it serves the calls that it has taken, and new ones wait in the ring. The
/// submitting thread refuses those that would wait too long (journal/client-overload.md).
class ClientThread final : public EndpointThread, private CallSource {
 public:
  ClientThread(const EndpointOptions& options, std::size_t ring_bytes,
               std::shared_ptr<ClientGroup> client_group = nullptr);

  CallId submit_call(SessionTarget& target, const Submission& submission, const CallOptions& options,
                     CallCallback&& callback);
  /// Completes a call on the calling thread as not executed.
  CallId refuse_call(MethodId method, Status status, const ErrorText& error, CallCallback& callback,
                     bool is_retry_exhausted = false);

  /// True if the thread takes no further call.
  bool has_closed() const { return is_inherited() || is_closed_.load(); }

  /// The endpoint learns of a session only with its first call, which another server's backlog could refuse.
  void expect_several_peers();

  /// Opens the session of `target` before its first call.
  void open_session(std::shared_ptr<SessionTarget> target);

  void cancel_call(SessionTarget& target, CallId id);
  void notify_on_capacity(SessionTarget& target, std::size_t request_bytes,
                          const std::function<void()>& callback);
  /// See SessionBackend::admit_retry.
  bool admit_retry(const SessionTarget& target);
  /// See ProxyBackend::try_refuse_without_retry.
  CallId try_refuse_without_retry(const SessionTarget& target, MethodId method, const CallOptions& options,
                                  CallCallback& callback);
  /// See SessionBackend::post_continuation.
  bool post_continuation(std::function<void()> continuation);
  /// See ProxyBackend::post_after_calls.
  void post_or_retain_task(std::function<void()> task);
  /// Frees `target` once no call in the ring and no task refers to it.
  void release_target(std::shared_ptr<SessionTarget> target);

  void add_statistics(Statistics& total) const override;

  RetryBudgetTable retry_budgets;

 private:
  struct CallRecord;
  struct CallExtension;
  /// Submitting threads are spread over several of these, or under overload they would contend for each call.
  struct alignas(128) RefusalCounts {
    std::atomic<std::uint64_t> call_count{0};
    std::mutex mutex;
    StatisticsTable<MethodStatistics> methods;
  };
  struct CapacityWaiter {
    std::shared_ptr<SessionTarget> target;
    std::size_t request_bytes;
    std::function<void()> callback;
  };

  struct OrderedTask {
    std::uint64_t ring_position;
    std::function<void()> task;
  };

  /// The retries of calls that were refused at submission, or whose session's queue is full: a burst, and one
  /// per so many forwarded calls.
  static constexpr std::int64_t kRetryBurst = 1024;
  static constexpr std::int64_t kCallsPerRetry = 16;

  CallId enqueue_call(SessionTarget& target, const Submission& submission, const CallOptions& options,
                      CallCallback& callback);
  /// Refuses a call because SessionTarget::is_queue_full is set.
  CallId refuse_for_full_queue(const SessionTarget& target, MethodId method, CallCallback& callback,
                               bool is_retry_exhausted);
  /// Returns how many bytes may precede a call with `timeout` in the ring.
  std::size_t compute_max_backlog(Duration timeout) const;
  /// Refuses a call because the ring is closed, or holds more than `max_backlog_bytes`.
  CallId refuse_for_ring(MethodId method, Duration timeout, std::size_t max_backlog_bytes,
                         CallCallback& callback, bool is_retry_exhausted);
  /// Completes the call with Status::kResourceExhausted if the endpoint throws.
  void submit_to_endpoint(SessionTarget& target, const Submission& submission, const CallOptions& options,
                          CallCallback& callback);
  /// Returns a number that no other refusal has.
  std::uint64_t count_refusal(MethodId method, Status status);
  void fail_submission(CallCallback& callback, std::string message);
  /// Runs `task` on the endpoint thread after every call submitted so far has left the ring. It needs no
  /// space in the ring. Returns false after request_stop.
  bool post_after_calls(std::function<void()> task);

  void close_submissions() override { is_closed_.store(true); }
  void finish_work() override;
  /// Closes and empties the ring, and runs the tasks that wait for its calls.
  void drain_ring();
  bool forward_calls(TimePoint now) override;
  Duration enable_wake() override;
  void disable_wake() override { wait_number_.store(0, std::memory_order_relaxed); }
  /// Returns the number of records that it took from the ring, and whether a limit stopped it.
  std::pair<std::size_t, bool> forward_batches(TimePoint now);
  void run_ordered_tasks();
  /// Runs the callback of `waiter` once the ring and the session's queue have room.
  void wait_for_capacity(CapacityWaiter waiter);
  /// True while the ring refuses the calls of `target` until a preempted producer commits its record.
  bool is_ring_blocked(const SessionTarget& target) const;
  /// Returns true if any waiter has left `ring_waiters_`.
  bool resume_ring_waiters();
  /// Sets SessionTarget::is_queue_full until the queue has room again, if it has none.
  void check_queue_limit(SessionTarget& target);
  /// Clears SessionTarget::is_queue_full of each session that has no queued call and can queue one.
  void resume_idle_sessions();
  void set_queue_full(SessionTarget& target, bool is_full);
  bool is_queue_full(const SessionTarget& target) const {
    return full_queue_count_.load(std::memory_order_relaxed) > 0 && target.is_queue_full.load();
  }
  bool is_retry_limit_reached() const {
    return retry_debt_.load(std::memory_order_relaxed) >= kRetryBurst * kCallsPerRetry;
  }
  void expire_calls(TimePoint now);
  /// Completes a call that is still in the ring, whose record forward_call will then skip.
  void fail_call(CallRecord& record, Status status, const ErrorText& error);
  CallExtension take_extension(CallRecord& record);
  static void prefetch_calls(std::span<std::byte*> records);
  void forward_call(CallRecord& record);
  ClientSession& get_session(SessionTarget& target);

  const Limits limits_;
  EventLoop& loop_;
  ClientEngine& engine_;
  const Statistics& statistics_;
  /// Spares the producers a cache miss on their SessionTarget while no queue is full.
  std::atomic<std::size_t> full_queue_count_{0};
  /// From request_stop on, every new call is refused as closed, whatever the state of the queues.
  std::atomic<bool> is_closed_{false};
  RecordRing ring_;
  DrainRateEstimator drain_rate_;

  /// Identifies the wait in which the endpoint may block, and is zero otherwise or once a producer has
  /// completed a wake. Every producer reads it, so it has a cache line of its own.
  alignas(128) std::atomic<std::uint64_t> wait_number_{0};
  const std::shared_ptr<Waker> waker_;

  /// Bytes of the requests in the ring that are held by a Buffer.
  alignas(128) std::atomic<std::size_t> buffered_request_bytes_{0};
  /// What the retries have spent and the forwarded calls have not yet repaid, in calls.
  std::atomic<std::int64_t> retry_debt_{0};
  /// The first is for the endpoint thread, which must not wait for the mutex of a preempted submitter.
  std::array<RefusalCounts, 9> refusal_counts_;
  /// Guards the next three members.
  std::mutex retirement_mutex_;
  bool is_ring_drained_ = false;
  /// Tasks from after request_stop. They own objects to which the calls in the ring may refer.
  std::vector<std::function<void()>> retained_tasks_;
  /// Targets released after request_stop, when the endpoint may still be using their sessions.
  std::vector<std::shared_ptr<SessionTarget>> retired_targets_;

  // Only the endpoint thread uses these.
  alignas(128) std::uint64_t direct_call_count_ = 0;
  std::uint64_t wait_count_ = 0;
  TimePoint next_skip_time_;
  RingDeadlineIndex deadline_index_;
  std::deque<OrderedTask> ordered_tasks_;
  std::vector<CapacityWaiter> ring_waiters_;
  /// The targets with SessionTarget::has_capacity_waiter. That waiter owns a reference.
  std::vector<SessionTarget*> waiting_targets_;
  /// resume_idle_sessions checks a bounded number of them at a time, round-robin.
  std::size_t checked_target_count_ = 0;
  bool is_finishing_ = false;
};

}  // namespace crpc::detail
