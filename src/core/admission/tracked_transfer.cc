#include "core/admission/tracked_transfer.h"

#include "core/transfer/message.h"

namespace crpc::detail {

TrackedTransfer::TrackedTransfer(const Parameters& parameters, TransferBacklog& backlog,
                                 ConnectionTransfers& connection)
    : parameters_(parameters), backlog_(backlog), connection_(connection) {
  // One without time remaining is about to be cancelled, and its demand would have no bound.
  if (parameters.message_bytes < kMinTrackedTransferBytes || get_timeout() < std::chrono::milliseconds(1) ||
      connection.active_count == UINT16_MAX)
    return;
  backlog_.add_transfer({get_expiry_time(), this}, parameters.message_bytes, get_timeout(),
                        parameters.lifetime.deadline);
  is_active_ = true;
  ++connection_.active_count;
}

bool TrackedTransfer::record_range(std::size_t end_offset, TimePoint now) {
  end_offset = std::clamp(end_offset, reported_offset_, parameters_.message_bytes);
  const bool is_complete = end_offset == parameters_.message_bytes;
  const Duration elapsed = now - parameters_.start_time;
  if (elapsed > get_timeout() / 2) set_slow_flags(true);
  if (is_complete && elapsed < get_timeout() / 4) set_slow_flags(false);
  backlog_.record_activity(now);
  // The backlog's lock is too costly for every fragment.
  if (!is_complete && !is_yielding_ && end_offset - reported_offset_ < kMaxShortTransferBytes / 8)
    return false;
  const bool is_excess = backlog_.record_progress({get_expiry_time(), this},
                                                  end_offset - std::exchange(reported_offset_, end_offset),
                                                  connection_.active_count, now);
  if (is_complete) leave_backlog();
  // A young transfer may be in slow start, and one that keeps its schedule may have a link of its own.
  const double elapsed_fraction = std::chrono::duration<double>(elapsed) / get_timeout();
  const double done_fraction =
      static_cast<double>(end_offset) / static_cast<double>(parameters_.message_bytes);
  is_yielding_ = is_excess && !is_complete && parameters_.message_bytes > kMaxShortTransferBytes &&
                 elapsed_fraction > std::max(0.25, done_fraction);
  if (is_yielding_) set_slow_flags(true);
  return is_yielding_;
}

void TrackedTransfer::set_slow_flags(bool is_slow) {
  connection_.is_slow = is_slow;
  if (parameters_.is_response) connection_.has_slow_response = is_slow;
}

void TrackedTransfer::leave_backlog() {
  if (!std::exchange(is_active_, false)) return;
  backlog_.remove_transfer({get_expiry_time(), this});
  --connection_.active_count;
}

}  // namespace crpc::detail
