#include "core/path/mtu_discovery.h"

#include <algorithm>

namespace crpc::detail {
namespace {

/// Assumed if the route's MTU cannot be read.
constexpr std::uint32_t kEthernetMtu = 1500;
/// The score grows while more than one round trip in this many has a loss. That catches a path that drops GSO
/// batches, on which the congestion window keeps returning to single datagrams.
constexpr std::uint16_t kLossWeight = 16;
/// Three lossy round trips in a row are common at the start of an incast.
constexpr std::uint16_t kMaxLossScore = 3 * kLossWeight;
/// A transfer under random loss has a loss in every round trip. This bounds its probes.
constexpr Duration kHoldoffDuration = std::chrono::milliseconds(250);
/// PMTU_RAISE_TIMER of RFC 8899. It can be short because an unchanged path takes only five probes.
constexpr Duration kRaiseInterval = std::chrono::seconds(10);

}  // namespace

MtuDiscovery::MtuDiscovery(CoreContext& context, Channel& channel, TimePoint now)
    : context_(context),
      channel_(channel),
      max_mtu_(channel.max_datagram_bytes + get_ip_udp_header_bytes(channel.address)),
      send_(compute_datagram_bytes(context.sink.read_route_mtu(channel.address))),
      receive_(send_.max_bytes),
      raise_time_(now + kRaiseInterval) {
  apply_state();
}

std::uint16_t MtuDiscovery::compute_datagram_bytes(std::uint32_t route_mtu) const {
  const std::uint32_t mtu = std::min(route_mtu != 0 ? route_mtu : kEthernetMtu, max_mtu_);
  return std::clamp<std::uint16_t>(get_max_datagram_bytes(mtu, channel_.address), kMinDatagramLimit,
                                   channel_.max_datagram_bytes);
}

void MtuDiscovery::apply_state() {
  channel_.set_datagram_limit(send_.search.get_datagram_bytes(), context_.protector.get_tag_bytes());
  channel_.uses_gso = send_.search.allows_gso();
  channel_.reply_datagram_limit =
      receive_.search.get_datagram_bytes() | (receive_.search.allows_gso() ? 0 : ClientHeader::kNoGsoFlag);
  is_quiet_ = true;
  work_time_ = raise_time_;
  for (const Direction* direction : {&send_, &receive_}) {
    if (direction->search.is_running() || direction->loss_score > 0) is_quiet_ = false;
    if (direction->search.is_running() && direction->last_probe_number == 0) work_time_ = TimePoint{};
  }
}

void MtuDiscovery::start_search(Direction& direction) {
  ++context_.statistics.mtu_searches;
  direction.search.start_search(direction.max_bytes);
  direction.first_probe_number = direction.last_probe_number = 0;
  apply_state();
}

void MtuDiscovery::follow_route(std::uint32_t route_mtu) {
  const std::uint16_t route_bytes = compute_datagram_bytes(route_mtu);
  if (std::exchange(send_.max_bytes, route_bytes) == route_bytes) return;
  // The route is only a first guess for the server's direction, whose search may exceed it.
  receive_.search.start_search(route_bytes);
  receive_.max_bytes = std::clamp(receive_.max_bytes, route_bytes, compute_datagram_bytes(max_mtu_));
  start_search(send_);
  start_search(receive_);
}

void MtuDiscovery::handle_route_change(TimePoint now) {
  raise_time_ = now;
  apply_state();
}

void MtuDiscovery::record_loss(Direction& direction, TimePoint now) {
  if (std::exchange(direction.has_loss_in_round, true)) return;
  if (std::exchange(is_quiet_, false)) round_end_number_ = channel_.next_packet_number;
  direction.loss_score = std::min(direction.loss_score, kMaxLossScore) + kLossWeight;
  if (context_.path_errors.find_cause(channel_.address, now) == PathError::Cause::kPacketTooBig)
    follow_route(context_.sink.read_route_mtu(channel_.address));
  if (direction.loss_score > kMaxLossScore && !direction.search.is_running() && now >= direction.holdoff_time)
    start_search(direction);
}

void MtuDiscovery::send_probes(const std::function<PacketBuilder()>& begin_batch, TimePoint now) {
  const bool is_raise_due = now >= raise_time_;
  if (is_raise_due) {
    raise_time_ = now + kRaiseInterval;
    // The kernel keeps an MTU from an ICMP message for 600 s, even if the path has recovered.
    const std::uint32_t configured_mtu = context_.sink.read_configured_mtu(channel_.address);
    follow_route(configured_mtu != 0 ? configured_mtu : context_.sink.read_route_mtu(channel_.address));
  }
  for (Direction* direction : {&send_, &receive_}) {
    const MtuSearch& search = direction->search;
    if (is_raise_due && !search.is_running() &&
        (search.get_datagram_bytes() < direction->max_bytes || !search.allows_gso()))
      start_search(*direction);
    const std::optional<MtuProbe> probe = search.get_probe();
    if (!probe || direction->last_probe_number != 0) continue;

    direction->is_probe_delivered = false;
    direction->first_probe_number = channel_.next_packet_number;
    const ProbeSizeScope scope(channel_, probe->datagram_bytes, context_.protector.get_tag_bytes());
    PacketBuilder builder = begin_batch();
    if (direction == &receive_) {
      builder.write_frame<MtuProbeFrame>(probe->datagram_bytes, probe->datagram_count);
      builder.add_answer_bytes(std::size_t{probe->datagram_bytes} * probe->datagram_count);
    } else {
      for (std::size_t index = 0; index < probe->datagram_count; ++index) {
        builder.write_frame<PingFrame>();
        builder.get_writer().pad_datagram();
      }
    }
    builder.send_batch();
    direction->last_probe_number = channel_.next_packet_number - 1;
  }
  apply_state();
}

void MtuDiscovery::handle_reply(const MtuReplyFrame& frame) {
  if (receive_.search.get_probe() == MtuProbe{frame.datagram_bytes, frame.datagram_count})
    receive_.is_probe_delivered = true;
}

PacketVerdict MtuDiscovery::examine_packet(const PacketReport& packet, PacketVerdict verdict, TimePoint now) {
  for (Direction* direction : {&send_, &receive_}) {
    if (packet.number < direction->first_probe_number || packet.number > direction->last_probe_number)
      continue;
    if (direction == &send_ && packet.is_acked) send_.is_probe_delivered = true;
    if (!direction->is_probe_delivered && !packet.is_overdue) return {};
    if (packet.number == direction->last_probe_number) finish_probe(*direction, now);
    return {.is_settled = true, .is_mtu_probe = true};
  }
  if (!verdict.is_settled) return verdict;
  if (packet.number >= round_end_number_) {
    round_end_number_ = channel_.next_packet_number;
    for (Direction* direction : {&send_, &receive_}) {
      direction->has_loss_in_round = false;
      if (direction->loss_score > 0) --direction->loss_score;
    }
    apply_state();
  }
  record_sent_packet(packet, now);
  return verdict;
}

// Ordinary packets usually disprove a black hole, so that a congested path does not get probes on top.
void MtuDiscovery::record_sent_packet(const PacketReport& packet, TimePoint now) {
  if (packet.shape.plaintext_bytes >= suspect_shape_.plaintext_bytes)
    suspect_shape_.plaintext_bytes = packet.is_acked ? 0 : packet.shape.plaintext_bytes;
  if (packet.shape.is_in_gso_batch) suspect_shape_.is_in_gso_batch = !packet.is_acked;
  const std::size_t min_plaintext_bytes =
      channel_.compute_plaintext_bytes(kMinDatagramLimit, context_.protector.get_tag_bytes());
  if (suspect_shape_.plaintext_bytes <= min_plaintext_bytes && !suspect_shape_.is_in_gso_batch) {
    send_.loss_score = 0;
    send_.has_loss_in_round = false;
  } else if (!packet.is_acked) {
    record_loss(send_, now);
  }
}

void MtuDiscovery::finish_probe(Direction& direction, TimePoint now) {
  MtuSearch& search = direction.search;
  const bool allowed_gso = search.allows_gso();
  const std::uint16_t previous_bytes = search.get_datagram_bytes();
  direction.is_probe_delivered ? search.record_delivery() : search.record_loss();
  if (allowed_gso && !search.allows_gso()) ++context_.statistics.gso_fallbacks;
  // Most paths are symmetric, so the other direction need not find the same black hole by its own losses.
  Direction& other = &direction == &send_ ? receive_ : send_;
  const bool has_shrunk = search.get_datagram_bytes() < previous_bytes;
  if (has_shrunk) other.search.start_search(search.get_datagram_bytes());
  if (has_shrunk || (allowed_gso && !search.allows_gso() && other.search.allows_gso())) start_search(other);
  direction.first_probe_number = direction.last_probe_number = 0;
  if (!search.is_running()) {
    direction.loss_score = 0;
    direction.has_loss_in_round = false;
    // The next black hole must be found before it ends the connection.
    direction.holdoff_time = now + std::min(kHoldoffDuration, context_.options.tuning.give_up_timeout / 4);
  }
  apply_state();
}

}  // namespace crpc::detail
