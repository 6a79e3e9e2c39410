#pragma once

#include <optional>

#include "core/client/call_exchange.h"

namespace crpc::detail {

/// Tells when a retiring connection must end because a session needs the slots of calls that are hung in
/// their handlers.
class SlotPreemption {
 public:
  void arm_timer(TimePoint start_time, const CallError& error) { rule_ = {start_time, error}; }
  void disarm() { rule_.reset(); }

  /// Returns when check_sessions is due, or TimePoint::max().
  TimePoint get_check_time() const { return rule_ ? rule_->check_time : TimePoint::max(); }
  /// A session has begun to wait for a slot. Returns true if that changes get_check_time.
  bool request_check() {
    if (!rule_ || rule_->check_time != TimePoint::max()) return false;
    rule_->check_time = last_check_time_ + kMinCheckInterval;
    return true;
  }
  /// Returns the error with which the connection ends, if any. Requires arm_timer.
  std::optional<CallError> check_sessions(CallExchange& exchange, TimePoint now) {
    rule_->check_time = TimePoint::max();
    last_check_time_ = now;
    return exchange.is_hung_call_blocking_session() ? std::optional(rule_->error) : std::nullopt;
  }

 private:
  /// A check reads every call of the connection.
  static constexpr Duration kMinCheckInterval = std::chrono::milliseconds(1);

  struct Rule {
    TimePoint check_time;
    CallError error;
  };

  std::optional<Rule> rule_;
  TimePoint last_check_time_;
};

}  // namespace crpc::detail
