#pragma once

#include <map>
#include <vector>

#include "crpc/testing.h"

namespace crpc::simulation {

struct FleetOptions {
  std::size_t server_count = 400;
  std::size_t client_count = 600;
  std::uint64_t seed = 1;
  double loss = 0;
  /// By default the 212,992 bytes of an unconfigured kernel, of which a short datagram uses about 768.
  std::size_t receive_queue_bytes = 26'000;
};

struct PhaseReport {
  /// Virtual time until every client had a response from every server, or the length of an idle phase.
  Duration duration{};
  /// Client-server pairs that had a response.
  std::size_t success_count = 0;
  std::map<Status, std::size_t> failure_counts;
  std::uint64_t handshake_count = 0;
  std::uint64_t datagram_count = 0;
  std::uint64_t queue_drop_count = 0;
  std::uint64_t poll_count = 0;
  /// Incoming connections at the end of the phase, unconfirmed ones included.
  std::uint64_t server_connection_count = 0;
};

/// Servers and clients in the simulator, with a session between every pair.
class Fleet {
 public:
  explicit Fleet(const FleetOptions& options);

  /// Every client calls every server at the same instant, and repeats a call that fails.
  PhaseReport call_all_servers();
  PhaseReport run_idle(Duration duration);
  void restart_servers();
  void restart_clients();

 private:
  void submit_call(std::size_t session_index);
  PhaseReport measure_phase(const std::function<void()>& run_phase);

  PhaseReport report_;
  std::vector<testing::Node*> servers_;
  std::vector<testing::Node*> clients_;
  std::vector<Session> sessions_;

  testing::Simulation simulation_;
};

}  // namespace crpc::simulation
