#pragma once

#include "simulation/call_history.h"

namespace crpc::simulation {

/// Compares an endpoint's queues before and after one submission. It reads the lists of calls, so it relies
/// on none of the counters that admission uses.
class QueueChecker {
 public:
  /// Construct it immediately before the submission of `call`.
  QueueChecker(Cluster& cluster, const CallRecord& call);

  /// Call it after the submission, before a callback submits another call. Further calls do nothing.
  void check_submission();

 private:
  struct QueuedCall {
    std::uint64_t peer_id;
    std::uint32_t session_index;
    CallId id;
    std::size_t request_bytes;
    TimePoint deadline;
    bool is_returned;

    // NOLINTNEXTLINE(modernize-use-nullptr): a false positive for the generated comparison with 0.
    auto operator<=>(const QueuedCall&) const = default;
  };
  using QueuedCalls = std::vector<QueuedCall>;

  /// Returns the queued calls in ascending order, and requires that the metrics count all of them.
  QueuedCalls list_queued_calls() const;
  /// True if the call fits beside `calls`. With `needs_reserve`, its server must also leave an eighth of
  /// what it holds free.
  bool has_capacity(const QueuedCalls& calls, bool needs_reserve) const;
  void check_eviction(const QueuedCalls& evicted_calls, const QueuedCalls& remaining_calls) const;

  Cluster& cluster_;
  const CallRecord& call_;
  const Limits& limits_;
  QueuedCalls previous_calls_;
  bool is_pending_;
};

}  // namespace crpc::simulation
