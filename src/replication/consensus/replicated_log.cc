#include "replication/consensus/replicated_log.h"

#include <algorithm>
#include <utility>

#include "util/assert.h"

namespace crpc::replication::detail::agreement {
namespace {

constexpr std::uint64_t kCompactionStepBytes = std::uint64_t{1} << 20;

}  // namespace

std::optional<LogIndex> find_common_index(const LogSummary& left, const LogSummary& right) {
  std::size_t left_count = left.epoch_ends.size();
  std::size_t right_count = right.epoch_ends.size();
  while (true) {
    const LogPosition left_end = left_count > 0 ? left.epoch_ends[left_count - 1] : left.base;
    const LogPosition right_end = right_count > 0 ? right.epoch_ends[right_count - 1] : right.base;
    // One primary wrote all entries of an epoch, so the shorter run is a prefix of the longer one.
    if (left_end.epoch == right_end.epoch) return std::min(left_end.index, right_end.index);
    std::size_t& count = left_end.epoch > right_end.epoch ? left_count : right_count;
    if (count == 0) return std::nullopt;
    --count;
  }
}

ReplicatedLog::ReplicatedLog(LogStorage* storage, RecoveredLog recovered)
    : storage_(storage),
      summary_{recovered.checkpoint, {}},
      commit_index_(recovered.checkpoint.index),
      applied_index_(recovered.checkpoint.index),
      checkpoint_index_(recovered.checkpoint.index),
      checkpoint_bytes_(recovered.checkpoint_bytes) {
  for (LogEntry& entry : recovered.entries) push_slot(std::move(entry), 0);
  durable_index_ = get_last_index();
}

LogPosition ReplicatedLog::get_position(LogIndex index) const {
  CRPC_ASSERT(index >= get_base().index && index <= get_last_index());
  return index == get_base().index ? get_base() : LogPosition{get_slot(index).entry.epoch, index};
}

bool ReplicatedLog::contains(const LogPosition& position) const {
  return position.index >= get_base().index && position.index <= get_last_index() &&
         get_position(position.index) == position;
}

std::uint64_t ReplicatedLog::get_offset(LogIndex index) const {
  index = std::min(index, get_last_index());
  return index <= get_base().index ? base_offset_ : get_slot(index).end_offset;
}

EntryBatch ReplicatedLog::read_batch(LogIndex previous_index, std::uint64_t max_bytes) const {
  EntryBatch batch{get_position(previous_index), {}};
  const std::uint64_t end_offset = get_offset(previous_index) + max_bytes;
  for (LogIndex index = previous_index + 1;
       index <= get_last_index() && (batch.entries.empty() || get_offset(index) <= end_offset); ++index)
    batch.entries.push_back(get_slot(index).entry);
  return batch;
}

std::optional<LogIndex> ReplicatedLog::find_fetch_index(const LogSummary& other) const {
  const std::optional<LogIndex> index = find_common_index(summary_, other);
  return index && *index >= std::max(other.base.index, commit_index_) ? index : std::nullopt;
}

bool ReplicatedLog::needs_checkpoint(std::uint64_t min_log_bytes) const {
  return storage_ != nullptr &&
         get_offset(commit_index_) > checkpoint_offset_ + std::max(min_log_bytes, checkpoint_bytes_);
}

void ReplicatedLog::append_entry(LogEntry entry) {
  if (storage_ != nullptr) last_operation_ = storage_->append_entry(get_last_index() + 1, entry);
  push_slot(std::move(entry), last_operation_);
  if (storage_ == nullptr) durable_index_ = get_last_index();
}

bool ReplicatedLog::merge_batch(const EntryBatch& batch) {
  // A batch may start among the compacted entries. Its entry at the base then takes the place of `previous`.
  LogPosition previous = batch.previous;
  auto entry = batch.entries.begin();
  for (; entry != batch.entries.end() && previous.index < get_base().index; ++entry)
    previous = {entry->epoch, previous.index + 1};
  if (!contains(previous)) return false;
  for (LogIndex index = previous.index + 1; entry != batch.entries.end(); ++entry, ++index) {
    if (contains({entry->epoch, index})) continue;
    // Only an operator's recovery contradicts a committed entry. A snapshot then replaces the state as well.
    if (index <= commit_index_) return false;
    truncate(index - 1);
    append_entry(*entry);
  }
  return true;
}

void ReplicatedLog::raise_commit_index(LogIndex index) {
  CRPC_ASSERT(index <= get_last_index());
  commit_index_ = std::max(commit_index_, index);
}

std::optional<CommittedEntry> ReplicatedLog::take_committed_entry() {
  if (applied_index_ == commit_index_) return std::nullopt;
  ++applied_index_;
  return CommittedEntry{applied_index_, get_slot(applied_index_).entry};
}

void ReplicatedLog::compact(LogIndex index) {
  index = std::min({index, applied_index_, durable_index_});
  const std::uint64_t end_offset = get_offset(get_last_index());
  const std::uint64_t growth =
      end_offset - std::min(end_offset, std::exchange(compaction_end_offset_, end_offset));
  const auto step_end =
      std::ranges::upper_bound(slots_, base_offset_ + growth + kCompactionStepBytes, {}, &Slot::end_offset);
  index = std::min<LogIndex>(index, get_base().index + (step_end - slots_.begin()) + 1);
  if (index <= get_base().index) return;
  const LogPosition base = get_position(index);
  base_offset_ = get_offset(index);
  slots_.erase(slots_.begin(), slots_.begin() + static_cast<std::ptrdiff_t>(index - get_base().index));
  summary_.base = base;
  std::erase_if(summary_.epoch_ends, [&](const LogPosition& end) { return end.index <= index; });
}

void ReplicatedLog::handle_durable_operation(StorageOperationId operation) {
  if (operation < base_operation_) return;
  durable_index_ = std::max(durable_index_, get_base().index);
  while (durable_index_ < get_last_index() && get_slot(durable_index_ + 1).operation <= operation)
    ++durable_index_;
}

void ReplicatedLog::commit_checkpoint(const LogPosition& position, std::uint64_t bytes, bool keeps_log) {
  last_operation_ = storage_->commit_checkpoint(position, keeps_log);
  checkpoint_index_ = position.index;
  checkpoint_offset_ = get_offset(position.index);
  checkpoint_bytes_ = bytes;
}

void ReplicatedLog::install_snapshot(const LogPosition& position, std::uint64_t bytes, bool keeps_log) {
  CRPC_ASSERT(!keeps_log || contains(position));
  if (!keeps_log) {
    slots_.clear();
    summary_ = {position, {}};
    commit_index_ = 0;
    durable_index_ = storage_ == nullptr ? position.index : 0;
  }
  raise_commit_index(position.index);
  applied_index_ = position.index;
  if (storage_ == nullptr) return;
  commit_checkpoint(position, bytes, keeps_log);
  if (!keeps_log) base_operation_ = last_operation_;
}

void ReplicatedLog::push_slot(LogEntry entry, StorageOperationId operation) {
  const LogPosition position{entry.epoch, get_last_index() + 1};
  const std::uint64_t end_offset =
      get_offset(get_last_index()) + kEntryHeaderBytes + entry.payload.bytes.size();
  slots_.push_back({std::move(entry), end_offset, operation});
  std::vector<LogPosition>& ends = summary_.epoch_ends;
  if (!ends.empty() && ends.back().epoch == position.epoch) ends.pop_back();
  ends.push_back(position);
}

void ReplicatedLog::truncate(LogIndex last_index) {
  if (last_index == get_last_index()) return;
  const LogPosition last = get_position(last_index);
  slots_.resize(last_index - get_base().index);
  std::erase_if(summary_.epoch_ends, [&](const LogPosition& end) { return end.index >= last_index; });
  if (!slots_.empty()) summary_.epoch_ends.push_back(last);
  durable_index_ = std::min(durable_index_, last_index);
}

}  // namespace crpc::replication::detail::agreement
