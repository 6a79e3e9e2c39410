#include "replication/service/shard_witness.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace crpc::replication::detail {
namespace {

/// A replica watches this many of the shards that follow its own.
constexpr std::uint32_t kMaxWatchedShards = 3;
/// A recovery may continue an older record. It raises the epoch by more than this, and other swaps by 2 at
/// most.
constexpr Epoch kMinRecoveryEpochGap = 500;

/// Whether no sequence of swaps leads from `known` to `stored`.
bool is_rolled_back(const ShardRecord& known, const ShardRecord& stored) {
  if (known.epoch == 0 || stored.cluster_id != known.cluster_id) return false;
  if (stored.epoch < known.epoch) return true;
  if (stored.epoch == known.epoch) return stored.revision < known.revision || stored.primary != known.primary;
  return stored.revision <= known.revision && stored.epoch - known.epoch < kMinRecoveryEpochGap;
}

/// Returns a record that allows no takeover, and whose epoch deposes a primary that relies on the rollback.
ShardRecord make_marked_record(const ShardRecord& known, const ShardRecord& stored, StoreId store_id) {
  // The primary of `known`, or a later one, still has every update and keeps serving.
  const bool is_predecessor =
      stored.revision < known.revision &&
      (stored.epoch < known.epoch || (stored.epoch == known.epoch && stored.primary == known.primary));
  ShardRecord marked = is_predecessor ? known : stored;
  if (!is_predecessor) marked.epoch = std::max(known.epoch, stored.epoch) + 1;
  marked.store_id = ~store_id;
  return marked;
}

}  // namespace

ShardWitness::ShardWitness(Context context, const std::vector<ShardRecord>& records,
                           const ShardRecord& own_record)
    : context_(std::move(context)),
      // All replicas of a larger service together read as often as those of 100 shards.
      read_interval_(std::max<std::uint32_t>(own_record.shard_count, 100) * std::chrono::milliseconds(10)) {
  for (std::uint32_t offset = 1; offset < own_record.shard_count && offset <= kMaxWatchedShards; ++offset) {
    const std::uint32_t shard_index = (own_record.shard_index + offset) % own_record.shard_count;
    const auto record = std::ranges::find(records, shard_index, &ShardRecord::shard_index);
    known_records_.push_back(record != records.end() ? *record : ShardRecord{.shard_index = shard_index});
  }
}

void ShardWitness::start_reading() {
  if (!known_records_.empty()) schedule_read(read_interval_);
}

void ShardWitness::schedule_read(Duration delay) {
  context_.schedule_task(delay, [this] {
    context_.store.read_record(context_.service, known_records_[current_index_].shard_index,
                               [this, post_task = context_.post_task](StoreReply reply) {
                                 post_task([this, reply = std::move(reply)] { handle_read(reply); });
                               });
  });
}

void ShardWitness::handle_read(const StoreReply& reply) {
  ShardRecord& known = known_records_[current_index_];
  // A record that counts as restored already allows no takeover.
  if (reply.error.empty() && !reply.records.empty() && reply.records.front().store_id == reply.store_id) {
    const ShardRecord& stored = reply.records.front();
    if (is_rolled_back(known, stored)) {
      context_.log_error(
          fmt::format("the store was rolled back: the record of shard {} has epoch {} and revision {}, which "
                      "cannot follow epoch "
                      "{} and revision {}. That shard needs 'crpc shard recover'",
                      stored.shard_index, stored.epoch, stored.revision, known.epoch, known.revision));
      // The next read tells the outcome.
      context_.store.compare_and_swap(context_.service, stored,
                                      make_marked_record(known, stored, reply.store_id),
                                      [](const StoreReply&) {});
    } else {
      known = stored;
    }
  }
  current_index_ = (current_index_ + 1) % known_records_.size();
  // A rollback usually happens during an outage of the store.
  schedule_read(reply.error.empty() ? read_interval_ : read_interval_ / 4);
}

}  // namespace crpc::replication::detail
