#pragma once

#include <chrono>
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

/// A replica's latest checksum, and earlier ones at entries that every replica selects alike. So replicas
/// that are a few seconds apart have a mark in common.
class ChecksumHistory {
 public:
  /// `state` has just applied the entry `index`, and had `previous_time` before it.
  void record_entry(LogIndex index, LogTime previous_time, const ReplicatedState& state) {
    using Interval = std::chrono::duration<std::int64_t, std::ratio<1, 4>>;
    constexpr std::size_t kMaxMarks = 32;
    if (is_last_temporary_) marks_.pop_back();
    if (marks_.size() == kMaxMarks) marks_.erase(marks_.begin());
    marks_.push_back({index, state.get_checksum()});
    is_last_temporary_ =
        std::chrono::floor<Interval>(previous_time) == std::chrono::floor<Interval>(state.get_time());
  }
  /// For a state that is replaced.
  void clear() { *this = {}; }

  /// By ascending index.
  const std::vector<ChecksumMark>& get_marks() const { return marks_; }

 private:
  std::vector<ChecksumMark> marks_;
  bool is_last_temporary_ = false;
};

inline std::optional<std::uint64_t> find_checksum(std::span<const ChecksumMark> marks, LogIndex index) {
  for (const ChecksumMark& mark : marks) {
    if (mark.index == index) return mark.checksum;
  }
  return std::nullopt;
}

}  // namespace crpc::replication::detail
