#include "consensus/safety_checker.h"

#include <fmt/format.h>

namespace crpc::replication::detail::simulation {

void SafetyChecker::check_applied_entry(Epoch process_epoch, const LogPosition& position,
                                        std::uint64_t hash) {
  if (position.epoch < first_epoch_) return;
  if (position.index > history_.size()) history_.resize(position.index);
  Commit& commit = history_[position.index - 1];
  if (commit.epoch == 0) commit = {hash, process_epoch};
  if (commit.hash != hash) {
    throw Violation("changed-entry",
                    fmt::format("the state at index {} in epoch {} differs from that in epoch {}",
                                position.index, process_epoch, commit.epoch));
  }
}

void SafetyChecker::check_new_primary(MemberId id, Epoch epoch, LogIndex first_index) {
  if (primaries_.try_emplace(epoch, id).first->second != id)
    throw Violation("two-primaries", fmt::format("epoch {} has two primaries", epoch));
  if (epoch < first_epoch_) return;
  for (LogIndex index = first_index; index <= history_.size(); ++index) {
    const Epoch commit_epoch = history_[index - 1].epoch;
    if (commit_epoch != 0 && commit_epoch < epoch) {
      throw Violation("lost-entry",
                      fmt::format("the primary of epoch {} lacks entry {}, committed in epoch {}", epoch,
                                  index, commit_epoch));
    }
  }
}

void SafetyChecker::check_query(Epoch process_epoch, LogIndex read_index, LogIndex required_index) const {
  if (process_epoch >= first_epoch_ && read_index < required_index) {
    throw Violation("stale-query",
                    fmt::format("the primary of epoch {} answered from index {}, after the commit of {}",
                                process_epoch, read_index, required_index));
  }
}

void SafetyChecker::accept_loss(Epoch epoch) {
  history_.clear();
  first_epoch_ = epoch;
}

}  // namespace crpc::replication::detail::simulation
