#include "core/admission/transfer_backlog.h"

#include <cmath>

namespace crpc::detail {
namespace {

/// The throughput's samples last in proportion to the timeout, which is days for a call without a deadline.
constexpr Duration kMaxTimeout = std::chrono::minutes(1);
/// Covers the rounds in which the congestion windows adapt, and unequal shares.
constexpr double kRateMargin = 1.2;
constexpr int kSelectionsPerTimeout = 32;

}  // namespace

void TransferBacklog::add_transfer(Key key, std::size_t message_bytes, Duration timeout, TimePoint deadline) {
  const std::int64_t demand =
      std::llround(std::ceil(compute_rate(static_cast<double>(message_bytes), timeout)));
  const std::lock_guard lock(mutex_);
  entries_.emplace(key, Entry{demand, message_bytes, std::min(timeout, kMaxTimeout), deadline});
  total_demand_ += demand;
}

void TransferBacklog::remove_transfer(Key key) {
  const std::lock_guard lock(mutex_);
  if (const auto node = entries_.extract(key)) total_demand_ -= node.mapped().demand;
}

void TransferBacklog::remove_expired_transfers(TimePoint now) {
  while (!entries_.empty() && entries_.begin()->first.first <= now)
    total_demand_ -= entries_.extract(entries_.begin()).mapped().demand;
}

bool TransferBacklog::admit_transfer(double expected_demand, std::size_t own_count, TimePoint now) {
  const bool is_idle = now - activity_time_.load(std::memory_order_relaxed) >= kIdleDuration;
  const std::lock_guard lock(mutex_);
  remove_expired_transfers(now);
  const double demand = static_cast<double>(is_idle ? 0 : total_demand_) + expected_demand;
  return !monitor_.is_overloaded(now) || demand <= meter_.get_max_throughput() / 2 || is_majority(own_count);
}

bool TransferBacklog::record_progress(Key key, std::size_t byte_count, std::size_t own_count, TimePoint now) {
  const std::lock_guard lock(mutex_);
  remove_expired_transfers(now);
  const auto position = entries_.find(key);
  if (position == entries_.end()) return false;
  Entry& entry = position->second;
  entry.remaining_bytes -= byte_count;
  if (meter_.record_progress(static_cast<double>(byte_count), entry.timeout, now)) record_load(now);
  if (!monitor_.is_overloaded(now) || is_majority(own_count)) return false;
  if (now - selection_time_ >= entry.timeout / kSelectionsPerTimeout) select_excess_transfers(now);
  return entry.is_excess;
}

void TransferBacklog::record_load(TimePoint now) {
  const double load = static_cast<double>(total_demand_) / meter_.get_throughput();
  if (load > 1 && !meter_.is_growing()) {
    monitor_.record_late_call(meter_.get_median_timeout(), now);
  } else if (monitor_.is_overloaded(now)) {
    monitor_.record_wait(std::chrono::duration_cast<Duration>(load * monitor_.get_late_timeout()), now);
  } else {
    monitor_ = {};
  }
}

void TransferBacklog::select_excess_transfers(TimePoint now) {
  selection_time_ = now;
  const double max_rate = meter_.get_throughput() / kRateMargin;
  double total_rate = 0;
  for (auto& [key, entry] : entries_) {
    const double rate = compute_rate(static_cast<double>(entry.remaining_bytes), entry.deadline - now);
    entry.is_excess = total_rate + rate > max_rate;
    if (!entry.is_excess) total_rate += rate;
  }
  // The others gain nothing from the link if they hardly need it.
  if (total_rate >= max_rate / 4) return;
  for (auto& [key, entry] : entries_) entry.is_excess = false;
}

}  // namespace crpc::detail
