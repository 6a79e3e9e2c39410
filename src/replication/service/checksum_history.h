#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <iterator>
#include <optional>
#include <span>
#include <vector>

#include "replication/consensus/log_entry.h"
#include "replication/service/replicated_state.h"

namespace crpc::replication::detail {

/// The checksum of all results up to the entry `index`.
struct ChecksumMark {
  LogIndex index = 0;
  std::uint64_t checksum = 0;
};

/// A replica's latest checksum, and earlier ones at entries that every replica selects alike, so that
/// replicas with different progress have a recent mark in common.
class ChecksumHistory {
 public:
  /// `state` has just applied the entry `index`, and had `previous_time` before it.
  void record_entry(LogIndex index, LogTime previous_time, const ReplicatedState& state) {
    using Interval = std::chrono::duration<std::int64_t, std::ratio<1, 4>>;
    constexpr std::size_t kMaxTimeMarks = 32;
    const ChecksumMark mark{index, state.get_checksum()};
    const int level = std::countr_zero(index);
    index_marks_[level][index >> level >> 1 & 1] = mark;
    if (std::chrono::floor<Interval>(previous_time) == std::chrono::floor<Interval>(state.get_time())) return;
    if (time_marks_.size() == kMaxTimeMarks) time_marks_.erase(time_marks_.begin());
    time_marks_.push_back(mark);
  }
  /// For a state that is replaced.
  void clear() { *this = {}; }

  /// By ascending index, possibly with duplicates.
  std::vector<ChecksumMark> list_marks() const {
    std::vector<ChecksumMark> marks = time_marks_;
    for (const auto& level : index_marks_)
      std::ranges::copy_if(level, std::back_inserter(marks),
                           [](const auto& mark) { return mark.index != 0; });
    std::ranges::sort(marks, {}, &ChecksumMark::index);
    return marks;
  }

 private:
  /// The last two odd multiples of each power of two. They do not depend on a clock.
  std::array<std::array<ChecksumMark, 2>, 64> index_marks_{};
  /// The first entry of each quarter second of the log's time. A replica of release 0.2.0 has only these.
  std::vector<ChecksumMark> time_marks_;
};

inline std::optional<std::uint64_t> find_checksum(std::span<const ChecksumMark> marks, LogIndex index) {
  for (const ChecksumMark& mark : marks) {
    if (mark.index == index) return mark.checksum;
  }
  return std::nullopt;
}

}  // namespace crpc::replication::detail
