#pragma once

#include <vector>

#include "core/server/connection_table.h"

namespace crpc::detail {

/// In ascending order, so the minimum is the state of several sockets.
enum class DrainState : std::uint8_t {
  kWaiting,     ///< Also before the drain.
  kIncomplete,  ///< The wait has ended, but a silent client has not acknowledged an outcome.
  kComplete,
};

/// Decides how long a drain waits for the clients that have not closed their connections.
class DrainMonitor {
 public:
  /// Covers several retirement notices, so that a live client learns of the drain despite loss.
  static constexpr Duration kIdleSilence = std::chrono::milliseconds(100);
  /// Applies while the client may still need an outcome. One without calls closes its connection, so any
  /// other packet during the drain may be due to a lost request.
  static constexpr Duration kBusySilence = std::chrono::seconds(2);

  /// Starts to wait for the current connections. Later ones only inspect the server. A silence that began
  /// earlier counts, so the connection of a client that crashed long ago costs only the notices.
  void start_waiting(ConnectionTable& connections, TimePoint now) {
    for (const ServerConnection& connection : connections.get_confirmed_connections())
      clients_.push_back(
          {connection.id, connection.channel.received_packets.get_highest(), connection.last_reply_time});
    check_time_ = now;
  }

  /// Records that one more retirement notice has left for every connection by `now`.
  void record_notice_round(TimePoint now) {
    if (++notice_round_count_ == kMinNoticeRoundCount) min_silence_end_time_ = now + kLastNoticeTimeout;
  }

  DrainState get_state() const {
    if (clients_.empty()) return DrainState::kComplete;
    return are_all_silent_ ? DrainState::kIncomplete : DrainState::kWaiting;
  }
  TimePoint get_check_time() const { return clients_.empty() ? TimePoint::max() : check_time_; }

  /// Stops waiting once every connection is closed or has been silent for long enough. A client with an
  /// unacknowledged outcome stays monitored, and its next packet resumes the wait.
  void check_connections(const ConnectionTable& connections, TimePoint receive_horizon) {
    check_time_ = receive_horizon + kCheckInterval;
    std::erase_if(clients_, [&](const Client& client) {
      return connections.find_connection(client.connection_id) == nullptr;
    });
    are_all_silent_ = receive_horizon >= min_silence_end_time_;
    for (Client& client : clients_) {
      const ServerConnection& connection = *connections.find_connection(client.connection_id);
      const std::uint64_t packet_number = connection.channel.received_packets.get_highest();
      client.has_sent_packet |= client.packet_number != packet_number;
      const bool may_need_outcome =
          (client.has_sent_packet && connection.can_lose_outcomes()) || connection.has_unacknowledged_calls();
      // The wait for the ack of an outcome starts when its handler finishes.
      if (std::exchange(client.packet_number, packet_number) != packet_number ||
          connection.side_table.count_running_calls() > 0)
        client.activity_time = receive_horizon;
      const Duration silence = receive_horizon - client.activity_time;
      are_all_silent_ =
          are_all_silent_ && silence >= kIdleSilence && (silence >= kBusySilence || !may_need_outcome);
    }
    if (!are_all_silent_) return;
    std::erase_if(clients_, [&](const Client& client) {
      return !connections.find_connection(client.connection_id)->has_unacknowledged_calls();
    });
  }

 private:
  static constexpr Duration kCheckInterval = std::chrono::milliseconds(5);
  /// Rounds that take no time fill kIdleSilence with these two. Longer rounds extend the wait.
  static constexpr std::uint64_t kMinNoticeRoundCount = 5;
  static constexpr Duration kLastNoticeTimeout = std::chrono::milliseconds(25);

  struct Client {
    std::uint64_t connection_id;
    /// The highest that was received, and when that was first noticed.
    std::uint64_t packet_number;
    TimePoint activity_time;
    bool has_sent_packet = false;
  };

  std::vector<Client> clients_;
  TimePoint check_time_;
  std::uint64_t notice_round_count_ = 0;
  TimePoint min_silence_end_time_ = TimePoint::max();
  bool are_all_silent_ = false;
};

}  // namespace crpc::detail
