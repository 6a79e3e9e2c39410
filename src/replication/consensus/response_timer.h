#pragma once

#include <algorithm>
#include <optional>

#include "replication/consensus/process_state.h"

namespace crpc::replication::detail::agreement {

/// Times the primary's messages to one peer, one at a time.
class ResponseTimer {
 public:
  Duration get_median() const { return median_; }
  Duration get_latest_sample() const { return latest_sample_; }
  /// Returns the median response time, or the age of the timed message if that is longer.
  Duration estimate_latency(RunTime now) const {
    return message_ ? std::max(median_, now - message_->send_time) : median_;
  }

  /// The peer has been sent the entries up to `index`, and `round`.
  void record_message(LogIndex index, std::uint64_t round, RunTime now) {
    if (!message_) message_ = {index, round, now};
  }
  /// `report` is the peer's latest one.
  void record_report(const BackupReport& report, RunTime now) {
    if (!message_ || report.received_index < message_->index || report.round < message_->round) return;
    const Duration sample = now - message_->send_time;
    message_.reset();
    latest_sample_ = sample;
    // With a bounded step, a loss or a stall moves the estimate no further than any other sample.
    const Duration step = median_ / kStepDivisor + Duration(1);
    median_ = median_ == Duration::zero() ? sample : std::clamp(sample, median_ - step, median_ + step);
  }

 private:
  struct TimedMessage {
    LogIndex index = 0;
    std::uint64_t round = 0;
    RunTime send_time{};
  };

  static constexpr int kStepDivisor = 16;

  std::optional<TimedMessage> message_;
  /// Both are zero until the first sample.
  Duration median_{};
  Duration latest_sample_{};
};

}  // namespace crpc::replication::detail::agreement
