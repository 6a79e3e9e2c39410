#include "replication/consensus/lag_monitor.h"

#include <algorithm>

namespace crpc::replication::detail::agreement {
namespace {

/// Bounds the number of samples of a process that reaches no further entry.
constexpr int kLagPerSampleInterval = 1000;
constexpr int kSamplesPerTimeout = 20;

}  // namespace

void LagTimer::update(LogIndex commit_index, LogIndex reached_index, Duration now, Duration resolution) {
  // A new primary may know of fewer commits at first, and a recovery may drop some.
  while (samples_.size() > 1 && samples_[samples_.size() - 2].last_index >= commit_index) samples_.pop_back();
  if (!samples_.empty()) samples_.back().last_index = std::min(samples_.back().last_index, commit_index);
  while (!samples_.empty() && samples_.front().last_index <= reached_index) samples_.pop_front();
  lag_ = samples_.empty() ? Duration::zero() : now - samples_.front().time;
  if (commit_index <= (samples_.empty() ? reached_index : samples_.back().last_index)) return;
  if (samples_.empty() || now - samples_.back().time >= std::max(resolution, lag_ / kLagPerSampleInterval)) {
    samples_.push_back({commit_index, now});
  } else {
    samples_.back().last_index = commit_index;
  }
}

void LagMonitor::update(const Progress& progress, Duration now) {
  // A report can precede the application of the latest commit, and an idle peer's next one is a tick later.
  if (!initial_index_) initial_index_ = std::max<LogIndex>(progress.commit_index, 1) - 1;
  const LogIndex initial_index = std::min(*initial_index_, progress.commit_index);
  has_stored_initial_entries_ |= progress.durable_index >= initial_index;
  has_applied_initial_entries_ |= progress.applied_index >= initial_index;

  const Duration resolution = election_timeout_ / kSamplesPerTimeout;
  receive_timer_.update(progress.commit_index, progress.received_index, now, resolution);
  storage_timer_.update(progress.commit_index, progress.durable_index, now, resolution);
  apply_timer_.update(progress.commit_index, progress.applied_index, now, resolution);
  apply_lag_ = std::max(apply_timer_.get_lag() - progress.latency, Duration::zero());
  if (progress.is_snapshot_source) snapshot_lag_ += now - update_time_;
  snapshot_lag_ = std::min(snapshot_lag_, apply_lag_);
  update_time_ = now;

  const Duration max_lag = kMaxLagTimeouts * election_timeout_;
  is_storage_lagging_ = storage_timer_.get_lag() > (is_storage_lagging_ ? max_lag / 2 : max_lag);
  const bool is_recently_resumed = return_time_ && now - *return_time_ < max_lag;
  const Duration max_apply_lag = is_recently_resumed ? kShortLagTimeouts * election_timeout_ : max_lag;
  is_apply_lagging_ = is_apply_lagging_ ? !has_applied_backlog() : apply_lag_ - snapshot_lag_ > max_apply_lag;
}

}  // namespace crpc::replication::detail::agreement
