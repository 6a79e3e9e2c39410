#pragma once

#include <random>

#include "crpc/testing.h"

namespace crpc::testing {

/// A backlogged TCP flow with SACK and CUBIC (RFC 9438) through the ingress queue of one node. It must not
/// move, and must exist while the simulation runs.
class LossBasedFlow {
 public:
  static constexpr std::size_t kPacketBytes = 1500;

  /// `loss` is the probability of a random loss ahead of the queue.
  LossBasedFlow(Simulation& simulation, const Node& receiver, Duration base_rtt, double loss,
                std::mt19937_64& random);

  std::uint64_t get_delivered_bytes() const { return delivered_count_ * kPacketBytes; }

 private:
  void fill_window();
  void handle_ack();
  void handle_loss(TimePoint send_time);

  Simulation& simulation_;
  const Node& receiver_;
  Duration base_rtt_;
  Duration last_queue_delay_{};
  std::bernoulli_distribution loss_;
  std::mt19937_64& random_;
  /// Windows are in packets. `max_window_` is zero during slow start.
  double window_ = 10;
  double reno_window_ = 0;
  double max_window_ = 0;
  TimePoint recovery_start_time_;
  int in_flight_count_ = 0;
  std::uint64_t delivered_count_ = 0;
};

}  // namespace crpc::testing
