#pragma once

#include <memory>

#include "core/client/connection_link.h"
#include "core/path/port_comparison.h"

namespace crpc::detail {

/// The route of one outgoing connection. It reports the connection's failures to the peer's RouteSelector,
/// and moves an established connection to another route to the same server.
class ConnectionRoute {
 public:
  /// Starts with the current route of `peer`. Both arguments outlive it.
  ConnectionRoute(CoreContext& context, Peer& peer)
      : context_(context), peer_(peer), route_(peer.routes.get_route()) {}

  const Route& get_route() const { return route_; }
  /// True if new connections of the peer take this route too.
  bool is_current() const { return peer_.routes.get_route() == route_; }
  /// As !is_current, after the selector has had its turn. It counts and logs a change.
  bool detect_change();
  /// Reports a timeout or a refusal. Returns whether the selector now prefers another route.
  bool report_failure(bool is_definite, TimePoint now);
  /// Returns the probe with `nonce` that was sent for this connection and not for its peer, or null.
  RouteProbe* find_probe(const ProbeNonce& nonce);

  /// The members below require it. `link` outlives their use.
  void attach_link(ConnectionLink& link, const Address& welcome_source) {
    link_ = &link;
    welcome_source_ = welcome_source;
  }
  /// True if the connection's server has answered from `source`, or is dialled there.
  bool is_server_address(const Address& source) const {
    return has_same_ip_and_port(source, route_.address) || source == welcome_source_;
  }
  void move_to_route(const Route& route, TimePoint now);
  /// Tries other source ports to the server of a silent connection that its peer has left.
  void search_own_server(TimePoint now);
  /// Moves a lossy connection if another source port is less lossy. Only Peer::connection starts a trial.
  void avoid_lossy_port(bool takes_new_calls, TimePoint now) {
    if ((port_comparison_ && port_comparison_->has_trial()) ||
        link_->flows.get_path_loss_rate() > PortComparison::kMinLossRate) [[unlikely]]
      compare_source_ports(takes_new_calls && is_current(), now);
  }

 private:
  void compare_source_ports(bool may_move, TimePoint now);

  ConnectionLink* link_ = nullptr;
  std::unique_ptr<PortComparison> port_comparison_;
  CoreContext& context_;
  Peer& peer_;
  Route route_;
  Address welcome_source_;
  std::unique_ptr<RouteSearch> own_search_;
};

}  // namespace crpc::detail
