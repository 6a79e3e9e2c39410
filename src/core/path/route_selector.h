#pragma once

#include <memory>
#include <span>

#include "core/path/route_search.h"
#include "crpc/server_name.h"

namespace crpc::detail {

/// Chooses the route of a peer's new connections.
///
/// While the current route fails, the timeouts of its connection drive a search among all addresses of the
/// name. While the route is not to the first address of a list, run_timer drives a search among the earlier
/// ones. The addresses of a host name have no order of preference, because DNS servers rotate them.
class RouteSelector {
 public:
  /// The mean time between the lookups of a connected peer, and the longest in an outage.
  static constexpr Duration kRefreshInterval = std::chrono::seconds(10);

  /// `ports` and `entropy` outlive the selector.
  RouteSelector(ServerName name, SourcePortPool& ports, const EntropySource& entropy);

  const ServerName& get_name() const { return name_; }
  const Route& get_route() const { return route_; }
  /// Returns the incarnation that answered when the route was chosen, or zero if none did.
  std::uint64_t get_incarnation() const { return incarnation_; }
  bool is_searching() const { return failure_search_ != nullptr; }

  /// Records that the current route served a connection, which ends the search.
  void record_progress() { failure_search_.reset(); }
  /// Records a timeout or a refusal on the current route, and may change the route. `is_definite` skips the
  /// delay before the first round. `incarnation` is that of the failing connection, or zero. Returns the
  /// probes to send, valid until the next call.
  std::span<const RouteProbe> record_failure(bool is_definite, std::uint64_t incarnation, TimePoint now);

  /// Resolves a host name again, at intervals that grow while the route fails.
  void refresh_name(TimePoint now) const;
  /// Changes to the first address of the name if the current one is gone, or if a list has a new first one.
  void apply_addresses();

  /// Returns the time of the next run_timer, or TimePoint::max() if there is nothing to do.
  TimePoint compute_timer_time(bool is_connected, TimePoint now) const;
  /// May change the route. Returns the probes to send, valid until the next call.
  std::span<const RouteProbe> run_timer(TimePoint now);

  /// Returns the probe of a current round with `nonce`, or null.
  RouteProbe* find_probe(const ProbeNonce& nonce);

 private:
  bool has_host_name() const;
  bool has_preferred_address() const { return has_host_name() || route_.address == first_address_; }
  void change_route(Route route, std::uint64_t incarnation);

  std::unique_ptr<RouteSearch> failure_search_;
  std::unique_ptr<RouteSearch> return_search_;
  ServerName name_;
  SourcePortPool& ports_;
  const EntropySource& entropy_;
  /// As of the latest apply_addresses.
  Address first_address_;
  Route route_;
  std::uint64_t incarnation_ = 0;
};

}  // namespace crpc::detail
