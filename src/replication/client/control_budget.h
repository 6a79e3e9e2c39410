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
  /// Returns false if another shard has just refreshed its connections to the backups. A thread whose
  /// datagrams have waited for `receive_delay` is behind, and spreads its `shard_count` shards more widely.
  bool try_start_refresh(std::size_t shard_count, Duration receive_delay, TimePoint now) {
    if (receive_delay > kMaxIdleReceiveDelay) busy_end_time_ = now + kMinBusyDuration;
    if (now < refresh_time_) return false;
    const Duration round = now < busy_end_time_ ? kBusyRefreshRound : Duration::zero();
    refresh_time_ =
        now + std::clamp(round / static_cast<std::int64_t>(shard_count), kMinRefreshGap, kMaxRefreshGap);
    return true;
  }

 private:
  static constexpr Duration kIntervalPerWatchedShard = std::chrono::milliseconds(8);
  static constexpr Duration kIntervalPerResolver = std::chrono::microseconds(20);
  static constexpr Duration kMinRefreshGap = std::chrono::milliseconds(20);
  static constexpr Duration kMaxRefreshGap = std::chrono::seconds(1);
  static constexpr Duration kBusyRefreshRound = std::chrono::seconds(20);
  static constexpr Duration kMaxIdleReceiveDelay = std::chrono::milliseconds(2);
  /// The socket of a thread that is behind is empty now and then.
  static constexpr Duration kMinBusyDuration = std::chrono::seconds(1);

  std::int64_t watched_shard_count_ = 0;
  std::int64_t ticking_resolver_count_ = 0;
  TimePoint refresh_time_;
  TimePoint busy_end_time_;
};

}  // namespace crpc::replication::detail
