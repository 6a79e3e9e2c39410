#pragma once

#include <optional>

#include "core/client/call_exchange.h"
#include "core/connection/liveness.h"

namespace crpc::detail {

/// Tells when a retiring connection must end because a session needs the slots or credits that its calls
/// hold. Those calls are hung in their handlers, or their server is silent.
class SlotPreemption {
 public:
  struct Verdict {
    CallError error;
    /// The server answers, so it gets a CLOSE.
    bool is_for_hung_calls;
  };

  void arm_for_hung_calls(TimePoint start_time, const CallError& error) {
    rule_ = {start_time, {error, true}, true};
  }
  void arm_for_silence(const Liveness::Supersession& supersession) {
    rule_ = {supersession.start_time, {supersession.error, false}, supersession.is_for_slots};
  }
  void disarm() { rule_.reset(); }
  void disarm_for_silence() {
    if (rule_ && !rule_->verdict.is_for_hung_calls) disarm();
  }

  /// Returns when check_sessions is due, or TimePoint::max().
  TimePoint get_check_time() const { return rule_ ? rule_->check_time : TimePoint::max(); }
  /// A session has begun to wait for a slot. Returns true if that changes get_check_time.
  bool request_check() {
    if (!rule_ || rule_->check_time != TimePoint::max()) return false;
    rule_->check_time = last_check_time_ + kMinCheckInterval;
    return true;
  }
  /// Requires that it is armed.
  std::optional<Verdict> check_sessions(CallExchange& exchange, TimePoint now) {
    rule_->check_time = TimePoint::max();
    last_check_time_ = now;
    const bool is_blocking = rule_->verdict.is_for_hung_calls
                                 ? exchange.is_hung_call_blocking_session()
                                 : exchange.is_blocking_session(rule_->start_time, rule_->is_for_slots);
    return is_blocking ? std::optional(rule_->verdict) : std::nullopt;
  }

 private:
  /// A check reads every call of the connection.
  static constexpr Duration kMinCheckInterval = std::chrono::milliseconds(1);

  struct Rule {
    TimePoint start_time;
    Verdict verdict;
    /// Otherwise only a wait for credits counts.
    bool is_for_slots;
    TimePoint check_time = start_time;
  };

  std::optional<Rule> rule_;
  TimePoint last_check_time_;
};

}  // namespace crpc::detail
