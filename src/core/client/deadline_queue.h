#pragma once

#include <vector>

#include "core/client/call.h"

namespace crpc::detail {

/// Orders calls by deadline in a few sorted lists. A call joins the first list that it can be appended
/// to, so there is about one list per distinct timeout. Removal is unlink_element<DeadlineTag>.
class DeadlineQueue {
 public:
  void insert_call(Call& call) {
    for (auto& list : lists_) {
      if (list.empty() || list.back().deadline <= call.deadline) {
        list.push_back(call);
        return;
      }
      if (call.deadline < list.front().deadline && lists_.size() >= kPreferredListCount) {
        list.push_front(call);
        return;
      }
    }
    lists_.emplace_back().push_back(call);
  }

  /// Returns the call with the earliest deadline, or null.
  Call* find_earliest_call() const {
    while (lists_.size() > 1 && lists_.back().empty()) lists_.pop_back();
    Call* earliest = nullptr;
    for (auto& list : lists_) {
      if (!list.empty() && (earliest == nullptr || list.front().deadline < earliest->deadline))
        earliest = &list.front();
    }
    return earliest;
  }

 private:
  /// From here on, lists also grow at the front, so that descending deadlines do not add one each.
  static constexpr std::size_t kPreferredListCount = 8;

  mutable std::vector<IntrusiveList<Call, DeadlineTag>> lists_;
};

}  // namespace crpc::detail
