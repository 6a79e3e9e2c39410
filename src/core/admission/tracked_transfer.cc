#include "core/admission/tracked_transfer.h"

#include <cmath>

#include "core/transfer/message.h"

namespace crpc::detail {

void TransferBacklog::add_demand(Key key, std::int64_t demand) {
  const std::lock_guard lock(mutex_);
  demands_.emplace(key, demand);
  total_demand_ += demand;
}

void TransferBacklog::remove_demand(Key key) {
  const std::lock_guard lock(mutex_);
  if (const auto node = demands_.extract(key)) total_demand_ -= node.mapped();
}

double TransferBacklog::update_demand(TimePoint now) {
  while (!demands_.empty() && demands_.begin()->first.first <= now)
    total_demand_ -= demands_.extract(demands_.begin()).mapped();
  return static_cast<double>(total_demand_);
}

bool TransferBacklog::admit_transfer(double expected_demand, TimePoint now) {
  const std::lock_guard lock(mutex_);
  return limiter_.admit_work(update_demand(now) + expected_demand, now);
}

bool TransferBacklog::is_too_long(double timeout_fraction, TimePoint now) {
  const std::lock_guard lock(mutex_);
  return limiter_.is_overloaded(now) && update_demand(now) > timeout_fraction * limiter_.get_throughput() &&
         demands_.size() > 1;
}

// Equal shares of a link make all transfers late together, so that is predicted instead of awaited.
void TransferBacklog::record_progress(std::size_t byte_count, Duration timeout, TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (limiter_.record_progress(static_cast<double>(byte_count), timeout, now))
    limiter_.record_lateness(
        update_demand(now) > limiter_.get_throughput() && !limiter_.is_throughput_growing(), now);
}

TrackedTransfer::TrackedTransfer(const Parameters& parameters, TransferBacklog& backlog,
                                 ConnectionTransfers& connection)
    : parameters_(parameters), backlog_(backlog), connection_(connection) {
  // One without time remaining is about to be cancelled, and its demand would have no bound.
  if (parameters.message_bytes <= kMaxShortTransferBytes || get_timeout() < std::chrono::milliseconds(1) ||
      connection.active_count == UINT16_MAX)
    return;
  const double demand =
      BacklogLimiter::compute_rate(static_cast<double>(parameters.message_bytes), get_timeout());
  backlog_.add_demand({get_expiry_time(), this}, std::llround(std::ceil(demand)));
  is_active_ = true;
  ++connection_.active_count;
}

bool TrackedTransfer::record_range(std::size_t end_offset, TimePoint now) {
  if (!is_active()) return false;
  end_offset = std::clamp(end_offset, reported_offset_, parameters_.message_bytes);
  const bool is_complete = end_offset == parameters_.message_bytes;
  const Duration elapsed = now - parameters_.start_time;
  if (elapsed > get_timeout() / 2) connection_.is_slow = true;
  if (is_complete && elapsed < get_timeout() / 4) connection_.is_slow = false;
  // The backlog's lock is too costly for every fragment.
  if (!is_complete && end_offset - reported_offset_ < kMaxShortTransferBytes / 8) return false;
  backlog_.record_progress(end_offset - std::exchange(reported_offset_, end_offset), get_timeout(), now);
  if (is_complete) leave_backlog();
  return true;
}

bool TrackedTransfer::check_infeasibility(TimePoint now) {
  const double elapsed_fraction = std::chrono::duration<double>(now - parameters_.start_time) / get_timeout();
  const double done_fraction =
      static_cast<double>(reported_offset_) / static_cast<double>(parameters_.message_bytes);
  // A younger transfer may still be in slow start. The others are taken to be as far as this one.
  const bool is_infeasible = is_active() && elapsed_fraction > 0.25 && done_fraction < elapsed_fraction &&
                             backlog_.is_too_long((1 - elapsed_fraction) / (1 - done_fraction), now);
  connection_.is_slow |= is_infeasible;
  return is_infeasible;
}

void TrackedTransfer::leave_backlog() {
  if (!std::exchange(is_active_, false)) return;
  backlog_.remove_demand({get_expiry_time(), this});
  --connection_.active_count;
}

}  // namespace crpc::detail
