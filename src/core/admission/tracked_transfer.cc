#include "core/admission/tracked_transfer.h"

#include <cmath>

#include "core/congestion/ack_sample.h"
#include "core/congestion/bulk_delay_controller.h"
#include "core/transfer/message.h"

namespace crpc::detail {

void TransferBacklog::add_demand(Key key, std::int64_t demand) {
  const std::lock_guard lock(mutex_);
  demands_.emplace(key, Demand{demand, demand});
  total_demand_.initial += demand;
  total_demand_.remaining += demand;
}

void TransferBacklog::remove_demand(Key key) {
  const std::lock_guard lock(mutex_);
  if (const auto node = demands_.extract(key)) subtract_demand(node.mapped());
}

void TransferBacklog::subtract_demand(const Demand& demand) {
  total_demand_.initial -= demand.initial;
  total_demand_.remaining -= demand.remaining;
}

double TransferBacklog::update_demand(TimePoint now) {
  while (!demands_.empty() && demands_.begin()->first.first <= now)
    subtract_demand(demands_.extract(demands_.begin()).mapped());
  return static_cast<double>(total_demand_.initial);
}

bool TransferBacklog::admit_transfer(double expected_demand, TimePoint now) {
  const bool is_idle = now - activity_time_.load(std::memory_order_relaxed) >= kIdleDuration;
  const std::lock_guard lock(mutex_);
  return limiter_.admit_work((is_idle ? 0 : update_demand(now)) + expected_demand, now);
}

bool TransferBacklog::is_too_long(double timeout_fraction, double size_fraction, TimePoint now) {
  // The throughput follows the largest of its samples, so it can exceed the link's rate.
  constexpr double kThroughputMargin = 1.125;
  const std::lock_guard lock(mutex_);
  if (!limiter_.is_overloaded(now)) return false;
  const double max_demand = size_fraction * update_demand(now);
  const double demand =
      std::min(max_demand, kThroughputMargin * static_cast<double>(total_demand_.remaining));
  return demand > timeout_fraction * limiter_.get_throughput() && demands_.size() > 1;
}

// Equal shares of a link make all transfers late together, so that is predicted instead of awaited.
void TransferBacklog::record_progress(Key key, std::size_t byte_count, Duration timeout, TimePoint now) {
  // The limiter's samples last in proportion to `timeout`, which is days for a call without a deadline.
  constexpr Duration kMaxTimeout = std::chrono::minutes(1);
  const std::lock_guard lock(mutex_);
  if (const auto entry = demands_.find(key); entry != demands_.end()) {
    const auto met_demand =
        static_cast<std::int64_t>(BacklogLimiter::compute_rate(static_cast<double>(byte_count), timeout));
    entry->second.remaining -= met_demand;
    total_demand_.remaining -= met_demand;
  }
  if (limiter_.record_progress(static_cast<double>(byte_count), std::min(timeout, kMaxTimeout), now))
    limiter_.record_lateness(
        update_demand(now) > limiter_.get_throughput() && !limiter_.is_throughput_growing(), now);
}

bool TransferBacklog::add_late_response(double rate, double needed_rate, Duration timeout) {
  const std::lock_guard lock(mutex_);
  const bool is_prioritized = rate_deficit_ <= 0;
  rate_deficit_ += (is_prioritized ? needed_rate : 0) - rate;
  if (!is_prioritized) return false;
  ++prioritized_count_;
  max_prioritized_timeout_.store(std::max(get_max_prioritized_timeout(), timeout), std::memory_order_relaxed);
  return true;
}

void TransferBacklog::remove_prioritized_response() {
  const std::lock_guard lock(mutex_);
  if (--prioritized_count_ > 0) return;
  rate_deficit_ = 0;
  yield_end_time_.store({}, std::memory_order_relaxed);
  max_prioritized_timeout_.store({}, std::memory_order_relaxed);
}

void TransferBacklog::extend_yield_time(TimePoint end_time) {
  const std::lock_guard lock(mutex_);
  yield_end_time_.store(std::max(get_yield_end_time(), end_time), std::memory_order_relaxed);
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
  if (elapsed > get_timeout() / 2) set_slow_flags(true);
  if (is_complete && elapsed < get_timeout() / 4) set_slow_flags(false);
  backlog_.record_activity(now);
  // The backlog's lock is too costly for every fragment.
  if (!is_complete && end_offset - reported_offset_ < kMaxShortTransferBytes / 8) return false;
  backlog_.record_progress({get_expiry_time(), this},
                           end_offset - std::exchange(reported_offset_, end_offset), get_timeout(), now);
  if (is_complete) leave_backlog();
  return true;
}

void TrackedTransfer::set_slow_flags(bool is_slow) {
  connection_.is_slow = is_slow;
  if (parameters_.is_response) connection_.has_slow_response = is_slow;
}

bool TrackedTransfer::check_infeasibility(TimePoint now) {
  const double elapsed_fraction = std::chrono::duration<double>(now - parameters_.start_time) / get_timeout();
  const double done_fraction =
      static_cast<double>(reported_offset_) / static_cast<double>(parameters_.message_bytes);
  // A younger transfer may still be in slow start. The others are taken to be at least as far as this one.
  const bool is_infeasible = is_active() && elapsed_fraction > 0.25 && done_fraction < elapsed_fraction &&
                             backlog_.is_too_long(1 - elapsed_fraction, 1 - done_fraction, now);
  if (is_infeasible) set_slow_flags(true);
  return is_infeasible;
}

// Only the last quarter of the timeout counts, because a slow path may have recovered before it.
bool TrackedTransfer::check_imminent_timeout(TimePoint now) {
  // The congestion window may still be growing. A narrow miss exceeds this too, nearer to the deadline.
  constexpr double kMaxRateGrowth = 4;
  const Duration time_remaining = parameters_.lifetime.deadline - now;
  if (!is_active() || time_remaining > get_timeout() / 4) return false;
  if (final_sample_time_ == TimePoint::max()) {
    final_sample_time_ = now;
    final_sample_offset_ = reported_offset_;
  }
  const Duration elapsed = now - final_sample_time_;
  const double rate =
      BacklogLimiter::compute_rate(static_cast<double>(reported_offset_ - final_sample_offset_), elapsed);
  return elapsed >= get_timeout() / 8 && kMaxRateGrowth * rate < compute_needed_rate(time_remaining);
}

double TrackedTransfer::compute_needed_rate(Duration time_remaining) const {
  return BacklogLimiter::compute_rate(static_cast<double>(parameters_.message_bytes - reported_offset_),
                                      time_remaining);
}

void TrackedTransfer::update_priority(TimePoint now) {
  // Covers the rounds in which the windows adapt, and unequal shares.
  constexpr double kRateMargin = 1.35;
  // A smaller increase of the mean rate does not show that the yielding responses share its bottleneck.
  constexpr double kMinRateGain = 1.1;
  if (!is_active() || priority_ == Priority::kYielding) return;
  first_progress_time_ = std::min(first_progress_time_, now);
  const Duration elapsed = now - first_progress_time_;
  const double rate = BacklogLimiter::compute_rate(static_cast<double>(reported_offset_), elapsed);
  if (priority_ == Priority::kPrioritized) {
    if (rate > kMinRateGain * late_rate_) backlog_.extend_yield_time(now + get_timeout() / 8);
    return;
  }

  const Duration time_remaining = parameters_.lifetime.deadline - now;
  // With less time remaining, the needed rate has no bound.
  if (std::min(elapsed, time_remaining) < get_timeout() / 4) return;
  const double needed_rate = compute_needed_rate(time_remaining);
  if (rate >= needed_rate || !check_infeasibility(now)) return;
  late_rate_ = rate;
  const double kept_rate = BacklogLimiter::compute_rate(kDatagramBytes, compute_yield_gap(get_timeout() / 4));
  const bool is_prioritized =
      backlog_.add_late_response(std::max(0.0, rate - kept_rate), kRateMargin * needed_rate, get_timeout());
  priority_ = is_prioritized ? Priority::kPrioritized : Priority::kYielding;
  if (is_prioritized) backlog_.extend_yield_time(now + get_timeout() / 4);
}

void TrackedTransfer::leave_backlog() {
  if (!std::exchange(is_active_, false)) return;
  if (std::exchange(priority_, Priority::kNormal) == Priority::kPrioritized)
    backlog_.remove_prioritized_response();
  connection_.is_yielding = false;
  backlog_.remove_demand({get_expiry_time(), this});
  --connection_.active_count;
}

}  // namespace crpc::detail
