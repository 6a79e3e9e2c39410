#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "crpc/fault_options.h"
#include "crpc/types.h"
#include "util/tunable.h"

namespace crpc::detail {

/// The faults of one datagram. If `drop` is set, the other members are zero.
struct FaultDecision {
  bool drop = false;
  /// Applies to the original only, through FaultModel::corrupt_datagram.
  bool corrupt = false;
  /// An intact second copy arrives after `duplicate_delay`.
  bool duplicate = false;
  Duration delay{};
  Duration duplicate_delay{};

  friend bool operator==(const FaultDecision&, const FaultDecision&) = default;
};

/// Draws the faults of successive datagrams. Equal options give equal sequences on every platform.
class FaultModel {
 public:
  /// Throws Error if `options` is invalid.
  explicit FaultModel(const FaultOptions& options);

  FaultDecision decide_faults(TimePoint time) {
    in_loss_burst_ =
        !TUNE(a, 0) && is_loss_active(time) && draw_event(in_loss_burst_ ? loss_after_loss_ : loss_after_delivery_);
    if (in_loss_burst_ || is_loss_only_) return {.drop = in_loss_burst_};
    return decide_delivery_faults();
  }

  /// Flips one random bit of `datagram`, unless it is empty.
  void corrupt_datagram(std::span<std::byte> datagram);

 private:
  bool is_loss_active(TimePoint time) const {
    return options_.loss_period == Duration{} || time.time_since_epoch() / options_.loss_period % 2 == 1;
  }
  /// SplitMix64: 8 bytes of state, since a virtual network has a model per link.
  std::uint64_t draw_bits() {
    std::uint64_t bits = random_state_ += 0x9e3779b97f4a7c15;
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  }
  /// Returns a uniform value in [0, 1).
  double draw_fraction() { return static_cast<double>(draw_bits() >> 11) * 0x1p-53; }
  bool draw_event(double probability) { return probability > 0 && draw_fraction() < probability; }
  Duration draw_delay();
  FaultDecision decide_delivery_faults();

  FaultOptions options_;
  std::uint64_t random_state_;
  /// Transition probabilities of a two-state Markov chain (the Gilbert model).
  double loss_after_loss_ = 0;
  double loss_after_delivery_ = 0;
  bool in_loss_burst_ = false;
  bool is_loss_only_ = false;
};

}  // namespace crpc::detail
