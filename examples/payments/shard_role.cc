// How the processes of a shard decide which of them is the primary.
#include "log.h"
#include "shard.h"

namespace payments {

void Shard::assume_role() {
  const std::vector<JournalEntry>& entries = journal_.get_entries();
  const bool is_replica = !entries.empty() && entries.back().is_replica();
  // An entry of the first release names no address.
  const bool is_own_role = role_entry_.address().empty() || role_entry_.address() == address_;
  if (options_.primary) {
    // A promoted standby stays the primary when it restarts with the same flags. A copy of its journal does
    // not, and a forced promotion, which names no peer, had other flags. The peer's address is not
    // compared, because the host name in --standby-of may resolve to another one by now.
    const bool is_forced = !role_entry_.address().empty() && role_entry_.peer_address().empty();
    is_standby_ = is_replica || role_entry_.step() != JournalEntry::PROMOTION || !is_own_role || is_forced;
    peers_.insert(*options_.primary);
  } else {
    if (options_.force_primary) {
      commit_role(JournalEntry::PROMOTION, std::nullopt);
    } else if (is_replica || !is_own_role) {
      throw crpc::Error("the journal " + options_.journal_path + " was written by " +
                        (is_replica ? "a standby" : "the primary at " + role_entry_.address()) +
                        ", so this process needs --standby-of");
    }
    const std::string last_standby =
        role_entry_.step() == JournalEntry::STANDBY_CHANGE ? role_entry_.peer_address() : "";
    if (role_entry_.step() != JournalEntry::DEPOSITION &&
        last_standby != (options_.standby ? options_.standby->to_string() : ""))
      commit_role(JournalEntry::STANDBY_CHANGE, options_.standby);
  }
  if (is_standby_) return;
  unasked_peers_ = peers_;
  if (options_.standby) unasked_peers_.erase(*options_.standby);  // Each call asks that one.
}

void Shard::commit_role(JournalEntry::Step step, const std::optional<crpc::Address>& peer) {
  JournalEntry entry;
  entry.set_step(step);
  entry.set_address(address_);
  if (peer) entry.set_peer_address(peer->to_string());
  commit_entry(entry);
}

ReplicaState Shard::get_state() const {
  ReplicaState state;
  state.set_epoch(epoch_);
  *state.mutable_receipt() = journal_.make_receipt(journal_.get_entries().size());
  state.set_role_entry_count(role_entry_count_);
  state.set_is_standby(is_standby_);
  state.set_process_id(process_id_);
  state.set_writer_id(writer_id_);
  return state;
}

Shard::JournalComparison Shard::compare_journal(const ReplicaState& peer_state) const {
  if (peer_state.epoch() > epoch_) return JournalComparison::kSuperseded;
  // The entries that only a deposed primary has were never confirmed.
  if (peer_state.epoch() < epoch_ || journal_.contains_receipt(peer_state.receipt()))
    return JournalComparison::kCurrent;
  return JournalComparison::kLacksEntries;
}

crpc::Task<> Shard::watch_peer(crpc::Session session, crpc::Address peer) {
  constexpr std::chrono::milliseconds kCallInterval{125};
  for (bool is_running = true; is_running; is_running = co_await crpc::sleep_for(session, kCallInterval)) {
    std::unique_lock lock(mutex_);
    const ReplicaState state = get_state();
    lock.unlock();
    auto result = co_await ShardClient(session).exchange_state(state);
    // The first call after the peer's restart fails, and the second must arrive within its `start_delay`.
    if (result.status == crpc::Status::kServerRestarted)
      result = co_await ShardClient(session).exchange_state(state);
    lock.lock();
    if (result.is_ok()) apply_peer_state(result.get_response(), peer);
    unasked_peers_.erase(peer);
  }
}

void Shard::apply_peer_state(const ReplicaState& state, const crpc::Address& peer) {
  switch (compare_journal(state)) {
    case JournalComparison::kCurrent:
      newer_peers_.erase(peer);
      // An empty journal proves nothing: it may have replaced that of a promoted process.
      if (state.receipt().entry_count() > 0) dropped_standbys_.erase(peer);
      return;
    case JournalComparison::kLacksEntries:
      // If the primary of --standby-of has continued this very journal, the promotion in it is that one's.
      if (peer == options_.primary && !state.is_standby() &&
          state.prefix_receipt().entry_count() == journal_.get_entries().size() &&
          journal_.contains_receipt(state.prefix_receipt()))
        return yield_to_peer(peer);
      if (!is_standby_ && newer_peers_.insert(peer).second)
        log_message("refusing calls: " + peer.to_string() + " has entries that this journal lacks");
      return;
    case JournalComparison::kSuperseded:
      return yield_to_peer(peer);
  }
}

void Shard::yield_to_peer(const std::optional<crpc::Address>& peer) {
  if (is_standby_) return;
  // A second DEPOSITION only adds the address to redirect to.
  if (role_entry_.step() == JournalEntry::DEPOSITION && (!peer || !role_entry_.peer_address().empty()))
    return;
  log_message("this process is not the primary: " + (peer ? peer->to_string() : "a caller") +
              " knows of a newer one");
  if (options_.primary) {
    is_standby_ = true;
    return;
  }
  try {
    commit_role(JournalEntry::DEPOSITION, peer);
  } catch (const crpc::Error& error) {
    log_message(error.what());
    missing_receipt_.set_entry_count(std::numeric_limits<std::uint64_t>::max());  // Refuses every call.
  }
}

crpc::Task<> Shard::end_start_delay(crpc::Session session) {
  bool is_running = co_await crpc::sleep_for(session, options_.start_delay);
  if (!is_running) co_return;
  std::unique_lock lock(mutex_);
  is_in_start_delay_ = false;
  lock.unlock();
  is_running = co_await crpc::sleep_for(session, options_.start_delay);
  lock.lock();
  if (is_running) is_in_gateway_delay_ = false;
}

ReplicaState Shard::fetch_peer_state(bool revokes_tokens) {
  ReplicaState request;
  request.set_revokes_tokens(revokes_tokens);
  const auto result = peer_client_->exchange_state_blocking(request);
  return result.is_ok() ? result.get_response() : ReplicaState();
}

void Shard::exchange_state(const ReplicaState& caller, crpc::TypedCall<ReplicaState> call) {
  const std::lock_guard lock(mutex_);
  // Any state would tell the primary that this process was not promoted.
  if (is_promotion_unknown_)
    return call.fail("the write of a promotion failed, and may persist; restart this process");
  const std::size_t entry_count = journal_.get_entries().size();
  const JournalComparison comparison = compare_journal(caller);
  if (caller.revokes_tokens()) ++revocation_count_;
  if (is_standby_) {
    // A standby that lacks its primary's last STANDBY_CHANGE may lack confirmed entries after it.
    if (caller.epoch() >= epoch_) min_entry_count_ = std::max(min_entry_count_, caller.role_entry_count());
    if (caller.epoch() > min_epoch_) {
      min_epoch_ = caller.epoch();
      writer_id_.clear();  // Its epoch is lower, so its entries and its reads are no longer confirmed.
    }
  } else if (comparison == JournalComparison::kSuperseded) {
    yield_to_peer(std::nullopt);  // An old journal may not name the caller, so watch_peer may never ask it.
  } else if (comparison == JournalComparison::kLacksEntries && caller.receipt().entry_count() > entry_count) {
    // This lasts until a restart, so a process that has merely started on an empty journal does not count.
    missing_receipt_ = caller.receipt();
  }
  ReplicaState state = get_state();
  if (caller.receipt().entry_count() < entry_count)
    *state.mutable_prefix_receipt() = journal_.make_receipt(caller.receipt().entry_count());
  call.respond(state);
}

void Shard::get_promotion_token(const Query& /*query*/, crpc::TypedCall<Receipt> call) {
  const std::lock_guard lock(mutex_);
  Receipt response;
  response.set_promotion_token(format_promotion_token());
  call.respond(response);
}

void Shard::promote_standby(const Receipt& latest_receipt, crpc::TypedCall<Receipt> call) {
  const std::lock_guard lock(mutex_);
  if (!options_.primary) return call.fail("this process was not started as a standby");
  if (is_standby_ && !has_caught_up_) return call.fail("the standby has not caught up since it started");
  if (role_entry_.step() == JournalEntry::DEPOSITION) return call.fail("the standby's primary was deposed");
  // Every journal contains the empty receipt, which the first release's `promote` sends.
  if (latest_receipt.entry_count() == 0)
    return call.fail("the request has no receipt of the gateway; use the promote command of this version");
  if (!journal_.contains_receipt(latest_receipt)) missing_receipt_ = latest_receipt;
  if (epoch_ < min_epoch_ || journal_.get_entries().size() < min_entry_count_ ||
      !journal_.contains_receipt(missing_receipt_))
    return call.fail("the standby has not caught up: its primary has continued without it");
  if (is_standby_) {
    if (latest_receipt.promotion_token() != format_promotion_token())
      return call.fail("promotion_token was revoked after a restart or a timeout; repeat promote");
    try {
      journal_.check_file();
    } catch (const crpc::Error& error) {
      return call.fail(error.what());  // As after the deletion of its journal.
    }
    // The entry of a failed write may persist, so the outcome is unknown, and no more reads are confirmed.
    writer_id_.clear();
    is_promotion_unknown_ = true;
    commit_role(JournalEntry::PROMOTION, options_.primary);
    is_promotion_unknown_ = false;
    is_standby_ = false;
    // Only `promotion_token` shows that `latest_receipt` does not predate the start of this process.
    is_journal_verified_ = true;
  }
  call.respond({});
}

}  // namespace payments
