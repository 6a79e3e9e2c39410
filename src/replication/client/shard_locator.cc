#include "replication/client/shard_locator.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "api/stage_divider.h"
#include "endpoint/event_loop.h"

namespace crpc::replication::detail {
namespace {

static_assert(crpc::detail::is_long_poll(kGetShardMapMethod));

/// A replica without a higher epoch answers after this long, which brings its reason for refusing calls.
constexpr Duration kWatchDuration = std::chrono::milliseconds(200);
/// A watch lasts as long as the outage so far, up to this.
constexpr Duration kMaxWatchDuration = std::chrono::seconds(4);
/// A primary with a shorter queue has the time for repeated requests, which survive a loss better than one
/// wait.
constexpr Duration kMinBusyDelay = std::chrono::milliseconds(20);
constexpr Duration kFailedWatchBackoff = std::chrono::milliseconds(20);
/// Each watch that ends early multiplies the interval before the next by this, up to that of the budget.
constexpr int kEarlyEndBackoffFactor = 4;
/// The shard's replicas may all have moved if none has reported a serving primary for this many watches.
constexpr int kWatchesBeforeSearch = 2;
/// Searches are half of the stall apart, within these bounds, because all clients ask the same few seeds.
constexpr Duration kMinSearchInterval = std::chrono::milliseconds(50);
constexpr Duration kMaxSearchInterval = std::chrono::seconds(1);
/// The budget delays each of the first two searches by at most this. The first
/// may only make a seed refresh its records.
constexpr Duration kMaxFirstSearchDelay = std::chrono::seconds(2);
/// A client that connects to many shards at once waits behind its own handshakes, and those of other clients.
/// A watch would add two handshakes to each.
constexpr Duration kWatchDelayPerConnectingShard = std::chrono::milliseconds(10);
constexpr std::size_t kSeedsPerSearch = 3;
/// The searches for shards without a location share their datagrams, so they count this many times less.
constexpr int kLookupsPerWatch = 8;
/// The first refresh connects to the backups, which saves a takeover its key exchanges.
constexpr Duration kFirstRefreshDelay = std::chrono::milliseconds(800);
/// After a change of the location, a backup may lack a connection.
constexpr Duration kReconnectDelay = std::chrono::seconds(5);
/// A server drops a connection after its idle_timeout, by default 60 s.
constexpr Duration kRefreshInterval = std::chrono::seconds(40);

constexpr crpc::detail::CallError kBackupSilent{Status::kSessionReset, {"the shard's backup is silent"}};

crpc::detail::Peer& get_session_peer(const Session& session) {
  return *static_cast<crpc::detail::ClientSession&>(session.get_backend()).peer;
}

/// True if the replica of `session` has acked a datagram that was sent at `time` or later.
bool has_ack_since(const Session& session, TimePoint time) {
  crpc::detail::ClientConnection* const connection = get_session_peer(session).connection;
  const crpc::detail::ConnectionLink* const link = connection != nullptr ? connection->find_link() : nullptr;
  return link != nullptr && link->recovery.get_acked_send_time() >= time;
}

}  // namespace

/// The locators of one endpoint, which own it together.
struct LocatorRegistry {
  ControlBudget budget;
  /// By view and shard index.
  std::map<std::pair<const ClusterView*, std::uint32_t>, std::weak_ptr<ShardLocator>> locators;
};

std::shared_ptr<ShardLocator> ShardLocator::find_or_create(
    crpc::detail::EventLoop& loop, const std::shared_ptr<const ShardDirectory>& directory,
    std::uint32_t shard_index) {
  auto registry = std::static_pointer_cast<LocatorRegistry>(loop.get_resolver_state().lock());
  if (!registry) loop.get_resolver_state() = registry = std::make_shared<LocatorRegistry>();
  std::weak_ptr<ShardLocator>& entry = registry->locators[{directory->cluster.get(), shard_index}];
  std::shared_ptr<ShardLocator> locator = entry.lock();
  if (!locator) entry = locator = std::make_shared<ShardLocator>(loop, registry, directory, shard_index);
  // Another thread, or the opening of a session, may have learned more.
  if (const auto location = directory->cluster->find_location(shard_index))
    locator->apply_location(*location);
  return locator;
}

ShardLocator::ShardLocator(crpc::detail::EventLoop& loop, std::shared_ptr<LocatorRegistry> registry,
                           std::shared_ptr<const ShardDirectory> directory, std::uint32_t shard_index)
    : loop_(loop),
      registry_(std::move(registry)),
      directory_(std::move(directory)),
      shard_index_(shard_index),
      watch_share_(registry_->budget.make_watch_share()) {}

ShardLocator::~ShardLocator() { registry_->locators.erase({directory_->cluster.get(), shard_index_}); }

ControlBudget& ShardLocator::get_budget() const { return registry_->budget; }

// A member at a new address ends the connection that `response` has opened: either the epoch rises, or the
// primary retires the connection.
void ShardLocator::record_opening(const OpenResponse& response) {
  record_contact(loop_.get_time());
  if (!std::exchange(has_had_opening_, true)) {
    refresh_time_ = TimePoint::max();
    hasten_refresh(kFirstRefreshDelay);
  }
  is_location_unconfirmed_ = !response.cluster_id || !response.locations || response.locations->empty();
  if (is_location_unconfirmed_) return hasten_refresh(kFirstRefreshDelay);
  ShardLocation location = response.locations->front();
  location.shard_index = shard_index_;
  location.cluster_id = *response.cluster_id;
  get_cluster().record_location(location);
  apply_location(location);
}

Session ShardLocator::open_session(const Address& address, const ServiceName& service_name) const {
  return Session(loop_.open_session(address, {.service_name = service_name}, false));
}

ShardLocator::Replica& ShardLocator::get_replica(const Address& address) {
  Replica& replica = replicas_[address];
  if (!replica.session) replica.session = open_session(address, directory_->make_service_name(shard_index_));
  return replica;
}

ShardLocator::Replica* ShardLocator::find_replica(const Address& address) {
  try {
    return &get_replica(address);
  } catch (const Error&) {
    return nullptr;
  }
}

// A session of their own gives the requests of each connection their own slots.
Session ShardLocator::open_replica_session(const Address& address) {
  get_replica(address);
  return open_session(address, directory_->make_service_name(shard_index_));
}

crpc::detail::ClientConnection* ShardLocator::find_primary_connection() const {
  const auto entry = location_ ? replicas_.find(location_->primary) : replicas_.end();
  if (entry == replicas_.end() || !entry->second.session) return nullptr;
  return get_session_peer(entry->second.session).connection;
}

void ShardLocator::add_connecting_listeners(int count) {
  connecting_listener_count_ += count;
  update_connecting_count();
}

// A shard that is down would otherwise postpone the watches of the others for as long as it has calls.
void ShardLocator::update_connecting_count() {
  const bool is_connecting = connecting_listener_count_ > 0 && (!location_ || stalled_listeners_.empty());
  if (std::exchange(is_connecting_, is_connecting) != is_connecting)
    *directory_->connecting_count += is_connecting ? 1 : -1;
}

Duration ShardLocator::get_connecting_delay() const {
  const int other_count = *directory_->connecting_count - (is_connecting_ ? 1 : 0);
  return location_ ? other_count * kWatchDelayPerConnectingShard : Duration::zero();
}

void ShardLocator::start_stall(Listener& listener, TimePoint stall_time) {
  if (crpc::detail::is_linked<StallTag>(listener)) return;
  if (stalled_listeners_.empty()) {
    schedule_step(TimePoint{});
    for (auto& entry : replicas_) entry.second.early_end_count = 0;
  }
  listener.stall_start_time_ = stall_time;
  stalled_listeners_.push_back(listener);
  watch_share_.set_active(true);
  update_connecting_count();
}

void ShardLocator::end_stall(Listener& listener) {
  if (!crpc::detail::is_linked<StallTag>(listener)) return;
  crpc::detail::unlink_element<StallTag>(listener);
  if (stalled_listeners_.empty() && timer_ && timer_->first != TimePoint{}) cancel_step();
  const auto has_cut_off_watch = [](const auto& entry) {
    return entry.second.long_watch && entry.second.long_watch->reports_cut_off;
  };
  if (stalled_listeners_.empty() && std::ranges::any_of(replicas_, has_cut_off_watch))
    schedule_step(TimePoint{});
  update_watch_share();
  update_connecting_count();
}

void ShardLocator::cancel_stale_watches() {
  for (auto& [address, replica] : replicas_) {
    if (!replica.long_watch) continue;
    const LongWatch watch = *replica.long_watch;
    if (watch.reports_cut_off == std::ranges::any_of(stalled_listeners_, &Listener::is_cut_off)) continue;
    if (!watch.reports_cut_off) {
      // A watch of the usual duration would be renewed at this time.
      if (loop_.get_time() < watch.send_time + kWatchDuration) continue;
      replica.is_reachable &= has_ack_since(replica.session, watch.send_time);
      if (!replica.is_reachable) continue;
    }
    replica.long_watch.reset();
    replica.session.cancel(watch.id);
  }
}

void ShardLocator::record_refusal() {
  if (!stalled_listeners_.empty() && check_primary_load()) schedule_step(TimePoint{});
}

bool ShardLocator::check_primary_load() {
  return is_primary_busy_ |=
         loop_.get_context().answer_delays.find_delay(location_->primary, {}, loop_.get_time()).duration >=
         kMinBusyDelay;
}

void ShardLocator::end_outage() {
  if (!stalled_listeners_.empty()) return;
  outage_time_ = TimePoint::max();
  is_primary_busy_ = false;
}

void ShardLocator::update_watch_share() {
  const auto has_request = [](const auto& entry) { return entry.second.request_time == TimePoint::max(); };
  watch_share_.set_active(!stalled_listeners_.empty() || std::ranges::any_of(replicas_, has_request));
}

void ShardLocator::schedule_step(TimePoint time) {
  if (timer_ && timer_->first <= time) return;
  cancel_step();
  timer_ = loop_.start_timer(time, [weak_self = weak_from_this()] {
    if (const auto self = weak_self.lock()) self->run_step();
  });
}

void ShardLocator::cancel_step() {
  if (timer_) loop_.cancel_timer(*std::exchange(timer_, std::nullopt));
}

void ShardLocator::run_step() {
  cancel_step();
  update_watch_share();
  const TimePoint now = loop_.get_time();
  try {
    cancel_stale_watches();
    close_silent_connections(now);
    if (!stalled_listeners_.empty()) schedule_step(watch_shard(now));
  } catch (const std::bad_alloc&) {
    schedule_step(now + kFailedWatchBackoff);
  }
}

void ShardLocator::close_silent_connections(TimePoint now) {
  for (auto& [address, replica] : replicas_) {
    if (!std::exchange(replica.has_failed, false) || address == location_->primary) continue;
    crpc::detail::Peer& peer = get_session_peer(replica.session);
    // The application may have calls of its own there.
    if (peer.get_session_count() > 1 || peer.queued_count > 0) continue;
    peer.health.mark_up();
    for (crpc::detail::ClientConnection* connection : std::vector(peer.connections)) {
      if (connection->is_server_answering()) continue;
      connection->is_awaiting_answer() ? connection->start_retirement()
                                       : connection->abort_connection(kBackupSilent, now);
      loop_.get_client().get_connections().update_connection(*connection, now);
    }
  }
}

// The replicas of a long outage may lack the time for the requests of all waiting clients.
// A watch that may arrive late stays short, because it cannot report cut-off listeners.
Duration ShardLocator::compute_watch_duration(const Address& address) const {
  const auto entry = replicas_.find(address);
  if (entry != replicas_.end() && !entry->second.is_reachable)
    return get_budget().scale_request_interval(kWatchDuration);
  const Duration outage = loop_.get_time() - std::min(outage_time_, loop_.get_time());
  return get_budget().scale_request_interval(std::clamp(outage, kWatchDuration, kMaxWatchDuration));
}

TimePoint ShardLocator::watch_shard(TimePoint now) {
  const TimePoint stall_time = stalled_listeners_.front().stall_start_time_;
  outage_time_ = std::min(outage_time_, stall_time);
  // A slow primary has not moved, and further connections would only add to its load and that of the seeds.
  const bool is_slow = location_ && std::ranges::all_of(stalled_listeners_, &Listener::is_primary_slow);
  if (is_slow) answer_time_ = now;
  const TimePoint search_time = search_shard(now);
  if (!location_) return search_time;
  for (const Address& address : location_->replicas) {
    if (address != location_->primary) ask_replica(address, compute_watch_duration(address));
  }
  TimePoint next_time = send_primary_request(is_slow, now);
  for (const auto& [address, replica] : replicas_) {
    if (replica.request_time > now) next_time = std::min(next_time, replica.request_time);
    if (!replica.long_watch || replica.long_watch->reports_cut_off || !replica.is_reachable) continue;
    const TimePoint check_time = replica.long_watch->send_time + kWatchDuration;
    next_time = std::min(next_time, check_time > now ? check_time : now + kWatchDuration);
  }
  return std::min(next_time, search_time);
}

// A replica that answers knows of any move, unless it is cut off from its peers and the store. Each search
// costs several handshakes, so it is then rare.
TimePoint ShardLocator::search_shard(TimePoint now) {
  const bool has_answer = std::ranges::any_of(replicas_, [this](const auto& entry) {
    return entry.second.session && has_ack_since(entry.second.session, outage_time_);
  });
  if (location_) {
    const Duration delay =
        has_answer ? kMaxFirstSearchDelay
                   : std::min(kWatchesBeforeSearch * get_budget().scale_request_interval(kWatchDuration),
                              kMaxFirstSearchDelay);
    const TimePoint min_time = std::max(outage_time_, answer_time_) + delay;
    if (now < min_time) return min_time;
  }
  if (now < search_time_) return search_time_;
  const Duration outage = now - outage_time_;
  Duration min_interval = get_budget().scale_request_interval({}) / (location_ ? 1 : kLookupsPerWatch);
  if (location_ && outage < 2 * kMaxFirstSearchDelay)
    min_interval = std::min(min_interval, kMaxFirstSearchDelay);
  search_time_ = now + std::max(std::clamp(outage / 2, kMinSearchInterval,
                                           has_answer ? kMaxWatchDuration : kMaxSearchInterval),
                                min_interval);
  ask_other_replicas();
  return search_time_;
}

// The primary may be too busy for further connections. In a long stall only it may know the reason.
TimePoint ShardLocator::send_primary_request(bool is_slow, TimePoint now) {
  const bool is_refused =
      check_primary_load() && std::ranges::any_of(stalled_listeners_, &Listener::is_refused);
  const TimePoint min_time =
      stalled_listeners_.front().stall_start_time_ + (is_refused ? Duration::zero() : kWatchDuration);
  if (now < min_time) return min_time;
  if (is_slow) return now + get_budget().scale_request_interval(kWatchDuration);
  const Replica* const primary = find_replica(location_->primary);
  const bool awaits_service = is_refused && primary != nullptr && primary->reports_serving_state;
  ask_replica(location_->primary,
              awaits_service ? compute_watch_duration(location_->primary) : Duration::zero());
  return TimePoint::max();
}

// Clients that started together would otherwise all connect to the backups at once.
void ShardLocator::hasten_refresh(Duration max_delay) {
  const TimePoint max_time = loop_.get_time() + max_delay;
  if (refresh_time_ <= max_time) return;
  const auto jitter = crpc::detail::draw_random<std::uint16_t>(loop_.get_context().entropy);
  refresh_time_ = max_time - max_delay / 2 * jitter / UINT16_MAX;
}

void ShardLocator::record_use(TimePoint now) {
  if (now < refresh_time_ || !location_) return;
  const Duration busy_time(static_cast<std::uint64_t>(loop_.get_context().statistics.loop_busy_nanoseconds));
  if (!is_location_unconfirmed_ &&
      !get_budget().try_start_refresh(registry_->locators.size(), busy_time, now))
    return;
  refresh_time_ = now + kRefreshInterval;
  refresh_backups(std::exchange(is_location_unconfirmed_, false));
}

void ShardLocator::refresh_backups(bool needs_location) {
  std::erase_if(replicas_, [&](const auto& entry) {
    return entry.first != location_->primary && std::ranges::count(location_->replicas, entry.first) == 0;
  });
  for (const Address& address : location_->replicas) {
    const Replica* const replica = address != location_->primary ? find_replica(address) : nullptr;
    if (replica == nullptr) continue;
    // An open connection outlasts a short pause of its backup.
    const crpc::detail::ClientConnection* const connection = get_session_peer(replica->session).connection;
    send_request(replica->session, {.service = directory_->service, .shard_index = shard_index_},
                 /*wait_for_ready=*/connection != nullptr,
                 [address, needs_location](ShardLocator& self, const CallResult& result) {
                   self.handle_response(address, result, false);
                   if (!result.is_ok() && needs_location)
                     self.ask_replica(self.location_->primary, Duration::zero());
                 });
  }
}

void ShardLocator::ask_replica(const Address& address, Duration max_wait) {
  Replica* const replica = find_replica(address);
  const TimePoint now = loop_.get_time();
  if (replica == nullptr || now < replica->request_time) return;
  // A request to an unreachable replica arrives once the network has healed, perhaps for the primary too.
  // A long watch stays at the replica for long enough to move that primary, so it requires recent proof.
  const bool awaits_service = address == location_->primary && max_wait > Duration::zero();
  const bool is_long = max_wait > kWatchDuration && !awaits_service;
  const bool may_report =
      replica->is_reachable &&
      (!is_long || has_ack_since(replica->session, stalled_listeners_.front().stall_start_time_));
  const auto silent_count = static_cast<std::uint32_t>(
      may_report ? std::ranges::count_if(stalled_listeners_, &Listener::is_cut_off) : 0);
  const ShardMapRequest request{
      .service = directory_->service,
      .shard_index = shard_index_,
      .known_epoch = location_->epoch,
      .max_wait_ms = static_cast<std::uint32_t>(max_wait / std::chrono::milliseconds(1)),
      .is_primary_silent = silent_count > 0,
      .cluster_id = get_expected_cluster_id(),
      .silent_connection_count = silent_count,
      .awaits_service = awaits_service};
  const auto handle_result = [address, now, max_wait, awaits_service, known_epoch = location_->epoch](
                                 ShardLocator& self, const CallResult& result) {
    const bool is_cancelled = result.status == Status::kCancelled;
    if (!is_cancelled) self.handle_response(address, result, true);
    if (const auto entry = self.replicas_.find(address); entry != self.replicas_.end()) {
      Replica& replica = entry->second;
      replica.request_time = now;
      if (!is_cancelled && self.location_->epoch == known_epoch)
        replica.request_time += self.compute_request_interval(replica, now, max_wait, result.is_ok());
      replica.long_watch.reset();
    }
    if (awaits_service) self.finish_service_wait(known_epoch);
    self.update_watch_share();
    if (!self.stalled_listeners_.empty()) self.schedule_step(TimePoint{});
  };
  replica->request_time = TimePoint::max();
  try {
    const CallId id = send_request(replica->session, request, /*wait_for_ready=*/true, handle_result);
    if (replica->request_time != TimePoint::max()) return;
    if (is_long) replica->long_watch = LongWatch{id, now, silent_count > 0};
    if (awaits_service) awaited_epoch_ = location_->epoch;
  } catch (const std::bad_alloc&) {
    replica->request_time = now;
    throw;
  }
}

void ShardLocator::finish_service_wait(std::uint64_t epoch) {
  if (awaited_epoch_ == epoch) awaited_epoch_.reset();
  for (Listener& listener : listeners_) listener.handle_end_of_wait();
}

// The shard has no watch at `replica` from an early end until the next request. A restart of the replica
// causes one or two early ends, so only a longer series waits for the budget.
Duration ShardLocator::compute_request_interval(Replica& replica, TimePoint send_time, Duration max_wait,
                                                bool is_ok) {
  Duration interval = is_ok ? kWatchDuration : kFailedWatchBackoff;
  const Duration max_interval = get_budget().scale_request_interval(interval);
  if (max_wait == Duration::zero()) return max_interval;
  if (loop_.get_time() - send_time >= max_wait / 2) {
    replica.early_end_count = 0;
    return interval;
  }
  for (int count = 0; count < replica.early_end_count && interval < max_interval; ++count)
    interval *= kEarlyEndBackoffFactor;
  ++replica.early_end_count;
  return std::min(interval, max_interval);
}

// Each search takes the next seeds, and replicas of the next shard.
void ShardLocator::ask_other_replicas() {
  if (search_count_ > 0) directory_->seeds.start_refresh();
  const std::vector<Address> seeds = directory_->seeds.get_addresses();
  if (seeds.empty() && !location_) report_refusal(Status::kUnavailable, directory_->seeds.get_lookup_error());
  std::vector<Address> addresses;
  for (std::size_t offset = 0; offset < std::min(kSeedsPerSearch, seeds.size()); ++offset)
    addresses.push_back(seeds[(search_count_ * kSeedsPerSearch + offset) % seeds.size()]);
  std::ranges::copy(get_cluster().select_other_replicas(shard_index_, search_count_),
                    std::back_inserter(addresses));
  ++search_count_;
  for (const Address& address : addresses) {
    // The shard's own replicas are asked on their standby connections.
    if (location_ && std::ranges::count(location_->replicas, address) > 0) continue;
    try {
      send_request(open_session(address, ServiceName::make_unnamed()),
                   {.service = directory_->service, .shard_index = shard_index_}, /*wait_for_ready=*/true,
                   [address](ShardLocator& self, const CallResult& result) {
                     self.handle_response(address, result, false);
                   });
    } catch (const Error& error) {  // A host name can have addresses of a family that this host lacks.
      if (!location_) report_refusal(Status::kUnavailable, error.what());
    }
  }
}

CallId ShardLocator::send_request(const Session& session, const ShardMapRequest& request, bool wait_for_ready,
                                  std::function<void(ShardLocator&, const CallResult&)> handler) {
  return session.call(
      kGetShardMapMethod, encode_client_message(request),
      {.timeout = std::chrono::milliseconds(request.max_wait_ms) + crpc::detail::kLongPollTimeoutMargin,
       .priority = Priority::kHigh,
       .wait_for_ready = wait_for_ready},
      [weak_self = weak_from_this(), handler = std::move(handler)](const CallResult& result) {
        const auto self = weak_self.lock();
        if (self && result.status != Status::kClosed) handler(*self, result);
      });
}

void ShardLocator::handle_response(const Address& address, const CallResult& result, bool is_watch) {
  const auto report_failure = [&](Status status, std::string_view cause) {
    if (location_) return;
    report_refusal(status,
                   fmt::format("no seed has stated the replicas of {}; {}: {}",
                               directory_->make_service_name(shard_index_), address.to_string(), cause));
  };
  const auto entry = replicas_.find(address);
  if (entry != replicas_.end())
    entry->second.is_reachable = result.is_ok() || result.status == Status::kServerRestarted;
  if (!result.is_ok()) {
    if (entry != replicas_.end() && entry->second.session) {
      entry->second.has_failed = true;
      schedule_step(TimePoint{});
    }
    const bool is_misconfigured =
        result.status == Status::kWrongService || result.status == Status::kAuthenticationFailed;
    return report_failure(is_misconfigured ? result.status : Status::kUnavailable,
                          result.get_error_message());
  }
  std::optional<ShardMap> map = decode_client_message<ShardMap>(result.response());
  if (!map) return report_failure(Status::kUnavailable, "its shard map is malformed");
  if (map->shard_count != directory_->shard_count) {
    return report_refusal(Status::kWrongService,
                          fmt::format("service {} has {} shards, but the session was opened for {}",
                                      directory_->service, map->shard_count, directory_->shard_count));
  }
  if (!get_cluster().accept_map(*map, address, directory_->seeds.get_addresses())) {
    return report_refusal(
        Status::kWrongService,
        fmt::format("the replica at {} states that {} belongs to cluster {:016x}, which is not the session's",
                    address.to_string(), directory_->make_service_name(shard_index_),
                    map->shards.empty() ? map->cluster_id : map->shards.front().cluster_id),
        /*requires_silence=*/true);
  }
  record_contact(loop_.get_time());
  if (entry != replicas_.end()) entry->second.reports_serving_state = map->is_serving.has_value();
  const auto shard = std::ranges::find(map->shards, shard_index_, &ShardLocation::shard_index);
  if (shard != map->shards.end()) apply_location(*shard);
  report_failure(Status::kUnavailable, "it has no record of that shard");
  if (!is_watch) return;
  const bool is_primary = address == location_->primary;
  if (is_primary || !map->refusal_reason.empty())
    report_refusal(Status::kUnavailable, map->refusal_reason, /*requires_silence=*/!is_primary);
  // A replica that the shard has left behind may answer for ever.
  if (!map->refusal_reason.empty()) return;
  answer_time_ = loop_.get_time();
  if (shard == map->shards.end() || shard->epoch == 0) return;
  for (Listener& listener : stalled_listeners_) listener.handle_serving_location(*shard);
}

void ShardLocator::report_refusal(Status status, const std::string& reason, bool requires_silence) {
  for (Listener& listener : stalled_listeners_) {
    if (!requires_silence || listener.is_primary_silent()) listener.set_refusal_reason(status, reason);
  }
}

void ShardLocator::apply_location(const ShardLocation& location) {
  if (location_ && !location.is_newer_than(*location_)) return;
  const bool has_new_primary =
      !location_ || location.cluster_id != location_->cluster_id || location.epoch != location_->epoch;
  location_ = location;
  hasten_refresh(kReconnectDelay);
  if (!has_new_primary) return;
  // The replicas answer the watches of an earlier epoch by themselves.
  for (auto& entry : replicas_) entry.second.long_watch.reset();
  for (Listener& listener : listeners_) listener.handle_new_primary();
}

}  // namespace crpc::replication::detail
