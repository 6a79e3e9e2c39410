#pragma once

#include <array>
#include <iterator>

#include "core/client/call.h"

namespace crpc::detail {

/// The calls that a session had queued when they all became due to fail, and that no poll has visited yet.
/// They stay in their queues meanwhile, so each can still expire at its deadline.
class QueueSweep {
 public:
  QueueSweep(CallList& large_queue, CallList& queue, const CallError& call_error, bool keeps_waiting)
      : error(call_error),
        keeps_waiting_calls(keeps_waiting),
        ranges_{make_range(large_queue), make_range(queue)} {}

  /// Returns null at the end.
  DetachedCall* get_next_call() const { return ranges_[ranges_[0].first != nullptr ? 0 : 1].first; }
  /// `call` is the next call, or is about to leave its queue.
  void skip_call(DetachedCall& call) {
    for (auto& [first, last] : ranges_) {
      if (&call == first) {
        first = first == last ? last = nullptr : &*std::next(CallList::s_iterator_to(call));
      } else if (&call == last) {
        last = &*std::prev(CallList::s_iterator_to(call));
      }
    }
  }

  CallError error;
  /// Those with CallOptions::wait_for_ready.
  bool keeps_waiting_calls;

 private:
  struct CallRange {
    DetachedCall* first = nullptr;
    DetachedCall* last = nullptr;
  };

  static CallRange make_range(CallList& queue) {
    return queue.empty() ? CallRange{} : CallRange{&queue.front(), &queue.back()};
  }

  std::array<CallRange, 2> ranges_;
};

}  // namespace crpc::detail
