#pragma once

#include <cstddef>

#include "core/admission/quota.h"
#include "util/intrusive_list.h"

namespace crpc::detail {

class ResponseMemoryShare;

/// The max_response_memory_bytes of a client endpoint.
struct ResponseMemory {
  Quota bytes;
  /// The connections that hold nothing and found no room, in order of arrival.
  IntrusiveList<ResponseMemoryShare, ResponseMemory> waiters{};
};

/// One connection's part of a ResponseMemory. It leaves as much free as it holds, so that a slow server does
/// not block the others. Its first response waits in line, so that smaller ones cannot starve it.
class ResponseMemoryShare : public ListHook<ResponseMemory> {
 public:
  /// `memory` outlives the share.
  explicit ResponseMemoryShare(ResponseMemory& memory) : memory_(memory) {}

  /// After a failure, the caller must try again or call cancel_wait.
  bool try_charge_bytes(std::size_t byte_count) {
    // One response of any legal size is always allowed, so that waiting ends.
    const bool has_room = memory_.bytes.get_used_amount() == 0 ||
                          memory_.bytes.has_room(byte_count, held_bytes_, Quota::Share::kHalf);
    if (!has_room || (!memory_.waiters.empty() && &memory_.waiters.front() != this)) {
      if (held_bytes_ == 0 && !is_linked()) memory_.waiters.push_back(*this);
      return false;
    }
    cancel_wait();
    held_bytes_ += byte_count;
    memory_.bytes.charge_amount(byte_count);
    return true;
  }
  void refund_bytes(std::size_t byte_count) {
    held_bytes_ -= byte_count;
    memory_.bytes.refund_amount(byte_count);
  }
  void cancel_wait() { unlink(); }
  bool has_waiters() const { return !memory_.waiters.empty(); }

 private:
  ResponseMemory& memory_;
  std::size_t held_bytes_ = 0;
};

}  // namespace crpc::detail
