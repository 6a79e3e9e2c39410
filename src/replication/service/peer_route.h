#pragma once

#include <algorithm>
#include <cstdint>

#include "crpc/types.h"

namespace crpc::replication::detail {

/// The service name of every log port. The token identifies the process.
inline constexpr const char* kLogServiceName = "replica-log-thread";

/// The socket of a replica's log thread. A request that arrives there needs no hand-over from an endpoint
/// thread and back (journal/replicated-data-path.md).
struct LogPort {
  /// Random, and revealed only on the replica's main port, so that a firewall rule for that one covers both.
  std::uint64_t token = 0;
  /// Zero stands for the main port.
  std::uint64_t port = 0;
};

/// Selects the port for the requests of Consensus to one peer: its log port while that responds, and
/// otherwise its main port. A firewall may block the log port, and a restart changes it.
class PeerRoute {
 public:
  explicit PeerRoute(Duration election_timeout) : election_timeout_(election_timeout) {}

  /// For a request that leaves at `now`. After a silence, heartbeats return to the main port well within the
  /// peer's election timeout.
  LogPort select_port(TimePoint now) {
    expiry_time_ = std::min(expiry_time_, now + election_timeout_ / 3);
    return now < expiry_time_ ? log_port_ : LogPort{};
  }
  /// The latest that the peer has stated, whether or not it responds.
  const LogPort& get_log_port() const { return log_port_; }
  /// Returns whether to ask the peer for its log port now.
  bool start_lookup(TimePoint now) {
    if (now < std::max(expiry_time_, next_lookup_time_)) return false;
    next_lookup_time_ = now + kLookupInterval;
    return true;
  }
  /// select_port returns `log_port` once a request to it has had a response.
  void set_log_port(const LogPort& log_port) { log_port_ = log_port; }
  void record_log_port_response(TimePoint now) {
    expiry_time_ = now + election_timeout_;
    next_lookup_time_ = {};
  }

 private:
  static constexpr Duration kLookupInterval = std::chrono::seconds(1);

  Duration election_timeout_;
  LogPort log_port_;
  TimePoint expiry_time_;
  TimePoint next_lookup_time_;
};

}  // namespace crpc::replication::detail
