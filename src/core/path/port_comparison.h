#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/path/route_search.h"

namespace crpc::detail {

/// Finds a source port that avoids a lossy ECMP member. Such a route is rarely silent for long enough to
/// start a RouteSearch.
///
/// A trial sends equally many probes on the current route and from a new port. Congestion hits both alike, so
/// it moves no connection, and the trials back off.
class PortComparison {
 public:
  /// A connection that loses more than this calls start_due_trial.
  static constexpr double kMinLossRate = 0.15;

  /// `ports` and `entropy` outlive this object.
  PortComparison(SourcePortPool& ports, const EntropySource& entropy) : ports_(ports), entropy_(entropy) {}

  bool has_trial() const { return !probes_.empty(); }
  /// Records that `route` is lossy, and returns the probes to send. Their answers are due after `timeout`.
  std::span<const RouteProbe> start_due_trial(const Route& route, Duration timeout, TimePoint now);
  /// Returns the new route if the trial has ended, and clearly more of its probes reached `incarnation`.
  std::optional<Route> finish_due_trial(std::uint64_t incarnation, TimePoint now);
  RouteProbe* find_probe(const ProbeNonce& nonce) { return detail::find_probe(probes_, nonce); }

 private:
  SourcePortPool& ports_;
  const EntropySource& entropy_;
  /// They alternate between the current route and the new one.
  std::vector<RouteProbe> probes_;
  /// The end of the trial, or without one the start of the next.
  TimePoint due_time_;
  TimePoint last_loss_time_ = TimePoint::min();
  Duration interval_{};
  std::uint64_t port_serial_ = 0;
};

}  // namespace crpc::detail
