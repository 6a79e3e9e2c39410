#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "replication/consensus/membership.h"
#include "replication/consensus/peer_table.h"

namespace crpc::replication::detail::agreement {

/// A new primary serves only after it has applied its log, so windows limit the calls that the backups have
/// not applied. A window shrinks by a share of what its backup applies: a lighter load does not wait, and the
/// backlog ends. See journal/bugs/slow-backups-prolong-takeover.md.
///
/// The backup that is ahead has a window whenever it lags by over an election timeout. The other has one only
/// for a long backlog that neither shrinks nor grows much, as after a restart under a full load.
class AppendThrottle {
 public:
  AppendThrottle(const ProcessState& process, const PeerTable& peers, const Membership& membership)
      : process_(process), peers_(peers), membership_(membership) {}

  bool can_append() const { return has_room(faster_window_) && has_room(slower_window_); }
  /// For each entry of this primary.
  void record_entry(std::size_t call_count);
  /// Follows each report and tick.
  void update_windows();

 private:
  struct Window {
    /// The value of `call_totals_` that its backup has applied.
    std::uint64_t applied_total = 0;
    double call_count = 0;
  };

  /// Whether `peer` could take over once it has applied its backlog.
  bool is_eligible(const PeerReplicator& peer) const;
  /// `backup` is null if no backup should limit the appends in that role.
  void update_faster_window(const PeerReplicator* backup);
  void update_slower_window(const PeerReplicator* backup);
  /// Creates `window` if it is empty.
  void update_window(std::optional<Window>& window, const PeerReplicator& backup) const;
  bool has_room(const std::optional<Window>& window) const {
    return !window || static_cast<double>(call_totals_.back() - window->applied_total) <= window->call_count;
  }

  const ProcessState& process_;
  const PeerTable& peers_;
  const Membership& membership_;
  /// The calls in this primary's entries up to `base_index_`, and up to each later index.
  std::deque<std::uint64_t> call_totals_{0};
  LogIndex base_index_ = process_.log.get_last_index();
  std::optional<Window> faster_window_;
  std::optional<Window> slower_window_;
  /// When the faster backup last lagged by at most an election timeout.
  RunTime short_lag_time_ = process_.now;
  /// The start of the period over which the slower backup's lag is compared, and that lag.
  RunTime period_start_time_ = process_.now;
  Duration period_start_lag_{};
};

}  // namespace crpc::replication::detail::agreement
