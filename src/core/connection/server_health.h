#pragma once

#include "core/client/call.h"

namespace crpc::detail {

/// Whether the servers of a peer are down: none has answered a probe for Tuning::failure_timeout. The state
/// lasts only while a connection keeps probing, so it is never older than one probe interval.
class ServerHealth {
 public:
  /// A handshake that no call waits for continues for this long, because a route search or a busy server
  /// can outlast its calls.
  static constexpr Duration kProbingDuration = std::chrono::seconds(1);

  bool is_down() const { return error_format_ != nullptr; }
  /// `error_format` names the cause, and has "{limit}" for failure_timeout in ms. Returns true if the server
  /// was up.
  bool mark_down(const char* error_format) { return std::exchange(error_format_, error_format) == nullptr; }
  /// A server has answered, the route has changed, or the probes have ended.
  void mark_up() { error_format_ = nullptr; }

  /// Returns the error for a call that does not wait. Requires is_down.
  CallError record_refusal(Duration failure_timeout, TimePoint now) {
    record_demand(now);
    return {Status::kUnavailable,
            {error_format_, 0, static_cast<std::uint64_t>(failure_timeout / std::chrono::milliseconds(1))}};
  }
  /// A call has needed the server at `now`.
  void record_demand(TimePoint now) { demand_time_ = now; }
  TimePoint get_demand_time() const { return demand_time_; }
  bool has_recent_demand(TimePoint now) const { return now < demand_time_ + kProbingDuration; }

 private:
  const char* error_format_ = nullptr;
  TimePoint demand_time_;
};

}  // namespace crpc::detail
