#pragma once

#include <functional>

#include "core/client/packet_builder.h"
#include "core/core_context.h"
#include "core/path/mtu_search.h"

namespace crpc::detail {

/// Sets the datagram size and the use of GSO for both directions of an outgoing connection.
///
/// Both start from the MTU of the local route, so a path that carries it never sees a probe. A direction is
/// searched when many of its round trips have a loss, which is how a black hole shows, and when the route's
/// MTU falls. Probes leave only ahead of other packets, and loss recovery gives their verdict, so there is no
/// timer.
class MtuDiscovery {
 public:
  /// A packet that the server has acknowledged or skipped. See LossRecovery::settle_packets.
  struct PacketReport {
    std::uint64_t number;
    PacketShape shape;
    bool is_acked;
    bool is_overdue;
  };

  MtuDiscovery(CoreContext& context, Channel& channel, TimePoint now);

  /// True if send_probes should run before the next batch.
  bool has_work(TimePoint now) const { return now >= work_time_; }
  /// `begin_batch` returns a builder that ignores the congestion window.
  void send_probes(const std::function<PacketBuilder()>& begin_batch, TimePoint now);

  /// Takes the verdict of the calls on a packet, and returns the final one. A lost probe is not congestion.
  PacketVerdict settle_packet(const PacketReport& packet, PacketVerdict verdict, TimePoint now) {
    if (is_quiet_ && packet.is_acked) [[likely]]
      return verdict;
    return examine_packet(packet, verdict, now);
  }
  /// The server's packet numbers have a gap.
  void record_missing_reply(TimePoint now) { record_loss(receive_, now); }
  void handle_reply(const MtuReplyFrame& frame);
  /// Call it after the address or the source port of the channel has changed.
  void handle_route_change(TimePoint now);

  std::uint32_t get_send_mtu() const {
    return send_.search.get_datagram_bytes() + get_ip_udp_header_bytes(channel_.address);
  }
  std::uint32_t get_receive_mtu() const {
    return receive_.search.get_datagram_bytes() + get_ip_udp_header_bytes(channel_.address);
  }

 private:
  struct Direction {
    explicit Direction(std::uint16_t initial_bytes)
        : search(initial_bytes, kMinDatagramLimit), max_bytes(initial_bytes) {}

    MtuSearch search;
    std::uint16_t max_bytes;
    /// A leaky bucket: round trips with a loss fill it, and every round trip drains it.
    std::uint16_t loss_score = 0;
    bool has_loss_in_round = false;
    bool is_probe_delivered = false;
    /// The packet numbers of the probe in flight. Both are zero if there is none.
    std::uint64_t first_probe_number = 0;
    std::uint64_t last_probe_number = 0;
    /// Losses start no search before this time.
    TimePoint holdoff_time;
  };

  /// `route_mtu` is zero if it is unknown.
  std::uint16_t compute_datagram_bytes(std::uint32_t route_mtu) const;
  PacketVerdict examine_packet(const PacketReport& packet, PacketVerdict verdict, TimePoint now);
  void record_sent_packet(const PacketReport& packet, TimePoint now);
  void record_loss(Direction& direction, TimePoint now);
  /// Searches both directions up to `route_mtu`, if that limit has changed.
  void follow_route(std::uint32_t route_mtu);
  void start_search(Direction& direction);
  void finish_probe(Direction& direction, TimePoint now);
  /// Brings the channel and the members that the inline functions read up to date.
  void apply_state();

  /// No search is running, and both loss scores are zero.
  bool is_quiet_ = true;
  TimePoint work_time_;
  CoreContext& context_;
  Channel& channel_;
  /// The lower `mtu` of both peers. Unlike Channel::max_datagram_bytes, it holds for either IP version.
  std::uint32_t max_mtu_;
  Direction send_;
  Direction receive_;
  /// The current round trip ends when this packet is settled.
  std::uint64_t round_end_number_ = 0;
  /// What the lost packets had that no later, delivered one has matched.
  PacketShape suspect_shape_;
  TimePoint raise_time_;
};

}  // namespace crpc::detail
