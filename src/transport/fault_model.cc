#include "transport/fault_model.h"

#include <algorithm>

namespace crpc::detail {

FaultModel::FaultModel(const FaultOptions& options) : options_(options), random_state_(options.seed) {
  validate_options(options);
  // Hashing the seed keeps seeds that differ by the generator's increment from sharing a sequence.
  random_state_ = draw_bits();

  // Independent losses already form bursts of mean length 1 / (1 - loss), which is the lower bound.
  loss_after_loss_ = std::max(options.loss, 1 - 1 / options.burst_length);
  loss_after_delivery_ = options.loss < 1 ? options.loss * (1 - loss_after_loss_) / (1 - options.loss) : 1;

  FaultOptions without_loss = options;
  without_loss.loss = 0;
  is_loss_only_ = !without_loss.is_enabled();
}

void FaultModel::corrupt_datagram(std::span<std::byte> datagram) {
  if (datagram.empty()) return;
  const std::uint64_t bit_index = draw_bits() % (datagram.size() * 8);
  datagram[bit_index / 8] ^= std::byte{1} << (bit_index % 8);
}

Duration FaultModel::draw_delay() {
  Duration delay = options_.delay + std::chrono::duration_cast<Duration>(options_.jitter * draw_fraction());
  if (draw_event(options_.reorder)) delay += options_.reorder_delay;
  return delay;
}

FaultDecision FaultModel::decide_delivery_faults() {
  FaultDecision decision{.corrupt = draw_event(options_.corrupt),
                         .duplicate = draw_event(options_.duplicate),
                         .delay = draw_delay()};
  if (decision.duplicate) decision.duplicate_delay = draw_delay();
  return decision;
}

}  // namespace crpc::detail
