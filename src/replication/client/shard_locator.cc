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
constexpr std::chrono::milliseconds kWatchDuration{200};
constexpr Duration kFailedWatchBackoff = std::chrono::milliseconds(20);
/// The shard's replicas may all have moved if none has reported a serving primary for this long.
constexpr Duration kSearchDelay = 2 * kWatchDuration;
/// Searches are half of the stall apart, within these bounds, because all clients ask the same few seeds.
constexpr Duration kMinSearchInterval = std::chrono::milliseconds(50);
constexpr Duration kMaxSearchInterval = std::chrono::seconds(1);
/// A client that connects to many shards at once waits behind its own handshakes, and those of other clients.
/// A watch would add two handshakes to each.
constexpr Duration kWatchDelayPerConnectingShard = std::chrono::milliseconds(10);
constexpr std::size_t kSeedsPerSearch = 3;
constexpr Duration kClaimInterval = std::chrono::seconds(1);

}  // namespace

ShardLocator::ShardLocator(crpc::detail::EventLoop& loop, std::shared_ptr<const ShardDirectory> directory,
                           std::uint32_t shard_index, RollbackWitness& witness, Listener listener)
    : loop_(loop),
      directory_(std::move(directory)),
      shard_index_(shard_index),
      witness_(witness),
      listener_(std::move(listener)),
      location_(get_cluster().find_location(shard_index)) {}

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

void ShardLocator::set_connecting(bool is_connecting) {
  if (std::exchange(is_connecting_, is_connecting) != is_connecting)
    *directory_->connecting_count += is_connecting ? 1 : -1;
}

TimePoint ShardLocator::watch_shard(TimePoint stall_time, TimePoint now) {
  if (is_connecting_ && location_ &&
      now < stall_time + (*directory_->connecting_count - 1) * kWatchDelayPerConnectingShard)
    return now + std::max(kWatchDelayPerConnectingShard, (now - stall_time) / 4);  // The count falls.
  const auto get_search_time = [&] {
    return location_ ? std::max(search_time_, std::max(stall_time, answer_time_) + kSearchDelay)
                     : search_time_;
  };
  if (now >= get_search_time()) {
    search_time_ = now + std::clamp((now - stall_time) / 2, kMinSearchInterval, kMaxSearchInterval);
    ask_other_replicas();
  }
  if (!location_) return get_search_time();
  const bool is_primary_silent = listener_.is_primary_silent();
  for (const Address& address : location_->replicas) {
    if (address != location_->primary) ask_replica(address, kWatchDuration.count(), is_primary_silent);
  }
  // The primary may be too busy for further connections. In a long stall only it may know the reason.
  if (now >= stall_time + kWatchDuration) ask_replica(location_->primary, 0, is_primary_silent);
  TimePoint next_time = get_search_time();
  for (const auto& [address, replica] : replicas_) {
    if (replica.request_time > now) next_time = std::min(next_time, replica.request_time);
  }
  return next_time;
}

void ShardLocator::refresh_location() {
  std::erase_if(replicas_, [&](const auto& entry) {
    return entry.first != location_->primary && std::ranges::count(location_->replicas, entry.first) == 0;
  });
  RollbackWitness::ConnectionIds connection_ids;
  const ShardMapRequest request{
      .service = directory_->service, .shard_index = shard_index_, .claims = list_claims(connection_ids)};
  for (const Address& address : location_->replicas) {
    const Replica* const replica = address != location_->primary ? find_replica(address) : nullptr;
    if (replica == nullptr) continue;
    send_request(
        replica->session, request, [address, connection_ids](ShardLocator& self, const CallResult& result) {
          if (const auto map = decode_client_message<ShardMap>(result.response()); map && map->findings)
            self.witness_.apply_progress(connection_ids, *map->findings);
          self.handle_response(address, result, false);
          if (!result.is_ok()) self.ask_replica(self.location_->primary, 0, false);
        });
  }
}

void ShardLocator::ask_replica(const Address& address, std::uint32_t max_wait_ms, bool is_primary_silent) {
  Replica* const replica = find_replica(address);
  const TimePoint now = loop_.get_time();
  if (replica == nullptr || now < replica->request_time) return;
  replica->request_time = TimePoint::max();
  send_request(replica->session,
               {directory_->service, shard_index_, location_->epoch, max_wait_ms, is_primary_silent,
                get_expected_cluster_id()},
               [address, now, known_epoch = location_->epoch](ShardLocator& self, const CallResult& result) {
                 self.handle_response(address, result, true);
                 const auto entry = self.replicas_.find(address);
                 if (entry == self.replicas_.end()) return;
                 const Duration interval = result.is_ok() ? Duration(kWatchDuration) : kFailedWatchBackoff;
                 entry->second.request_time = self.location_->epoch != known_epoch ? now : now + interval;
                 self.listener_.on_watch_end();
               });
}

// Each search takes the next seeds, and replicas of the next shard.
void ShardLocator::ask_other_replicas() {
  if (search_count_ > 0) directory_->seeds.start_refresh();
  const std::vector<Address> seeds = directory_->seeds.get_addresses();
  if (seeds.empty() && !location_)
    listener_.on_refusal(Status::kUnavailable, directory_->seeds.get_lookup_error());
  std::vector<Address> addresses;
  for (std::size_t offset = 0; offset < std::min(kSeedsPerSearch, seeds.size()); ++offset)
    addresses.push_back(seeds[(search_count_ * kSeedsPerSearch + offset) % seeds.size()]);
  std::ranges::copy(get_cluster().select_other_replicas(shard_index_, search_count_),
                    std::back_inserter(addresses));
  ++search_count_;
  for (const Address& address : addresses) {
    try {
      send_request(open_session(address, ServiceName::make_unnamed()),
                   {.service = directory_->service, .shard_index = shard_index_},
                   [address](ShardLocator& self, const CallResult& result) {
                     self.handle_response(address, result, false);
                   });
    } catch (const Error& error) {  // A host name can have addresses of a family that this host lacks.
      if (!location_) listener_.on_refusal(Status::kUnavailable, error.what());
    }
  }
}

void ShardLocator::send_request(const Session& session, const ShardMapRequest& request,
                                std::function<void(ShardLocator&, const CallResult&)> handler) {
  session.call(kGetShardMapMethod, encode_client_message(request),
               {.priority = Priority::kHigh, .wait_for_ready = true},
               [weak_self = weak_from_this(), handler = std::move(handler)](const CallResult& result) {
                 const auto self = weak_self.lock();
                 if (self && result.status != Status::kClosed) handler(*self, result);
               });
}

void ShardLocator::handle_response(const Address& address, const CallResult& result, bool is_watch) {
  const auto report_failure = [&](Status status, std::string_view cause) {
    if (location_) return;
    listener_.on_refusal(
        status, fmt::format("no seed has stated the replicas of {}; {}: {}",
                            directory_->make_service_name(shard_index_), address.to_string(), cause));
  };
  if (!result.is_ok()) {
    const bool is_misconfigured =
        result.status == Status::kWrongService || result.status == Status::kAuthenticationFailed;
    return report_failure(is_misconfigured ? result.status : Status::kUnavailable,
                          result.get_error_message());
  }
  std::optional<ShardMap> map = decode_client_message<ShardMap>(result.response());
  if (!map) return report_failure(Status::kUnavailable, "its shard map is malformed");
  if (map->shard_count != directory_->shard_count) {
    return listener_.on_refusal(Status::kWrongService,
                                fmt::format("service {} has {} shards, but the session was opened for {}",
                                            directory_->service, map->shard_count, directory_->shard_count));
  }
  if (!get_cluster().accept_map(*map, address)) {
    if (!listener_.is_primary_silent()) return;
    return listener_.on_refusal(
        Status::kWrongService,
        fmt::format("the replica at {} states that {} belongs to cluster {:016x}, which is not the session's",
                    address.to_string(), directory_->make_service_name(shard_index_),
                    map->shards.empty() ? map->cluster_id : map->shards.front().cluster_id));
  }
  record_contact(loop_.get_time());
  apply_map(*map);
  report_failure(Status::kUnavailable, "it has no record of that shard");
  if (!is_watch) return;
  if (map->refusal_reason.empty() && map->shards.size() == 1 && map->shards.front().epoch > 0 &&
      map->shards.front().epoch < witness_.get_max_epoch())
    present_claims(map->shards.front().primary);
  // A replica that the shard has left behind may answer for ever.
  if (map->refusal_reason.empty()) answer_time_ = loop_.get_time();
  if (address == location_->primary || (!map->refusal_reason.empty() && listener_.is_primary_silent()))
    listener_.on_refusal(Status::kUnavailable, map->refusal_reason);
}

std::vector<CommitClaim> ShardLocator::list_claims(RollbackWitness::ConnectionIds& connection_ids) const {
  const std::size_t max_bytes = loop_.get_context().options.limits.max_message_bytes;
  return witness_.list_claims(max_bytes - std::min(max_bytes, directory_->service.size()), connection_ids);
}

void ShardLocator::present_claims(const Address& primary) {
  if (loop_.get_time() < claim_time_ || find_replica(primary) == nullptr) return;
  claim_time_ = loop_.get_time() + kClaimInterval;
  RollbackWitness::ConnectionIds connection_ids;
  const Buffer request =
      encode_client_message(ReleaseRequest{{}, list_claims(connection_ids), get_expected_cluster_id()});
  get_replica(primary).session.call(kReleaseConnectionMethod, request, {},
                                    [weak_self = weak_from_this(), connection_ids](const CallResult& result) {
                                      const auto self = weak_self.lock();
                                      const auto response =
                                          decode_client_message<ReleaseResponse>(result.response());
                                      if (self && response)
                                        self->witness_.apply_verdicts(connection_ids, response->findings);
                                    });
}

void ShardLocator::apply_map(const ShardMap& map) {
  const auto shard = std::ranges::find(map.shards, shard_index_, &ShardLocation::shard_index);
  if (shard == map.shards.end()) return;
  if (location_ && !shard->is_newer_than(*location_)) return;
  const bool has_new_primary =
      !location_ || shard->cluster_id != location_->cluster_id || shard->epoch != location_->epoch;
  location_ = *shard;
  if (has_new_primary) listener_.on_new_primary();
}

}  // namespace crpc::replication::detail
