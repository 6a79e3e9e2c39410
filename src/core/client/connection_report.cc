#include "core/client/connection_report.h"

#include "core/client/client_connection.h"

namespace crpc::detail {
namespace {

Bottleneck find_bottleneck(const ClientConnection& connection, TimePoint now) {
  const ConnectionLink* const link = connection.find_link();
  if (link == nullptr) return Bottleneck::kHandshake;
  if (!connection.is_server_answering()) return Bottleneck::kPeerSilent;
  if (!connection.takes_new_calls()) return Bottleneck::kDraining;
  const Pacer& pacer = link->flows.get_pacer(TrafficClass::kSmall);
  const bool is_paced = now < pacer.get_departure_time();
  if (connection.has_sendable_calls()) {
    if (!connection.is_validated(now)) return Bottleneck::kHandshake;
    return is_paced || pacer.get_free_window() == 0 ? Bottleneck::kCongestionWindow : Bottleneck::kBatchDelay;
  }
  const Bottleneck bottleneck = link->exchange.find_bottleneck();
  const bool is_transferring =
      bottleneck == Bottleneck::kCredits || bottleneck == Bottleneck::kCongestionWindow;
  return !is_transferring && connection.get_peer().queued_count > 0 ? Bottleneck::kSlots : bottleneck;
}

}  // namespace

ConnectionInfo describe_connection(const ClientConnection& connection, const KeyRing& key_ring,
                                   TimePoint now) {
  const Peer& peer = connection.get_peer();
  ConnectionInfo info{.peer = connection.get_route().address,
                      .is_outgoing = true,
                      .bottleneck = find_bottleneck(connection, now),
                      .session_count = peer.get_session_count(),
                      .queued_calls = peer.connection == &connection ? peer.queued_count : 0,
                      .calls_in_flight = connection.get_call_count()};
  if (const ConnectionLink* const link = connection.find_link()) {
    info.key_id = link->channel.key_id;
    info.key_name = key_ring.get_name(info.key_id);
    info.send_mtu = link->mtu.get_send_mtu();
    info.receive_mtu = link->mtu.get_receive_mtu();
    info.server_incarnation = link->incarnation;
    info.window_bytes = link->flows.get_window_bytes();
    info.bytes_in_flight = link->flows.get_bytes_in_flight();
    info.batch_delay = link->scheduler.get_batch_delay();
    info.smoothed_rtt = link->recovery.get_rtt().get_smoothed_rtt();
  }
  return info;
}

}  // namespace crpc::detail
