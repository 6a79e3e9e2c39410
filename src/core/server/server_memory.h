#pragma once

#include <algorithm>

#include "core/admission/quota.h"
#include "core/server/call_holder.h"
#include "core/server/published_memory.h"
#include "crpc/builtin_methods.h"
#include "util/assert.h"
#include "util/block_pool.h"

namespace crpc::detail {

/// Allocates and accounts for what the server keeps on behalf of its clients.
class ServerMemory {
 public:
  /// At least the size of the SideEntry that holds a large response.
  static constexpr std::size_t kResponseEntryBytes = 256;

  ServerMemory(BlockPool& pool, Counter& gauge, std::size_t max_bytes)
      : pool_(pool), call_bytes_(max_bytes, gauge) {}

  /// Shares the limit among `sharer_count` sockets; see Quota. `total_window_bytes` is the part of
  /// `total_bytes` that their sequence windows hold.
  void share_limit(std::atomic<std::size_t>& total_bytes, std::atomic<std::size_t>& total_window_bytes,
                   std::size_t sharer_count) {
    call_bytes_.share_limit(total_bytes);
    total_window_bytes_ = &total_window_bytes;
    max_window_bytes_ /= sharer_count;
    slack_bytes_ = (sharer_count - 1) * call_bytes_.get_lease_slack();
  }
  void return_lease() { call_bytes_.return_lease(); }
  void publish_usage(PublishedMemory& destination) const {
    destination.publish_usage(get_used_bytes(), get_capacity_bytes(), slack_bytes_, get_reserve_bytes());
  }

  /// Returns how much calls of `method` may allocate: `byte_count` or more, if that is free. The last part of
  /// the limit is for the inspection methods, with which an operator finds what holds the rest.
  std::size_t lease_free_bytes(std::size_t byte_count, MethodId method) const {
    return call_bytes_.lease_free_amount(byte_count, is_inspection_method(method) || is_control_method(method)
                                                         ? 0
                                                         : inspection_reserve_bytes_);
  }
  /// What calls hold, in the sockets that share the limit too.
  std::size_t get_used_bytes() const {
    const std::size_t total_bytes = call_bytes_.get_total_amount();
    return total_bytes - std::min(total_bytes, get_total_window_bytes());
  }
  /// `held_bytes` is what the message's connection already holds. Large messages leave a sixteenth of the
  /// limit to small calls.
  bool has_room_for_message(std::size_t byte_count, std::size_t held_bytes = 0,
                            Quota::Share share = Quota::Share::kMost) const {
    return call_bytes_.has_room(byte_count, held_bytes, share, get_reserve_bytes());
  }
  /// Precedes a handler. Returns false if its response of `response_bytes` is expected to find no room.
  /// `has_entry` is true if the call's SideEntry is already charged.
  bool lease_response_bytes(std::size_t response_bytes, std::size_t held_bytes, Quota::Share share,
                            bool has_entry = false) const {
    const std::size_t byte_count = response_bytes + (has_entry ? 0 : kResponseEntryBytes);
    if (has_room_for_message(byte_count + slack_bytes_, held_bytes, share)) return true;
    if (!is_nearly_empty()) return false;
    // Only a call that runs lowers the estimate, so one that no server state satisfies must refuse no call
    // here.
    return has_room_for_message(byte_count, held_bytes) ||
           response_bytes + kResponseEntryBytes > get_capacity_bytes();
  }
  /// True if a large response of `method` may take any free memory. A connection that holds much, as
  /// `held_bytes`, has the limits of other large messages, so that it leaves the reserve for small calls.
  bool can_use_inspection_reserve(MethodId method, std::size_t held_bytes) const {
    return is_inspection_method(method) && held_bytes <= inspection_reserve_bytes_ / 8;
  }

  bool is_nearly_empty() const { return get_used_bytes() < get_reserve_bytes(); }
  bool is_half_full() const { return get_used_bytes() >= call_bytes_.get_limit() / 2; }

  void charge_bytes(std::size_t byte_count) { call_bytes_.charge_amount(byte_count); }
  void refund_bytes(std::size_t byte_count) { call_bytes_.refund_amount(byte_count); }

  std::byte* allocate_block(std::size_t byte_count) {
    charge_bytes(byte_count);
    return static_cast<std::byte*>(pool_.allocate_block(byte_count));
  }
  void free_block(void* block, std::size_t byte_count) {
    refund_bytes(byte_count);
    pool_.free_block(block, byte_count);
  }

  /// Sequence windows never shrink, so together they get at most a sixteenth of the limit.
  bool reserve_window_bytes(std::size_t byte_count) {
    if (window_bytes_ + byte_count > max_window_bytes_ || !has_room_for_message(byte_count)) return false;
    window_bytes_ += byte_count;
    if (total_window_bytes_ != nullptr) *total_window_bytes_ += byte_count;
    call_bytes_.reserve_amount(byte_count);
    return true;
  }
  void refund_window_bytes(std::size_t byte_count) {
    CRPC_ASSERT(byte_count <= window_bytes_);
    window_bytes_ -= byte_count;
    if (total_window_bytes_ != nullptr) *total_window_bytes_ -= byte_count;
    call_bytes_.unreserve_amount(byte_count);
  }

 private:
  /// Holds a table of kMaxListedConnections rows.
  static constexpr std::size_t kMaxInspectionReserveBytes = std::size_t{1} << 20;

  std::size_t get_reserve_bytes() const { return call_bytes_.get_limit() / 16; }
  std::size_t get_total_window_bytes() const {
    return total_window_bytes_ != nullptr ? total_window_bytes_->load(std::memory_order_relaxed)
                                          : window_bytes_;
  }
  /// What large messages can use while no call holds memory.
  std::size_t get_capacity_bytes() const {
    return call_bytes_.get_limit() - get_reserve_bytes() - get_total_window_bytes();
  }

  BlockPool& pool_;
  Quota call_bytes_;
  std::size_t window_bytes_ = 0;
  /// Null unless the limit is shared.
  std::atomic<std::size_t>* total_window_bytes_ = nullptr;
  std::size_t max_window_bytes_ = get_reserve_bytes();
  std::size_t inspection_reserve_bytes_ = std::min(get_reserve_bytes() / 2, kMaxInspectionReserveBytes);
  /// What the other sockets can lease without using it. A check for a future response leaves that free too.
  std::size_t slack_bytes_ = 0;
};

}  // namespace crpc::detail
