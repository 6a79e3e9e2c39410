#include "replication/consensus/recovery.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "replication/consensus/member_set.h"

namespace crpc::replication::detail::agreement {
namespace {

/// The swap is repeated for this many election timeouts.
constexpr int kRecoveryTimeouts = 20;
/// Leaves room for later recoveries below the largest epoch that a message may have.
constexpr Epoch kMaxKnownEpoch = Epoch{1} << 61;

}  // namespace

std::string Recovery::start_recovery(const RecoveryRequest& request, bool is_serving) {
  records_.request_read();  // The operator may just have restored the store or changed the addresses.
  const LogPosition last = process_.log.get_last_position();
  if (const std::optional<LogPosition>& expected = request.last_position;
      expected && (last.epoch != expected->epoch || last.index < expected->index)) {
    return fmt::format("the log now ends with entry {} of epoch {}, not with entry {} of epoch {}",
                       last.index, last.epoch, expected->index, expected->epoch);
  }
  if (is_serving && !records_.is_store_outdated() && !(request.plan && request.plan->accepts_reported_loss)) {
    return records_.get_error().empty()
               ? "the shard is serving, and its record was current at the last read of the store"
               : "the shard is serving, but cannot read its record: " + records_.get_error();
  }
  const ShardRecord* stored = records_.get_stored_record();
  if (stored == nullptr) {
    return records_.is_store_outdated()
               ? records_.get_error() + "; create the cluster with the same addresses first"
               : "the store has not answered yet";
  }
  if (process_.is_awaiting_shards()) return describe_awaited_shards(process_.awaited_shards);
  if (process_.state != StateCondition::kPresent)
    return "this replica has read only a part of a snapshot; recover from another one, or restart it";
  if (std::string error = check_record(*stored); !error.empty()) return error;

  const std::optional<RecoveryPlan> plan =
      request.plan ? request.plan : make_default_plan(*stored, is_serving);
  if (!plan) {
    std::vector<std::string> addresses;
    for (const Address& address : list_addresses(*records_.get_record()))
      addresses.push_back(address.to_string());
    return fmt::format(
        "the shard has run at {}, which the store's record does not list; use the crpc tool of this release",
        fmt::join(addresses, ", "));
  }
  if (plan->cluster_id != process_.shard.cluster_id) {
    return fmt::format("this replica has the data of cluster {:016x}, not of cluster {:016x}",
                       process_.shard.cluster_id, plan->cluster_id);
  }
  if (plan->is_lossless && !is_serving)
    return "this replica no longer serves, so a recovery may lose updates";
  if (plan->known_epoch > kMaxKnownEpoch)
    return fmt::format("known_epoch is {}, above the limit of {}", plan->known_epoch, kMaxKnownEpoch);

  const Epoch known_epoch = std::max({stored->epoch, process_.get_epoch(), plan->known_epoch});
  // A primary that was paused may have a successor already.
  pending_ = {*plan, draw_epoch(known_epoch, request.unix_seconds), records_.get_store_id(),
              plan->is_lossless ? process_.round + 1 : 0,
              process_.now + kRecoveryTimeouts * process_.options.election_timeout};
  if (plan->is_lossless) {
    intact_generations_[pending_->epoch] = get_first_intact_generation();
  } else {
    max_indexes_[get_recovery_generation(pending_->epoch)] = plan->max_index;
  }
  send_swap();
  return {};
}

void Recovery::handle_tick() {
  if (pending_ && (process_.now >= pending_->deadline || process_.state != StateCondition::kPresent))
    pending_.reset();
  send_swap();
}

void Recovery::discard_entries(Epoch epoch) {
  ReplicatedLog& log = process_.log;
  // The primary's first entry then drops them from the disk.
  if (const auto node = max_indexes_.extract(get_recovery_generation(epoch)))
    log.truncate(std::clamp(node.mapped(), log.get_commit_index(), log.get_last_index()));
}

std::uint64_t Recovery::get_first_intact_generation() const {
  const auto entry = intact_generations_.find(process_.get_epoch());
  return entry != intact_generations_.end() ? entry->second : get_recovery_generation(process_.get_epoch());
}

std::string Recovery::check_record(const ShardRecord& stored) const {
  // A record with fewer than two members has committed nothing, so another cluster's data may continue it.
  const bool has_commits = std::ranges::count(stored.members, MemberId{0}, &Member::id) < 2;
  if (stored.shard_index != process_.shard.shard_index ||
      (stored.cluster_id != process_.shard.cluster_id && has_commits))
    return records_.get_error();
  if (stored.shard_count != process_.options.shard_count) {
    return fmt::format("the store's record has a shard count of {}, but this replica's data has one of {}",
                       stored.shard_count, process_.options.shard_count);
  }
  return {};
}

std::optional<RecoveryPlan> Recovery::make_default_plan(const ShardRecord& stored, bool is_serving) const {
  RecoveryPlan plan{.cluster_id = process_.shard.cluster_id,
                    .is_lossless = is_serving,
                    .stored_addresses = stored.addresses,
                    .addresses = stored.addresses};
  const ShardRecord* known = records_.get_record();
  if (known == nullptr || known->cluster_id != stored.cluster_id ||
      get_version(*known) <= get_version(stored) || known->addresses == stored.addresses)
    return plan;
  plan.addresses = known->addresses;
  return is_serving ? std::optional(plan) : std::nullopt;
}

Epoch Recovery::draw_epoch(Epoch known_epoch, std::uint64_t unix_seconds) {
  // A restore can erase every trace of an earlier recovery. The time then orders the two, and the random part
  // keeps them apart whatever the clocks say (journal/bugs/repeated-recovery-reuses-epoch.md).
  const std::uint64_t generation = std::max(unix_seconds, get_recovery_generation(known_epoch) + 1);
  return (generation << kRecoveryGenerationShift) + random_() % (Epoch{1} << (kRecoveryGenerationShift - 1));
}

void Recovery::send_swap() {
  // The stored record may change meanwhile, as by a late copy of an earlier swap.
  const ShardRecord* stored = records_.get_stored_record();
  if (!pending_ || stored == nullptr || process_.confirmed_round < pending_->round) return;
  const RecoveryPlan& plan = pending_->plan;
  if (stored->addresses != plan.stored_addresses || stored->epoch >= pending_->epoch ||
      records_.get_store_id() != pending_->store_id || plan.cluster_id != process_.shard.cluster_id ||
      !check_record(*stored).empty())
    return;
  ShardRecord replacement = *stored;
  replacement.cluster_id = plan.cluster_id;
  replacement.addresses = plan.addresses;
  replacement.epoch = pending_->epoch;
  replacement.primary = process_.self;
  replacement.is_commit_final = false;
  replacement.store_id = pending_->store_id;
  if (plan.is_lossless) {
    // This is a takeover, which seals the members: the store may have lost the swap of another candidate.
    replacement.members = records_.get_record()->members;
    replacement.next_members = records_.get_record()->next_members;
  } else {
    // A process at another address takes the first slot, and is moved afterwards.
    const std::size_t slot =
        (std::ranges::find(plan.addresses, process_.self.address) - plan.addresses.begin()) % kReplicaCount;
    replacement.members = replacement.next_members = {};
    replacement.members[slot] = process_.self;
  }
  records_.request_swap(*stored, replacement);
}

}  // namespace crpc::replication::detail::agreement
