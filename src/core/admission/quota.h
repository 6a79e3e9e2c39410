#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "crpc/statistics.h"
#include "util/assert.h"

namespace crpc::detail {

/// A limited resource that the connections of an endpoint share: bytes of memory, or deferred calls.
///
/// The sockets of a server thread share its limit, and may run at the same time. Each therefore leases from
/// the common total the amount that a check admits, until return_lease. A margin that must stay free is not
/// leased, and a sharer that takes it later revokes no lease.
class Quota {
 public:
  /// The part of an otherwise free limit that one connection can get. The value divides what it holds.
  enum class Share : std::uint8_t {
    kHalf = 1,  ///< For large messages.
    kMost = 8,  ///< For calls.
  };

  /// `gauge` exports the used amount. It is only written.
  Quota(std::size_t limit, Counter& gauge) : leased_amount_(limit), limit_(limit), gauge_(gauge) {}

  /// `total` is the sum of the leases of all sharers. Call it first.
  void share_limit(std::atomic<std::size_t>& total) {
    total_ = &total;
    leased_amount_ = 0;
  }
  /// Leaves the unused part of the lease to the other sharers.
  void return_lease() {
    min_other_amount_ = SIZE_MAX;
    if (total_ == nullptr || leased_amount_ == used_amount_) return;
    total_->fetch_add(used_amount_ - leased_amount_, std::memory_order_relaxed);
    leased_amount_ = used_amount_;
  }

  std::size_t get_used_amount() const { return used_amount_; }
  /// Includes the other sharers.
  std::size_t get_total_amount() const {
    return used_amount_ + (total_ != nullptr ? total_->load(std::memory_order_relaxed) - leased_amount_ : 0);
  }
  /// A lease grows by this much more than it must, so that few checks need to extend it.
  std::size_t get_lease_slack() const { return limit_ / 256; }
  /// Returns how much may be charged: `amount` or more, if that is free beyond `margin`.
  std::size_t lease_free_amount(std::size_t amount, std::size_t margin) const {
    const std::size_t max_total = limit_ - std::min(limit_, margin);
    const std::size_t total = get_total_amount();
    min_other_amount_ = std::min(min_other_amount_, total - used_amount_);
    if (total + amount <= max_total && used_amount_ + amount > leased_amount_ && total_ != nullptr)
      extend_lease(used_amount_ + amount, max_total);
    const std::size_t max_amount =
        std::min(leased_amount_, max_total - std::min(max_total, min_other_amount_));
    return max_amount - std::min(max_amount, used_amount_);
  }
  /// True if a connection that holds `held_amount` may take `amount` more. It must leave a part of what it
  /// holds free for the others, a dynamic threshold, and `margin` too.
  bool has_room(std::size_t amount, std::size_t held_amount, Share share = Share::kMost,
                std::size_t margin = 0) const {
    return lease_free_amount(amount, margin + held_amount / static_cast<std::size_t>(share)) >= amount;
  }

  void charge_amount(std::size_t amount) {
    used_amount_ += amount;
    gauge_ += amount;
  }
  void refund_amount(std::size_t amount) {
    CRPC_ASSERT(amount <= used_amount_);
    used_amount_ -= amount;
    gauge_ -= amount;
  }

 private:
  void extend_lease(std::size_t new_amount, std::size_t max_total) const {
    std::size_t total = total_->load(std::memory_order_relaxed);
    std::size_t increase = 0;
    do {
      increase =
          std::min(new_amount - leased_amount_ + get_lease_slack(), max_total - std::min(max_total, total));
    } while (increase != 0 &&
             !total_->compare_exchange_weak(total, total + increase, std::memory_order_relaxed));
    min_other_amount_ = total - leased_amount_;
    leased_amount_ += increase;
  }

  std::size_t used_amount_ = 0;
  mutable std::size_t leased_amount_;
  /// The least that the other sharers have held since the lease last changed.
  mutable std::size_t min_other_amount_ = SIZE_MAX;
  std::size_t limit_;
  std::atomic<std::size_t>* total_ = nullptr;
  Counter& gauge_;
};

}  // namespace crpc::detail
