#pragma once

#include <algorithm>
#include <utility>

#include "crpc/types.h"

namespace crpc::detail {

/// One connection's entry in its endpoint's count of silent peers.
///
/// Probes and HELLOs are outside the congestion window. With a backoff limit per connection alone, their
/// total rate would grow with the fleet, and after a fleet-wide outage they would delay their own answers.
class SilentPeerEntry {
 public:
  /// `silent_peer_count` outlives the entry.
  explicit SilentPeerEntry(int& silent_peer_count) : silent_peer_count_(silent_peer_count) {}
  SilentPeerEntry(const SilentPeerEntry&) = delete;
  SilentPeerEntry& operator=(const SilentPeerEntry&) = delete;
  ~SilentPeerEntry() { set_silent(false); }

  void set_silent(bool is_silent) {
    if (std::exchange(is_silent_, is_silent) != is_silent) silent_peer_count_ += is_silent ? 1 : -1;
  }

  /// Returns the minimum time until the next probe or HELLO. It at most doubles `silence_duration`, so a
  /// short outage has a short recovery.
  Duration compute_min_backoff(Duration silence_duration) const {
    if (!is_silent_) return {};
    return std::min({silence_duration, (silent_peer_count_ - 1) * kBackoffPerSilentPeer, kMaxBackoff});
  }

 private:
  static constexpr Duration kBackoffPerSilentPeer = std::chrono::milliseconds(1);
  /// A route change takes up to seven intervals, and must complete within 2 s.
  static constexpr Duration kMaxBackoff = std::chrono::milliseconds(250);

  int& silent_peer_count_;
  bool is_silent_ = false;
};

}  // namespace crpc::detail
