#pragma once

#include <cstddef>

#include "crpc/statistics.h"
#include "util/assert.h"

namespace crpc::detail {

/// A limited resource that the connections of an endpoint share: bytes of memory, or deferred calls.
class Quota {
 public:
  /// `gauge` exports the used amount. It is only written.
  Quota(std::size_t limit, Counter& gauge) : limit_(limit), gauge_(gauge) {}

  std::size_t get_limit() const { return limit_; }
  std::size_t get_used_amount() const { return used_amount_; }
  /// True if a connection that holds `held_amount` may take `amount` more. It must leave an eighth of what it
  /// holds free for the others: a dynamic threshold.
  bool has_room(std::size_t amount, std::size_t held_amount) const {
    return used_amount_ + amount + held_amount / 8 <= limit_;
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
  std::size_t used_amount_ = 0;
  std::size_t limit_;
  Counter& gauge_;
};

}  // namespace crpc::detail
