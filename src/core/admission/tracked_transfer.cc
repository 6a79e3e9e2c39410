#include "core/admission/tracked_transfer.h"

#include <algorithm>
#include <utility>

namespace crpc::detail {

TrackedTransfer::TrackedTransfer(const Parameters& parameters, TransferBacklog& backlog,
                                 ConnectionTransfers& connection)
    : parameters_(parameters), backlog_(backlog), connection_(connection) {
  // One without time remaining is about to be cancelled, and its demand would have no bound.
  if (parameters.message_bytes < kMinTrackedTransferBytes || get_timeout() < std::chrono::milliseconds(1) ||
      connection.active_count == UINT16_MAX)
    return;
  backlog_.add_transfer(get_key(), parameters.connection_id, parameters.message_bytes, parameters.may_pause,
                        parameters.start_time);
  is_active_ = true;
  ++connection_.active_count;
}

TransferBacklog::Grant TrackedTransfer::record_range(std::size_t end_offset, TimePoint now) {
  end_offset = std::clamp(end_offset, reported_offset_, parameters_.message_bytes);
  const bool is_complete = end_offset == parameters_.message_bytes;
  // The backlog's lock is too costly for every fragment.
  if (!is_complete && !is_paused_ && end_offset - reported_offset_ < kMinTrackedTransferBytes / 2) return {};
  const TransferBacklog::Grant grant =
      backlog_.record_progress(get_key(), end_offset - std::exchange(reported_offset_, end_offset), now);
  is_paused_ = grant == 0.0;
  if (!is_complete) return grant;
  leave_backlog();
  return {};
}

void TrackedTransfer::leave_backlog() {
  if (!std::exchange(is_active_, false)) return;
  backlog_.remove_transfer(get_key());
  --connection_.active_count;
}

}  // namespace crpc::detail
