#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "crpc/types.h"

namespace ledger {

/// Finds the endpoints that have an overdue call. Endpoint::get_next_deadline cannot, because on a saturated
/// thread every endpoint is due. Calls are numbered from 0 in order of submission, and have the same timeout.
class DeadlineQueue {
 public:
  void add_call(std::uint32_t endpoint_index) { endpoint_indices_.push_back(endpoint_index); }
  /// `deadline` is no earlier than that of any call added so far.
  void set_deadline(crpc::TimePoint deadline) {
    const std::uint64_t end_number = first_number_ + endpoint_indices_.size();
    if (end_number > (groups_.empty() ? first_number_ : groups_.back().end_number))
      groups_.push_back({end_number, deadline});
  }
  void remove_call(std::uint64_t number) {
    if (number >= first_number_) endpoint_indices_[number - first_number_] = kCompleted;
  }

  /// True if take_overdue_call has not yet passed a call whose deadline is at or before `time`.
  bool has_deadline_before(crpc::TimePoint time) const {
    return !groups_.empty() && groups_.front().deadline <= time;
  }
  /// Removes the earliest call if it is overdue, and returns the index of its endpoint.
  std::optional<std::uint32_t> take_overdue_call(crpc::TimePoint now) {
    while (!groups_.empty()) {
      const std::uint32_t index = endpoint_indices_.front();
      if (index != kCompleted && groups_.front().deadline > now) break;
      endpoint_indices_.pop_front();
      if (++first_number_ == groups_.front().end_number) groups_.pop_front();
      if (index != kCompleted) return index;
    }
    return std::nullopt;
  }

 private:
  static constexpr std::uint32_t kCompleted = UINT32_MAX;

  /// The calls below `end_number` that are in no earlier group.
  struct Group {
    std::uint64_t end_number;
    crpc::TimePoint deadline;
  };

  /// From call `first_number_` on.
  std::deque<std::uint32_t> endpoint_indices_;
  std::uint64_t first_number_ = 0;
  std::deque<Group> groups_;
};

}  // namespace ledger
