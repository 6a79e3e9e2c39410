#pragma once

#include <vector>

#include "core/client/deadline_queue.h"
#include "core/client/peer.h"
#include "core/core_context.h"
#include "crpc/detail/session_backend.h"

namespace crpc::detail {

/// Owns the client's calls: their queues, slots, credits, deadlines and completion. Where the server has
/// not answered, this class alone decides a call's Execution.
///
/// Callbacks can only append new calls and commands, so running one never invalidates another call.
class CallTable {
 public:
  explicit CallTable(CoreContext& context) : context_(context) {}

  /// Appends a new call to the session's queue.
  const Call& create_call(ClientSession& session, CallId id, const Submission& submission,
                          const CallOptions& options, CallCallback&& callback);
  /// Returns the call of `session` that has `id`, or null. The amortized cost is independent of the
  /// number of queued calls.
  static Call* find_call(ClientSession& session, CallId id);
  /// Moves a queued call to the session's queue for large requests.
  static void postpone_large_request(Call& call);
  /// Moves a queued call to its session's lowest free slot. The caller sets the state.
  void assign_slot(Call& call, ClientConnection& connection, std::uint64_t sequence);
  /// Returns a call that holds a slot but was never transmitted to its session's queue.
  void requeue_call(Call& call);

  /// Applies the server's limits per session to every session of `peer`.
  static void set_server_limits(Peer& peer, std::uint32_t max_slots, std::uint32_t max_credits);

  Transfer& create_transfer(Call& call, FragmentRange fragments);
  void destroy_transfer(Call& call);
  /// Sets the credits of `call` to those that `fragment_count` fragments in flight and its early pull need.
  void set_fragments_in_flight(Call& call, std::uint32_t fragment_count);

  /// Delivers the server's answer, as the completion or as the resolution, and frees the call.
  void finish_call(Call& call, Completion&& completion, TimePoint now);
  /// As finish_call, but the call keeps its slot and credits until a finish_call that reports nothing.
  void report_final_outcome(Call& call, Completion completion, TimePoint now);
  /// Frees the slot or queue entry of a call that the server will not answer. Its callback runs in
  /// deliver_failures.
  void fail_call(Call& call, Status status, const ErrorText& error);
  /// Applies fail_call to each queued call of `peer`.
  void fail_queued_calls(Peer& peer, Status status, const ErrorText& error);
  /// Completes a call after a timeout, a cancellation or a close. Returns true if it was transmitted: it
  /// then keeps its slot, and its connection must ask the server to resolve it.
  [[nodiscard]] bool abandon_call(Call& call, Status status, const ErrorText& error, TimePoint now);
  void deliver_failures(TimePoint now);
  bool has_failures() const { return !failures_.empty(); }

  Call* find_earliest_call() const { return deadlines_.find_earliest_call(); }

  void release_session(ClientSession& session) {
    if (--session.reference_count == 0) unreferenced_sessions_.push_back(&session);
  }
  std::vector<ClientSession*> take_unreferenced_sessions() {
    return std::exchange(unreferenced_sessions_, {});
  }
  bool has_unreferenced_sessions() const { return !unreferenced_sessions_.empty(); }
  /// Returns a number that changes whenever a call leaves a queue.
  std::uint64_t get_dequeue_count() const { return dequeue_count_; }

 private:
  struct Failure {
    Call* call;
    Completion completion;
  };

  /// `direction` is 1 when the call enters a queue and -1 when it leaves.
  void count_queued_call(const Call& call, int direction);
  void release_slot(Call& call);
  void detach_call(Call& call);
  void report_outcome(Call& call, Completion& completion, TimePoint now);
  /// Frees what a call that only holds its slot no longer needs, and reports `completion`.
  void report_and_keep_slot(Call& call, Completion& completion, TimePoint now);
  void destroy_call(Call& call);

  CoreContext& context_;
  DeadlineQueue deadlines_;
  std::vector<Failure> failures_;
  std::vector<ClientSession*> unreferenced_sessions_;
  std::uint64_t dequeue_count_ = 0;
};

/// Returns the completion that a refusal of `call` stands for.
Completion describe_refusal(const Call& call, const RefusalFrame& frame);

inline constexpr const char* kServerMessageLimitFormat =
    "the request has {value} bytes, but the server's max_message_bytes is {limit}";
inline constexpr const char* kQueueTimeoutFormat =
    "the call could not leave the client's queue within its timeout of {value} us";

}  // namespace crpc::detail
