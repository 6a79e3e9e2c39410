#include "crpc/peer_statistics.h"

namespace crpc {

PeerStatistics& PeerStatistics::operator+=(const PeerStatistics& other) {
  failed_calls += other.failed_calls;
  queue_nanoseconds += other.queue_nanoseconds;
  client_nanoseconds += other.client_nanoseconds;
  network_nanoseconds += other.network_nanoseconds;
  server_nanoseconds += other.server_nanoseconds;
  deferred_nanoseconds += other.deferred_nanoseconds;
  latency_nanoseconds += other.latency_nanoseconds;
  for (std::size_t index = 0; index < kBucketCount; ++index)
    latency_buckets[index] += other.latency_buckets[index];
  return *this;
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

PeerStatisticsTable::Row* PeerStatisticsTable::find_row(const std::string& address,
                                                        std::string_view service_name) {
  for (auto [entry, end] = rows_.equal_range(address); entry != end; ++entry) {
    Row& row = entry->second;
    // A row without a name but with a successful call is that of a server that has none.
    std::uint64_t call_count = 0;
    for (const auto& count : row.statistics->latency_buckets) call_count += count;
    const bool is_name_unknown = row.service_name.empty() && call_count == row.statistics->failed_calls;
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
