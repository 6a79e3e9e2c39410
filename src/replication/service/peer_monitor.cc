#include "replication/service/peer_monitor.h"

#include <fmt/format.h>

#include "replication/wire/message_codec.h"

namespace crpc::replication::detail {

/// Rounds with a silent main port after which a backup counts as unreachable.
constexpr int kUnreachableRoundCount = 3;

static auto tie_fields(FieldOrder, ChecksumMark& value) { return std::tie(value.index, value.checksum); }
static auto tie_fields(FieldOrder, ReleaseProfile& value) {
  return std::tie(value.member_id, value.max_entry_version, value.methods, value.release_id);
}
static auto tie_fields(FieldOrder, LogPort& value) { return std::tie(value.token, value.port); }
static auto tie_fields(FieldOrder, PeriodAge& value) { return std::tie(value.handle, value.age_ns); }
static auto tie_fields(FieldOrder, PeerReport& value) {
  return std::tie(value.epoch, value.cut_off_client_count, value.marks, value.profile,
                  value.silent_member_ids, value.log_port, value.election_timeout_us, value.periods);
}

void PeerMonitor::answer_request(ServerCall& call, std::uint64_t cut_off_client_count) {
  rounds_since_request_ = 0;
  PeerReport report;
  // After an operator's recovery, any other process may have other entries at the same indices.
  if (consensus_.is_ready()) report = {consensus_.get_epoch(), cut_off_client_count, history_.list_marks()};
  report.profile = releases_.make_own_profile();
  report.log_port = log_port_;
  report.periods = expiry_.list_periods();
  report.election_timeout_us = static_cast<std::uint32_t>(election_timeout_ / std::chrono::microseconds(1));
  constexpr int kMaxUnansweredCount = 3;
  std::vector<MemberId>& silent_ids = report.silent_member_ids.emplace();
  for (const auto& [id, link] : links_) {
    if (link.unanswered_count > kMaxUnansweredCount) silent_ids.push_back(id);
  }
  MessageWriter counter(nullptr);
  counter.write_field(report);
  call.respond_in_place(counter.get_size(), [&](std::span<std::byte> output) {
    MessageWriter(output.data()).write_field(report);
  });
}

void PeerMonitor::poll(TimePoint now) {
  update_election_timeout();
  const bool has_new_report = std::exchange(has_new_report_, false);
  if (has_new_report && reports_.size() == kReplicaCount - 1) compare_checksums();
  const bool is_ready = consensus_.is_ready();
  if (has_new_report && is_ready) {
    for (const auto& [address, report] : reports_)
      if (report.periods) expiry_.adopt_periods(*report.periods, report.epoch);
  }
  const bool has_become_ready = is_ready && !std::exchange(was_ever_ready_, true);
  if (has_become_ready && consensus_.is_serving()) silent_member_deadline_ = now + election_timeout_;
  const bool is_round_due = now >= next_round_time_;
  if (is_round_due) {
    next_round_time_ = now + std::chrono::seconds(1);
    compare_with_primary();
    check_backup_link();
    check_main_ports();
    reports_.clear();
    releases_.start_round();
  }
  const bool has_change = update_members() || has_become_ready;
  if (has_change) report_deadline_ = now + std::max<Duration>(std::chrono::seconds(1), election_timeout_);
  if (has_change || (is_round_due && is_ready)) request_reports();
}

bool PeerMonitor::is_awaiting_report(TimePoint now) const {
  const ShardRecord* record = consensus_.get_record();
  if (record == nullptr) return false;
  const bool is_poll_due = record->members != members_ || (!was_ever_ready_ && consensus_.is_ready());
  const auto is_responding = [this](const Address& address) {
    return std::ranges::any_of(consensus_.get_status().peers, [&](const PeerStatus& peer) {
      return peer.process.address == address && peer.is_responding;
    });
  };
  return std::ranges::any_of(record->members, [&](const Member& member) {
    return member.id != 0 && member.address != address_ && !answered_addresses_.contains(member.address) &&
           (is_poll_due || now < silent_member_deadline_ ||
            (now < report_deadline_ && is_responding(member.address)));
  });
}

bool PeerMonitor::update_members() {
  const ShardRecord* record = consensus_.get_record();
  if (record == nullptr || record->members == members_) return false;
  members_ = record->members;
  links_.clear();
  std::erase_if(answered_addresses_, [this](const Address& address) {
    return std::ranges::count(members_, address, &Member::address) == 0;
  });
  std::vector<Member> others;
  std::ranges::copy_if(members_, std::back_inserter(others),
                       [this](const Member& member) { return member.id != 0 && member.address != address_; });
  releases_.set_members(std::move(others));
  return true;
}

void PeerMonitor::request_reports() {
  for (const Member& member : releases_.get_members()) {
    ++links_[member.id].unanswered_count;
    peers_.send_request(member.address, Lane::kControl, kGetPeerReportMethod, {},
                        [this, id = member.id, address = member.address](const CallResult& result) {
                          answered_addresses_.insert(address);
                          MessageReader reader(result.response());
                          PeerReport report;
                          reader.read_field(report);
                          if (reader.is_truncated()) return;
                          if (const auto link = links_.find(id); link != links_.end())
                            link->second = {0, report.silent_member_ids.value_or(std::vector<MemberId>()),
                                            std::chrono::microseconds(report.election_timeout_us.value_or(0)),
                                            report.log_port};
                          on_report_(address, report);
                          releases_.record_profile(address, std::exchange(report.profile, std::nullopt));
                          if (report.epoch == 0) return;
                          reports_[address] = std::move(report);
                          has_new_report_ = true;
                        });
  }
}

void PeerMonitor::update_election_timeout() {
  Duration timeout{};
  for (const auto& entry : links_) timeout = std::max(timeout, entry.second.election_timeout);
  consensus_.set_peer_election_timeout(timeout);
}

void PeerMonitor::compare_checksums() const {
  const auto& [first_address, first] = *reports_.begin();
  const auto& [second_address, second] = *reports_.rbegin();
  if (!consensus_.is_ready() || first.epoch != consensus_.get_epoch() || second.epoch != first.epoch) return;
  for (const ChecksumMark& mark : history_.list_marks()) {
    const std::uint64_t first_checksum = find_checksum(first.marks, mark.index).value_or(mark.checksum);
    const std::uint64_t second_checksum = find_checksum(second.marks, mark.index).value_or(mark.checksum);
    if (first_checksum == mark.checksum || second_checksum == mark.checksum) continue;
    if (first_checksum != second_checksum && consensus_.get_role() == ConsensusRole::kPrimary) continue;
    throw Error(
        fmt::format("the results of its commands up to entry {} have the checksum {:016x}, but {:016x} at {} "
                    "and {:016x} at {}: "
                    "apply_command is not deterministic, or a snapshot omits part of the state",
                    mark.index, mark.checksum, first_checksum, first_address.to_string(), second_checksum,
                    second_address.to_string()));
  }
}

void PeerMonitor::compare_with_primary() {
  constexpr int kMaxUndecidedRounds = 2;
  const int round_count = std::exchange(undecided_round_count_, 0) + 1;
  const auto primary = reports_.find(consensus_.get_primary().value_or(address_));
  if (!consensus_.is_ready() || primary == reports_.end() || primary->second.epoch != consensus_.get_epoch())
    return;
  std::optional<ChecksumMark> differing_mark;
  for (const ChecksumMark& mark : history_.list_marks()) {
    if (find_checksum(primary->second.marks, mark.index).value_or(mark.checksum) == mark.checksum) continue;
    for (const auto& [address, report] : reports_) {
      if (report.epoch == primary->second.epoch && find_checksum(report.marks, mark.index) == mark.checksum)
        return;
    }
    differing_mark = differing_mark.value_or(mark);
  }
  if (!differing_mark) return;
  undecided_round_count_ = round_count;
  if (round_count < kMaxUndecidedRounds) return;
  throw Error(fmt::format(
      "the results of its commands up to entry {} have the checksum {:016x}, but {:016x} at the primary {}, "
      "and "
      "the third replica confirms neither: apply_command is not deterministic, or a snapshot omits part of "
      "the state",
      differing_mark->index, differing_mark->checksum,
      find_checksum(primary->second.marks, differing_mark->index).value_or(0), primary->first.to_string()));
}

// A request for a report takes the way of a client's. A member that was down may answer the first one late.
void PeerMonitor::check_main_ports() {
  ++rounds_since_request_;
  for (const Member& member : releases_.get_members()) {
    Link& link = links_[member.id];
    if (link.unanswered_count == 0) continue;
    const bool is_down = std::ranges::any_of(consensus_.get_status().peers, [&](const PeerStatus& peer) {
      return peer.process.id == member.id && !peer.is_responding;
    });
    const bool is_silent = !std::exchange(link.was_down, is_down) && !is_down &&
                           consensus_.get_role() == ConsensusRole::kPrimary;
    link.silent_round_count = is_silent ? link.silent_round_count + 1 : 0;
    if (is_silent && link.log_port) request_cut_off_count(member.address, *link.log_port);
    if (link.silent_round_count != kUnreachableRoundCount) continue;
    log_warning_(fmt::format("the backup at {} replicates, but its main port does not answer this primary",
                             member.address.to_string()));
  }
}

void PeerMonitor::request_cut_off_count(const Address& backup, const LogPort& log_port) {
  peers_.send_request(
      backup, Lane::kControl, kConsensusMethod, Buffer::copy_from(kCutOffCountRequest),
      [this, backup, epoch = consensus_.get_epoch()](const CallResult& result) {
        std::uint64_t count = 0;
        MessageReader reader(result.response());
        reader.read_field(count);
        if (!reader.is_truncated()) on_report_(backup, {epoch, count, {}});
      },
      log_port);
}

bool PeerMonitor::has_unreachable_backup() const {
  return std::ranges::any_of(
      links_, [](const auto& entry) { return entry.second.silent_round_count >= kUnreachableRoundCount; });
}

bool PeerMonitor::has_silent_main_port(MemberId id) const {
  const auto is_silent = [](const auto& entry) { return entry.second.silent_round_count > 0; };
  const auto link = links_.find(id);
  // Each backup requests a report per round, so an own main port that gets none is filtered too.
  return link != links_.end() && is_silent(*link) && rounds_since_request_ <= 1 &&
         std::ranges::count_if(links_, is_silent) == 1;
}

void PeerMonitor::check_backup_link() {
  const std::vector<Member>& backups = releases_.get_members();
  const auto is_silent_to = [&](const Member& callee, const Member& caller) {
    return std::ranges::count(links_[caller.id].silent_member_ids, callee.id) > 0;
  };
  const bool was_partitioned = are_backups_partitioned_;
  are_backups_partitioned_ = consensus_.get_role() == ConsensusRole::kPrimary &&
                             backups.size() == kReplicaCount - 1 && is_silent_to(backups[0], backups[1]) &&
                             is_silent_to(backups[1], backups[0]);
  if (!are_backups_partitioned_ || was_partitioned) return;
  log_warning_(fmt::format("the backups at {} and {} cannot reach each other, so neither could take over",
                           backups[0].address.to_string(), backups[1].address.to_string()));
}

}  // namespace crpc::replication::detail
