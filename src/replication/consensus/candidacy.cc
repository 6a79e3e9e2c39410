#include "replication/consensus/candidacy.h"

#include <algorithm>
#include <utility>

#include "replication/consensus/record_client.h"

namespace crpc::replication::detail::agreement {
namespace {

/// A fetch stalls after this many election timeouts without progress.
constexpr int kMaxFetchTimeouts = 2;
/// The candidate then leaves the takeover to the holder of the best log, which needs no fetch.
constexpr int kMaxFetchStalls = 4;

}  // namespace

Candidacy::Candidacy(ProcessState& process, const ShardRecord& record)
    : process_(process), record_(record), quorum_time_(process.now) {
  send_seals();
}

std::vector<Member> Candidacy::list_responders(Duration max_age) const {
  std::vector<Member> responders;
  for (const Seal& seal : seals_)
    if (process_.now - seal.time <= max_age) responders.push_back(seal.process);
  return responders;
}

std::vector<Member> Candidacy::list_short_logs() const {
  std::vector<Member> processes;
  for (const Seal& seal : seals_) {
    // An earlier fetch may have changed its own log.
    const LogPosition last = seal.process.id == process_.self.id ? process_.log.get_last_position()
                                                                 : seal.response.log.get_last_position();
    if (last < get_commit_position(record_)) processes.push_back(seal.process);
  }
  return processes;
}

void Candidacy::send_seals() {
  for (const Address& address : list_addresses(record_))
    process_.send_request(address, Lane::kControl, SealRequest{process_.get_quorum_age_us(quorum_time_)});
}

void Candidacy::handle_tick() {
  const Duration timeout = process_.get_election_timeout();
  if (is_takeover_quorum(record_, list_responders(timeout / 2), list_short_logs()))
    quorum_time_ = process_.now;
  send_seals();
  if (phase_ == Phase::kFetching) supervise_fetch();
}

void Candidacy::handle_seal(const MessageHeader& header, SealResponse response) {
  if (!may_take_over(record_, header.sender)) return;
  // The process has restarted in this epoch, or a restored store has given the epoch to two candidates.
  if (header.primary_id != process_.self.id) {
    if (phase_ == Phase::kSealing) phase_ = Phase::kAbandoned;
    return;
  }
  const auto seal = std::ranges::find_if(
      seals_, [&](const Seal& candidate) { return candidate.process.address == header.sender.address; });
  if (seal == seals_.end()) {
    seals_.push_back({header.sender, std::move(response), process_.now});
  } else if (seal->process.id == header.sender.id && seal->response.is_epoch_durable) {
    seal->time = process_.now;
  } else {
    *seal = {header.sender, std::move(response), process_.now};
  }
  if (phase_ == Phase::kSealing) choose_log();
}

void Candidacy::handle_fetch(const Member& sender, const FetchResponse& response) {
  const EntryBatch& batch = response.batch;
  if (phase_ != Phase::kFetching || sender.id != fetch_.source.id ||
      batch.previous.index != fetch_.common_index)
    return;
  if (batch.entries.empty() || !process_.log.merge_batch(batch)) {
    phase_ = Phase::kAbandoned;
    return;
  }
  fetch_.common_index += batch.entries.size();
  fetch_.progress_time = process_.now;
  fetch_.stall_count = 0;
  if (fetch_.common_index >= fetch_.last_position.index) {
    phase_ = Phase::kAdopted;
  } else {
    request_entries();
  }
}

void Candidacy::choose_log() {
  std::vector<Member> sealed;
  const Seal* best = nullptr;
  LogPosition best_position = process_.log.get_last_position();
  for (const Seal& seal : seals_) {
    if (!seal.response.is_epoch_durable) continue;
    sealed.push_back(seal.process);
    if (seal.process.id == process_.self.id) continue;  // An earlier fetch may have changed its log.
    const LogPosition position = seal.response.log.get_last_position();
    if (position > best_position) {
      best = &seal;
      best_position = position;
    }
  }
  // The first epoch has no predecessor to seal, and its other members may have stopped before a late swap.
  const bool is_creation = record_.epoch == 1 && contains_member(sealed, process_.self.id);
  if (!is_creation && !is_takeover_quorum(record_, sealed, list_short_logs())) return;
  if (best_position < get_commit_position(record_)) {
    phase_ = Phase::kAbandoned;  // More than one data directory is outdated.
    return;
  }
  if (best == nullptr) {
    phase_ = Phase::kAdopted;
  } else if (const std::optional<LogIndex> index = process_.log.find_fetch_index(best->response.log)) {
    start_fetch(best->process, best_position, *index);
  } else {
    phase_ = Phase::kAbandoned;  // It would need a snapshot. The holder of the best log takes over instead.
  }
}

void Candidacy::start_fetch(const Member& source, const LogPosition& last_position, LogIndex common_index) {
  const bool is_resumed = source.id == fetch_.source.id && common_index == fetch_.common_index;
  phase_ = Phase::kFetching;
  if (is_resumed && fetch_.stall_count >= kMaxFetchStalls) {
    phase_ = Phase::kAbandoned;
    process_.failed_fetch_epoch = process_.get_epoch();
  } else if (is_resumed) {
    // The earlier request may still be in progress.
    fetch_.send_time = std::max(fetch_.send_time, process_.now - process_.get_election_timeout() / 2);
    fetch_.progress_time = process_.now;
  } else {
    fetch_ = {source, last_position, common_index, {}, process_.now};
    request_entries();
  }
}

void Candidacy::supervise_fetch() {
  const Duration timeout = process_.get_election_timeout();
  // On a slow path, a repetition would only make the next entries wait behind a second copy of these.
  const Duration min_age = timeout / 2;
  if (process_.now - fetch_.send_time > min_age &&
      process_.host.is_delivering_request(fetch_.source.address, Lane::kEntries, min_age)) {
    fetch_.send_time = process_.now - min_age;
    // The transport also answers for a source whose log thread hangs.
    if (contains_member(list_responders(timeout), fetch_.source.id)) fetch_.progress_time = process_.now;
  }
  if (process_.now - fetch_.progress_time >= kMaxFetchTimeouts * timeout) {
    // The others may be a quorum without it. If they are not, its next response resumes the fetch.
    std::erase_if(seals_, [&](const Seal& seal) { return seal.process.id == fetch_.source.id; });
    ++fetch_.stall_count;
    phase_ = Phase::kSealing;
    choose_log();
  } else if (process_.now - fetch_.send_time >= timeout) {
    request_entries();
  }
}

void Candidacy::request_entries() {
  fetch_.send_time = process_.now;
  process_.send_request(fetch_.source.address, Lane::kEntries, FetchRequest{fetch_.common_index});
}

}  // namespace crpc::replication::detail::agreement
