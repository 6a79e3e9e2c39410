#pragma once

#include <memory>
#include <optional>
#include <span>

#include "core/path/route_search.h"
#include "crpc/detail/session_backend.h"
#include "crpc/server_name.h"

namespace crpc::detail {

/// Chooses the route of a peer's new connections.
///
/// While the current route fails, the timeouts of its connection drive a search among all addresses of the
/// name. While the route is not to the first address of a list, run_timer drives a search among the earlier
/// ones. The addresses of a host name have no order of preference, because DNS servers rotate them.
///
/// A redirect overrides the name for as long as the first process that answers at its address does, and the
/// application does not replace the list.
class RouteSelector {
 public:
  /// The mean time between the lookups of a peer that has been used, and the longest in an outage.
  static constexpr Duration kRefreshInterval = std::chrono::seconds(10);

  /// `ports` and `entropy` outlive the selector. A search starts once the route has failed for
  /// `failure_timeout`.
  RouteSelector(ServerName name, SourcePortPool& ports, const EntropySource& entropy,
                Duration failure_timeout = RouteSearch::kMinRoundInterval);

  const ServerName& get_name() const { return name_; }
  const Route& get_route() const { return route_; }
  /// Returns the incarnation that answered when the route was chosen, or zero if none did.
  std::uint64_t get_incarnation() const { return incarnation_; }
  bool is_searching() const { return failure_search_ != nullptr; }
  /// True if the search has lasted for `min_duration` and probed every address, and none has answered.
  /// Another address has had a whole round interval for that, because its round-trip time is unknown.
  bool is_search_unanswered(Duration min_duration, TimePoint now) const;
  bool has_host_name() const;
  /// Returns null, or why the name has no address yet. The route then has port 0, to which nothing is sent,
  /// so the server is down as if it were silent.
  const std::string* find_lookup_error() const;
  /// True if the name has an address other than that of the route.
  bool has_other_address() const;
  bool has_left_first_address() const { return route_.address != first_address_; }
  /// True if `incarnation` has answered the search on the current route, and is below max_connections. A
  /// connection that stays silent nevertheless is on a thread that hangs, and a new one would help.
  bool would_server_accept_connection(std::uint64_t incarnation) const;

  /// Changes to `route`, on which `incarnation` has answered unless it is zero.
  void change_route(Route route, std::uint64_t incarnation);
  /// Replaces the name by the single `address`.
  void set_only_address(const Address& address) {
    name_ = first_address_ = address;
    change_route({address, ports_.acquire_default_port()}, 0);
  }
  /// Does nothing if the name has changed since `attempt_start`, or if a later attempt was redirected.
  void apply_redirect(const Address& address, const AttemptStart& attempt_start);
  /// Records that `incarnation` answered a handshake on the route. Returns whether it is a redirect's target.
  /// If it has replaced the redirect's server, the route may change.
  bool record_server(std::uint64_t incarnation);

  /// Records that the current route served a connection, which ends the search.
  void record_progress() { failure_search_.reset(); }
  /// Records a timeout or a refusal on the current route, and may change the route. `is_definite` skips the
  /// delay before the first round. `incarnation` is that of the failing connection, or zero. Returns the
  /// probes to send, valid until the next call.
  std::span<const RouteProbe> record_failure(bool is_definite, std::uint64_t incarnation, TimePoint now);

  /// Resolves a host name again, at intervals that grow while the route fails.
  void refresh_name(TimePoint now) const;
  /// Call it after a lookup or a replacement of the list. Changes to the first address of the name if the
  /// current one is gone, or if a list has a new first one. A new list also ends a redirect.
  void apply_addresses();

  /// Returns the time of the next run_timer, or TimePoint::max() if there is nothing to do.
  TimePoint compute_timer_time(TimePoint now) const;
  /// May change the route. Returns the probes to send, valid until the next call.
  std::span<const RouteProbe> run_timer(TimePoint now);

  /// Returns the probe of a current round with `nonce`, or null.
  RouteProbe* find_probe(const ProbeNonce& nonce);

 private:
  bool has_preferred_address() const {
    return has_host_name() || redirect_incarnation_ || route_.address == first_address_;
  }
  void leave_unlisted_address(const std::vector<Address>& addresses);
  bool has_name_changed_since(const AttemptStart& attempt_start) const;

  std::unique_ptr<RouteSearch> failure_search_;
  std::unique_ptr<RouteSearch> return_search_;
  /// The consecutive rounds of `return_search_` that have had an answer.
  std::uint32_t answered_round_count_ = 0;
  ServerName name_;
  SourcePortPool& ports_;
  const EntropySource& entropy_;
  Duration failure_timeout_;
  /// As of the latest apply_addresses.
  Address first_address_;
  Route route_;
  std::uint64_t incarnation_ = 0;
  /// Set while the route is that of a redirect. It is zero until a server has answered there.
  std::optional<std::uint64_t> redirect_incarnation_;
  /// Of the latest redirect that was applied.
  TimePoint redirect_attempt_time_;
};

}  // namespace crpc::detail
