#pragma once

#include <cstdint>
#include <string_view>

#include "crpc/types.h"

namespace crpc {

/// Faults injected into received datagrams, for tests and benchmarks. Probabilities are per datagram.
struct FaultOptions {
  double loss = 0;
  /// Mean number of consecutive datagrams in a loss burst. 1 gives independent losses.
  double burst_length = 1;
  double duplicate = 0;
  double corrupt = 0;
  /// Probability that a datagram is held for `reorder_delay`, so that later ones pass it.
  double reorder = 0;
  Duration reorder_delay = std::chrono::microseconds(100);
  Duration delay{};
  /// Upper bound of a uniformly distributed extra delay.
  Duration jitter{};
  /// Seeds the faults only, never an incarnation or a nonce.
  std::uint64_t seed = 1;
  /// If nonzero, `loss` applies only in the odd-numbered periods of this length since the epoch of the steady
  /// clock. All processes of a machine switch together, so one run can compare rates with and without loss.
  Duration loss_period{};

  /// Parses "loss=0.01,burst=4,duplicate=0.001,corrupt=0.001,reorder=0.01,reorder-us=100,delay-us=20,
  /// jitter-us=10"; every item is optional. Throws Error.
  static FaultOptions parse(std::string_view text);

  bool is_enabled() const;
};

/// Throws Error if a value is out of range.
void validate_options(const FaultOptions& options);

}  // namespace crpc
