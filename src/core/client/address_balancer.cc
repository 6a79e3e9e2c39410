#include "core/client/address_balancer.h"

#include <algorithm>
#include <map>

namespace crpc::detail {
namespace {

/// A search compares this many healthy members at most, so its cost does not grow with the name.
constexpr std::size_t kMaxCandidateCount = 8;

/// Omits the calls that are evidently on retiring connections, as on that of a blocked server thread, unless
/// they leave no slot for another.
std::int64_t count_outstanding_calls(const ClientSession& session) {
  const Peer& peer = *session.peer;
  std::size_t call_count = session.usage.slot_count;
  if (peer.connections.size() > 1 && call_count < session.slot_limit) {
    std::size_t active_count = 0;
    for (const ClientConnection* connection : peer.connections)
      active_count += connection->takes_new_calls() ? connection->get_call_count() : 0;
    call_count = std::min(call_count, active_count);
  }
  return static_cast<std::int64_t>(call_count + session.queued_count);
}

/// As ClientSession::get_usage, but returns null instead of adding an entry.
const SlotUsage* find_usage(const ClientSession& session, std::uint64_t server_incarnation) {
  const Peer& peer = *session.peer;
  if (server_incarnation == peer.server_incarnation) return &session.usage;
  const auto server = peer.former_usage.find(server_incarnation);
  if (server == peer.former_usage.end()) return nullptr;
  const auto entry = server->second.find(session.index);
  return entry != server->second.end() ? &entry->second : nullptr;
}

}  // namespace

AddressBalancer::AddressBalancer(CoreContext& context, CallQueues& queues, ConnectionPool& connections,
                                 ClientSession& owner)
    : context_(context),
      queues_(queues),
      connections_(connections),
      owner_(owner),
      name_(*NameState::find_state(owner.peer->routes.get_name())) {
  // Clients that make one call each must not all choose the first address.
  if (!is_ordered()) start_index_ = draw_random<std::uint32_t>(context.entropy);
}

std::vector<ClientSession*> AddressBalancer::list_sessions() const {
  std::vector<ClientSession*> sessions;
  for (const Member& member : members_) {
    if (member.session != &owner_) sessions.push_back(member.session);
  }
  return sessions;
}

const ClientSession& AddressBalancer::find_limiting_session() {
  if (is_ordered() && !owner_.peer->failures.is_failing()) return owner_;
  const std::size_t start_index = start_index_;
  const Choice choice = choose_member(Purpose::kMove, context_.clock->get_recent_time());
  start_index_ = start_index;
  return choice.member != nullptr ? *choice.member->session : owner_;
}

void AddressBalancer::update_addresses() {
  const std::uint64_t version = name_.get_version();
  if (name_version_ == version) [[likely]]
    return;
  std::vector<Address> addresses = name_.get_addresses();
  if (is_ordered() && addresses.size() == 1) addresses.clear();
  std::map<Address, std::size_t> positions;
  for (const Address& address : addresses) positions.try_emplace(address, positions.size() + 1);

  members_.reserve(members_.size() + positions.size() + 1);
  if (is_ordered() && members_.empty()) members_.push_back({&owner_, {}});
  std::map<Address, std::size_t> new_positions = positions;
  for (Member& member : members_) {
    member.is_listed = member.session == &owner_ || new_positions.erase(member.address) != 0;
  }
  for (const auto& [address, position] : new_positions) {
    const std::shared_ptr<ClientSession> session = owner_.create_sibling();
    try {
      connections_.add_session(session, address, owner_.options);
    } catch (const Error&) {  // The address has the maximum number of sessions, so the others take its calls.
      continue;
    }
    session->balancer = shared_from_this();
    members_.push_back({session.get(), address});
    if (!is_ordered()) connections_.connect_peer(*session->peer, context_.clock->get_recent_time());
  }
  std::ranges::sort(members_, {}, [&](const Member& member) {
    if (member.session == &owner_) return std::size_t{0};
    return member.is_listed ? positions[member.address] : SIZE_MAX;
  });
  assign_servers(context_.clock->get_recent_time());
  name_version_ = version;
}

void AddressBalancer::assign_servers(TimePoint now) {
  std::map<std::uint64_t, std::vector<ClientSession*>> sessions_by_server;
  std::map<std::uint64_t, const Member*> best_members;
  if (const std::uint64_t incarnation = owner_.peer->server_incarnation; !is_ordered() && incarnation != 0) {
    if (members_.empty() || members_.front().session != &owner_) members_.insert(members_.begin(), {&owner_});
    // A stream stays with a server that has left the name, but other calls must not follow it.
    members_.front().is_listed = std::any_of(members_.begin() + 1, members_.end(), [&](const Member& member) {
      return member.is_listed && member.session->peer->server_incarnation == incarnation;
    });
  }
  for (const Member& member : members_) {
    const Peer& peer = *member.session->peer;
    if (peer.server_incarnation == 0) continue;
    sessions_by_server[peer.server_incarnation].push_back(member.session);
    for (const auto& [incarnation, usage_by_session] : peer.former_usage) {
      if (const SlotUsage* usage = find_usage(*member.session, incarnation);
          usage != nullptr && usage->slot_count > 0)
        sessions_by_server[incarnation].push_back(member.session);
    }
    // The owner is never redundant, because its streams and most of its calls bypass the balancer.
    const Member*& best = best_members[peer.server_incarnation];
    if (best == nullptr ||
        (best->session != &owner_ && get_address_rank(member, now) < get_address_rank(*best, now)))
      best = &member;
  }
  std::erase_if(sessions_by_server, [](const auto& entry) { return entry.second.size() == 1; });
  shared_servers_ = std::move(sessions_by_server);
  for (const Member& member : members_) {
    ClientSession& session = *member.session;
    const auto best = best_members.find(session.peer->server_incarnation);
    session.shares_server = !shared_servers_.empty();
    session.is_redundant = best != best_members.end() && best->second != &member;
    session.update_slot_limit();
    CallQueues::update_readiness(session);
  }
  for (const Member& member : members_) {
    if (member.session->get_ready_call() != nullptr) connections_.schedule_peer(*member.session->peer, now);
  }
}

SlotUsage AddressBalancer::sum_sibling_usage(const ClientSession& session,
                                             std::uint64_t server_incarnation) const {
  SlotUsage sum;
  const auto entry = shared_servers_.find(server_incarnation);
  if (entry == shared_servers_.end()) return sum;
  for (const ClientSession* sibling : entry->second) {
    const SlotUsage* const usage = find_usage(*sibling, server_incarnation);
    if (sibling == &session || usage == nullptr) continue;
    sum.slot_count += usage->slot_count;
    sum.shared_credit_count += usage->shared_credit_count;
  }
  return sum;
}

SlotUsage ClientSession::sum_sibling_usage(std::uint64_t server_incarnation) const {
  return balancer->sum_sibling_usage(*this, server_incarnation);
}

AddressBalancer::Rank AddressBalancer::get_rank(const Member& member, TimePoint now) const {
  const Rank rank = get_address_rank(member, now);
  return member.session->is_redundant && rank <= Rank::kFailing ? Rank::kUnlisted : rank;
}

AddressBalancer::Rank AddressBalancer::get_address_rank(const Member& member, TimePoint now) const {
  const Peer& peer = *member.session->peer;
  // The RouteSelector of an ordered owner decides when a silent server is left.
  if (!is_ordered_owner(member)) {
    if (!member.is_listed || (is_ordered() && member.address == owner_.peer->routes.get_route().address))
      return Rank::kUnlisted;
    if (peer.health.is_down()) return Rank::kUnavailable;
    if (peer.connection == nullptr || !peer.connection->is_server_answering())
      return now < member.unavailable_until ? Rank::kUnavailable : Rank::kSilent;
  }
  return peer.failures.is_failing() ? Rank::kFailing : Rank::kHealthy;
}

AddressBalancer::Choice AddressBalancer::choose_member(Purpose purpose, TimePoint now) {
  Choice best;
  std::int64_t min_cost = 0;
  std::size_t index = is_ordered() || members_.empty() ? 0 : start_index_ % members_.size();
  for (std::size_t count = 0, candidate_count = 0;
       count < members_.size() && candidate_count < kMaxCandidateCount; ++count) {
    Member& member = members_[index];
    if (++index == members_.size()) index = 0;
    const ClientSession& session = *member.session;
    FailureDetector& failures = session.peer->failures;
    Choice choice{&member, get_rank(member, now)};
    choice.is_trial = choice.rank == Rank::kFailing && purpose == Purpose::kNewCall &&
                      failures.offer_trial(context_.options.tuning.failure_timeout, now);
    // A retry must not return to the server that has failed it only because no other is connected yet.
    if (choice.is_trial || (purpose == Purpose::kRetry && session.peer->connections.empty() &&
                            choice.rank == Rank::kSilent && member.next_connect_time == TimePoint{}))
      choice.rank = Rank::kHealthy;
    std::int64_t cost = is_ordered() ? 0 : count_outstanding_calls(session);
    if (purpose == Purpose::kRetry) cost = failures.get_failure_time().time_since_epoch().count();
    if (choice.rank < best.rank || (best.member != nullptr && choice.rank == best.rank && cost < min_cost)) {
      best = choice;
      min_cost = cost;
      start_index_ = index;
    }
    if (choice.rank != Rank::kHealthy) continue;
    if (cost == 0) break;
    ++candidate_count;
  }
  return best;
}

ClientSession& AddressBalancer::select_session(bool is_retry, TimePoint now) {
  update_addresses();
  const Choice choice = choose_member(is_retry ? Purpose::kRetry : Purpose::kNewCall, now);
  ClientSession& session = choice.member != nullptr ? *choice.member->session : owner_;
  if (choice.is_trial) session.peer->failures.start_trial(context_.options.tuning.failure_timeout, now);
  return session;
}

bool AddressBalancer::has_alternative(const ClientSession& session, TimePoint now) const {
  if (is_ordered() && &session == &owner_) return false;
  return std::ranges::any_of(members_, [&](const Member& member) {
    // The rank of an ordered owner ignores silence.
    const ClientConnection* const connection = member.session->peer->connection;
    return get_rank(member, now) <= Rank::kFailing && connection != nullptr &&
           connection->is_server_answering();
  });
}

void AddressBalancer::move_queued_calls(const Member& source, TimePoint now) {
  if (is_ordered_owner(source) || owner_.is_closed) return;
  const Rank source_rank = get_rank(source, now);
  for (CallList* queue : {&source.session->large_queue, &source.session->queue}) {
    for (auto next = queue->begin(); next != queue->end();) {
      DetachedCall& call = *next++;
      if (call.is_stream_call) continue;
      const Choice choice = choose_member(Purpose::kMove, now);
      if (choice.member == nullptr) return;
      ClientSession& target = *choice.member->session;
      // Such a target may have been silent for a moment when the call was submitted. One that refuses calls
      // always has a free slot, and `call` may be the retry of such a refusal.
      const bool is_target_free = !is_ordered() && choice.rank == Rank::kHealthy &&
                                  !target.peer->failures.has_recent_failure(now) &&
                                  source.session->usage.slot_count >= source.session->slot_limit &&
                                  target.usage.slot_count + target.queued_count < target.slot_limit;
      if (choice.rank >= source_rank && !is_target_free) return;
      if (target.queued_count >= target.options.max_queued_calls || !queues_.try_count_visit()) return;
      queues_.move_queued_call(call, target);
      connections_.schedule_peer(*target.peer, now);
    }
  }
}

void AddressBalancer::move_queued_calls(const ClientSession& session) {
  const auto member = std::ranges::find(members_, &session, &Member::session);
  if (member != members_.end()) move_queued_calls(*member, context_.clock->get_recent_time());
}

void AddressBalancer::mark_unavailable(const ClientSession& session) {
  const auto member = std::ranges::find(members_, &session, &Member::session);
  if (member == members_.end()) return;
  // It outlasts the interval between handshakes, so that no call waits for the next refusal.
  member->unavailable_until = context_.clock->get_recent_time() + 2 * context_.options.tuning.failure_timeout;
}

bool AddressBalancer::check_members(TimePoint now) {
  if (!owner_.is_closed) update_addresses();
  bool has_calls = false;
  bool has_missing_server = false;
  for (Member& member : members_) {
    if (is_ordered_owner(member)) continue;
    has_calls |= member.session->usage.slot_count + member.session->queued_count > 0;
    move_queued_calls(member, now);
    const Rank rank = get_rank(member, now);
    if (rank != Rank::kSilent && rank != Rank::kUnavailable) continue;
    has_missing_server = true;
    if (owner_.is_closed || now < member.next_connect_time) continue;
    member.next_connect_time = now + context_.options.tuning.failure_timeout;
    connections_.connect_peer(*member.session->peer, now);
  }
  std::erase_if(members_, [&](const Member& member) {
    if (member.session == &owner_) return false;
    const bool is_idle = member.session->reference_count == 1;
    has_calls |= !is_idle;
    if (member.is_listed || !is_idle) return false;
    queues_.release_session(*member.session);
    return true;
  });
  // Calls have freed slots, ranks have changed, or members have been removed.
  if (!shared_servers_.empty()) assign_servers(now);
  NameState::find_state(owner_.peer->routes.get_name())
      ->start_refresh(RouteSelector::kRefreshInterval / (has_missing_server ? 10 : 1));
  return has_calls;
}

void AddressBalancer::release_members() {
  // They outlive the owner until the next poll.
  for (ClientSession* session : list_sessions()) {
    session->balancer.reset();
    session->shares_server = false;
    queues_.release_session(*session);
  }
  members_.clear();
  shared_servers_.clear();
}

}  // namespace crpc::detail
