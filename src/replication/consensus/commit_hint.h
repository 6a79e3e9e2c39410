#pragma once

#include <algorithm>
#include <optional>

#include "replication/consensus/member_set.h"
#include "replication/consensus/process_state.h"
#include "replication/consensus/record_client.h"

namespace crpc::replication::detail::agreement {

/// Tracks the entries that no later primary can reject, and keeps their end in the data directory. Only a
/// recovery uses it (journal/bugs/recover-applies-not-executed-calls.md).
///
/// Those are the committed entries, and all that a member has received from the primary of their epoch: every
/// takeover seals one of the two.
class CommitHint {
 public:
  CommitHint(ProcessState& process, const std::optional<LogPosition>& stored_position)
      : process_(process),
        position_(stored_position.value_or(LogPosition{})),
        saved_hint_{position_},
        initial_commit_(get_commit()) {}

  /// `record` is the newest that this process has read.
  void update_record(const ShardRecord& record) {
    // A move removes a member that still receives entries. A rolled-back store can name a wrong primary.
    if (record.epoch == process_.get_epoch() && record.primary.id == process_.primary_id &&
        !is_moving(record) && record.primary.id != process_.self.id &&
        contains_member(record.members, process_.self.id) &&
        contains_member(record.members, record.primary.id))
      backup_epoch_ = record.epoch;
    handle_tick();
  }

  /// Precedes any change of the log in the new epoch.
  void start_epoch() {
    position_ = find_position().value_or(position_);
    backup_epoch_ = 0;
  }

  void handle_tick() {
    if (process_.storage == nullptr ||
        (process_.now < next_save_time_ && backup_epoch_ == saved_hint_.backup_epoch))
      return;
    const std::optional<LogPosition> position = find_position();
    if (!position || saved_hint_ == SavedCommit{*position, backup_epoch_}) return;
    saved_hint_ = {*position, backup_epoch_};
    next_save_time_ = process_.now + kSaveInterval;
    process_.storage->save_commit_hint(saved_hint_);
  }

  void save_final_position() {
    if (process_.storage != nullptr && has_learned_commit())
      process_.storage->save_final_commit_hint({find_position().value_or(position_), backup_epoch_});
  }

  /// Returns the last entry that no later primary can reject. Returns nothing if the process knows only its
  /// checkpoint, which can be far behind. `record` may be null.
  std::optional<LogIndex> find_commit_index(const ShardRecord* record) const {
    const std::optional<LogPosition> position = find_position();
    // A record can be arbitrarily old, so its position only raises a recent index.
    if (!position) return std::nullopt;
    return std::max(position->index, record != nullptr ? find_index(get_commit_position(*record)) : 0);
  }

 private:
  static constexpr Duration kSaveInterval = std::chrono::milliseconds(100);

  LogPosition get_commit() const { return process_.log.get_position(process_.log.get_commit_index()); }
  bool has_learned_commit() const { return get_commit() != initial_commit_; }
  LogIndex find_index(const LogPosition& position) const {
    return process_.log.contains(position) ? position.index : 0;
  }

  std::optional<LogPosition> find_position() const {
    const LogPosition last = process_.log.get_last_position();
    if (backup_epoch_ != 0 && last.epoch == backup_epoch_) return last;
    const LogIndex index = find_index(position_);
    if (process_.storage != nullptr && !has_learned_commit() && index == 0) return std::nullopt;
    return index > process_.log.get_commit_index() ? position_ : get_commit();
  }

  ProcessState& process_;
  /// From an earlier epoch or an earlier process.
  LogPosition position_;
  /// The current epoch once this process is known to be a member and a backup in it. Otherwise zero.
  Epoch backup_epoch_ = 0;
  SavedCommit saved_hint_;
  const LogPosition initial_commit_;
  RunTime next_save_time_{};
};

}  // namespace crpc::replication::detail::agreement
