#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "crpc/types.h"

namespace ledger {

/// Finds the endpoints that have an overdue call. Endpoint::get_next_deadline cannot, because on a saturated
/// thread every endpoint is due. Calls are numbered from 0 in order of submission, and have the same timeout.
class DeadlineQueue {
 public:
  void add_call(std::uint32_t endpoint_index) {
    if (end_number_ - first_number_ == endpoint_indices_.size()) [[unlikely]]
      grow_storage();
    get_endpoint_index(end_number_++) = endpoint_index;
  }
  /// `deadline` is no earlier than that of any call added so far.
  void set_deadline(crpc::TimePoint deadline) {
    if (end_number_ > (groups_.empty() ? first_number_ : groups_.back().end_number))
      groups_.push_back({end_number_, deadline});
  }
  void remove_call(std::uint64_t number) {
    if (number >= first_number_) get_endpoint_index(number) = kCompleted;
  }

  /// True if take_overdue_call has not yet passed a call whose deadline is at or before `time`.
  bool has_deadline_before(crpc::TimePoint time) const {
    return !groups_.empty() && groups_.front().deadline <= time;
  }
  /// Removes the earliest call if it is overdue, and returns the index of its endpoint.
  std::optional<std::uint32_t> take_overdue_call(crpc::TimePoint now) {
    for (; !groups_.empty(); groups_.pop_front()) {
      const auto [end_number, deadline] = groups_.front();
      while (first_number_ < end_number && get_endpoint_index(first_number_) == kCompleted) ++first_number_;
      if (first_number_ == end_number) continue;
      if (deadline > now) break;
      if (first_number_ + 1 == end_number) groups_.pop_front();
      return get_endpoint_index(first_number_++);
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

  std::uint32_t& get_endpoint_index(std::uint64_t number) {
    return endpoint_indices_[number & (endpoint_indices_.size() - 1)];
  }
  /// Each call is in both halves afterwards, and thus at its new index.
  [[gnu::noinline]] void grow_storage() {
    const std::vector<std::uint32_t> copy = endpoint_indices_;
    endpoint_indices_.insert(endpoint_indices_.end(), copy.begin(), copy.end());
  }

  /// A ring of the calls from `first_number_` to `end_number_`. Its size is a power of two.
  std::vector<std::uint32_t> endpoint_indices_{kCompleted};
  std::uint64_t first_number_ = 0;
  std::uint64_t end_number_ = 0;
  std::deque<Group> groups_;
};

}  // namespace ledger
