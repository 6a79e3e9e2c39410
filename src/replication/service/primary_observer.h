#pragma once

#include <deque>
#include <functional>
#include <map>

#include "replication/consensus/consensus.h"
#include "replication/service/peer_sessions.h"

namespace crpc::replication::detail {

/// What a backup knows against its primary. It is the optional request of kGetPeerReportMethod.
struct PrimaryObservation {
  Epoch epoch = 0;
  Address observer;
  /// The connections of clients to which the primary is silent, while it answers the observer promptly.
  std::uint64_t cut_off_count = 0;
  /// A third of the observer's pings to the primary lost a packet, or half of them were late.
  bool is_primary_slow = false;
  /// Its pings to the other backup did far better.
  bool prefers_other_backup = false;
  /// Its own log thread has been stalled for part of the last seconds.
  bool is_observer_slow = false;
};

Buffer encode_observation(const PrimaryObservation& observation);
/// Returns nothing if `bytes` is too short.
std::optional<PrimaryObservation> decode_observation(ByteView bytes);

/// A request on a log port that gets itself as the response. No message of Consensus is this short.
inline constexpr std::size_t kPingBytes = 2;

/// A backup's measurements for the HandoverPolicy of its primary (journal/choosing-the-primary.md). It pings
/// log ports, where no call of a client waits, so a delay is that of the host or its link and not of the
/// load.
class PrimaryObserver {
 public:
  /// The references outlive this object.
  PrimaryObserver(const Address& address, const Consensus& consensus, PeerSessions& peers,
                  Duration min_election_timeout, const Endpoint& clock,
                  std::function<std::uint64_t()> count_cut_off_clients)
      : address_(address),
        consensus_(consensus),
        peers_(peers),
        max_delay_(min_election_timeout * 3 / 5),
        max_turn_gap_(min_election_timeout / 5),
        clock_(clock),
        count_cut_off_clients_(std::move(count_cut_off_clients)) {}

  /// For a member that has stated in a PeerReport that it answers pings.
  void set_log_port(const Address& peer, const LogPort& log_port);
  /// Call it on each turn, and by the time that it returns.
  TimePoint poll(TimePoint now);

 private:
  struct Ping {
    TimePoint send_time;
    /// Empty until the response.
    std::optional<Duration> round_trip{};
    bool has_loss = false;
  };
  struct Target {
    /// The time beyond the shortest round trip, so that distance does not count.
    Duration get_delay(const Ping& ping, TimePoint now) const;

    LogPort log_port;
    std::deque<Ping> pings{};
    Duration min_round_trip = Duration::max();
    std::int64_t lost_packet_count = 0;
  };

  /// Returns the share of the latest `count` pings of `target` that lost a packet or were late. With a
  /// `reference`, whatever also hit its simultaneous ping is the observer's own fault, and does not count.
  double get_slow_share(const Target& target, const Target* reference, std::size_t count,
                        TimePoint now) const;
  void run_step(TimePoint now);
  void measure_own_stalls(TimePoint now);
  void send_ping(const Address& peer, Target& target, TimePoint now);
  /// Sends the pings that are due, and returns the delays.
  PrimaryObservation measure_delays(const Address& primary, TimePoint now);
  void send_observation(const Address& primary, PrimaryObservation observation, TimePoint now);

  const Address address_;
  const Consensus& consensus_;
  PeerSessions& peers_;
  /// A ping with a longer delay is late. A healthy host that is saturated delays them by a few milliseconds.
  const Duration max_delay_;
  /// Two ticks of consensus.
  const Duration max_turn_gap_;
  const Endpoint& clock_;
  const std::function<std::uint64_t()> count_cut_off_clients_;
  std::map<Address, Target> targets_;
  Epoch epoch_ = 0;
  TimePoint turn_time_ = clock_.get_time();
  /// Of the recent time, in which no turn ran although one was due.
  double stalled_share_ = 0;
  TimePoint next_step_time_;
  TimePoint next_observation_time_;
  /// When the latest observation left that the primary's main port has answered promptly.
  TimePoint prompt_time_;
  bool has_cut_off_clients_ = false;
};

}  // namespace crpc::replication::detail
