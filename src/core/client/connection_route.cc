#include "core/client/connection_route.h"

#include <fmt/format.h>

#include <algorithm>

namespace crpc::detail {
namespace {

/// The answers to the probes of a PortComparison get two probe timeouts, and at least this long.
constexpr Duration kMinTrialDuration = std::chrono::milliseconds(20);

}  // namespace

bool ConnectionRoute::detect_change() {
  if (is_current()) return false;
  const Route& route = peer_.routes.get_route();
  peer_.health.mark_up();
  if (route.address != route_.address) peer_.failures.change_server(context_.clock->get_recent_time());
  ++context_.statistics.route_changes;
  context_.options.log(
      LogLevel::kInfo,
      fmt::format("{} is now reached at {}{}", peer_.routes.get_name().to_string(), route.address.to_string(),
                  route.source_port != route_.source_port ? " from another source port" : ""));
  return true;
}

bool ConnectionRoute::report_failure(bool is_definite, TimePoint now) {
  if (!is_current()) return true;
  send_route_probes(context_,
                    peer_.routes.record_failure(is_definite, link_ != nullptr ? link_->incarnation : 0, now),
                    peer_);
  return detect_change();
}

RouteProbe* ConnectionRoute::find_probe(const ProbeNonce& nonce) {
  RouteProbe* probe = own_search_ ? own_search_->find_probe(nonce) : nullptr;
  return probe == nullptr && port_comparison_ ? port_comparison_->find_probe(nonce) : probe;
}

void ConnectionRoute::move_to_route(const Route& route, TimePoint now) {
  route_ = route;
  link_->channel.address = welcome_source_ = route_.address;
  link_->channel.local_address = route_.get_local_address();
  link_->mtu.handle_route_change(now);
}

void ConnectionRoute::search_own_server(TimePoint now) {
  if (!own_search_) own_search_ = std::make_unique<RouteSearch>(context_.source_ports, context_.entropy, now);
  const RouteProbe* answer = own_search_->find_best_answer(link_->incarnation);
  if (answer != nullptr && answer->incarnation == link_->incarnation && answer->route != route_) {
    move_to_route(answer->route, now);
    own_search_.reset();
  } else if (own_search_->is_round_due(now)) {
    send_route_probes(context_, own_search_->start_round(route_, {}, now), peer_);
  }
}

void ConnectionRoute::compare_source_ports(bool may_move, TimePoint now) {
  if (!port_comparison_)
    port_comparison_ = std::make_unique<PortComparison>(context_.source_ports, context_.entropy);
  if (port_comparison_->has_trial()) {
    const std::optional<Route> new_route = port_comparison_->finish_due_trial(link_->incarnation, now);
    if (new_route && may_move && new_route->address == route_.address) {
      peer_.routes.change_route(*new_route, link_->incarnation);
      if (detect_change()) move_to_route(*new_route, now);
    }
  } else if (may_move) {
    const Duration timeout = std::max(kMinTrialDuration, 2 * link_->recovery.get_probe_timeout());
    send_route_probes(context_, port_comparison_->start_due_trial(route_, timeout, now), peer_);
  }
}

}  // namespace crpc::detail
