#include "replication/consensus/status_report.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <vector>

namespace crpc::replication::detail::agreement {
namespace {

const Member* find_process(std::span<const Member> processes, const Address& address) {
  const auto process = std::ranges::find(processes, address, &Member::address);
  return process != processes.end() ? &*process : nullptr;
}

/// Says what has become of each member that is not among `responders`.
std::string describe_missing_members(const ShardRecord& record, std::span<const Member> responders) {
  std::vector<std::string> parts;
  for (std::size_t slot = 0; slot < kReplicaCount; ++slot) {
    const Member& member = record.members[slot];
    if (contains_member(responders, member.id)) continue;
    const Address& address = member.id != 0 ? member.address : record.addresses[slot];
    const Member* process = find_process(responders, address);
    const char* condition = "does not respond";
    if (process != nullptr && member.id == 0) {
      condition = "is joining";
    } else if (process != nullptr && !may_take_over(record, *process)) {
      condition = "has restarted without its data";
    } else if (process != nullptr) {
      condition = process->directory_id == member.directory_id
                      ? "has restarted"
                      : "has restarted on a copy of its data directory";
    }
    parts.push_back(fmt::format("{} {}", address.to_string(), condition));
  }
  for (const Member& member : record.next_members) {
    if (member.id == 0 || contains_member(record.members, member.id) ||
        contains_member(responders, member.id))
      continue;
    const bool has_restarted = find_process(responders, member.address) != nullptr;
    parts.push_back(fmt::format("the next member {} {}", member.address.to_string(),
                                has_restarted ? "has restarted" : "does not respond"));
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

std::string explain_missing_quorum(const ShardRecord& record, std::span<const Member> responders) {
  return fmt::format(
      "the shard cannot prove that it has every confirmed update, because it has neither a majority of its "
      "members nor "
      "all of their data directories: {}. If they cannot return, run 'crpc shard recover'",
      describe_missing_members(record, responders));
}

std::string explain_missing_creation(const ProcessState& process, const ShardRecord& record,
                                     std::span<const Member> responders,
                                     const std::optional<Address>& foreign_address) {
  if (foreign_address) {
    return fmt::format("the shard is not created, because {} has the data of another cluster",
                       foreign_address->to_string());
  }
  for (const Address& address : record.addresses) {
    if (find_process(responders, address) == nullptr)
      return fmt::format("the shard starts once all three replicas are up, and {} does not respond",
                         address.to_string());
  }
  return process.is_awaiting_shards() ? describe_awaited_shards(process.awaited_shards)
                                      : "the shard is being created";
}

/// A commit needs the logs of any two members, and a takeover the state of one backup.
bool could_survive_failure(const ProcessState& process, const Primary& primary) {
  // Stalls raise the election timeout, and delay the entries too. A takeover waits for both in turn.
  constexpr int kMaxLagTimeouts = 4;
  const Duration max_lag =
      std::max(kMaxLagTimeouts * process.options.election_timeout, process.get_election_timeout() / 2);
  bool has_standby = false;
  for (const PeerReplicator& peer : primary.get_peers()) {
    if (!primary.get_membership().is_member(peer.get_process().id)) continue;
    const LagMonitor& lag = peer.get_lag();
    if (lag.is_lagging() || lag.get_receive_lag() > max_lag ||
        peer.get_report().leave_state != LeaveState::kStaying)
      return false;
    has_standby |= lag.get_apply_lag() <= max_lag;
  }
  return has_standby && !process.lag.is_storage_lagging() && process.leave_state == LeaveState::kStaying;
}

}  // namespace

void describe_primary(const ProcessState& process, const Primary& primary, ConsensusStatus& status) {
  const Membership& membership = primary.get_membership();
  const ShardRecord& record = membership.get_record();
  std::vector<Member> responders{process.self};
  for (const PeerReplicator& peer : primary.get_peers()) {
    const BackupReport& report = peer.get_report();
    status.peers.push_back({peer.get_process(), membership.is_member(peer.get_process().id),
                            peer.is_responding(), report.match_index,
                            process.log.count_bytes_after(report.match_index), report.applied_index});
    if (peer.is_responding()) responders.push_back(peer.get_process());
  }
  status.copy = primary.get_copy_scheduler().get_status();
  status.is_healthy = primary.is_serving() && could_survive_failure(process, primary) &&
                      std::ranges::all_of(record.members, [&](const Member& member) {
                        return membership.is_member_current(member) &&
                               std::ranges::count(record.addresses, member.address) > 0;
                      });
  if (primary.is_serving()) return;
  if (primary.has_quorum() && has_member_majority(record, responders)) {
    status.refusal_reason = primary.is_snapshot_source()
                                ? "the primary is writing a snapshot, which no backup could supply"
                                : "the primary is committing and applying the log that it has adopted";
    return;
  }
  const std::string missing = describe_missing_members(record, responders);
  status.refusal_reason = fmt::format("the primary has no majority of {}",
                                      missing.empty() ? "the new members" : "the members: " + missing);
  if (!status.store_error.empty()) {
    status.refusal_reason += "; members cannot change, because " + status.store_error;
  } else if (!has_member_majority(record, responders) && list_addresses(record).size() > kReplicaCount) {
    status.refusal_reason +=
        ". A replica moves only with that majority, so if they cannot return, run 'crpc shard recover'";
  }
}

std::string explain_lag(const ProcessState& process, LogIndex primary_commit_index, LogIndex join_index) {
  const ReplicatedLog& log = process.log;
  const LogIndex commit_index = std::max({primary_commit_index, log.get_commit_index(), join_index});
  if (process.lag.is_storage_lagging()) {
    const bool is_disk_slow = log.get_durable_index() < std::min(log.get_last_index(), commit_index);
    return fmt::format("{} the log only up to entry {}, but entry {} is committed",
                       is_disk_slow ? "its disk has synced" : "it has received", log.get_durable_index(),
                       commit_index);
  }
  if (!process.lag.is_apply_lagging() && log.get_applied_index() >= join_index) return {};
  return fmt::format("it has applied the log only up to entry {}, but entry {} is committed",
                     log.get_applied_index(), commit_index);
}

std::string explain_refusal(const ProcessState& process, const Candidacy& candidacy) {
  const std::vector<Member> responders = candidacy.list_responders(2 * process.get_election_timeout());
  if (!process.hears_primary() &&
      !is_takeover_quorum(candidacy.get_record(), responders, candidacy.list_short_logs()))
    return explain_missing_quorum(candidacy.get_record(), responders);
  return fmt::format("{} is taking over in epoch {}", process.self.address.to_string(), process.get_epoch());
}

std::string explain_refusal(const ProcessState& process, const RecordClient& records,
                            const Election& election, const std::optional<Address>& foreign_address) {
  if (process.primary_address && process.hears_primary()) return {};
  if (process.state == StateCondition::kLoading) return "the replica is loading its checkpoint";
  const ShardRecord* record = records.get_current_record();
  if (record == nullptr || records.is_store_outdated())
    return records.get_error().empty() ? "the shard's record has not been read yet" : records.get_error();
  const std::vector<Member> responders = election.list_responders();
  if (record->epoch == 0) return explain_missing_creation(process, *record, responders, foreign_address);
  if (process.hears_primary()) return fmt::format("waiting for the primary of epoch {}", process.get_epoch());
  if (process.primary_address && find_process(responders, *process.primary_address) != nullptr &&
      contains_member(responders, process.primary_id))
    return fmt::format("the primary {} has no majority of the members: {}",
                       process.primary_address->to_string(), describe_missing_members(*record, responders));
  if (!is_takeover_quorum(*record, responders, {})) return explain_missing_quorum(*record, responders);
  if (const LogPosition best = election.find_best_position(); best < get_commit_position(*record)) {
    return fmt::format(
        "the data directories are outdated: the best one ends at entry {} of epoch {}, but entry {} of epoch "
        "{} was confirmed. Bring back the newer ones, or run 'crpc shard recover' to accept the loss",
        best.index, best.epoch, record->commit_index, record->commit_epoch);
  }
  if (const std::vector<Member> short_logs = election.list_short_logs(*record);
      !is_takeover_quorum(*record, responders, short_logs)) {
    std::vector<std::string> addresses;
    addresses.reserve(short_logs.size());
    for (const Member& process : short_logs) addresses.push_back(process.address.to_string());
    return fmt::format(
        "two data directories may be outdated: {}, and the log of {} ends before the confirmed entry {} of "
        "epoch "
        "{}. Bring back the newer ones, or run 'crpc shard recover' to accept a possible loss",
        describe_missing_members(*record, responders), fmt::join(addresses, " and "), record->commit_index,
        record->commit_epoch);
  }
  if (const std::string problem = records.describe_problem(); !problem.empty())
    return "the primary is silent, and a takeover needs the store: " + problem;
  // The source of a recovery may have begun to read a snapshot before it saw the record.
  if (std::ranges::count(record->members, MemberId{0}, &Member::id) > 1) {
    return fmt::format("{} has not completed the recovery. If that persists, run 'crpc shard recover' again",
                       record->primary.address.to_string());
  }
  return "the primary is silent, and a takeover is in progress";
}

}  // namespace crpc::replication::detail::agreement
