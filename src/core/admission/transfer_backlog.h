#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "core/admission/throughput_meter.h"

namespace crpc::detail {

/// A shorter transfer is not worth the backlog's lock. Only its client sheds it.
inline constexpr std::size_t kMinTrackedTransferBytes = std::size_t{16} << 10;

/// The transfers of a whole server in one direction, which share its link. Thread-safe.
///
/// The *demand* of a transfer is its size divided by its timeout, in bytes per second. Equal shares of the
/// link make all transfers late together, so they count as late as soon as their demand exceeds the
/// throughput.
class TransferBacklog {
 public:
  /// A transfer's expiry time and address.
  using Key = std::pair<TimePoint, const void*>;

  /// A transfer leaves at its expiry time, even if a handler blocks its socket.
  void add_transfer(Key key, std::size_t message_bytes, Duration timeout, TimePoint deadline);
  void remove_transfer(Key key);
  /// `expected_demand` is that of admitted transfers that have not started yet. The backlog admits any
  /// transfer if `own_count` is over half of its transfers.
  bool admit_transfer(double expected_demand, std::size_t own_count, TimePoint now);
  /// Returns true if the transfer is *excess*: in an overload, the link cannot finish it beside those with
  /// earlier deadlines. A connection whose `own_count` transfers are the majority orders them itself.
  bool record_progress(Key key, std::size_t byte_count, std::size_t own_count, TimePoint now);
  /// A transfer has moved. It takes no lock, and rarely writes.
  void record_activity(TimePoint now) {
    if (now - activity_time_.load(std::memory_order_relaxed) >= kIdleDuration / 16)
      activity_time_.store(now, std::memory_order_relaxed);
  }

 private:
  /// Transfers that have all stalled for this long, as those of dead clients, do not use the link.
  static constexpr Duration kIdleDuration = std::chrono::milliseconds(100);

  struct Entry {
    std::int64_t demand;
    std::size_t remaining_bytes;
    Duration timeout;
    TimePoint deadline;
    bool is_excess = false;
  };

  // These require the lock.
  bool is_majority(std::size_t count) const { return 2 * count > entries_.size(); }
  void remove_expired_transfers(TimePoint now);
  void record_load(TimePoint now);
  void select_excess_transfers(TimePoint now);

  std::atomic<TimePoint> activity_time_{};
  std::mutex mutex_;
  std::map<Key, Entry> entries_;
  std::int64_t total_demand_ = 0;
  ThroughputMeter meter_;
  QueueMonitor<2> monitor_;
  TimePoint selection_time_;
};

}  // namespace crpc::detail
