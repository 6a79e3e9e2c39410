#include "crpc/replication/sharded_session.h"

#include <fmt/format.h>

#include "crpc/task.h"
#include "replication/client/shard_map_fetch.h"
#include "replication/client/shard_resolver.h"
#include "replication/client/sharded_opening.h"
#include "runtime/result_waiter.h"

namespace crpc::replication {
namespace detail {
namespace {

/// Bounds the sessions that a mistyped count can create.
constexpr std::uint32_t kMaxSessionShardCount = 65536;

TimePoint get_owner_time(const Endpoint& endpoint) { return endpoint.get_time(); }
TimePoint get_owner_time(const Client& /*client*/) { return std::chrono::steady_clock::now(); }

template <class Owner>
std::vector<Session> open_shard_sessions_blocking(Owner& owner, const ServerName& seeds,
                                                  std::string_view service,
                                                  const ShardedSessionOptions& options) {
  if (options.shard_count == 0)
    crpc::detail::check_blocking_allowed("opening a ShardedSession without shard_count");
  const auto waiter = std::make_shared<crpc::detail::ResultWaiter>();
  const ShardedOpening<Owner> opening(owner, seeds, service, options,
                                      [waiter](const CallResult& result) { waiter->set_result(result); });
  if (const Session& session = opening.get_loop_session();
      session && !session.get_backend().has_own_thread()) {
    session.get_backend().run_loop_until([&] { return waiter->is_ready(); }, Duration::max());
  } else {
    waiter->wait_for_result();
  }
  return opening.open_shard_sessions(owner);
}

}  // namespace

template <class Owner>
ShardedOpening<Owner>::ShardedOpening(Owner& owner, ServerName seeds, std::string_view service,
                                      const ShardedSessionOptions& options, CallCallback on_ready)
    : seeds_(std::move(seeds)), service_(service), options_(options) {
  if (service.empty()) throw Error("ShardedSession: the service name is empty");
  if (options.session.pin_incarnation)
    throw Error("ShardedSession: pin_incarnation must be false, because a shard's calls follow its primary");
  if (options.session.balancing_policy != BalancingPolicy::kOrdered)
    throw Error(
        "ShardedSession: balancing_policy must be ordered, because a shard's calls follow its primary");
  options_.session.service_name = service;
  validate_options(options_.session);
  if (options.shard_count != 0) {
    on_ready.invoke({Status::kOk, Execution::kExecuted});
    return;
  }
  loop_session_ = owner.open_session(seeds_, kUnnamedSession);
  fetch_ =
      ShardMapFetch::start_fetch(loop_session_, seeds_, service, options.open_timeout, std::move(on_ready));
}

template <class Owner>
ShardedOpening<Owner>::~ShardedOpening() {
  try {
    if (fetch_) fetch_->cancel_fetch(loop_session_);
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the fetch then ends at its deadline.
  }
}

template <class Owner>
std::vector<Session> ShardedOpening<Owner>::open_shard_sessions(Owner& owner) const {
  const ShardMap* const map = fetch_ ? &fetch_->get_map() : nullptr;
  const std::uint32_t shard_count = map != nullptr ? map->shard_count : options_.shard_count;
  if (shard_count > kMaxSessionShardCount) {
    throw Error(fmt::format("ShardedSession: shard_count is {}, but must be at most {}", shard_count,
                            kMaxSessionShardCount));
  }
  auto directory = std::make_shared<ShardDirectory>(ShardDirectory{service_, seeds_, shard_count});
  directory->cluster =
      ClusterView::find_or_create(&owner, fmt::format("{}/{}@{}", service_, shard_count, seeds_.to_string()),
                                  seeds_.get_addresses(), map, get_owner_time(owner));
  SessionOptions session_options = options_.session;
  std::vector<Session> sessions;
  for (std::uint32_t index = 0; index < shard_count; ++index) {
    session_options.service_name = directory->make_service_name(index);
    sessions.push_back(owner.open_session(ShardResolver::make_shard_name(directory, index), session_options));
  }
  return sessions;
}

template class ShardedOpening<Client>;
template class ShardedOpening<Endpoint>;

}  // namespace detail

ServerName resolve_seeds(std::string_view text) { return ServerName::resolve(text); }

ShardedSession::ShardedSession(Client& client, const ServerName& seeds, std::string_view service,
                               const ShardedSessionOptions& options)
    : shards_(detail::open_shard_sessions_blocking(client, seeds, service, options)) {}

ShardedSession::ShardedSession(Endpoint& endpoint, const ServerName& seeds, std::string_view service,
                               const ShardedSessionOptions& options)
    : shards_(detail::open_shard_sessions_blocking(endpoint, seeds, service, options)) {}

void ShardedSession::close() const {
  for (const Session& session : shards_) session.close();
}

void ShardedSession::throw_index_error(std::uint32_t shard_index) const {
  throw Error(fmt::format("the shard index is {}, but the ShardedSession has {} shards", shard_index,
                          shards_.size()));
}

}  // namespace crpc::replication
