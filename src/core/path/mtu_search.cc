#include "core/path/mtu_search.h"

#include <algorithm>

#include "util/assert.h"

namespace crpc::detail {

void MtuSearch::start_search(std::uint16_t max_bytes) {
  max_bytes_ = max_bytes;
  datagram_bytes_ = std::min(datagram_bytes_, max_bytes);
  begin_phase(Phase::kConfirm, datagram_bytes_);
}

void MtuSearch::begin_phase(Phase phase, int probe_bytes) {
  const bool is_size_settled = phase != Phase::kConfirm && datagram_bytes_ >= max_bytes_;
  phase_ = is_size_settled ? Phase::kGso : phase;
  probe_bytes_ = is_size_settled ? datagram_bytes_ : static_cast<std::uint16_t>(probe_bytes);
  loss_count_ = 0;
}

std::optional<MtuProbe> MtuSearch::get_probe() const {
  if (!is_running()) return std::nullopt;
  return MtuProbe{probe_bytes_, static_cast<std::uint8_t>(phase_ == Phase::kGso ? 2 : 1)};
}

void MtuSearch::record_delivery() {
  CRPC_ASSERT(is_running());
  datagram_bytes_ = probe_bytes_;
  if (phase_ == Phase::kConfirm) {
    begin_phase(Phase::kIncrement, datagram_bytes_ + 1);
  } else if (phase_ == Phase::kIncrement) {
    begin_phase(Phase::kRaise, max_bytes_);
  } else if (phase_ == Phase::kRaise || phase_ == Phase::kReconfirm) {
    begin_phase(Phase::kRaise, (datagram_bytes_ + max_bytes_ + 1) / 2);
  } else {
    allows_gso_ = true;
    phase_ = Phase::kIdle;
  }
}

void MtuSearch::record_loss() {
  CRPC_ASSERT(is_running());
  if (++loss_count_ < kMaxProbeCount) return;
  if (phase_ == Phase::kGso) {
    allows_gso_ = false;
    phase_ = Phase::kIdle;
  } else if (phase_ == Phase::kConfirm || phase_ == Phase::kReconfirm) {
    // `max_bytes_` stays, so that a size that failed by random loss is soon restored.
    datagram_bytes_ = datagram_bytes_ > kBaseBytes ? kBaseBytes : min_bytes_;
    begin_phase(Phase::kConfirm, datagram_bytes_);
  } else {
    max_bytes_ = probe_bytes_ - 1;
    begin_phase(Phase::kReconfirm, datagram_bytes_);
  }
}

}  // namespace crpc::detail
