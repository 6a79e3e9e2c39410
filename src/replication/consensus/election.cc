#include "replication/consensus/election.h"

#include <algorithm>
#include <utility>

#include "replication/store/record_format.h"

namespace crpc::replication::detail::agreement {
namespace {

/// A candidate that lacks more entries first leaves the takeover to the voter that has them.
constexpr LogIndex kMaxPreferredFetchCount = 64;
/// A process that is stopping gives a creation this many election timeouts to land.
constexpr int kCreationTimeouts = 4;
/// A successor waits for the store for this many election timeouts after the primary's last request, so that
/// a slow store does not prevent a handover.
constexpr int kHandoverLifetimeTimeouts = 20;
constexpr int kStoreReadTimeouts = 2;

}  // namespace

VoteResponse Election::create_vote(const VoteRequest& request, bool is_backup, bool is_applying) {
  // Two backups notice the same silence up to two ticks apart.
  const bool is_silent = get_silence() >= process_.get_election_timeout() - 2 * process_.get_tick_interval();
  const bool agrees =
      process_.get_epoch() == 0 ? process_.leave_state == LeaveState::kStaying : is_backup && is_silent;
  if (agrees && process_.get_epoch() == 0) {
    if (creation_vote_.cluster_id != process_.shard.cluster_id)
      creation_vote_ = {process_.shard.cluster_id, 0};
    creation_vote_.revision = std::max(creation_vote_.revision, process_.version.revision);
    creation_vote_.time = process_.now;
  }
  return {request.send_time_ns, agrees, is_standby(is_applying), process_.log.get_summary()};
}

bool Election::may_become_first_member() const {
  const ShardRecord* stored = records_.get_stored_record();
  return process_.get_epoch() == 0 && stored != nullptr && !records_.is_store_outdated() &&
         stored->cluster_id == creation_vote_.cluster_id && stored->revision <= creation_vote_.revision;
}

std::vector<Member> Election::list_responders() const {
  std::vector<Member> responders{process_.self};
  for (const Vote& vote : votes_)
    if (vote.voter.address != process_.self.address && is_recent(vote)) responders.push_back(vote.voter);
  return responders;
}

LogPosition Election::find_best_position() const {
  LogPosition best = process_.log.get_last_position();
  for (const Vote& vote : votes_)
    if (is_recent(vote)) best = std::max(best, vote.response.log.get_last_position());
  return best;
}

std::vector<Member> Election::list_short_logs(const ShardRecord& record) const {
  std::vector<Member> voters;
  for (const Vote& vote : votes_)
    if (vote.response.log.get_last_position() < get_commit_position(record)) voters.push_back(vote.voter);
  return voters;
}

void Election::start_epoch() { votes_.clear(); }

void Election::handle_tick() {
  if (handover_) continue_handover();
  const ShardRecord* record = records_.get_record();
  const Duration timeout = process_.get_election_timeout();
  // An operator's recovery finds a former member by its requests, so stalls do not postpone the first one.
  const bool is_waiting =
      process_.primary_address ? process_.hears_primary() : get_silence() < process_.options.election_timeout;
  if (record == nullptr || (process_.get_epoch() > 0 && is_waiting)) return;
  // A new revision revokes the vote, because no creation that has used it can land afterwards.
  if (process_.leave_state != LeaveState::kStaying && may_become_first_member() &&
      process_.now - creation_vote_.time >= kCreationTimeouts * timeout)
    records_.request_swap(*records_.get_stored_record(), *records_.get_stored_record());
  if (process_.now < next_request_time_) return;
  // Even a process that cannot lead asks, to learn of a newer record and to report who is missing.
  for (const Address& address : list_addresses(*record))
    process_.send_request(address, Lane::kControl,
                          VoteRequest{static_cast<std::uint64_t>(process_.now.count())});
  if (get_silence() >= 3 * timeout) next_request_time_ = process_.now + timeout * (50 + random_() % 50) / 100;
}

void Election::handle_vote(const MessageHeader& header, VoteResponse response, bool is_applying) {
  std::erase_if(votes_, [&](const Vote& vote) {
    return vote.voter.address == header.sender.address || !is_recent(vote);
  });
  votes_.push_back({header.sender, header.shard.cluster_id, header.version, std::move(response)});
  const ShardRecord* record = records_.get_record();
  if (record != nullptr && process_.get_epoch() == 0) {
    try_creation(*record);
  } else if (const ShardRecord* eligible_record = find_eligible_record();
             eligible_record && !process_.hears_primary()) {
    try_takeover(*eligible_record, is_applying);
  }
}

void Election::handle_handover() {
  if (!handover_ || handover_->epoch != process_.get_epoch())
    handover_ = {process_.get_epoch(), process_.now};
  handover_->last_request_time = process_.now;
  continue_handover();
}

// A swap that waits in a hung store may land after this process has died, and would then depose the primary.
// So each one needs a new reply of the store.
void Election::continue_handover() {
  const ShardRecord* record = find_eligible_record();
  const Duration timeout = process_.options.election_timeout;
  if (record == nullptr || record->epoch != handover_->epoch ||
      process_.now - handover_->last_request_time > kHandoverLifetimeTimeouts * timeout) {
    handover_.reset();
  } else if (records_.has_answered_since(handover_->first_request_time)) {
    handover_.reset();
    claim_next_epoch(*record, record->members);
  } else if (process_.now >= next_read_time_) {
    next_read_time_ = process_.now + kStoreReadTimeouts * timeout;
    records_.request_read();
  }
}

bool Election::is_standby(bool is_applying) const {
  // A restarted process does not know yet how much of its log is committed.
  return is_applying && find_eligible_record() != nullptr &&
         (process_.log.get_applied_index() == process_.log.get_last_index() ||
          process_.lag.has_applied_backlog());
}

bool Election::is_recent(const Vote& vote) const {
  const std::uint64_t age_ns = static_cast<std::uint64_t>(process_.now.count()) - vote.response.send_time_ns;
  return age_ns <= static_cast<std::uint64_t>((2 * process_.get_election_timeout()).count());
}

const ShardRecord* Election::find_eligible_record() const {
  const ShardRecord* record = records_.get_current_record();
  const bool is_eligible =
      record != nullptr && !recovery_.is_pending() && may_take_over(*record, process_.self) &&
      process_.state == StateCondition::kPresent && process_.leave_state != LeaveState::kPermitted;
  return is_eligible ? record : nullptr;
}

void Election::try_creation(const ShardRecord& record) {
  // A voter that holds an epoch has raised this process's, or is of another cluster and gets no vote.
  if (record.addresses[0] != process_.self.address) return;
  MemberSet members;
  for (std::size_t slot = 0; slot < kReplicaCount; ++slot) {
    const auto vote = std::ranges::find_if(
        votes_, [&](const Vote& candidate) { return candidate.voter.address == record.addresses[slot]; });
    if (vote == votes_.end() || !vote->response.agrees || vote->cluster_id != record.cluster_id ||
        vote->version != get_version(record))
      return;
    members[slot] = vote->voter;
  }
  if (!process_.is_awaiting_shards() && records_.get_current_record() != nullptr)
    return claim_next_epoch(record, members);
  if (!is_awaited(record)) return;
  ShardRecord ready_record = record;
  ready_record.is_commit_final = false;
  records_.request_swap(record, ready_record);
}

void Election::try_takeover(const ShardRecord& record, bool is_applying) {
  const LogPosition own_last = process_.log.get_last_position();
  const bool may_defer = get_silence() < 2 * process_.get_election_timeout();
  const bool is_own_standby = is_standby(is_applying);
  bool has_faster_voter = false;
  std::vector<Member> supporters;
  for (const auto& [voter, cluster_id, version, response] : votes_) {
    if (!response.agrees || !may_take_over(record, voter)) continue;
    const LogPosition last = response.log.get_last_position();
    if (last > own_last && !process_.log.find_fetch_index(response.log)) return;
    const bool is_ahead = last > own_last && (last.index > own_last.index + kMaxPreferredFetchCount ||
                                              process_.failed_fetch_epoch == process_.get_epoch());
    if (may_defer && is_ahead && (response.is_standby || !is_own_standby)) return;
    // The other may be no standby only for a short backlog, or for a snapshot that it can cancel.
    has_faster_voter |= voter.id != process_.self.id && !is_own_standby &&
                        (response.is_standby || process_.lag.has_long_backlog());
    supporters.push_back(voter);
  }
  if (!is_takeover_quorum(record, supporters, list_short_logs(record)) ||
      find_best_position() < get_commit_position(record))
    return;
  // That voter may have a longer election timeout, so the wait starts only once it could take over too.
  if (quorum_time_ <= process_.primary_heard_time) quorum_time_ = process_.now;
  if (!has_faster_voter || process_.now - quorum_time_ >= 2 * process_.get_election_timeout())
    claim_next_epoch(record, record.members);
}

void Election::claim_next_epoch(const ShardRecord& record, const MemberSet& members) {
  ShardRecord replacement = record;
  ++replacement.epoch;
  replacement.primary = process_.self;
  replacement.members = members;
  replacement.is_commit_final = false;
  records_.request_swap(record, replacement);
}

}  // namespace crpc::replication::detail::agreement
