#include "replication/consensus/append_throttle.h"

#include <algorithm>

namespace crpc::replication::detail::agreement {
namespace {

/// The window changes by this share of the applied calls. A backlog of 1 s therefore ends within 8 s, and a
/// load below 7/8 of the backup's capacity does not wait.
constexpr double kWindowGain = 0.125;
/// Bounds the memory while no backup applies anything.
constexpr std::size_t kMaxRecordedEntries = std::size_t{4} << 20;

}  // namespace

void AppendThrottle::record_entry(std::size_t call_count) {
  call_counts_.push_back(static_cast<std::uint32_t>(call_count));
  unapplied_call_count_ += call_count;
  if (call_counts_.size() > kMaxRecordedEntries) drop_entries(base_index_ + 1);
}

void AppendThrottle::update_window() {
  const PeerReplicator* backup = nullptr;
  // A backup that writes a snapshot may be the faster one, and the other one far slower.
  bool is_any_paused = false;
  for (const PeerReplicator& peer : peers_) {
    if (!is_eligible(peer)) continue;
    is_any_paused |= peer.has_paused_applying();
    if (backup == nullptr || peer.get_report().applied_index > backup->get_report().applied_index)
      backup = &peer;
  }
  const LogIndex applied_index = backup != nullptr ? backup->get_report().applied_index : 0;
  const auto applied_count = static_cast<double>(drop_entries(applied_index));
  // The calls before `base_index_` are unknown: an earlier primary, or a backup that has left, was ahead.
  const bool is_lag_known = backup != nullptr && !is_any_paused && applied_index == base_index_;
  const Duration lag = is_lag_known ? backup->get_lag().get_apply_lag() : Duration::zero();
  const Duration timeout = process_.options.election_timeout;
  if (lag <= timeout) short_lag_time_ = process_.now;

  const auto unapplied_count = static_cast<double>(unapplied_call_count_);
  if (lag <= timeout / 2) {
    window_.reset();
  } else if (window_) {
    const double step = (lag <= timeout ? kWindowGain : -kWindowGain) * applied_count;
    // Room that a light load has left unused must not admit a long burst.
    window_ = std::clamp(*window_ + step, 0.0, 2 * unapplied_count);
  } else if (process_.now - short_lag_time_ >= timeout) {  // A stall or one long command is over sooner.
    window_ = unapplied_count;
  }
}

bool AppendThrottle::is_eligible(const PeerReplicator& peer) const {
  const BackupReport& report = peer.get_report();
  // A backup is silent during a long command.
  return membership_.is_member(peer.get_process().id) &&
         peer.has_responded_within(get_max_election_timeout(process_.options.election_timeout)) &&
         report.is_matched && report.state == StateCondition::kPresent &&
         report.leave_state == LeaveState::kStaying;
}

std::uint64_t AppendThrottle::drop_entries(LogIndex index) {
  std::uint64_t call_count = 0;
  for (; base_index_ < index && !call_counts_.empty(); ++base_index_, call_counts_.pop_front())
    call_count += call_counts_.front();
  unapplied_call_count_ -= call_count;
  return call_count;
}

}  // namespace crpc::replication::detail::agreement
