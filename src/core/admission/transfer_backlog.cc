#include "core/admission/transfer_backlog.h"

#include "core/admission/throughput_meter.h"
#include "core/transfer/message.h"

namespace crpc::detail {
namespace {

constexpr int kSamplesPerTimeout = 16;
/// A longer timeout stands for none.
constexpr Duration kMaxTimeout = std::chrono::minutes(1);
/// Transfers pause only while together they need this multiple of the throughput.
constexpr double kMinPauseLoad = 1.5;
/// Covers unequal shares.
constexpr double kRateMargin = 1.2;
/// A connection is granted at most this multiple of its own rate, so a slow or stalled one displaces none.
constexpr double kMaxRateGain = 8;
/// Fewer bytes take only a round trip or two, as a pause does.
constexpr std::size_t kMinPausedBytes = 2 * kMaxShortTransferBytes;
/// A connection counts as late for this many timeouts.
constexpr int kLimitTimeoutCount = 4;
/// Without a further late transfer, limits are renewed for one such period per other late connection, up to
/// this many. Only lifting them shows whether the overload lasts, and that costs more with more connections.
constexpr std::size_t kMaxRenewalCount = 15;

double compute_byte_rate(std::size_t byte_count, Duration duration) {
  return compute_rate(static_cast<double>(byte_count), duration);
}

}  // namespace

bool TransferBacklog::admit_transfer(const NewTransfer& transfer, TimePoint now) {
  if (now >= limit_end_time_.load(std::memory_order_relaxed)) return true;
  const std::lock_guard lock(mutex_);
  advance_time(now);
  // The limit of a connection that calls rarely has run out before its next call.
  if (transfer.was_late && is_overload_lasting(late_throughput_, now)) {
    if (Flow& flow = flows_[transfer.connection_id]; now >= flow.limit_end_time) {
      flow.late_throughput = late_throughput_;
      renew_limit(flow, now);
    }
  }
  const auto position = flows_.find(transfer.connection_id);
  if (is_mostly_idle_ || position == flows_.end() || now >= position->second.limit_end_time) return true;
  Flow& flow = position->second;
  if (transfer.is_shed_by_client && flow.transfer_count == entries_.size()) return true;
  // Its shorter timeout would keep it out for as long as the others keep their backlog.
  if (transfer.is_first && flow.transfer_count == 0 && !entries_.empty() &&
      2 * transfer.time_remaining < entries_.rbegin()->second.timeout)
    return true;
  auto backlog_bytes = static_cast<std::size_t>(std::max(granted_rate_, 0.0) *
                                                (median_timeout_ / std::chrono::duration<double>(1)));
  // Short transfers never pause, so the rates that a few need near their deadlines would refuse all others.
  if (transfer.message_bytes <= kMinPausedBytes) backlog_bytes = std::min(backlog_bytes, remaining_bytes_);
  // A connection's only transfer gets an equal share of the link, however many the others have queued.
  if (flow.transfer_count == 0)
    backlog_bytes = std::min(backlog_bytes, (flows_.size() - 1) * transfer.message_bytes);
  backlog_bytes += transfer.pending_bytes;
  const double throughput = get_max_throughput();
  if (is_overload_lasting(flow.late_throughput, now)) renew_limit(flow, now);
  return backlog_bytes < transfer.message_bytes ||
         compute_byte_rate(backlog_bytes + transfer.message_bytes, transfer.time_remaining) <=
             kMaxAdmissionLoad * throughput;
}

void TransferBacklog::limit_connection(std::uint64_t connection_id, TimePoint now) {
  const std::lock_guard lock(mutex_);
  advance_time(now);
  limit_flow(flows_[connection_id], now);
}

void TransferBacklog::add_transfer(Key key, std::uint64_t connection_id, std::size_t message_bytes,
                                   bool may_pause, TimePoint now) {
  const std::lock_guard lock(mutex_);
  advance_time(now);
  Flow& flow = flows_[connection_id];
  ++flow.transfer_count;
  is_latest_transfer_short_ = message_bytes <= kMinPausedBytes;
  remaining_bytes_ += message_bytes;
  Entry& entry = entries_.emplace(key, Entry{flow, message_bytes, key.first - now, may_pause}).first->second;
  set_granted_rate(entry, compute_byte_rate(message_bytes, entry.timeout));
}

void TransferBacklog::remove_transfer(Key key) {
  const std::lock_guard lock(mutex_);
  if (const auto position = entries_.find(key); position != entries_.end()) erase_entry(position);
}

TransferBacklog::Grant TransferBacklog::record_progress(Key key, std::size_t byte_count, TimePoint now) {
  const std::lock_guard lock(mutex_);
  advance_time(now);
  const auto position = entries_.find(key);
  if (position == entries_.end()) return {};
  Entry& entry = position->second;
  Flow& flow = entry.flow;
  entry.remaining_bytes -= byte_count;
  remaining_bytes_ -= byte_count;
  flow.sample_bytes += byte_count;
  sample_bytes_ += byte_count;
  if (entry.timeout < kMaxTimeout) update_median(median_timeout_, entry.timeout);
  if (entry.is_paused) {
    const double rate = compute_byte_rate(entry.remaining_bytes, key.first - now);
    const double max_rate = get_max_throughput() / kRateMargin;
    // The running transfers gain nothing from the pause if they hardly need the link.
    if (granted_rate_ + rate > max_rate && granted_rate_ > max_rate / 4) return 0;
    entry.is_paused = false;
    set_granted_rate(entry, rate);
  }
  // Congestion windows and batch intervals would take too many rounds to claim the rate of the paused ones.
  if (has_paused_transfer_ && flow.granted_rate > 0) return kRateMargin * flow.granted_rate;
  return {};
}

double TransferBacklog::get_max_throughput() const {
  return std::max(throughput_, compute_byte_rate(sample_bytes_, median_timeout_ / kSamplesPerTimeout));
}

// Limits run out if the throughput falls: the overload has ended, or the connections share no bottleneck.
// They also do if most connections are not late, because those would starve the others.
bool TransferBacklog::is_overload_lasting(double late_throughput, TimePoint now) const {
  return 2 * get_max_throughput() >= late_throughput && 2 * late_flow_count_ > flows_.size() &&
         now - late_time_ < static_cast<int>(std::min(late_flow_count_ - 1, kMaxRenewalCount)) *
                                kLimitTimeoutCount * median_timeout_;
}

void TransferBacklog::limit_flow(Flow& flow, TimePoint now) {
  late_time_ = std::max(late_time_, now);
  flow.late_throughput = late_throughput_ = throughput_;
  renew_limit(flow, now);
}

void TransferBacklog::renew_limit(Flow& flow, TimePoint now) {
  flow.limit_end_time = now + kLimitTimeoutCount * median_timeout_;
  limit_end_time_ = std::max(limit_end_time_.load(), flow.limit_end_time);
}

void TransferBacklog::set_granted_rate(Entry& entry, double rate) {
  const double change = rate - std::exchange(entry.granted_rate, rate);
  entry.flow.granted_rate += change;
  granted_rate_ += change;
}

void TransferBacklog::erase_entry(EntryMap::iterator position) {
  Entry& entry = position->second;
  if (entry.remaining_bytes > 0) limit_flow(entry.flow, sample_start_time_);
  set_granted_rate(entry, 0);
  remaining_bytes_ -= entry.remaining_bytes;
  if (--entry.flow.transfer_count == 0) {
    entry.flow.is_running = false;
    entry.flow.rate.reset();
  }
  entries_.erase(position);
}

void TransferBacklog::advance_time(TimePoint now) {
  if (entries_.empty()) idle_duration_ += now - update_time_;
  update_time_ = now;
  while (!entries_.empty() && entries_.begin()->first.first <= now) erase_entry(entries_.begin());
  const Duration duration = now - sample_start_time_;
  if (duration < median_timeout_ / kSamplesPerTimeout) return;
  sample_start_time_ = now;
  is_mostly_idle_ = std::exchange(idle_duration_, {}) > duration * 3 / 4;
  const double sample = compute_byte_rate(std::exchange(sample_bytes_, 0), duration);
  const bool is_in_slow_start = sample >= 2 * throughput_;
  // It falls slowly, because pauses and refusals cause a dip while the remaining congestion windows grow.
  // Short transfers cannot speed up at all, so a throughput that followed the dip would deepen it.
  const double gain = has_paused_transfer_ ? 1.0 : is_latest_transfer_short_ ? 0.5 : 4.0;
  const double weight = std::min(1.0, gain * duration / median_timeout_);
  throughput_ = std::max(sample, throughput_ + weight * (sample - throughput_));
  std::erase_if(flows_, [now](const auto& item) {
    return item.second.transfer_count == 0 && now >= item.second.limit_end_time;
  });
  late_flow_count_ = 0;
  for (auto& [connection_id, flow] : flows_) {
    if (now < flow.limit_end_time) ++late_flow_count_;
    const double rate = compute_byte_rate(std::exchange(flow.sample_bytes, 0), duration);
    if (std::exchange(flow.is_running, false))
      flow.rate = std::max(rate, (rate + flow.rate.value_or(rate)) / 2);
    flow.granted_rate = 0;
  }
  grant_rates(is_in_slow_start, now);
}

void TransferBacklog::grant_rates(bool is_in_slow_start, TimePoint now) {
  double needed_rate = 0;
  for (const auto& [key, entry] : entries_)
    needed_rate += compute_byte_rate(entry.remaining_bytes, key.first - now);
  const bool is_overloaded = needed_rate > kMinPauseLoad * throughput_;
  granted_rate_ = 0;
  has_paused_transfer_ = false;
  for (auto& [key, entry] : entries_) {
    Flow& flow = entry.flow;
    entry.granted_rate = 0;
    const double rate = compute_byte_rate(entry.remaining_bytes, key.first - now);
    const bool is_late = flow.rate && flow.granted_rate + rate > *flow.rate;
    const bool is_excess = !is_in_slow_start && kRateMargin * (granted_rate_ + rate) > throughput_;
    entry.is_paused |= entry.may_pause && entry.remaining_bytes > kMinPausedBytes && is_late && is_excess;
    entry.is_paused &= is_overloaded;
    if (is_overloaded && is_late && 2 * (key.first - now) < entry.timeout) limit_flow(flow, now);
    if (entry.is_paused) {
      has_paused_transfer_ = true;
      continue;
    }
    flow.is_running = true;
    set_granted_rate(entry,
                     flow.rate ? std::clamp(kMaxRateGain * *flow.rate - flow.granted_rate, 0.0, rate) : rate);
  }
}

}  // namespace crpc::detail
