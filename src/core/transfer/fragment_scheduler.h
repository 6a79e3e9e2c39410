#pragma once

#include "core/transfer/fragments.h"
#include "util/ring_queue.h"

namespace crpc::detail {

/// Selects the fragments of one message that the client pushes or pulls next: lost ones first.
class FragmentScheduler {
 public:
  explicit FragmentScheduler(FragmentRange fragments) : unsent_(fragments) {}

  std::uint32_t get_unsent_count() const { return unsent_.count; }
  std::uint32_t get_lost_count() const { return static_cast<std::uint32_t>(lost_.size()); }
  /// Returns the number of fragments that were sent and are not known to be delivered. Each holds a credit.
  std::uint32_t get_outstanding_count() const { return in_flight_count_ + get_lost_count(); }
  bool is_finished() const { return unsent_.count == 0 && get_outstanding_count() == 0; }

  /// Puts 1 to `max_count` consecutive fragments in flight. Requires a waiting fragment.
  FragmentRange take_fragments(std::uint32_t max_count) {
    FragmentRange range;
    if (lost_.empty()) {
      range = {unsent_.first, std::min(unsent_.count, max_count)};
      unsent_ = {unsent_.first + range.count, unsent_.count - range.count};
    } else {
      range.first = lost_.front();
      while (range.count < max_count && !lost_.empty() && lost_.front() == range.first + range.count) {
        lost_.pop_front();
        ++range.count;
      }
    }
    in_flight_count_ += range.count;
    return range;
  }

  /// Takes one fragment out of flight, and schedules it again unless it was delivered.
  void settle_fragment(std::uint32_t index, bool is_delivered) {
    --in_flight_count_;
    if (!is_delivered) lost_.push_back(index);
  }

 private:
  FragmentRange unsent_;
  std::uint32_t in_flight_count_ = 0;
  RingQueue<std::uint32_t> lost_;
};

}  // namespace crpc::detail
