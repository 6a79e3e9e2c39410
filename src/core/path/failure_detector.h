#pragma once

#include <cstdint>

#include "crpc/status.h"
#include "crpc/types.h"

namespace crpc::detail {

/// Detects a server that answers but fails most calls, and its recovery. It is *failing* from the end of a
/// `period` in which most calls failed, until a run of trial calls has succeeded. On a path with heavy loss,
/// two failures suffice, and it lasts as long as that loss: the few trial calls would succeed by
/// retransmission.
class FailureDetector {
 public:
  /// True if another server of the same service might not have caused `status`.
  static bool is_server_failure(Status status) {
    return status == Status::kTimeout || status == Status::kServerOverloaded ||
           status == Status::kUnavailable || status == Status::kSessionReset ||
           status == Status::kHandlerAborted || status == Status::kRedirected;
  }

  bool is_failing() const { return is_failing_; }
  TimePoint get_failure_time() const { return failure_time_; }
  bool has_recent_failure(TimePoint now) const {
    return failure_time_ != TimePoint{} && now < failure_time_ + kMaxFailureAge;
  }

  /// True from a failure until a run of successes. Only then is record_loss_rate needed.
  bool has_failures() const { return failure_count_ > 0; }
  /// `loss_rate` is the sum of both directions of the path to the server.
  void record_loss_rate(double loss_rate) { has_heavy_loss_ = loss_rate > kHeavyLossRate; }

  /// Forgets the failures of the previous server, and ignores those of calls submitted before `now`.
  void change_server(TimePoint now) {
    *this = {};
    server_time_ = now;
  }

  void record_success(Duration period, TimePoint now) {
    if (failure_count_ == 0) [[likely]]
      return;
    ++success_count_;
    trial_time_ = {};
    skip_count_ = kCallsPerTrial;
    if (++success_run_length_ < kRecoveryCallCount || now < failure_time_ + period || has_heavy_loss_) return;
    is_failing_ = false;
    failure_count_ = 0;
  }

  void record_failure(TimePoint submit_time, Duration period, TimePoint now) {
    failure_time_ = now;
    if (submit_time < server_time_) return;
    const bool ends_period =
        now >= period_start_time_ + period && failure_count_ + success_count_ >= kMinCallsPerPeriod;
    if (has_heavy_loss_ || (ends_period && failure_count_ > success_count_)) is_failing_ = true;
    if (ends_period || failure_count_ == 0) {
      period_start_time_ = now;
      failure_count_ = success_count_ = 0;
    }
    ++failure_count_;
    success_run_length_ = 0;
  }

  /// Counts a call that could go to this failing server, and returns true if it may do so as a trial.
  bool offer_trial(Duration period, TimePoint now) {
    if (now >= failure_time_ + kMaxFailureAge) return true;
    return ++skip_count_ >= kCallsPerTrial && now >= trial_time_ && now >= failure_time_ + period;
  }
  /// The next trial follows at once if this one succeeds.
  void start_trial(Duration period, TimePoint now) {
    trial_time_ = now + period;
    skip_count_ = 0;
  }

 private:
  /// From about 20% each way, the congestion window stays at its minimum.
  static constexpr double kHeavyLossRate = 0.4;
  static constexpr std::uint64_t kMinCallsPerPeriod = 8;
  /// A server that fails half of its calls passes this once in 65,536 attempts.
  static constexpr std::uint64_t kRecoveryCallCount = 16;
  /// Without it, every call of a slow caller would be a trial.
  static constexpr std::uint64_t kCallsPerTrial = 10;
  /// An older failure diverts no call, because its cause may have ended while the client was idle.
  static constexpr Duration kMaxFailureAge = std::chrono::seconds(10);

  /// These two count from `period_start_time_`. Successes are not counted while there is no failure.
  std::uint64_t failure_count_ = 0;
  bool is_failing_ = false;
  bool has_heavy_loss_ = false;
  std::uint64_t success_count_ = 0;
  std::uint64_t success_run_length_ = 0;
  std::uint64_t skip_count_ = 0;
  TimePoint period_start_time_;
  TimePoint failure_time_;
  TimePoint trial_time_;
  TimePoint server_time_;
};

}  // namespace crpc::detail
