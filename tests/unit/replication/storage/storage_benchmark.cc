// Appends entries to a data directory at a fixed rate, and prints the time until they are durable.
// Usage: crpc-measure-storage NEW_DIRECTORY MEGABYTES_PER_SECOND SECONDS [CHECKPOINT_MEGABYTES]
#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <deque>
#include <filesystem>

#include "replication/disk/data_directory.h"

namespace crpc::replication::detail {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::microseconds kEntryInterval{100};
/// As the defaults of ConsensusOptions.
constexpr std::uint64_t kMaxUnsyncedBytes = std::uint64_t{64} << 20;
constexpr std::uint64_t kCheckpointLogBytes = std::uint64_t{256} << 20;
constexpr std::size_t kChunkBytes = std::size_t{1} << 20;

SharedBytes make_filled_bytes(std::size_t size) {
  const Buffer buffer(size);
  std::memset(buffer.data(), 'x', size);
  return SharedBytes::from_buffer(buffer);
}

void measure_storage(const std::string& path, double bytes_per_second, double seconds,
                     std::size_t chunk_count) {
  const auto entry_bytes =
      static_cast<std::size_t>(bytes_per_second * std::chrono::duration<double>(kEntryInterval).count());
  if (entry_bytes == 0 || entry_bytes > kMaxUnsyncedBytes || seconds < 1)
    throw Error("the rate or the duration is out of range");
  const LogEntry entry{1, make_filled_bytes(entry_bytes)};
  const SharedBytes chunk = make_filled_bytes(kChunkBytes);
  const std::unique_ptr<LogStorage> storage = open_log_storage(path, [] {});
  std::deque<std::pair<StorageOperationId, TimePoint>> unsynced_entries;
  std::vector<double> latencies_ms;
  LogIndex last_index = 0;
  LogIndex checkpoint_index = 0;
  bool is_checkpoint_open = false;
  std::size_t remaining_chunks = 0;

  const TimePoint start_time = Clock::now();
  for (TimePoint now = start_time; now - start_time < std::chrono::duration<double>(seconds);
       now = Clock::now()) {
    while (start_time + last_index * kEntryInterval <= now &&
           unsynced_entries.size() * entry_bytes < kMaxUnsyncedBytes) {
      const TimePoint arrival_time = start_time + last_index * kEntryInterval;
      unsynced_entries.emplace_back(storage->append_entry(++last_index, entry), arrival_time);
    }
    const StorageProgress progress = storage->get_progress();
    if (!progress.error.empty()) throw Error(progress.error);
    for (; !unsynced_entries.empty() && unsynced_entries.front().first <= progress.durable_operation;
         unsynced_entries.pop_front())
      latencies_ms.push_back(
          std::chrono::duration<double, std::milli>(now - unsynced_entries.front().second).count());
    if (!is_checkpoint_open && (last_index - checkpoint_index) * entry_bytes > kCheckpointLogBytes) {
      storage->start_checkpoint();
      checkpoint_index = last_index;
      remaining_chunks = chunk_count;
      is_checkpoint_open = true;
    } else if (remaining_chunks > 0 && progress.queued_checkpoint_bytes < 8 * kChunkBytes) {
      storage->write_checkpoint(chunk);
      --remaining_chunks;
    } else if (is_checkpoint_open && progress.queued_checkpoint_bytes == 0) {
      storage->commit_checkpoint({1, checkpoint_index}, true);
      is_checkpoint_open = false;
    }
    storage->flush();
  }
  std::ranges::sort(latencies_ms);
  const auto get_percentile = [&](double share) { return latencies_ms.at(share * latencies_ms.size()); };
  fmt::print("{:.0f} MB/s, p50 {:.2f} ms, p99 {:.2f} ms, p99.9 {:.2f} ms\n",
             latencies_ms.size() * entry_bytes / seconds / 1e6, get_percentile(0.5), get_percentile(0.99),
             get_percentile(0.999));
}

}  // namespace
}  // namespace crpc::replication::detail

int main(int argc, char** argv) {
  try {
    if (argc < 4 || argc > 5 || std::filesystem::exists(argv[1]))
      throw crpc::Error("expected NEW_DIRECTORY MEGABYTES_PER_SECOND SECONDS [CHECKPOINT_MEGABYTES]");
    crpc::replication::detail::measure_storage(argv[1], std::stod(argv[2]) * 1e6, std::stod(argv[3]),
                                               argc == 5 ? std::stoul(argv[4]) : 0);
    std::filesystem::remove_all(argv[1]);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
