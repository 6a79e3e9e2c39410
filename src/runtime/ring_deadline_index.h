#pragma once

#include <algorithm>

#include "crpc/types.h"
#include "runtime/record_ring.h"
#include "util/ring_queue.h"

namespace crpc::detail {

/// Finds the records of a ring whose deadline passes before the consumer reaches them. For the consumer only.
class RingDeadlineIndex {
 public:
  /// Passes to `check_record` each record that is new since the last call, or may be due at `now`. That
  /// returns the record's deadline, or TimePoint::max() once the record has ended.
  template <class Function>
  void check_records(RecordRing& ring, TimePoint now, Function check_record) {
    const std::uint64_t read_position = ring.get_read_position();
    const auto scan_segment = [&](Segment& segment, std::uint64_t begin, std::uint64_t end) {
      for (std::uint64_t position = std::max(begin, read_position);; position += RecordRing::kCellBytes) {
        position = ring.visit_records(position, end, [&](std::byte* record) {
          segment.min_deadline = std::min(segment.min_deadline, check_record(record));
        });
        if (position >= end) return position;
        segment.min_deadline = std::min(segment.min_deadline, now + kUncommittedCheckInterval);
      }
    };
    while (!segments_.empty() && segments_.front().end <= read_position) segments_.pop_front();

    if (now >= min_deadline_) {
      min_deadline_ = TimePoint::max();
      for (std::size_t index = 0; index < segments_.size(); ++index) {
        Segment& segment = segments_[index];
        if (segment.min_deadline <= now) {
          segment.min_deadline = TimePoint::max();
          scan_segment(segment, segment.begin, segment.end);
        }
        min_deadline_ = std::min(min_deadline_, segment.min_deadline);
      }
    }

    if (segments_.empty()) segments_.push_back({read_position, read_position});
    for (const std::uint64_t write_position = ring.get_write_position();;) {
      Segment& segment = segments_.back();
      const std::uint64_t end = segment.begin + kSegmentBytes;
      segment.end = scan_segment(segment, segment.end, std::min(end, write_position));
      min_deadline_ = std::min(min_deadline_, segment.min_deadline);
      if (segment.end < end) return;
      segments_.push_back({segment.end, segment.end});
    }
  }

 private:
  static constexpr std::uint64_t kSegmentBytes = 16384;
  /// A segment is scanned again after this long if it has an uncommitted record, whose deadline is unknown.
  static constexpr Duration kUncommittedCheckInterval = std::chrono::microseconds(500);

  /// The records between two positions.
  struct Segment {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
    TimePoint min_deadline = TimePoint::max();
  };

  RingQueue<Segment> segments_;
  /// No indexed record expires earlier.
  TimePoint min_deadline_ = TimePoint::max();
};

}  // namespace crpc::detail
