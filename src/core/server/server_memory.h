#pragma once

#include <algorithm>
#include <utility>

#include "core/admission/quota.h"
#include "core/server/memory_account.h"
#include "util/assert.h"
#include "util/block_pool.h"
#include "wire/entries.h"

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

  /// Returns how much small calls of `method` may allocate: `byte_count` or more, if that is free. Responses
  /// beyond the limit do not take their reserve. A client must leave as much free as its `held_bytes`.
  std::size_t lease_free_bytes(std::size_t byte_count, MethodId method, std::size_t held_bytes = 0) const {
    const std::size_t large_bytes =
        std::min(account_.get_large_bytes(), account_.get_limit_bytes() - account_.get_reserve_bytes());
    return small_bytes_.lease_free_amount(
        byte_count, large_bytes + (is_privileged_method(method) ? 0 : privileged_bytes_ + held_bytes));
  }
  /// Replaces `reported_bytes`, a connection's part of the small bytes of `client_id`, by `held_bytes`, and
  /// returns the parts of the client's other connections. That needs a lock, so nothing is reported while
  /// small calls hold less than their reserve. A client can exceed its share by half of that reserve.
  std::size_t report_small_bytes(std::uint32_t client_id, std::uint32_t& reported_bytes,
                                 std::size_t held_bytes) {
    if (small_bytes_.get_total_amount() < account_.get_reserve_bytes()) [[likely]] {
      if (reported_bytes == 0) return 0;
      held_bytes = 0;
    }
    const std::size_t old_bytes = std::exchange(reported_bytes, static_cast<std::uint32_t>(held_bytes));
    return account_.add_client_small_bytes(client_id, reported_bytes - old_bytes) - reported_bytes;
  }
  /// What calls hold, in the sockets that share the limit too.
  std::size_t get_used_bytes() const { return small_bytes_.get_total_amount() + account_.get_large_bytes(); }
  bool has_large_messages() const { return account_.get_large_bytes() > 0; }
  bool has_room(const MemoryAccount::Demand& demand) const {
    return account_.has_room(demand, small_bytes_.get_total_amount());
  }

  void charge_bytes(std::size_t byte_count) { small_bytes_.charge_amount(byte_count); }
  void refund_bytes(std::size_t byte_count) { small_bytes_.refund_amount(byte_count); }
  /// These two are for a message of any size.
  void charge_message(const MemoryCharge& charge) {
    if (charge.byte_count <= kMaxSmallMessageBytes) return charge_bytes(charge.byte_count);
    gauge_ += charge.byte_count;
    account_.add_charge(charge);
  }
  void refund_message(const MemoryCharge& charge) {
    if (charge.byte_count <= kMaxSmallMessageBytes) return refund_bytes(charge.byte_count);
    gauge_ -= charge.byte_count;
    account_.remove_charge(charge);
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

  BlockPool& pool_;
  Counter& gauge_;
  MemoryAccount& account_;
  bool is_shared_;
  Quota small_bytes_;
  std::size_t free_window_bytes_;
  std::size_t privileged_bytes_ = std::min(account_.get_reserve_bytes() / 2, kMaxPrivilegedBytes);
};

}  // namespace crpc::detail
