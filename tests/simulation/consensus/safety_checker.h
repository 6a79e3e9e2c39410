#pragma once

#include <cstdint>
#include <map>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "replication/consensus/log_entry.h"

namespace crpc::replication::detail::simulation {

/// Its text is "CHECK: details".
class Violation : public std::runtime_error {
 public:
  Violation(std::string_view check, const std::string& details)
      : std::runtime_error(std::string(check) + ": " + details) {}
};

/// How far the shard had got at some time.
struct HistoryMoment {
  /// The highest index that any process had applied.
  LogIndex commit_index = 0;
  /// The highest that had a primary.
  Epoch epoch = 0;
};

/// Compares what the processes apply and answer with one history. Each function throws Violation.
class SafetyChecker {
 public:
  HistoryMoment get_moment() const {
    return {history_.size(), primaries_.empty() ? 0 : primaries_.rbegin()->first};
  }

  /// A process in `process_epoch` has reached the state `hash` with the entry at `position`.
  void check_applied_entry(Epoch process_epoch, const LogPosition& position, std::uint64_t hash);
  /// Whether a takeover has committed another entry at `position` or before it.
  bool is_rejected(const LogPosition& position) const;
  /// A process states that no later primary can reject the entries up to `position`.
  void check_safe_position(const LogPosition& position);
  /// A restore has destroyed a directory that may have stated them.
  void forget_safe_positions() { safe_indexes_.clear(); }
  /// `first_index` is that of the primary's first entry.
  void check_new_primary(MemberId id, Epoch epoch, LogIndex first_index);
  /// A query was answered from the state at `read_index`.
  void check_query(Epoch process_epoch, LogIndex read_index, const HistoryMoment& arrival) const;
  /// `majority_position` is the last entry that a majority of the record's members has stored. Whatever is
  /// committed beyond it would be lost if the other member failed now.
  void check_majority(const LogPosition& majority_position) const;
  /// An operator's recovery has started a new history with `epoch`.
  void accept_loss(Epoch epoch);

 private:
  struct Commit {
    std::uint64_t hash = 0;
    /// The epoch of the first process that applied it. Zero if that was before a recovery.
    Epoch epoch = 0;
  };

  void check_safe_positions() const;

  std::vector<Commit> history_;
  /// By the epoch of the entries: the lowest applied index, and the highest index of check_safe_position.
  std::map<Epoch, LogIndex> first_indexes_;
  std::map<Epoch, LogIndex> safe_indexes_;
  std::map<Epoch, MemberId> primaries_;
  LogPosition commit_position_;
  Epoch first_epoch_ = 0;
};

}  // namespace crpc::replication::detail::simulation
