#pragma once

#include <algorithm>
#include <optional>

#include "replication/consensus/process_state.h"
#include "replication/consensus/record_client.h"

namespace crpc::replication::detail::agreement {

/// Keeps a recent commit position in the data directory. Only a recovery uses it, to tell the entries that a
/// later epoch may have rejected (journal/bugs/recover-applies-not-executed-calls.md).
class CommitHint {
 public:
  CommitHint(ProcessState& process, const std::optional<LogPosition>& stored_position)
      : process_(process), position_(stored_position), initial_commit_(get_commit()) {}

  void handle_tick() {
    if (process_.storage == nullptr || !has_learned_commit() || get_commit() == position_ ||
        process_.now < next_save_time_)
      return;
    position_ = get_commit();
    next_save_time_ = process_.now + kSaveInterval;
    process_.storage->save_commit_hint(get_commit());
  }

  void save_final_position() {
    if (process_.storage != nullptr && has_learned_commit())
      process_.storage->save_final_commit_hint(get_commit());
  }

  /// Returns the last entry that is known to be committed. Returns nothing if the process knows only its
  /// checkpoint, which can be far behind. `record` may be null.
  std::optional<LogIndex> find_commit_index(const ShardRecord* record) const {
    const ReplicatedLog& log = process_.log;
    const auto find_index = [&](const LogPosition& position) {
      return log.contains(position) ? position.index : 0;
    };
    const LogIndex hint_index = position_ ? find_index(*position_) : 0;
    // A record can be arbitrarily old, so its position only raises a recent index.
    if (process_.storage != nullptr && !has_learned_commit() && hint_index == 0) return std::nullopt;
    return std::max({log.get_commit_index(), hint_index,
                     record != nullptr ? find_index(get_commit_position(*record)) : 0});
  }

 private:
  static constexpr Duration kSaveInterval = std::chrono::milliseconds(100);

  LogPosition get_commit() const { return process_.log.get_position(process_.log.get_commit_index()); }
  bool has_learned_commit() const { return get_commit() != initial_commit_; }

  ProcessState& process_;
  std::optional<LogPosition> position_;
  const LogPosition initial_commit_;
  RunTime next_save_time_{};
};

}  // namespace crpc::replication::detail::agreement
