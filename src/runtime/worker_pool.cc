#include "runtime/worker_pool.h"

#include <fmt/format.h>

#include "core/server/call_holder.h"
#include "core/server/deferred_call.h"
#include "crpc/detail/fork_guard.h"
#include "endpoint/event_loop.h"
#include "runtime/adaptive_spinner.h"
#include "runtime/thread_joiner.h"
#include "util/exception_text.h"
#include "util/start_thread.h"
#include "util/thread_object.h"
#include "wire/entries.h"

namespace crpc::detail {

namespace {

/// How long one idle worker polls the queue before it blocks (journal/client-runtime.md).
constexpr Duration kIdleSpinDuration = std::chrono::microseconds(50);
/// Lets workers start while the endpoint still decodes a long GSO batch.
constexpr std::size_t kMaxBatchCalls = 64;
/// Limits the time for which continuations go first after a long call.
constexpr Duration kMaxContinuationCredit = std::chrono::seconds(1);
/// While other connections wait, a worker leaves a batch after this long. Short handlers thus share a lock.
constexpr Duration kTurnDuration = std::chrono::microseconds(100);
/// The search for expired calls holds the mutex, so it waits this long for each batch that it has visited.
constexpr Duration kExpiryIntervalPerBatch = std::chrono::microseconds(1);
/// A call expires only after the earlier ones of its batch. That may prolong its wait by this part.
constexpr int kExpiryToleranceDivisor = 16;
constexpr std::string_view kLateCallMessage =
    "the call waited for a worker thread until it could not meet its deadline";

thread_local WorkerPool* current_pool = nullptr;
thread_local std::size_t current_worker_index = 0;

/// Reads the clock of the call's endpoint, which is virtual in a simulation.
TimePoint read_time(const ServerCall& call) { return call.get_deadline() - call.get_remaining_time(); }

/// Forwards to a deferred call. On the worker's stack it ignores drop_call, so that the worker can still
/// answer with the message of the exception that destroyed the handler's ServerCall.
class WorkerContext final : public CallContext {
 public:
  WorkerContext(ServerCall call, bool is_on_heap)
      : call_(std::move(call)), peer_address_(call_.get_peer()), is_on_heap_(is_on_heap) {
    request = call_.request();
    metadata = call_.get_metadata().get_bytes();
    peer = &peer_address_;
    identity = call_.get_identity();
    key_id = get_key_id(call_);
    deadline = call_.get_deadline();
    method = call_.get_method();
    if (request.size() > kMaxCopiedRequestBytes) {
      request_buffer_ = call_.share_request();
      request = request_buffer_.get_view();
      request_storage = &request_buffer_;
    }
  }

  void send_reply(const Reply& reply) override {
    call_.send_reply(reply);
    drop_call();
  }
  void drop_call() noexcept override {
    if (is_on_heap_) delete this;
  }
  CallContext* defer_call() override {
    return is_on_heap_ ? this : new WorkerContext(std::move(call_), true);
  }
  bool can_gather() const override { return accepts_gathered_reply(call_); }
  bool is_cancelled() const override { return call_.is_cancelled(); }
  TimePoint get_time() const override { return read_time(call_); }

  void abort_if_unanswered(std::string_view message) {
    if (call_) call_.send_reply(make_abort_reply(message));
  }

 private:
  /// A request of this size fits one datagram at every MTU, so share_request may copy it.
  static constexpr std::size_t kMaxCopiedRequestBytes = 400;

  ServerCall call_;
  Address peer_address_;
  Buffer request_buffer_;
  bool is_on_heap_;
};

/// Leaves a quarter of the wait for the answer, as admission control does for a call that reaches a worker.
Duration compute_max_wait(Duration time_remaining) { return time_remaining - time_remaining / 5; }

void refuse_after_stop(ServerCall& call) { call.refuse(kServerStoppingMessage, Status::kServerDraining); }

void run_handler(const Handler& handler, ServerCall call) {
  WorkerContext context(std::move(call), false);
  try {
    const ForkGuard fork_guard;
    handler.invoke(context);
  } catch (...) {
    context.abort_if_unanswered("handler threw: " + describe_current_exception());
  }
}

}  // namespace

Handler WorkerPool::wrap_handler(const Handler& handler) {
  WorkerHandler* handlers = handlers_.emplace_back(thread_count_, WorkerHandler{handler}).data();
  return [this, handlers](ServerCall call) { collect_call(call, handlers); };
}

void WorkerPool::start() {
  if (handlers_.empty()) return;
  for (std::size_t index = 0; index < thread_count_; ++index) {
    threads_.push_back(start_thread("crpc-worker", [this, index] { run_worker(index); }));
  }
}

void WorkerPool::stop() {
  std::deque<std::shared_ptr<Batch>> continuations;
  std::vector<ServerCall> calls;
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
    for (Batch& batch : queue_.get_batches()) {
      while (QueuedCall* queued = claim_call(batch)) calls.push_back(std::move(queued->call));
    }
    continuations.swap(continuations_);
    has_continuations_.store(false, std::memory_order_relaxed);
    trim_queue();
  }
  condition_.notify_all();
  for (ServerCall& call : calls) refuse_after_stop(call);
  for (const std::shared_ptr<Batch>& batch : continuations) batch->continuation(false);
  const ThreadJoiner joiner;
  for (std::jthread& thread : threads_) {
    if (thread.get_id() == std::this_thread::get_id()) {
      thread.detach();  // Its handler has called exit.
    } else {
      joiner.join_thread(thread);
    }
  }
  threads_.clear();
}

bool WorkerPool::is_current() const { return current_pool == this; }

WorkerPool* WorkerPool::get_current() { return current_pool; }

bool WorkerPool::yield_worker(const ServerCall& call, Continuation continuation) {
  Worker& worker = workers_[current_worker_index];
  worker.uncharged_work = WorkKind::kContinuation;  // Also if the yielding work began as a call.
  worker.previous_handler = nullptr;
  auto batch = std::make_shared<Batch>();
  batch->calls.emplace_back();
  batch->continuation = std::move(continuation);
  batch->clock_call = &call;
  std::unique_lock lock(mutex_);
  if (is_stopped_) return false;
  continuations_.push_back(std::move(batch));
  has_continuations_.store(true, std::memory_order_relaxed);
  unlock_and_wake(lock);
  return true;
}

void WorkerPool::collect_call(ServerCall& call, WorkerHandler* handlers) {
  auto& calls = get_thread_object<std::vector<QueuedCall>>();  // An endpoint thread belongs to one Server.
  // Unlike a posted task, a timer also runs when the endpoint is destroyed.
  const bool is_scheduled = !calls.empty() || EventLoop::get_current().start_timer(
                                                  TimePoint{}, [this, &calls] { enqueue_calls(calls); });
  const std::uint64_t connection_id = HeldCalls::get_socket(call).get_call_id().connection_id;
  calls.push_back({std::move(call), handlers, connection_id});
  calls.back().memory = &ReplyMailbox::get_current()->get_latest_memory();
  if (!is_scheduled || calls.size() >= kMaxBatchCalls) enqueue_calls(calls);
}

void WorkerPool::make_batches(std::span<QueuedCall> calls, TimePoint enqueue_time, bool mixes_connections,
                              std::vector<std::shared_ptr<Batch>>& batches) {
  while (!calls.empty()) {
    Batch& batch = *batches.emplace_back(std::make_shared<Batch>());
    batch.connection_id = calls.front().connection_id;
    batch.enqueue_time = enqueue_time;
    TimePoint max_expiry_time = TimePoint::min();
    const auto end = std::ranges::find_if_not(calls, [&](QueuedCall& queued) {
      const Duration max_wait = compute_max_wait(queued.call.get_deadline() - enqueue_time);
      queued.expiry_time = enqueue_time + max_wait;
      max_expiry_time = std::max(max_expiry_time, queued.expiry_time);
      if (max_expiry_time - queued.expiry_time >
          std::max(max_wait, Duration::zero()) / kExpiryToleranceDivisor)
        return false;
      if (mixes_connections && queued.connection_id != batch.connection_id)
        batch.connection_id = kMixedConnectionId;
      return mixes_connections || queued.connection_id == batch.connection_id;
    });
    batch.calls.assign(std::make_move_iterator(calls.begin()), std::make_move_iterator(end));
    calls = calls.subspan(batch.calls.size());
  }
}

TimePoint WorkerPool::get_visit_time(const Batch& batch, std::size_t index) {
  return std::min(batch.calls[index].expiry_time, batch.connection_id == kMixedConnectionId
                                                      ? batch.enqueue_time + kMinQueueDelay
                                                      : TimePoint::max());
}

void WorkerPool::split_mixed_batches(TimePoint now) {
  std::vector<std::shared_ptr<Batch>> batches;
  for (Batch& batch : queue_.get_batches()) {
    if (batch.connection_id != kMixedConnectionId || now < batch.enqueue_time + kMinQueueDelay) continue;
    const std::size_t call_count = batch.calls.size();
    const std::size_t index = batch.next_index.exchange(call_count, std::memory_order_relaxed);
    make_batches(std::span(batch.calls).subspan(std::min(index, call_count)), batch.enqueue_time, false,
                 batches);
  }
  for (const std::shared_ptr<Batch>& batch : batches) queue_.push_batch(batch->connection_id, batch);
  if (!batches.empty()) has_backlog_.store(true, std::memory_order_relaxed);
}

// The workers' counts are read only near the limit, so that their cache lines stay with them.
std::size_t WorkerPool::count_fitting_calls(std::size_t call_count) {
  if (enqueued_count_ - claimed_count_ + call_count > max_queued_calls_) {
    claimed_count_ = 0;
    for (const Worker& worker : workers_)
      claimed_count_ += worker.claimed_count.load(std::memory_order_relaxed);
  }
  return std::min(call_count, max_queued_calls_ - (enqueued_count_ - claimed_count_));
}

std::size_t WorkerPool::displace_calls(const Batch& batch, std::size_t free_count,
                                       std::vector<ServerCall>& refused_calls) {
  while (free_count < batch.calls.size()) {
    Batch* const excess_batch =
        queue_.find_excess_batch(2 * (queue_.count_calls(batch.connection_id) + free_count) + 1);
    if (excess_batch == nullptr) break;
    if (QueuedCall* queued = claim_call(*excess_batch)) {
      refused_calls.push_back(std::move(queued->call));
      --enqueued_count_;
      ++free_count;
    }
  }
  return free_count;
}

void WorkerPool::enqueue_calls(std::vector<QueuedCall>& calls) {
  if (calls.empty()) return;
  const TimePoint now = read_time(calls.front().call);
  auto& batches = get_thread_object<std::vector<std::shared_ptr<Batch>>>();
  make_batches(calls, now, !has_backlog_.load(std::memory_order_relaxed), batches);
  calls.clear();

  std::vector<ServerCall> refused_calls;
  std::unique_lock lock(mutex_);
  const bool is_stopped = is_stopped_;
  for (std::shared_ptr<Batch>& batch : batches) {
    const std::size_t free_count =
        is_stopped ? 0 : displace_calls(*batch, count_fitting_calls(batch->calls.size()), refused_calls);
    for (; batch->calls.size() > free_count; batch->calls.pop_back())
      refused_calls.push_back(std::move(batch->calls.back().call));
    if (batch->calls.empty()) continue;
    enqueued_count_ += batch->calls.size();
    schedule_expiry(get_visit_time(*batch, 0));
    queue_.push_batch(batch->connection_id, batch);
  }
  unlock_and_wake(lock);
  batches.clear();

  for (ServerCall& call : refused_calls) {
    if (is_stopped) {
      refuse_after_stop(call);
    } else {
      call.refuse(
          fmt::format("the server's worker queue is full: max_queued_worker_calls is {}", max_queued_calls_),
          Status::kServerOverloaded);
    }
  }
}

WorkerPool::QueuedCall* WorkerPool::claim_call(Batch& batch) {
  const std::size_t index = batch.next_index.fetch_add(1, std::memory_order_relaxed);
  return index < batch.calls.size() ? &batch.calls[index] : nullptr;
}

void WorkerPool::schedule_expiry(TimePoint time) {
  if (time < expiry_time_ &&
      EventLoop::get_current().start_timer(time, [this, time] { refuse_expired_calls(time); }))
    expiry_time_ = time;
}

void WorkerPool::refuse_expired_calls(TimePoint scheduled_time) {
  const TimePoint now = EventLoop::get_current().get_time();
  std::vector<ServerCall> calls;
  {
    const std::lock_guard lock(mutex_);
    if (scheduled_time != expiry_time_) return;
    split_mixed_batches(now);
    TimePoint min_time = now + kMinQueueDelay;
    TimePoint next_time = TimePoint::max();
    for (Batch& batch : queue_.get_batches()) {
      min_time += kExpiryIntervalPerBatch;
      std::size_t index = batch.next_index.load(std::memory_order_relaxed);
      while (index < batch.calls.size() && batch.calls[index].expiry_time <= now) {
        if (batch.next_index.compare_exchange_weak(index, index + 1, std::memory_order_relaxed))
          calls.push_back(std::move(batch.calls[index++].call));
      }
      if (index < batch.calls.size()) next_time = std::min(next_time, get_visit_time(batch, index));
    }
    enqueued_count_ -= calls.size();
    queue_.remove_exhausted_batches();
    trim_queue();
    expiry_time_ = TimePoint::max();
    if (!queue_.empty()) schedule_expiry(std::max(min_time, next_time));
  }
  for (ServerCall& call : calls) call.refuse(kLateCallMessage, Status::kTimeout);
}

bool WorkerPool::trim_queue() {
  queue_.trim_front();
  if (const bool has_several = queue_.count_callers() > 1;
      has_several != has_several_callers_.load(std::memory_order_relaxed))
    has_several_callers_.store(has_several, std::memory_order_relaxed);
  if (queue_.empty() && has_backlog_.load(std::memory_order_relaxed))
    has_backlog_.store(false, std::memory_order_relaxed);
  const bool has_work = !queue_.empty() || !continuations_.empty();
  has_queued_calls_.store(has_work, std::memory_order_relaxed);
  return has_work;
}

std::shared_ptr<WorkerPool::Batch> WorkerPool::select_batch(Worker& worker) {
  const WorkKind work = std::exchange(worker.uncharged_work, WorkKind::kNone);
  if (!queue_.empty()) worker.oldest_enqueue_time = queue_.get_batches().front().enqueue_time;
  if (continuations_.empty()) {
    worker.call_credit = Duration::zero();
    return queue_.take_turn();
  }
  const TimePoint now = read_time(*continuations_.front()->clock_call);
  const Duration run_time = now - worker.previous_start_time;
  if (work == WorkKind::kCall) {
    worker.call_credit = std::max(worker.call_credit - run_time, -kMaxContinuationCredit);
  } else if (work == WorkKind::kContinuation) {
    // Calls earn no credit for time in which none was queued.
    const Duration call_wait = queue_.empty() ? Duration::zero() : now - worker.oldest_enqueue_time;
    worker.call_credit = std::min(worker.call_credit + run_time, call_wait);
  }
  if (!queue_.empty() && worker.call_credit > Duration::zero()) return queue_.take_turn();
  std::shared_ptr<Batch> batch = std::move(continuations_.front());
  continuations_.pop_front();
  has_continuations_.store(!continuations_.empty(), std::memory_order_relaxed);
  return batch;
}

WorkerPool::QueuedCall* WorkerPool::dequeue_call(Worker& worker, std::shared_ptr<Batch>& batch) {
  thread_local TimePoint turn_end_time;
  worker.claim_time = std::chrono::steady_clock::now();
  const bool continues_batch =
      batch && !has_continuations_.load(std::memory_order_relaxed) &&
      (worker.claim_time < turn_end_time || !has_several_callers_.load(std::memory_order_relaxed));
  if (QueuedCall* queued = continues_batch ? claim_call(*batch) : nullptr) return queued;
  batch.reset();
  std::unique_lock lock(mutex_);
  if (const auto id = std::exchange(worker.refused_connection_id, std::nullopt)) queue_.repeat_turn(*id);
  if (!trim_queue() && !is_wake_pending_) {
    thread_local AdaptiveSpinner spinner;
    worker.uncharged_work = WorkKind::kNone;
    is_wake_pending_ = true;
    lock.unlock();
    spinner.spin_until(kIdleSpinDuration,
                       [this] { return has_queued_calls_.load(std::memory_order_relaxed); });
    lock.lock();
    is_wake_pending_ = false;
  }
  QueuedCall* queued = nullptr;
  while (queued == nullptr && !is_stopped_) {
    if (trim_queue()) {
      batch = select_batch(worker);
      queued = claim_call(*batch);
    } else {
      worker.uncharged_work = WorkKind::kNone;
      ++idle_worker_count_;
      condition_.wait(lock);
      --idle_worker_count_;
      is_wake_pending_ = false;
    }
  }
  unlock_and_wake(lock);
  worker.claim_time = std::chrono::steady_clock::now();
  turn_end_time = worker.claim_time + kTurnDuration;
  return queued;
}

void WorkerPool::unlock_and_wake(std::unique_lock<std::mutex>& lock) {
  // Each woken worker wakes the next, so a batch of calls costs the endpoint thread one system call.
  const bool should_wake = trim_queue() && idle_worker_count_ != 0 && !is_wake_pending_;
  if (should_wake) is_wake_pending_ = true;
  lock.unlock();
  if (should_wake) condition_.notify_one();
}

void WorkerPool::dispatch_call(std::size_t worker_index, QueuedCall& queued, const Batch& batch,
                               TimePoint now) {
  Worker& worker = workers_[worker_index];
  WorkerHandler* previous = std::exchange(worker.previous_handler, nullptr);
  if (batch.continuation) {
    worker.previous_start_time = now;
    worker.uncharged_work = WorkKind::kContinuation;
    return batch.continuation(true);
  }
  worker.claimed_count.store(worker.claimed_count.load(std::memory_order_relaxed) + 1,
                             std::memory_order_relaxed);
  ServerCall call = std::move(queued.call);
  record_stage_times(call, {.dispatch_time = now});
  WorkerHandler& target = queued.handlers[worker_index];
  const TimePoint enqueue_time = batch.enqueue_time;
  // The worker was busy since the previous start if this call was already queued then.
  if (previous != nullptr && enqueue_time <= worker.previous_start_time)
    previous->handler_time = smooth_handler_time(previous->handler_time, now - worker.previous_start_time);

  const Duration wait = now - enqueue_time;
  const auto verdict = worker.limiter.check_call(
      {wait, call.get_deadline() - enqueue_time, target.handler_time}, now - worker.oldest_enqueue_time, now);
  worker.refused_connection_id = batch.connection_id;
  if (verdict == QueueDelayLimiter::Verdict::kOverloaded) {
    call.refuse("the server is overloaded: calls wait too long for a worker thread",
                Status::kServerOverloaded);
  } else if (verdict == QueueDelayLimiter::Verdict::kLate) {
    call.refuse(kLateCallMessage, Status::kTimeout);
  } else if (call.is_cancelled()) {
    call.refuse("the call was cancelled while it waited for a worker thread", Status::kCancelled);
  } else if (!queued.memory->has_room_for_response()) {
    call.refuse(
        fmt::format(
            "the server has no memory for a large response of method {}: max_server_memory_bytes is {}",
            queued.memory->request.method, queued.memory->account->get_limit_bytes()),
        Status::kServerOverloaded);
  } else {
    worker.refused_connection_id.reset();
    worker.previous_handler = &target;
    worker.previous_start_time = now;
    worker.uncharged_work = WorkKind::kCall;
    run_handler(target.handler, std::move(call));
  }
}

void WorkerPool::run_queued_call(std::size_t worker_index) {
  current_pool = this;
  current_worker_index = worker_index;
  std::shared_ptr<Batch> batch;
  if (QueuedCall* queued = dequeue_call(workers_[worker_index], batch))
    dispatch_call(worker_index, *queued, *batch,
                  read_time(batch->continuation ? *batch->clock_call : queued->call));
  if (!has_queued_calls()) workers_[worker_index].uncharged_work = WorkKind::kNone;
}

void WorkerPool::run_worker(std::size_t worker_index) {
  current_pool = this;
  current_worker_index = worker_index;
  std::shared_ptr<Batch> batch;
  while (QueuedCall* queued = dequeue_call(workers_[worker_index], batch)) {
    dispatch_call(worker_index, *queued, *batch, workers_[worker_index].claim_time);
  }
}

}  // namespace crpc::detail
