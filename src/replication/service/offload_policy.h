#pragma once

#include <memory>
#include <utility>

#include "crpc/statistics.h"

namespace crpc::replication::detail {

/// Decides whether a load of large commands leaves through ServerThreadSender. That gains only if one thread
/// cannot send it. On a saturated link, the congestion windows of several threads overflow the link's queue.
class OffloadPolicy {
 public:
  /// `statistics` are those of the thread that sends the entries otherwise.
  explicit OffloadPolicy(std::shared_ptr<const Statistics> statistics) : statistics_(std::move(statistics)) {}

  /// Call it for each entry of such a load. Offloading relieves the thread, so it lasts until the load ends.
  bool should_offload(TimePoint now) {
    if (std::exchange(entry_time_, now) + kMaxEntryInterval < now) {
      is_offloading_ = false;
      start_sample(now);
    } else if (!is_offloading_ && now >= sample_time_ + kSampleDuration) {
      is_offloading_ = 2 * (get_busy_time() - sample_busy_time_) > now - sample_time_;
      start_sample(now);
    }
    return is_offloading_;
  }

 private:
  static constexpr Duration kSampleDuration = std::chrono::milliseconds(5);
  /// A longer interval between two entries ends the load.
  static constexpr Duration kMaxEntryInterval = std::chrono::milliseconds(100);

  Duration get_busy_time() const {
    return Duration(static_cast<Duration::rep>(statistics_->loop_busy_nanoseconds));
  }
  void start_sample(TimePoint now) {
    sample_time_ = now;
    sample_busy_time_ = get_busy_time();
  }

  const std::shared_ptr<const Statistics> statistics_;
  TimePoint entry_time_ = TimePoint::min();
  TimePoint sample_time_;
  Duration sample_busy_time_{};
  bool is_offloading_ = false;
};

}  // namespace crpc::replication::detail
