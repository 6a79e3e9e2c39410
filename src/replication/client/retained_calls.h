#pragma once

#include <map>
#include <vector>

#include "core/client/call_queues.h"
#include "replication/wire/client_methods.h"

namespace crpc::replication::detail {

using crpc::detail::Call;
using crpc::detail::CallError;
using crpc::detail::CallSelector;
using crpc::detail::Completion;
using crpc::detail::DetachedCall;

/// The calls of one shard that are neither on a connection nor in their session's queue: unresolved ones,
/// and unexecuted ones that will be queued again. They keep their deadlines, and can be cancelled.
class RetainedCalls {
 public:
  explicit RetainedCalls(crpc::detail::CallQueues& queues) : queues_(queues) {}

  /// `call` was transmitted on the connection `connection_id`, which has ended.
  void add_unresolved_call(std::uint64_t connection_id, DetachedCall& call);
  /// `call` was not executed and is not completed. The next queue_repeated_calls returns it to its queue.
  void add_repeated_call(DetachedCall& call);
  /// The same, after the first release_delayed_calls from `due_time` on.
  void add_delayed_call(DetachedCall& call, TimePoint due_time);

  bool has_unresolved_calls() const { return !unresolved_calls_.empty(); }
  bool has_unresolved_calls(std::uint64_t connection_id) const {
    return unresolved_calls_.contains(connection_id);
  }
  std::size_t get_delayed_count() const { return delayed_count_; }
  /// Returns the first `max_count` of a connection that has some.
  std::vector<UnresolvedCall> list_unresolved_calls(std::uint64_t connection_id, std::size_t max_count) const;
  TimePoint get_min_deadline() const { return get_earliest_deadline(deadlines_); }

  /// See CallQueues::mark_possibly_executed. Does nothing unless the call is unresolved.
  void mark_possibly_executed(std::uint64_t connection_id, std::uint64_t sequence, const char* reason);
  void release_delayed_calls(TimePoint now);
  void queue_repeated_calls();

  // These run callbacks.

  /// Does nothing unless the call is unresolved.
  void resolve_call(std::uint64_t connection_id, std::uint64_t sequence, const ResolvedOutcome& outcome,
                    TimePoint now);
  /// Completes the overdue calls. `reason` says why the shard does not answer, or is empty.
  void expire_calls(const std::string& reason, TimePoint now);
  void abandon_calls(const CallSelector& select_call, TimePoint now);
  void fail_calls(const CallError& error, TimePoint now);

 private:
  DetachedCall* find_unresolved_call(std::uint64_t connection_id, std::uint64_t sequence);
  void abandon_call(DetachedCall& call, const CallError& error, TimePoint now);
  void report_outcome(DetachedCall& call, const Completion& completion, bool is_final, TimePoint now);
  void end_call(DetachedCall& call, const Completion& completion, TimePoint now);
  /// Takes `call` out of every container but `deadlines_`.
  void unlink_call(DetachedCall& call);

  crpc::detail::CallQueues& queues_;
  /// By connection. No set is empty.
  std::map<std::uint64_t, crpc::detail::CallsBySequence> unresolved_calls_;
  crpc::detail::CallList repeated_calls_;
  /// The `pending_time` of each is its due time. That of every other call is TimePoint{}.
  crpc::detail::CallList delayed_calls_;
  std::size_t delayed_count_ = 0;
  /// The calls that are not completed.
  crpc::detail::CallsByDeadline deadlines_;
};

}  // namespace crpc::replication::detail
