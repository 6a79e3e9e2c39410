#pragma once

#include <array>
#include <cstddef>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>

#include "crpc/counter.h"
#include "crpc/types.h"

namespace crpc {

/// A client's calls to one server. Calls that the client refuses for its own limits do not count.
struct alignas(64) PeerStatistics {
  static constexpr std::size_t kBucketCount = 8;
  static constexpr unsigned kFirstBucketBits = 18;
  /// What a failure adds to the recent delay.
  static constexpr std::uint64_t kFailureNanoseconds = 1'000'000'000;
  /// The weight of a call among the recent ones halves with each period of 17 s.
  static constexpr unsigned kPeriodBits = 34;

  struct RecentCalls {
    std::uint64_t delay_nanoseconds = 0;
    std::uint64_t call_count = 0;
  };

  /// Returns the exclusive upper bound of a bucket: 0.26 ms, 1.05 ms and so on. The last bucket has none.
  static constexpr Duration get_bucket_limit(std::size_t index) {
    return Duration(std::int64_t{1} << (kFirstBucketBits + 2 * index));
  }

  PeerStatistics& operator+=(const PeerStatistics& other);
  /// Counts a call that failed at once, because the server was down.
  void count_refusal(TimePoint now);
  /// Precedes the counting of each call.
  void advance_period(TimePoint now) {
    const auto period = static_cast<std::uint64_t>(now.time_since_epoch().count()) >> kPeriodBits;
    if (period > recent_period) [[unlikely]]
      set_recent_calls(period, get_recent_calls(period));
  }
  /// Returns the weighted sums as they will be in `period`, which is `recent_period` or later.
  RecentCalls get_recent_calls(std::uint64_t period) const;
  void set_recent_calls(std::uint64_t period, const RecentCalls& calls);
  std::uint64_t count_calls() const;

  Counter failed_calls;
  /// The next five divide the latency of small calls. This one is the time before the first transmission.
  /// Slots and the congestion window make it rise with any of the others.
  Counter queue_nanoseconds;
  /// As an answer in the client's socket, while its thread was busy.
  Counter client_nanoseconds;
  /// On the wire, and recovering from losses.
  Counter network_nanoseconds;
  /// In the server's socket and in inline handlers, and queued while the server stalled.
  Counter server_nanoseconds;
  /// In deferred handlers and the worker queue, and as a withheld response.
  Counter deferred_nanoseconds;
  /// Submission to completion, failed calls included: the sum, and the number of calls in each bucket.
  Counter latency_nanoseconds;
  std::array<Counter, kBucketCount> latency_buckets;
  /// The recent calls select the servers that format_prometheus lists. Their sums are offsets from
  /// `latency_nanoseconds` and count_calls, modulo 2^64, so that a call need not update them.
  Counter recent_period;
  Counter recent_delay_offset;
  Counter recent_count_offset;
};

/// PeerStatistics by the server's address. Thread-safe. A copy is a snapshot.
class PeerStatisticsTable {
 public:
  /// An endpoint with this many rows drops those of the servers that it no longer uses. Further servers share
  /// the row kOverflowAddress.
  static constexpr std::size_t kMaxRowCount = 1024;
  static constexpr std::string_view kOverflowAddress = "other";
  /// format_prometheus lists at most this many rows.
  static constexpr std::size_t kMaxExportedRowCount = 64;

  using Visitor = std::function<void(const std::string& address, const std::string& service_name,
                                     const PeerStatistics& statistics)>;

  PeerStatisticsTable() = default;
  PeerStatisticsTable(const PeerStatisticsTable& other) { *this += other; }
  PeerStatisticsTable& operator=(PeerStatisticsTable other);
  ~PeerStatisticsTable() = default;

  /// `visitor` must not use this table.
  void visit_rows(const Visitor& visitor) const;
  std::size_t count_rows() const;
  /// Removes all but the `row_count` rows whose recent calls have the highest mean delay. It compares powers
  /// of two, and then addresses, so that the choice among healthy servers is stable.
  void keep_slowest_rows(std::size_t row_count);
  /// Returns the row that counts the calls to `address`, and keeps it while the result exists. Each
  /// `service_name` at an address has a row of its own. An empty name matches any other.
  std::shared_ptr<PeerStatistics> share_row(const std::string& address, std::string_view service_name);

  PeerStatisticsTable& operator+=(const PeerStatisticsTable& other);

 private:
  struct Row {
    std::string service_name;
    std::shared_ptr<PeerStatistics> statistics = std::make_shared<PeerStatistics>();
  };

  /// These require the mutex.
  Row* find_row(const std::string& address, std::string_view service_name);
  Row& find_or_add_row(const std::string& address, std::string_view service_name);

  mutable std::mutex mutex_;
  std::multimap<std::string, Row> rows_;
};

}  // namespace crpc
