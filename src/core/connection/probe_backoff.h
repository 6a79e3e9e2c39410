#pragma once

#include <algorithm>
#include <utility>

#include "crpc/types.h"

namespace crpc::detail {

/// The exponential backoff of one connection's probes and HELLOs.
///
/// Those are outside the congestion window. With a backoff per connection alone, their total rate would grow
/// with the fleet, and after an outage they would delay their own answers. So it depends on the number of
/// connections that probe together: the clients of the server, or the silent servers of the endpoint.
class ProbeBackoff {
 public:
  /// Short enough that calls succeed within 100 ms of a server's return.
  static constexpr Duration kMaxInterval = std::chrono::milliseconds(32);

  /// A server with a shorter round can answer all probes, and spacing them would only delay the end of an
  /// incast.
  static constexpr Duration kMinSparseRound = std::chrono::milliseconds(4);

  /// `silent_peer_count` is that of the endpoint, and outlives this object.
  explicit ProbeBackoff(int& silent_peer_count) : silent_peer_count_(silent_peer_count) {}
  ProbeBackoff(const ProbeBackoff&) = delete;
  ProbeBackoff& operator=(const ProbeBackoff&) = delete;
  ~ProbeBackoff() { set_silent(false); }

  void set_silent(bool is_silent) {
    if (std::exchange(is_silent_, is_silent) != is_silent) silent_peer_count_ += is_silent ? 1 : -1;
  }
  /// The server has answered a HELLO after `delay`. Until the first ack, nothing else shows its load.
  void record_handshake_delay(Duration delay) { round_duration_ = std::max(round_duration_, delay); }
  /// The server has `client_count` clients, and a packet has spent `ack_delay` in it.
  void record_server_load(int client_count, Duration ack_delay) {
    batch_cost_ = std::clamp(ack_delay, kMinBatchCost, batch_cost_);
    round_duration_ = (client_count - 1) * batch_cost_;
  }
  /// `other` is of an older connection to the same server. The first packets of a connection may all wait
  /// behind those of other new clients, and so not show the cost of a batch.
  void inherit_batch_cost(const ProbeBackoff& other) { batch_cost_ = other.batch_cost_; }
  /// Returns the time in which the server answers one packet of each other client.
  Duration get_round_duration() const { return round_duration_; }

  /// Returns the mean time until the probe after `probe_count` unanswered ones. It is at least one round of
  /// the server, and doubles. Without other clients it is an eighth of `silence_duration`, or else a burst of
  /// ten lost probes would cost a thousand probe timeouts.
  Duration compute_interval(Duration silence_duration, std::uint32_t probe_count) const {
    const Duration backoff =
        silence_duration / 8 + round_duration_ * ((1 << std::min(probe_count, 16U)) / 2 - 1);
    // At most doubling the silence gives a short outage a short recovery.
    const Duration endpoint_interval =
        is_silent_ ? std::min(silence_duration, (silent_peer_count_ - 1) * kIntervalPerSilentPeer)
                   : Duration::zero();
    return std::max({std::min(backoff, kMaxInterval),
                     round_duration_ > kMinSparseRound ? round_duration_ : Duration::zero(),
                     endpoint_interval});
  }

 private:
  static constexpr Duration kIntervalPerSilentPeer = std::chrono::milliseconds(1);
  static constexpr Duration kMinBatchCost = std::chrono::microseconds(2);

  int& silent_peer_count_;
  /// The shortest ack delay. More than its initial value is a queue or a handler, and a probe has neither.
  Duration batch_cost_ = std::chrono::microseconds(100);
  /// Until the server shows its load, the client assumes that it has about a hundred others.
  Duration round_duration_ = std::chrono::microseconds(1000);
  bool is_silent_ = false;
};

}  // namespace crpc::detail
