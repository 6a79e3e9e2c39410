#pragma once

#include <array>
#include <unordered_map>
#include <vector>

#include "api/stage_divider.h"
#include "core/client/call_errors.h"
#include "core/client/call_id_index.h"
#include "core/client/expiry_limiter.h"
#include "core/client/peer.h"
#include "core/client/queue_sweep.h"
#include "core/client/queued_deadlines.h"
#include "core/core_context.h"
#include "crpc/detail/session_backend.h"
#include "util/ring_queue.h"
#include "util/slab_pool.h"

namespace crpc::detail {

inline constexpr CallError kSessionClosed{Status::kClosed, {"the session was closed"}};

/// The part of an endpoint's calls that no connection owns: the sessions' queues and slots, and the
/// application's callbacks.
///
/// A callback can only add calls and commands, and make queued calls fail, so running one never destroys
/// another call.
class CallQueues {
 public:
  /// Between two such groups of a backlog, the thread serves its other calls.
  static constexpr std::size_t kMaxFailuresPerPoll = 256;

  explicit CallQueues(CoreContext& context) : context_(context), statistics_(context.statistics) {}

  /// The result still refers to the caller's request. If it throws, `call` keeps its callback.
  [[gnu::always_inline]] Call make_call(const NewCall& call) { return {call, acquire_references(call)}; }
  CallExtras* create_extras(const CallOptions& options, RetryHandler* handler);
  /// An earlier transmission of `call` may have run, so it gets Status::kOutcomeUnknown, with the static
  /// string `reason`, in place of any outcome with Execution::kNotExecuted. Throws std::bad_alloc.
  void mark_possibly_executed(Call& call, const char* reason);
  /// As make_call, on the heap and with its own request and metadata. Throws std::bad_alloc, also if the
  /// backlog would take the memory that the calls in progress need.
  DetachedCall& make_detached_call(const NewCall& call);
  /// Moves `call` to the heap, without its request.
  DetachedCall& detach_call(Call&& call) {
    return *new (slabs_.allocate_block(context_.pool, sizeof(DetachedCall))) DetachedCall(std::move(call));
  }
  /// Moves `call` to the heap with `metadata` and its request, which has at most kMaxSmallMessageBytes.
  DetachedCall& detach_request(Call&& call, ByteView metadata);
  /// Moves `call` to another block. Both then have its request and metadata.
  DetachedCall& move_call(DetachedCall& call) {
    void* const block = slabs_.allocate_block(context_.pool, sizeof(DetachedCall) + call.trailing_bytes);
    return construct_detached_call(block, std::move(static_cast<Call&>(call)), call.message);
  }
  void destroy_call(DetachedCall& call) {
    const std::size_t byte_count = sizeof(DetachedCall) + call.trailing_bytes;
    call.~DetachedCall();
    slabs_.free_block(context_.pool, &call, byte_count);
  }
  SlowCallLog& get_slow_calls() const { return statistics_.slow_calls; }
  /// Returns the allocator of the endpoint's call records and requests.
  SlabPool& get_slabs() { return slabs_; }
  const SlabPool& get_slabs() const { return slabs_; }

  /// Adds a call that holds no slot to its session's queue: at the back, or at the front if `is_returned`.
  /// If the endpoint's queue is full, a returned call displaces the last calls of its queue, or fails itself.
  void enqueue_call(DetachedCall& call, bool is_returned);
  /// Returns a call that its server did not execute to the front of its session's queue.
  void repeat_call(DetachedCall& call) {
    ++statistics_.calls_retried;
    enqueue_call(call, true);
  }
  /// Removes a call that takes a slot from its session's queue.
  void dequeue_call(DetachedCall& call) { remove_from_queue(call); }
  /// Call it at the start of the turn of the first ready session.
  static void prefetch_next_sessions(const Peer& peer);
  /// Moves a queued call to the back of the queue of `target`.
  void move_queued_call(DetachedCall& call, ClientSession& target);
  /// Returns the queued call that `owner` has returned `id` for, or null.
  DetachedCall* find_queued_call(const ClientSession& owner, CallId id) {
    return ids_.find_call(id, [&](const Call& call) { return is_call_of(call, owner); });
  }
  static bool is_call_of(const Call& call, const ClientSession& owner) {
    return call.session == &owner || (owner.balancer && call.session->balancer == owner.balancer);
  }
  QueuedDeadlines& get_deadlines() { return deadlines_; }
  const QueuedDeadlines& get_deadlines() const { return deadlines_; }
  /// Omits the oldest chunks of streams, which are admitted beyond max_queued_bytes.
  std::size_t count_queued_bytes() const { return statistics_.queued_bytes - stream_chunk_bytes_; }
  bool has_backlog() const { return statistics_.queued_calls > ExpiryLimiter::kExemptCallCount; }
  /// False if further calls of a backlog are to fail only after deliver_failures.
  bool can_fail_call() const { return failures_.size() < kMaxFailuresPerPoll || !has_backlog(); }
  /// Returns false if the current poll has moved or skipped enough calls of a backlog.
  bool try_count_visit() { return !has_backlog() || ++visit_count_ <= kMaxVisitsPerPoll; }
  bool is_over_visit_limit() const { return visit_count_ > kMaxVisitsPerPoll; }
  void reset_visit_count() { visit_count_ = 0; }
  /// True if `peer` has more than an equal share of the calls that are exempt from the expiry limit.
  bool has_backlog(const Peer& peer) const {
    const std::size_t share_count = exemption_share_count_ + (peer.has_exemption_share ? 0 : 1);
    return peer.queued_count * share_count > ExpiryLimiter::kExemptCallCount;
  }
  /// A peer has such a share while it has queued calls, unless its server was silent when it queued the last.
  void set_exemption_share(Peer& peer, bool has_share) {
    if (std::exchange(peer.has_exemption_share, has_share) != has_share)
      has_share ? ++exemption_share_count_ : --exemption_share_count_;
  }
  /// True if the queue of `session` is stalled, and the thread could not fail further calls in time.
  bool is_over_expiry_limit(const ClientSession& session) const {
    return has_backlog() && expiry_limiter_.is_over_limit(session, context_.clock->get_recent_time());
  }
  TimePoint get_excess_check_time() const { return expiry_limiter_.get_check_time(has_backlog()); }
  /// Fails up to `max_count` calls of ExpiryLimiter::find_excess. Returns whether there is an excess.
  bool fail_excess_calls(std::size_t max_count, TimePoint now);
  CallError describe_excess_calls() const {
    return {Status::kQueueFull,
            {"the client's session queue is stalled, and the thread could not fail further calls by their "
             "deadlines: {value} are queued",
             statistics_.queued_calls}};
  }
  /// Returns a number that changes whenever a call leaves a queue.
  std::uint64_t get_dequeue_count() const { return dequeue_count_; }

  void acquire_slot(const Call& call) {
    CRPC_ASSERT(call.session->usage.slot_count < call.session->slot_limit);
    ++call.session->usage.slot_count;
    ++statistics_.slots_in_use;
  }
  void release_slot(const Call& call, SlotUsage& usage, Duration excess_rtt) {
    CRPC_ASSERT(usage.slot_count > 0);
    --usage.slot_count;
    --statistics_.slots_in_use;
    if (call.session->queued_count + call.session->extra_slot_count > 0)
      offer_slot(*call.session, excess_rtt);
  }
  /// Puts `session` on its peer's ready list, or takes it off.
  static void update_readiness(ClientSession& session) {
    if (!session.large_queue.empty() || session.large_ready_hook.is_linked()) [[unlikely]]
      update_large_readiness(session);
    if (session.is_closed || session.get_ready_call() == nullptr) {
      session.ready_hook.unlink();
    } else if (!session.ready_hook.is_linked()) {
      session.peer->ready_sessions.push_back(session);
    }
  }
  /// Makes the sessions of `peer` take their slots and credits on the server of `incarnation`.
  static void change_server(Peer& peer, std::uint64_t incarnation, TimePoint now);
  /// Applies the server's limits per session to every session of `peer`.
  static void set_server_limits(Peer& peer, std::uint32_t max_slots, std::uint32_t max_credits);

  /// Runs the callback of a call that has not completed. If `is_final`, it also resolves an unknown outcome,
  /// and nothing more is reported afterwards.
  [[gnu::always_inline]] void report_outcome(Call& call, const Completion& completion, bool is_final,
                                             TimePoint now) {
    if (call.has_shared_extras ? completion.execution != Execution::kExecuted
                               : call.extras != nullptr || call.is_completed) [[unlikely]]
      return report_with_extras(call, completion, is_final, now);
    run_callback(call, completion, now);
    if (call.has_shared_extras) call.take_retry_handler().remove_call();
  }
  /// True if the callback of `call`, which has a small response, is to run after the next transmissions. The
  /// slots limit such a session to one batch per round trip, so the thread would otherwise run the callbacks
  /// while the server is idle, and then be idle itself (journal/slot-refill.md).
  bool must_postpone_callback(const Call& call) const {
    const ClientSession& session = *call.session;
    return session.queued_count >= session.slot_limit && session.slot_limit > 1 &&
           statistics_.slots_in_use <= kMaxSlotsForPostponing + session.slot_limit && !call.is_timed();
  }
  /// Takes a call that holds no slot, and copies `response`, until run_postponed_callbacks.
  void postpone_callback(Call&& call, ByteView response);
  void run_postponed_callbacks(TimePoint now);
  bool has_postponed_callbacks() const { return !answered_calls_.empty(); }

  [[gnu::always_inline]] void count_call(MethodId method, Status status) {
    CachedMethod& entry = method_cache_[method % method_cache_.size()];
    if (entry.method != method) [[unlikely]]
      load_method(entry, method);
    entry.statistics->count_calls(status);
  }
  /// Ends a call that was never transmitted, holds no slot and is in no queue. Its callback runs in
  /// deliver_failures, so this is safe while a packet is being written.
  void fail_call(DetachedCall& call, const CallError& error) { failures_.push_back({&call, error}); }
  /// A call that waits for the sweep of its closed session gets kSessionClosed, unless it was cancelled
  /// first.
  void fail_queued_call(DetachedCall& call, const CallError& error) {
    remove_from_queue(call);
    fail_call(call, call.session->is_closed && error.status != Status::kCancelled ? kSessionClosed : error);
  }
  /// Fails the calls that `session` has queued now, unless its balancer can move them. A backlog fails over
  /// several polls, in continue_sweeps. Its calls may take slots meanwhile, unless the session is closed.
  void fail_session_calls(ClientSession& session, const CallError& error, bool keeps_waiting_calls = false);
  void continue_sweeps();
  bool has_sweeps() const { return !swept_sessions_.empty(); }
  void fail_queued_calls(Peer& peer, const CallError& error);
  /// Fails the queued calls of `peer` that have not set CallOptions::wait_for_ready.
  void fail_calls_to_down_server(Peer& peer, const CallError& error);
  void set_shared(bool is_shared) { is_shared_ = is_shared; }
  /// Returns what a server leaves free in a queue limit, of which it holds `held_amount`, so that a slow or
  /// dead one blocks no other.
  std::size_t count_reserve(std::size_t held_amount) const {
    return is_shared_ ? held_amount / static_cast<std::size_t>(Quota::Share::kMost) : 0;
  }
  /// Fails the queued calls of `peer`, latest deadline first, until it leaves that reserve. Calls that have
  /// held a slot go last.
  void fail_calls_over_share(const Peer& peer, bool includes_returned_calls = false);
  void deliver_failures(TimePoint now);
  bool has_failures() const { return !failures_.empty(); }

  void release_session(ClientSession& session) {
    CRPC_ASSERT(session.reference_count > 0);
    if (--session.reference_count == 0) [[unlikely]]
      unreferenced_sessions_.push_back(&session);
  }
  std::vector<ClientSession*> take_unreferenced_sessions() {
    return std::exchange(unreferenced_sessions_, {});
  }
  bool has_unreferenced_sessions() const { return !unreferenced_sessions_.empty(); }

 private:
  /// Returns the extras of the call.
  [[gnu::always_inline]] CallExtras* acquire_references(const NewCall& call) {
    RetryHandler* const handler = call.submission.retry_handler;
    CallExtras* const extras =
        call.options.on_resolution || call.options.record_timing
            ? create_extras(call.options, handler != nullptr ? handler : call.submission.attempt_owner)
            : handler;
    if (handler != nullptr) handler->add_call();
    ++call.session.reference_count;
    return extras;
  }
  /// The parts of enqueue_call and remove_from_queue that depend on the call's session.
  void add_to_session(DetachedCall& call, bool is_returned);
  void remove_from_session(DetachedCall& call);
  void remove_from_queue(DetachedCall& call);
  /// The part of release_slot that a session without queued calls and extra slots skips.
  static void offer_slot(ClientSession& session, Duration excess_rtt);
  static void update_large_readiness(ClientSession& session);
  /// Returns true if the sweep of `session` is complete.
  bool run_sweep(ClientSession& session);
  /// Fails calls until the queue is within its limits, or no longer than before `call` returned to it.
  void displace_calls(const DetachedCall& call);

  /// With more calls of other sessions in flight the thread is rarely idle, so copying their responses would
  /// gain nothing.
  static constexpr std::uint64_t kMaxSlotsForPostponing = 128;
  static constexpr std::size_t kMaxVisitsPerPoll = 1024;

  struct CachedMethod {
    MethodId method = 0;
    MethodStatistics* statistics = nullptr;
  };

  struct AnsweredCall {
    Call call;
    /// In `responses_`.
    std::size_t response_offset;
    std::size_t response_bytes;
  };

  struct Failure {
    DetachedCall* call;
    CallError error;
  };

  [[gnu::always_inline]] void run_callback(Call& call, const Completion& completion, TimePoint now) {
    call.is_completed = true;
    count_call(call.method, completion.status);
    FailureDetector& failures = call.session->peer->failures;
    const Duration failure_timeout = context_.options.tuning.failure_timeout;
    if (FailureDetector::is_server_failure(completion.status)) [[unlikely]] {
      failures.record_failure(call.submit_time, failure_timeout, now);
    } else if (completion.execution == Execution::kExecuted) {
      failures.record_success(failure_timeout, now);
    }
    if (completion.status == Status::kOk) {
      ++statistics_.calls_succeeded;
      if (!is_long_poll(call.method)) statistics_.call_latency.record_duration(now - call.submit_time);
    } else {
      ++statistics_.calls_failed;
      if (completion.execution == Execution::kUnknown && !is_long_poll(call.method))
        ++statistics_.calls_unknown;
    }
    context_.run_callback([&] { call.callback.invoke(completion); });
    call.callback.reset();
  }

  [[gnu::cold, gnu::noinline]] void load_method(CachedMethod& entry, MethodId method) {
    entry = {method, &statistics_.client_methods.find_or_add_row(method)};
  }
  /// Constructs the result in `block`, which has room for a small request after it.
  static DetachedCall& construct_detached_call(void* block, Call&& call, Message message) noexcept;
  void report_with_extras(Call& call, Completion completion, bool is_final, TimePoint now);

  CoreContext& context_;
  Statistics& statistics_;
  SlabPool slabs_;
  static_assert(sizeof(DetachedCall) + kMaxSmallMessageBytes <= SlabPool::kMaxBlockBytes);
  QueuedDeadlines deadlines_;
  CallIdIndex ids_;
  std::unordered_map<const ClientSession*, QueueSweep> sweeps_;
  /// The sessions with incomplete sweeps, in order. Each holds a reference.
  RingQueue<ClientSession*> swept_sessions_;
  std::size_t visit_count_ = 0;
  std::vector<Failure> failures_;
  std::vector<AnsweredCall> answered_calls_;
  std::vector<std::byte> responses_;
  std::vector<ClientSession*> unreferenced_sessions_;
  std::uint64_t dequeue_count_ = 0;
  /// The sum of Peer::stream_chunk_bytes.
  std::size_t stream_chunk_bytes_ = 0;
  /// The endpoint has sessions to several servers.
  bool is_shared_ = false;
  /// A direct-mapped cache of Statistics::client_methods.
  /// An unused entry has a method that belongs to another index.
  std::array<CachedMethod, 256> method_cache_{CachedMethod{.method = 1}};
  ExpiryLimiter expiry_limiter_;
  std::size_t exemption_share_count_ = 0;
};

}  // namespace crpc::detail
