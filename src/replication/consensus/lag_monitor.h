#pragma once

#include <deque>
#include <optional>

#include "replication/consensus/log_entry.h"

namespace crpc::replication::detail::agreement {

/// Measures how long ago the oldest entry that a process has not reached was committed.
class LagTimer {
 public:
  /// As of the latest update. It is too long by at most `resolution`, or a thousandth.
  Duration get_lag() const { return lag_; }
  void update(LogIndex commit_index, LogIndex reached_index, Duration now, Duration resolution);

 private:
  /// The entries after the previous sample's were committed at `time` or soon after it.
  struct Sample {
    LogIndex last_index = 0;
    Duration time{};
  };

  std::deque<Sample> samples_;
  Duration lag_{};
};

/// Judges one process by the age of the committed entries that it has not stored or applied, because their
/// bytes do not tell how long that takes. A process judges itself, and a primary each peer. See
/// journal/bugs/slow-backups-prolong-takeover.md. All times are RunTime.
class LagMonitor {
 public:
  struct Progress {
    /// The primary's, as far as the caller knows.
    LogIndex commit_index = 0;
    LogIndex received_index = 0;
    LogIndex durable_index = 0;
    LogIndex applied_index = 0;
    bool is_snapshot_source = false;
    /// The round trip, which delays the report of an applied entry and is no backlog.
    Duration latency{};
  };

  /// A process with a longer lag is not ready. Stalls of its host or disk stay well below it.
  static constexpr int kMaxLagTimeouts = 20;
  /// With a longer apply lag, a takeover would last noticeably longer.
  static constexpr int kShortLagTimeouts = 2;

  explicit LagMonitor(Duration election_timeout) : election_timeout_(election_timeout) {}

  bool has_progress() const { return initial_index_.has_value(); }
  Duration get_receive_lag() const { return receive_timer_.get_lag(); }
  Duration get_apply_lag() const { return apply_lag_; }
  /// False while it works off a backlog of committed entries, as after a restart or a snapshot.
  bool has_applied_backlog() const {
    return has_applied_initial_entries_ && apply_lag_ <= kShortLagTimeouts * election_timeout_;
  }
  bool has_long_backlog() const { return apply_lag_ > kMaxLagTimeouts * election_timeout_; }
  /// These two have a hysteresis. The second ignores the lag that the process's own snapshots have caused.
  bool is_storage_lagging() const { return !has_stored_initial_entries_ || is_storage_lagging_; }
  bool is_apply_lagging() const { return is_apply_lagging_; }
  bool is_lagging() const { return is_storage_lagging() || is_apply_lagging(); }

  void update(const Progress& progress, Duration now);
  /// The process hears its primary after `silence`, which includes its own pauses. After a long one, the
  /// commits that it learns of are older than their samples.
  void record_silence(Duration silence, Duration now) {
    if (silence > kMaxLagTimeouts * election_timeout_) return_time_ = now;
  }

 private:
  Duration election_timeout_;
  /// The entries up to this one were committed at an unknown time before the first update.
  std::optional<LogIndex> initial_index_;
  Duration update_time_{};
  /// The end of the last long silence.
  std::optional<Duration> return_time_;
  LagTimer receive_timer_;
  LagTimer storage_timer_;
  LagTimer apply_timer_;
  Duration apply_lag_{};
  /// The part of `apply_lag_` that snapshots have caused.
  Duration snapshot_lag_{};
  bool has_stored_initial_entries_ = false;
  bool has_applied_initial_entries_ = false;
  bool is_storage_lagging_ = false;
  bool is_apply_lagging_ = true;
};

}  // namespace crpc::replication::detail::agreement
