#include "crpc/peer_statistics.h"

#include <algorithm>
#include <bit>
#include <vector>

namespace crpc {

PeerStatistics& PeerStatistics::operator+=(const PeerStatistics& other) {
  const std::uint64_t period = std::max(recent_period.get_value(), other.recent_period.get_value());
  const RecentCalls calls = get_recent_calls(period);
  const RecentCalls other_calls = other.get_recent_calls(period);
  failed_calls += other.failed_calls;
  queue_nanoseconds += other.queue_nanoseconds;
  client_nanoseconds += other.client_nanoseconds;
  network_nanoseconds += other.network_nanoseconds;
  server_nanoseconds += other.server_nanoseconds;
  deferred_nanoseconds += other.deferred_nanoseconds;
  latency_nanoseconds += other.latency_nanoseconds;
  for (std::size_t index = 0; index < kBucketCount; ++index)
    latency_buckets[index] += other.latency_buckets[index];
  set_recent_calls(period, {calls.delay_nanoseconds + other_calls.delay_nanoseconds,
                            calls.call_count + other_calls.call_count});
  return *this;
}

void PeerStatistics::count_refusal(TimePoint now) {
  advance_period(now);
  ++failed_calls;
  ++latency_buckets.front();
  recent_delay_offset += kFailureNanoseconds;
}

PeerStatistics::RecentCalls PeerStatistics::get_recent_calls(std::uint64_t period) const {
  const std::uint64_t shift =
      std::min<std::uint64_t>(period - std::min(period, recent_period.get_value()), 63);
  // Another thread can read a total from before a change of the period, and its offset from after it.
  const auto decay_sum = [shift](std::uint64_t sum) {
    return static_cast<std::int64_t>(sum) < 0 ? 0 : sum >> shift;
  };
  return {decay_sum(latency_nanoseconds + recent_delay_offset),
          decay_sum(count_calls() + recent_count_offset)};
}

void PeerStatistics::set_recent_calls(std::uint64_t period, const RecentCalls& calls) {
  recent_period.set_value(period);
  recent_delay_offset.set_value(calls.delay_nanoseconds - latency_nanoseconds);
  recent_count_offset.set_value(calls.call_count - count_calls());
}

std::uint64_t PeerStatistics::count_calls() const {
  std::uint64_t call_count = 0;
  for (const Counter& count : latency_buckets) call_count += count;
  return call_count;
}

PeerStatisticsTable& PeerStatisticsTable::operator=(PeerStatisticsTable other) {
  const std::lock_guard lock(mutex_);
  rows_.swap(other.rows_);
  return *this;
}

void PeerStatisticsTable::visit_rows(const Visitor& visitor) const {
  const std::lock_guard lock(mutex_);
  for (const auto& [address, row] : rows_) visitor(address, row.service_name, *row.statistics);
}

std::size_t PeerStatisticsTable::count_rows() const {
  const std::lock_guard lock(mutex_);
  return rows_.size();
}

void PeerStatisticsTable::keep_slowest_rows(std::size_t row_count) {
  const std::lock_guard lock(mutex_);
  std::vector<decltype(rows_)::iterator> entries;
  std::uint64_t period = 0;
  for (auto entry = rows_.begin(); entry != rows_.end(); ++entry) {
    entries.push_back(entry);
    period = std::max(period, entry->second.statistics->recent_period.get_value());
  }
  std::ranges::stable_sort(entries, std::greater(), [period](const auto& entry) {
    const auto calls = entry->second.statistics->get_recent_calls(period);
    return std::bit_width(calls.delay_nanoseconds / (calls.call_count + 1));
  });
  for (std::size_t index = row_count; index < entries.size(); ++index) rows_.erase(entries[index]);
}

PeerStatisticsTable::Row* PeerStatisticsTable::find_row(const std::string& address,
                                                        std::string_view service_name) {
  for (auto [entry, end] = rows_.equal_range(address); entry != end; ++entry) {
    Row& row = entry->second;
    // A row without a name but with a successful call is that of a server that has none.
    const bool is_name_unknown =
        row.service_name.empty() && row.statistics->count_calls() == row.statistics->failed_calls;
    if (service_name.empty() || is_name_unknown || row.service_name == service_name) return &row;
  }
  return nullptr;
}

PeerStatisticsTable::Row& PeerStatisticsTable::find_or_add_row(const std::string& address,
                                                               std::string_view service_name) {
  Row* row = find_row(address, service_name);
  if (row == nullptr) row = &rows_.emplace(address, Row{})->second;
  if (!service_name.empty()) row->service_name = service_name;
  return *row;
}

std::shared_ptr<PeerStatistics> PeerStatisticsTable::share_row(const std::string& address,
                                                               std::string_view service_name) {
  const std::lock_guard lock(mutex_);
  const auto has_room = [&] {
    return rows_.size() < kMaxRowCount || find_row(address, service_name) != nullptr;
  };
  if (!has_room())
    std::erase_if(rows_, [](const auto& entry) { return entry.second.statistics.use_count() == 1; });
  return (has_room() ? find_or_add_row(address, service_name)
                     : find_or_add_row(std::string(kOverflowAddress), {}))
      .statistics;
}

PeerStatisticsTable& PeerStatisticsTable::operator+=(const PeerStatisticsTable& other) {
  // The copy keeps a thread from holding two mutexes, and shortens the wait of an endpoint that adds a row.
  std::unique_lock other_lock(other.mutex_);
  const auto other_rows = other.rows_;
  other_lock.unlock();
  const std::lock_guard lock(mutex_);
  for (const auto& [address, row] : other_rows)
    *find_or_add_row(address, row.service_name).statistics += *row.statistics;
  return *this;
}

}  // namespace crpc
