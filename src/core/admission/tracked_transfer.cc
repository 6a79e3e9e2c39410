#include "core/admission/tracked_transfer.h"

#include <algorithm>
#include <utility>

#include "core/congestion/link_load.h"

namespace crpc::detail {
namespace {

/// In bytes per microsecond.
constexpr double kMinFastRate = 10;
/// Until a connection has shown its rate, only its timeout bounds how long a message stays.
constexpr Duration kMaxShortTimeout = std::chrono::seconds(2);
/// A gap counts for at most this part of a transfer's timeout. A longer one is a stall of a host, and says
/// nothing about the link.
constexpr int kMaxGapDivisor = 8;

}  // namespace

bool ConnectionTransfers::has_spare_rate(Latest latest, std::size_t byte_count,
                                         Duration time_remaining) const {
  return latest.rate_code != 0 &&
         static_cast<double>((active_count + std::size_t{1}) * byte_count) <=
             kMaxAdmissionLoad * decode_rate(latest.rate_code) * to_microseconds(time_remaining);
}

bool ConnectionTransfers::is_slow(Duration time_remaining) const {
  if (request.rate_code == 0 && response.rate_code == 0) return time_remaining > kMaxShortTimeout;
  const auto is_low = [](std::uint8_t code) { return code != 0 && decode_rate(code) < kMinFastRate; };
  return is_low(request.rate_code) || is_low(response.rate_code);
}

TrackedTransfer::TrackedTransfer(const Parameters& parameters, TransferBacklog& backlog,
                                 ConnectionTransfers& connection)
    : parameters_(parameters),
      backlog_(backlog),
      connection_(connection),
      report_time_(parameters.start_time) {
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
  transfer_duration_ += std::min(now - std::exchange(report_time_, now), get_timeout() / kMaxGapDivisor);
  is_paused_ = grant == 0.0;
  if (!is_complete) return grant;
  leave_backlog();
  return {};
}

void TrackedTransfer::leave_backlog() {
  if (!std::exchange(is_active_, false)) return;
  backlog_.remove_transfer(get_key());
  --connection_.active_count;
  ConnectionTransfers::Latest& latest = parameters_.is_response ? connection_.response : connection_.request;
  latest.is_unfinished = reported_offset_ < parameters_.message_bytes;
  if (transfer_duration_ > Duration::zero())
    latest.rate_code =
        encode_rate(static_cast<double>(reported_offset_) / to_microseconds(transfer_duration_));
}

}  // namespace crpc::detail
