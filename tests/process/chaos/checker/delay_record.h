#pragma once

#include <algorithm>
#include <boost/icl/interval_set.hpp>
#include <vector>

#include "checker/record_files.h"

namespace chaos {

/// The times at which a client could not run, as delay_monitor.py measured them.
class DelayRecord {
 public:
  explicit DelayRecord(const Path& path) {
    for (CsvReader reader(path, "start_ns,end_ns,delay_ns"); reader.read_row();) {
      intervals_.push_back({reader.read_integer<std::int64_t>(), reader.read_integer<std::int64_t>(),
                            reader.read_integer<std::int64_t>()});
      const auto [start_ns, end_ns, delay_ns] = intervals_.back();
      max_length_ns_ = std::max(max_length_ns_, end_ns - start_ns);
      if (delay_ns >= end_ns - start_ns) pauses_.add(TimeSet::interval_type::right_open(start_ns, end_ns));
    }
    std::sort(intervals_.begin(), intervals_.end(),
              [](const Interval& left, const Interval& right) { return left.end_ns < right.end_ns; });
  }

  /// Returns the end of the measurements, or 0 if there are none.
  std::int64_t get_end_ns() const { return intervals_.empty() ? 0 : intervals_.back().end_ns; }

  /// Returns an upper bound on the time between `start_ns` and `end_ns` for which the client could not run.
  std::int64_t compute_delay_ns(std::int64_t start_ns, std::int64_t end_ns) const {
    auto interval =
        std::partition_point(intervals_.begin(), intervals_.end(),
                             [&](const Interval& candidate) { return candidate.end_ns <= start_ns; });
    // The monitor keeps sampling during a pause. Its delays there must not excuse lateness after the pause.
    std::int64_t total_ns = compute_paused_ns(start_ns, end_ns);
    for (; interval != intervals_.end() && interval->end_ns - max_length_ns_ < end_ns; ++interval) {
      const std::int64_t first_ns = std::max(start_ns, interval->start_ns);
      const std::int64_t last_ns = std::min(end_ns, interval->end_ns);
      total_ns += std::clamp<std::int64_t>(last_ns - first_ns - compute_paused_ns(first_ns, last_ns), 0,
                                           interval->delay_ns);
    }
    return std::clamp<std::int64_t>(end_ns - start_ns, 0, total_ns);
  }

 private:
  using TimeSet = boost::icl::interval_set<std::int64_t>;

  /// The client lost `delay_ns` somewhere within the interval.
  struct Interval {
    std::int64_t start_ns;
    std::int64_t end_ns;
    std::int64_t delay_ns;
  };

  std::int64_t compute_paused_ns(std::int64_t start_ns, std::int64_t end_ns) const {
    return boost::icl::length(pauses_ & TimeSet::interval_type::right_open(start_ns, end_ns));
  }

  std::vector<Interval> intervals_;
  /// The union of the intervals that the client lost entirely.
  TimeSet pauses_;
  std::int64_t max_length_ns_ = 0;
};

}  // namespace chaos
