#pragma once

#include <algorithm>

#include "core/admission/quota.h"
#include "core/server/call_holder.h"
#include "core/server/memory_account.h"
#include "crpc/builtin_methods.h"
#include "util/assert.h"
#include "util/block_pool.h"

namespace crpc::detail {

/// Allocates what one socket keeps on behalf of its clients, and charges it to a MemoryAccount.
class ServerMemory {
 public:
  /// `account` outlives this object, and has `sharer_count` sockets.
  ServerMemory(BlockPool& pool, Counter& gauge, MemoryAccount& account, std::size_t sharer_count)
      : pool_(pool),
        gauge_(gauge),
        account_(account),
        is_shared_(sharer_count > 1),
        small_bytes_(account.get_limit_bytes(), gauge),
        free_window_bytes_(account.get_reserve_bytes() / sharer_count) {
    if (is_shared_) small_bytes_.share_limit(account.small_bytes);
  }

  /// Makes the account show what the socket uses.
  void return_lease() {
    is_shared_ ? small_bytes_.return_lease()
               : account_.small_bytes.store(small_bytes_.get_used_amount(), std::memory_order_relaxed);
  }

  /// True for the methods that may use the last part of the limit. An operator needs them to find what holds
  /// the rest, and a replicated service to stay alive.
  static bool is_privileged(MethodId method) {
    return is_inspection_method(method) || is_control_method(method);
  }

  /// Returns how much small calls of `method` may allocate: `byte_count` or more, if that is free. Responses
  /// beyond the limit do not take their reserve.
  std::size_t lease_free_bytes(std::size_t byte_count, MethodId method) const {
    const std::size_t large_bytes =
        std::min(get_large_bytes(), account_.get_limit_bytes() - account_.get_reserve_bytes());
    return small_bytes_.lease_free_amount(byte_count,
                                          large_bytes + (is_privileged(method) ? 0 : privileged_bytes_));
  }
  /// What calls hold, in the sockets that share the limit too.
  std::size_t get_used_bytes() const { return small_bytes_.get_total_amount() + get_large_bytes(); }
  bool is_half_full() const { return get_used_bytes() >= account_.get_limit_bytes() / 2; }

  // A connection must leave as much free as it holds, which is `held_bytes`, so it gets about half of the
  // limit.
  bool has_room_for_message(std::size_t byte_count, std::size_t held_bytes = 0) const {
    return account_.admits_message(get_used_bytes(), byte_count + held_bytes);
  }
  bool has_room_for_response(std::size_t byte_count, std::size_t held_bytes = 0) const {
    return account_.admits_response(get_used_bytes(), byte_count + held_bytes);
  }
  /// True if a large message of `method` may use the reserve of small calls. A connection that holds much may
  /// not.
  bool can_use_reserve(MethodId method, std::size_t byte_count, std::size_t held_bytes) const {
    return is_privileged(method) && held_bytes <= privileged_bytes_ / 8 &&
           get_used_bytes() + byte_count <= account_.get_limit_bytes();
  }

  void charge_bytes(std::size_t byte_count) { small_bytes_.charge_amount(byte_count); }
  void refund_bytes(std::size_t byte_count) { small_bytes_.refund_amount(byte_count); }
  /// These two are for a message of any size.
  void charge_message(std::size_t byte_count) {
    if (byte_count <= kMaxSmallMessageBytes) return charge_bytes(byte_count);
    gauge_ += byte_count;
    account_.large_bytes += byte_count;
  }
  void refund_message(std::size_t byte_count) {
    if (byte_count <= kMaxSmallMessageBytes) return refund_bytes(byte_count);
    gauge_ -= byte_count;
    account_.large_bytes -= byte_count;
  }

  std::byte* allocate_block(std::size_t byte_count) {
    charge_bytes(byte_count);
    return static_cast<std::byte*>(pool_.allocate_block(byte_count));
  }
  void free_block(void* block, std::size_t byte_count) {
    refund_bytes(byte_count);
    pool_.free_block(block, byte_count);
  }

  /// Sequence windows have a budget beside the limit, so that a full server can still record refusals.
  std::size_t get_free_window_bytes() const { return free_window_bytes_; }
  void resize_window(std::size_t old_bytes, std::size_t new_bytes) {
    CRPC_ASSERT(new_bytes <= free_window_bytes_ + old_bytes);
    free_window_bytes_ = free_window_bytes_ + old_bytes - new_bytes;
  }

 private:
  /// Holds a table of kMaxListedConnections rows.
  static constexpr std::size_t kMaxPrivilegedBytes = std::size_t{1} << 20;

  std::size_t get_large_bytes() const { return account_.large_bytes.load(std::memory_order_relaxed); }

  BlockPool& pool_;
  Counter& gauge_;
  MemoryAccount& account_;
  bool is_shared_;
  Quota small_bytes_;
  std::size_t free_window_bytes_;
  std::size_t privileged_bytes_ = std::min(account_.get_reserve_bytes() / 2, kMaxPrivilegedBytes);
};

}  // namespace crpc::detail
