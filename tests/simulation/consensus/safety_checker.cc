#include "simulation/consensus/safety_checker.h"

#include <fmt/format.h>

#include "crpc/replication/recovery.h"

namespace crpc::replication::detail::simulation {

void SafetyChecker::check_applied_entry(Epoch process_epoch, const LogPosition& position,
                                        std::uint64_t hash) {
  if (position.epoch < first_epoch_) return;
  if (position.index > history_.size()) {
    history_.resize(position.index);
    commit_position_ = position;
  }
  Commit& commit = history_[position.index - 1];
  if (commit.epoch == 0) commit = {hash, process_epoch};
  if (commit.hash != hash) {
    throw Violation("changed-entry",
                    fmt::format("the state at index {} in epoch {} differs from that in epoch {}",
                                position.index, process_epoch, commit.epoch));
  }
  if (first_indexes_.try_emplace(position.epoch, position.index).second) check_safe_positions();
}

void SafetyChecker::check_safe_position(const LogPosition& position) {
  if (position.epoch < first_epoch_) return;
  safe_indexes_[position.epoch] = std::max(safe_indexes_[position.epoch], position.index);
  check_safe_positions();
}

bool SafetyChecker::is_rejected(const LogPosition& position) const {
  const auto later = first_indexes_.upper_bound(position.epoch);
  return position.epoch >= first_epoch_ && later != first_indexes_.end() && later->second <= position.index &&
         get_recovery_generation(later->first) == get_recovery_generation(position.epoch);
}

void SafetyChecker::check_safe_positions() const {
  for (const auto& [epoch, index] : safe_indexes_) {
    if (!is_rejected({epoch, index})) continue;
    throw Violation("rejected-entry",
                    fmt::format("a recovery would execute entry {} of epoch {}, which epoch {} has replaced",
                                index, epoch, first_indexes_.upper_bound(epoch)->first));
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

void SafetyChecker::check_query(Epoch process_epoch, LogIndex read_index,
                                const HistoryMoment& arrival) const {
  if (process_epoch < first_epoch_ || (read_index >= arrival.commit_index && process_epoch >= arrival.epoch))
    return;
  throw Violation("stale-query", fmt::format("the primary of epoch {} answered from index {}, after epoch {} "
                                             "had begun and index {} was committed",
                                             process_epoch, read_index, arrival.epoch, arrival.commit_index));
}

void SafetyChecker::check_majority(const LogPosition& majority_position) const {
  if (majority_position >= commit_position_) return;
  throw Violation("minority",
                  fmt::format("entry {} is committed, but a majority of the members has stored only {}",
                              commit_position_.index, majority_position.index));
}

void SafetyChecker::accept_loss(Epoch epoch) {
  history_.clear();
  first_indexes_.clear();
  safe_indexes_.clear();
  commit_position_ = {};
  first_epoch_ = epoch;
}

}  // namespace crpc::replication::detail::simulation
