#include "crpc/replication/sharded_session.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "replication/client/shard_resolver.h"

namespace crpc::replication {
namespace detail {
namespace {

/// The first round over the seeds waits this long for each, and later ones twice as long as the previous.
constexpr Duration kFirstSeedTimeout = std::chrono::milliseconds(50);
constexpr Duration kMaxSeedTimeout = std::chrono::seconds(1);
constexpr Duration kSeedRoundInterval = std::chrono::milliseconds(20);
constexpr std::size_t kMaxReportedSeeds = 6;
/// Bounds the sessions that a mistyped count can create.
constexpr std::uint32_t kMaxSessionShardCount = 65536;

/// True if another request to the same seed would get the same result.
bool is_permanent_seed_failure(Status status) {
  return status == Status::kWrongService || status == Status::kUnknownMethod ||
         status == Status::kPermissionDenied || status == Status::kIncompatiblePeer ||
         status == Status::kWouldDeadlock || status == Status::kClosed;
}

void wait_between_seed_rounds(const Session& session) {
  if (session.get_backend().has_own_thread()) return std::this_thread::sleep_for(kSeedRoundInterval);
  session.get_backend().run_loop_until([] { return false; }, kSeedRoundInterval);
}

template <class Owner>
ShardMap fetch_shard_map(Owner& owner, const ServerName& seeds, std::string_view service, Duration timeout) {
  const Buffer request =
      encode_client_message(ShardMapRequest{.service = std::string(service), .shard_index = kAllShards});
  const Session clock_session = owner.open_session(seeds, kUnnamedSession);
  const auto get_time = [&] { return clock_session.get_backend().get_time(); };
  const TimePoint deadline = crpc::detail::add_saturating(get_time(), timeout);
  std::map<Address, std::string> failures;
  for (Duration seed_timeout = kFirstSeedTimeout;;
       seed_timeout = std::min(2 * seed_timeout, kMaxSeedTimeout)) {
    const std::vector<Address> addresses = seeds.get_addresses();
    bool is_permanent = !addresses.empty();
    for (const Address& address : addresses) {
      try {
        const CallResult result =
            owner.open_session(address, kUnnamedSession)
                .call_blocking(kGetShardMapMethod, request,
                               {.timeout = seed_timeout, .deadline = deadline, .wait_for_ready = true});
        if (auto map = decode_client_message<ShardMap>(result.response())) return std::move(*map);
        is_permanent &= is_permanent_seed_failure(result.status);
        // A request that the deadline has cut short explains less than an earlier one.
        if (get_time() < deadline || !failures.contains(address))
          failures[address] = result.is_ok() ? "its shard map is malformed" : result.get_error_message();
      } catch (const Error& error) {  // A host name can have addresses of a family that this host lacks.
        failures[address] = error.what();
      }
    }
    if (is_permanent || get_time() >= deadline) break;
    seeds.start_refresh();
    wait_between_seed_rounds(clock_session);
  }
  std::string message = fmt::format("no seed has stated the shards of service {}", service);
  if (const std::string error = seeds.get_lookup_error(); !error.empty()) message += "; " + error;
  std::size_t seed_count = 0;
  for (const auto& [address, failure] : failures) {
    if (++seed_count <= kMaxReportedSeeds) message += fmt::format("; {}: {}", address.to_string(), failure);
  }
  throw Error(message);
}

template <class Owner>
std::vector<Session> open_shard_sessions(Owner& owner, const ServerName& seeds, std::string_view service,
                                         const ShardedSessionOptions& options) {
  if (service.empty()) throw Error("ShardedSession: the service name is empty");
  if (options.session.pin_incarnation)
    throw Error("ShardedSession: pin_incarnation must be false, because a shard's calls follow its primary");
  if (options.session.balancing_policy != BalancingPolicy::kOrdered)
    throw Error(
        "ShardedSession: balancing_policy must be ordered, because a shard's calls follow its primary");
  SessionOptions session_options = options.session;
  session_options.service_name = service;
  validate_options(session_options);
  std::optional<ShardMap> map;
  if (options.shard_count == 0) map = fetch_shard_map(owner, seeds, service, options.open_timeout);
  const std::uint32_t shard_count = map ? map->shard_count : options.shard_count;
  if (shard_count > kMaxSessionShardCount) {
    throw Error(fmt::format("ShardedSession: shard_count is {}, but must be at most {}", shard_count,
                            kMaxSessionShardCount));
  }
  auto directory = std::make_shared<ShardDirectory>(ShardDirectory{std::string(service), seeds, shard_count});
  directory->cluster =
      ClusterView::find_or_create(&owner, fmt::format("{}/{}@{}", service, shard_count, seeds.to_string()),
                                  seeds.get_addresses(), map ? &*map : nullptr);
  std::vector<Session> sessions;
  for (std::uint32_t index = 0; index < shard_count; ++index) {
    session_options.service_name = directory->make_service_name(index);
    sessions.push_back(owner.open_session(ShardResolver::make_shard_name(directory, index), session_options));
  }
  return sessions;
}

}  // namespace
}  // namespace detail

ServerName resolve_seeds(std::string_view text) { return ServerName::resolve(text); }

ShardedSession::ShardedSession(Client& client, const ServerName& seeds, std::string_view service,
                               const ShardedSessionOptions& options)
    : shards_(detail::open_shard_sessions(client, seeds, service, options)) {}

ShardedSession::ShardedSession(Endpoint& endpoint, const ServerName& seeds, std::string_view service,
                               const ShardedSessionOptions& options)
    : shards_(detail::open_shard_sessions(endpoint, seeds, service, options)) {}

void ShardedSession::close() const {
  for (const Session& session : shards_) session.close();
}

void ShardedSession::throw_index_error(std::uint32_t shard_index) const {
  throw Error(fmt::format("the shard index is {}, but the ShardedSession has {} shards", shard_index,
                          shards_.size()));
}

}  // namespace crpc::replication
