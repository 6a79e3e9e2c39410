#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "crpc/types.h"

namespace crpc::replication::detail {

/// Bounds the periodic work that all shards cause on one endpoint. Intervals grow with the number of their
/// users, so that the total rate is constant and no first request waits for another.
class ControlBudget {
 public:
  /// Counts its owner in one of the budget's counters while it is active.
  class Share {
   public:
    explicit Share(std::int64_t& active_count) : active_count_(active_count) {}
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share() { set_active(false); }

    void set_active(bool is_active) {
      if (std::exchange(is_active_, is_active) != is_active) active_count_ += is_active ? 1 : -1;
    }

   private:
    std::int64_t& active_count_;
    bool is_active_ = false;
  };

  /// For a shard that is stalled, or has an outstanding watch.
  Share make_watch_share() { return Share(watched_shard_count_); }
  /// For a ShardResolver whose timer runs.
  Share make_tick_share() { return Share(ticking_resolver_count_); }

  /// Returns the time between two requests of one shard to one replica.
  Duration scale_request_interval(Duration min_interval) const {
    return std::max(min_interval, watched_shard_count_ * kIntervalPerWatchedShard);
  }
  /// Returns the time between two ticks or attempts of one ShardResolver.
  Duration scale_tick_interval(Duration min_interval) const {
    return std::max(min_interval, ticking_resolver_count_ * kIntervalPerResolver);
  }
  /// Returns false if another shard has just refreshed its connections to the backups. The busier the thread,
  /// which has worked for `busy_time` in all, the more widely it spreads its `shard_count` shards.
  bool try_start_refresh(std::size_t shard_count, Duration busy_time, TimePoint now) {
    const Duration elapsed_time = now - refresh_time_;
    if (elapsed_time < kMinRefreshGap) return false;
    const double busy_fraction = std::chrono::duration<double>(busy_time - busy_time_) / elapsed_time;
    if (elapsed_time < kMaxRefreshGap &&
        elapsed_time * static_cast<double>(shard_count) < busy_fraction * kBusyRefreshRound)
      return false;
    refresh_time_ = now;
    busy_time_ = busy_time;
    return true;
  }

 private:
  static constexpr Duration kIntervalPerWatchedShard = std::chrono::milliseconds(8);
  static constexpr Duration kIntervalPerResolver = std::chrono::microseconds(20);
  static constexpr Duration kMinRefreshGap = std::chrono::milliseconds(20);
  static constexpr Duration kMaxRefreshGap = std::chrono::seconds(1);
  /// A saturated thread takes this long for all of its shards.
  static constexpr Duration kBusyRefreshRound = std::chrono::seconds(20);

  std::int64_t watched_shard_count_ = 0;
  std::int64_t ticking_resolver_count_ = 0;
  /// These two are those of the latest refresh.
  TimePoint refresh_time_;
  Duration busy_time_{};
};

}  // namespace crpc::replication::detail
