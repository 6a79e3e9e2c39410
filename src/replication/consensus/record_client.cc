#include "replication/consensus/record_client.h"

#include <fmt/format.h>

#include <algorithm>

#include "replication/consensus/member_set.h"

namespace crpc::replication::detail::agreement {
namespace {

constexpr std::size_t kMaxTrackedRequests = 64;
constexpr Duration kMaxPollInterval = std::chrono::seconds(1);
/// A swap that is still needed fails again sooner.
constexpr Duration kSwapErrorLifetime = std::chrono::seconds(5);

/// A store that has just lost its leader needs quick retries, and one that stays down must not be flooded.
Duration get_retry_interval(const ConsensusOptions& options, int attempt_count) {
  constexpr int kQuickAttemptCount = 10;
  return std::min(kMaxPollInterval, options.election_timeout * (attempt_count < kQuickAttemptCount ? 1 : 5));
}

/// A move starts only with an epoch, so `stored` continues a record from before `known`, whatever its
/// revision.
bool restarts_move(const ShardRecord& known, const ShardRecord& stored) {
  return known.cluster_id == stored.cluster_id && known.epoch == stored.epoch &&
         known.revision < stored.revision && !is_moving(known) && is_moving(stored);
}

}  // namespace

const ShardRecord* RecordClient::get_current_record() const {
  return record_ && get_version(*record_) >= process_.version && !is_record_restored() ? &*record_ : nullptr;
}

std::vector<Address> RecordClient::list_outdated_addresses() const {
  if (!is_store_outdated() || !stored_record_) return {};
  std::vector<Address> addresses = list_addresses(*stored_record_);
  if (record_)
    for (const Address& address : list_addresses(*record_)) std::erase(addresses, address);
  std::erase(addresses, process_.self.address);
  return addresses;
}

std::string RecordClient::describe_problem() const {
  if (!get_error().empty()) return get_error();
  if (!write_error_.empty()) return "the store rejects writes: " + write_error_;
  if (!swap_error_.empty() && process_.now - swap_error_time_ < kSwapErrorLifetime)
    return "a write to the store has failed: " + swap_error_;
  return {};
}

void RecordClient::request_swap(const ShardRecord& expected, const ShardRecord& replacement) {
  if (!swap_ || swap_->requested != replacement) {
    swap_ = {replacement, replacement, {}, 0};
    // Any other process may have committed entries that a recovery has discarded.
    const bool is_trusted =
        contains_member(expected.members, process_.self.id) || expected.primary.id == process_.self.id;
    // The only member of a recovered shard can be recovered again.
    const bool is_repeated_recovery =
        get_recovery_generation(replacement.epoch) != get_recovery_generation(expected.epoch) &&
        std::ranges::count(replacement.members, MemberId{0}, &Member::id) == 2;
    const bool is_recovery = is_repeated_recovery ||
                             (replacement.epoch != expected.epoch && replacement.members != expected.members);
    LogPosition commit = is_recovery ? LogPosition{} : get_commit_position(expected);
    if (is_trusted && !is_recovery)
      commit = std::max(commit, process_.log.get_position(process_.log.get_commit_index()));
    swap_->replacement.commit_epoch = commit.epoch;
    swap_->replacement.commit_index = commit.index;
  } else if (process_.now - swap_->send_time < get_retry_interval(process_.options, swap_->send_count)) {
    return;
  }
  swap_->send_time = process_.now;
  ++swap_->send_count;
  if (swap_ids_.size() == kMaxTrackedRequests) swap_ids_.pop_front();
  process_.host.swap_record(swap_ids_.emplace_back(register_request()), expected, swap_->replacement);
}

bool RecordClient::handle_reply(StoreRequestId id, const StoreReply& reply) {
  if (std::ranges::binary_search(swap_ids_, id)) {
    swap_error_ = reply.error;
    swap_error_time_ = process_.now;
    if (reply.error.empty()) swap_ids_.clear();
  }
  if (!reply.error.empty()) {
    ++process_.counters.store_errors;
    if (!requests_.empty() && id >= requests_.front().id) request_error_ = reply.error;
    return false;
  }
  const ShardRecord* record = reply.records.empty() ? nullptr : &reply.records.front();
  while (!requests_.empty() && requests_.front().id < id) requests_.pop_front();
  if (!requests_.empty() && requests_.front().id == id) {
    stored_record_ = record != nullptr ? std::optional(*record) : std::nullopt;
    store_id_ = reply.store_id;
    if (record != nullptr) restored_store_id_.reset();
    outdated_reason_ = explain_outdated_store(requests_.front().known_version);
    request_error_.clear();
    reply_time_ = process_.now;
    write_error_ = reply.write_error;
    requests_.pop_front();
  }
  if (record == nullptr || !is_own_shard(*record)) return false;
  if (record->store_id != reply.store_id) restored_store_id_ = record->store_id;
  const bool is_same_cluster = record_ && record_->cluster_id == record->cluster_id;
  if (is_same_cluster && get_version(*record) <= get_version(*record_)) return false;
  // A swap can land on a restored record although the store has lost a later epoch, so it changes no members.
  if (is_same_cluster && record->store_id != reply.store_id && record->epoch == record_->epoch) return false;
  if (record_ && restarts_move(*record_, *record)) return false;
  record_ = *record;
  swap_ids_.clear();
  swap_error_.clear();
  return true;
}

void RecordClient::poll() {
  const bool is_current = get_current_record() != nullptr;
  if (is_current) urgent_read_count_ = 0;
  Duration interval = std::min(kMaxPollInterval, 20 * process_.options.election_timeout);
  if (!request_error_.empty()) interval = std::min(interval, 5 * process_.options.election_timeout);
  // The wait for other shards can be long.
  if (process_.get_epoch() == 0 && !process_.is_awaiting_shards())
    interval = std::min(interval, 2 * process_.options.election_timeout);
  // All replicas of a larger service together read as often as those of 100 shards.
  if (record_) interval = interval * std::max<std::uint32_t>(record_->shard_count, 100) / 100;
  if (!is_current)
    interval =
        urgent_read_count_ == 0 ? Duration(0) : get_retry_interval(process_.options, urgent_read_count_);
  if (read_time_ && process_.now - *read_time_ < interval) return;
  if (!is_current) ++urgent_read_count_;
  read_time_ = process_.now;
  process_.host.read_record(register_request());
}

StoreRequestId RecordClient::register_request() {
  if (requests_.size() == kMaxTrackedRequests) requests_.pop_front();
  requests_.push_back({++last_request_id_, process_.version});
  return last_request_id_;
}

bool RecordClient::is_own_shard(const ShardRecord& record) const {
  return process_.get_epoch() == 0 || process_.shard == ShardIdentity{record.cluster_id, record.shard_index};
}

std::string RecordClient::explain_outdated_store(const RecordVersion& known_version) const {
  if (!stored_record_)
    return fmt::format("the store has no record of shard {}", process_.options.shard_index);
  if (!is_own_shard(*stored_record_)) {
    return fmt::format(
        "the store's record is of shard {} of cluster {:016x}, but this replica has the data of shard {} "
        "of cluster {:016x}",
        stored_record_->shard_index, stored_record_->cluster_id, process_.shard.shard_index,
        process_.shard.cluster_id);
  }
  if (record_ && record_->epoch > 0 && get_version(*record_) == get_version(*stored_record_) &&
      *record_ != *stored_record_)
    return fmt::format("the store is outdated: it has written revision {} twice", record_->revision);
  if (record_ && restarts_move(*record_, *stored_record_)) {
    return fmt::format("the store is outdated: revision {} has a move that revision {} has finished",
                       stored_record_->revision, record_->revision);
  }
  if (known_version.epoch == 0 || get_version(*stored_record_) >= known_version) {
    if (stored_record_->store_id == store_id_) return {};
    return fmt::format(
        "the store was restored from a backup or copied, so revision {} may not be the shard's last record. "
        "Run 'crpc shard recover'",
        stored_record_->revision);
  }
  return fmt::format(
      "the store is outdated: its record has epoch {} and revision {}, but the replicas know epoch {}{}",
      stored_record_->epoch, stored_record_->revision, known_version.epoch,
      known_version.revision > 0 ? fmt::format(" and revision {}", known_version.revision) : "");
}

}  // namespace crpc::replication::detail::agreement
