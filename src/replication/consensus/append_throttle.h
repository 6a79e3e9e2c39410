#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "replication/consensus/membership.h"
#include "replication/consensus/peer_table.h"

namespace crpc::replication::detail::agreement {

/// A new primary serves only after it has applied its log, so windows limit the work that the backups have
/// not applied. Work is the time that the primary expects to need for the entries. A window shrinks by a
/// share of what its backup applies: a lighter load does not wait, and the backlog ends. See
/// journal/bugs/slow-backups-prolong-takeover.md.
///
/// The backup that is ahead has a window whenever it lags by over an election timeout. The other has one only
/// for a long backlog while the shard is saturated, and only if it is about as fast as the shard.
class AppendThrottle {
 public:
  AppendThrottle(const ProcessState& process, const PeerTable& peers, const Membership& membership)
      : process_(process), peers_(peers), membership_(membership) {}

  bool can_append() const { return get_free_work() >= Duration::zero(); }
  /// The work that the windows still admit. It is negative if one is exceeded, and the maximum without any.
  Duration get_free_work() const {
    return std::min(get_free_work(faster_window_), get_free_work(slower_window_));
  }
  /// For each entry of this primary.
  void record_entry(Duration work) { work_totals_.push_back(work_totals_.back() + work); }
  /// While `is_urgent`, a window shrinks by half of what its backup applies, instead of an eighth.
  void set_urgent(bool is_urgent) { is_urgent_ = is_urgent; }
  /// Follows each report and tick.
  void update_windows();

 private:
  struct Window {
    /// The value of `work_totals_` that its backup has applied.
    Duration applied_total{};
    Duration size{};
  };
  /// The start of a period over which the slower backup's rate is compared with that of the appends.
  struct Period {
    RunTime start_time{};
    Duration appended_total{};
    Duration applied_total{};
    bool had_faster_window = false;
  };

  /// Whether `peer` could take over once it has applied its backlog.
  bool is_eligible(const PeerReplicator& peer) const;
  /// `backup` is null if no backup should limit the appends in that role.
  void update_faster_window(const PeerReplicator* backup);
  void update_slower_window(const PeerReplicator* backup);
  /// Creates `window` if it is empty.
  void update_window(std::optional<Window>& window, const PeerReplicator& backup) const;
  Duration get_free_work(const std::optional<Window>& window) const {
    return window ? window->size - (work_totals_.back() - window->applied_total) : Duration::max();
  }
  Duration get_applied_total(const PeerReplicator& backup) const {
    return work_totals_[backup.get_report().applied_index - base_index_];
  }

  const ProcessState& process_;
  const PeerTable& peers_;
  const Membership& membership_;
  /// The work in this primary's entries up to `base_index_`, and up to each later index.
  std::deque<Duration> work_totals_{Duration::zero()};
  LogIndex base_index_ = process_.log.get_last_index();
  std::optional<Window> faster_window_;
  std::optional<Window> slower_window_;
  /// When the faster backup last lagged by at most an election timeout.
  RunTime short_lag_time_ = process_.now;
  std::optional<Period> period_;
  /// The work per time of the saturated shard, as long as the slower backup may limit the appends.
  std::optional<double> saturated_rate_;
  bool is_urgent_ = false;
};

}  // namespace crpc::replication::detail::agreement
