#pragma once

#include <algorithm>
#include <cstdint>

#include "replication/consensus/process_state.h"

namespace crpc::replication::detail::agreement {

/// What the earlier attempts at one recipient's state copy, or at its checkpoint, imply for the next attempt.
class CopyHistory {
 public:
  explicit CopyHistory(const ProcessState& process) : process_(process) {}

  /// The time without progress after which the attempt is abandoned.
  Duration get_timeout() const { return apply_backoff(process_.options.copy_timeout, timeout_count_); }
  /// The time without progress after which calls no longer wait for an attempt that waits for the
  /// application.
  Duration get_stall_time() const {
    return std::min(process_.options.election_timeout * (1 << overflow_count_),
                    process_.options.copy_timeout);
  }
  bool is_retry_due() const { return process_.now >= retry_time_; }
  /// Whether the backups have been unable to supply the snapshot for so long that the primary should.
  bool needs_fallback() const { return needs_fallback_; }

  void record_timeout() { ++timeout_count_; }
  /// The log has outgrown an attempt that was waiting for the application.
  void record_overflow() {
    if (get_stall_time() < process_.options.copy_timeout) ++overflow_count_;
  }
  /// The attempt has failed or was refused. Returns the delay before the next.
  Duration schedule_retry() {
    const Duration delay = std::min(retry_delay_, process_.options.copy_timeout);
    retry_delay_ = 2 * delay;
    retry_time_ = process_.now + delay;
    return delay;
  }
  /// No backup has supplied the snapshot for a further `duration`. A total of `limit` causes a fallback.
  void record_missing_source(Duration duration, Duration limit) {
    missing_source_time_ += duration;
    needs_fallback_ = missing_source_time_ >= apply_backoff(limit, failed_fallback_count_);
  }
  void clear_missing_source() {
    missing_source_time_ = {};
    needs_fallback_ = false;
  }
  void record_failed_fallback() { ++failed_fallback_count_; }
  /// `has_limited_log`: the log has reached its allowance, so the next copy probably needs the stall time
  /// too. `has_needed_backoff`: likewise for its timeout.
  void record_success(bool has_limited_log, bool has_needed_backoff) {
    clear_missing_source();
    failed_fallback_count_ = 0;
    if (!has_needed_backoff) timeout_count_ = 0;
    retry_delay_ = process_.options.election_timeout;
    if (!has_limited_log) overflow_count_ = 0;
  }

 private:
  static constexpr int kMaxBackoffExponent = 6;

  static Duration apply_backoff(Duration duration, int count) {
    return duration * (1 << std::min(count, kMaxBackoffExponent));
  }

  const ProcessState& process_;
  int timeout_count_ = 0;
  int overflow_count_ = 0;
  int failed_fallback_count_ = 0;
  Duration retry_delay_ = process_.options.election_timeout;
  RunTime retry_time_{};
  Duration missing_source_time_{};
  bool needs_fallback_ = false;
};

}  // namespace crpc::replication::detail::agreement
