#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cstdint>

#include "util/assert.h"

namespace crpc::detail {

/// The bytes or sequences from `begin` up to, and without, `end`.
struct Range {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;

  std::uint64_t size() const { return end - begin; }
};

/// A set of integers, stored as sorted ranges that neither overlap nor touch.
class RangeSet {
 public:
  bool empty() const { return ranges_.empty(); }
  std::size_t get_range_count() const { return ranges_.size(); }
  /// Returns the number of integers in the set.
  std::uint64_t size() const { return size_; }
  /// Returns the lowest integer that is not in the set.
  std::uint64_t get_prefix_end() const {
    return !empty() && ranges_.front().begin == 0 ? ranges_.front().end : 0;
  }

  void insert_range(Range range) {
    CRPC_ASSERT(range.begin < range.end);
    if (!empty() && ranges_.back().end == range.begin) {
      ranges_.back().end = range.end;
      size_ += range.size();
      return;
    }
    const auto first = find_first_reaching(range.begin);
    auto last = first;
    for (; last != ranges_.cend() && last->begin <= range.end; ++last) {
      range = {std::min(range.begin, last->begin), std::max(range.end, last->end)};
      size_ -= last->size();
    }
    size_ += range.size();
    if (first == last) {
      ranges_.insert(first, range);
    } else {
      *std::prev(ranges_.erase(std::next(first), last)) = range;
    }
  }

  /// Removes and returns the start of the lowest range, at most `max_size` integers.
  Range take_front(std::uint64_t max_size) {
    Range& front = ranges_.front();
    const Range range{front.begin, front.begin + std::min(front.size(), max_size)};
    front.begin = range.end;
    size_ -= range.size();
    if (front.size() == 0) ranges_.erase(ranges_.begin());
    return range;
  }

  /// Passes each part of `range` that is not in the set to `visitor`.
  template <class Visitor>
  void visit_gaps(Range range, Visitor visitor) const {
    for (auto next = find_first_reaching(range.begin); next != ranges_.end() && next->begin < range.end;
         ++next) {
      if (next->begin > range.begin) visitor(Range{range.begin, next->begin});
      range.begin = next->end;
    }
    if (range.begin < range.end) visitor(range);
  }

 private:
  using Ranges = boost::container::small_vector<Range, 1>;

  Ranges::const_iterator find_first_reaching(std::uint64_t value) const {
    return std::partition_point(ranges_.begin(), ranges_.end(),
                                [&](const Range& range) { return range.end < value; });
  }

  Ranges ranges_;
  std::uint64_t size_ = 0;
};

}  // namespace crpc::detail
