#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "replication/consensus/membership.h"
#include "replication/consensus/peer_table.h"

namespace crpc::replication::detail::agreement {

/// A new primary serves only after it has applied its log. So while even the most advanced backup applies
/// over an election timeout behind the commits, a window limits the calls that it has not applied. The window
/// shrinks by a share of what that backup applies: a lighter load does not wait, and every backlog ends. See
/// journal/bugs/slow-backups-prolong-takeover.md.
class AppendThrottle {
 public:
  AppendThrottle(const ProcessState& process, const PeerTable& peers, const Membership& membership)
      : process_(process), peers_(peers), membership_(membership) {}

  bool can_append() const { return !window_ || static_cast<double>(unapplied_call_count_) <= *window_; }
  /// For each entry of this primary.
  void record_entry(std::size_t call_count);
  /// Follows each report and tick.
  void update_window();

 private:
  /// Whether `peer` could take over once it has applied its backlog.
  bool is_eligible(const PeerReplicator& peer) const;
  /// Returns the calls in the entries up to `index` that were still recorded.
  std::uint64_t drop_entries(LogIndex index);

  const ProcessState& process_;
  const PeerTable& peers_;
  const Membership& membership_;
  /// The calls in each entry after `base_index_`, and their sum.
  std::deque<std::uint32_t> call_counts_;
  LogIndex base_index_ = process_.log.get_last_index();
  std::uint64_t unapplied_call_count_ = 0;
  /// When the lag was last at most an election timeout.
  RunTime short_lag_time_ = process_.now;
  /// In calls.
  std::optional<double> window_;
};

}  // namespace crpc::replication::detail::agreement
