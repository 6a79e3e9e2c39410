#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>
#include <optional>
#include <unordered_map>

#include "core/server/call_holder.h"
#include "crpc/builtin_methods.h"
#include "crpc/options.h"

namespace crpc::detail {

/// True for the methods that may use the last part of the limit. An operator needs them to find what holds
/// the rest, and a replicated service to stay alive.
inline bool is_privileged_method(MethodId method) {
  return is_inspection_method(method) || is_control_method(method);
}

/// A large message, or the reservation of one.
struct MemoryCharge {
  std::uint32_t client_id = 0;
  MethodId method = 0;
  std::size_t byte_count : 63 = 0;
  bool is_response : 1 = false;
};

/// The use of one max_server_memory_bytes, and the rule that admits calls to it. The sockets of a thread
/// share it with the threads that start or answer their deferred calls. Thread-safe.
///
/// The rule uses no estimate. A response of an undeclared size is stored even if it exceeds the limit, and
/// then stops the calls of its method.
class MemoryAccount {
 public:
  /// What a call is known to need.
  struct Demand {
    std::uint32_t client_id = 0;
    MethodId method = 0;
    /// Zero for a small request without a declared response size.
    std::size_t byte_count = 0;
    /// Of a charged request that the response will replace.
    std::size_t replaced_bytes = 0;
    /// False if an admitted call has waited for its handler, and is checked again.
    bool is_new_call = false;
    /// See ConnectionTransfers::is_slow.
    bool is_slow = false;
  };

  explicit MemoryAccount(const Limits& limits)
      : limit_bytes_(limits.max_server_memory_bytes),
        max_share_bytes_((limit_bytes_ + limits.max_message_bytes) / 2),
        max_control_request_bytes_(std::max<std::size_t>(get_reserve_bytes(), 2 * limits.max_message_bytes)) {
  }

  std::size_t get_limit_bytes() const { return limit_bytes_; }
  /// Returns the part of the limit that large messages leave to small calls.
  std::size_t get_reserve_bytes() const { return limit_bytes_ / 16; }
  std::size_t get_large_bytes() const { return large_bytes_.load(std::memory_order_relaxed); }

  /// `own_small_bytes` replaces `small_bytes`, which lags behind the poll of a socket.
  bool has_room(const Demand& demand, std::optional<std::size_t> own_small_bytes = std::nullopt) const {
    if (demand.byte_count == 0 && get_large_bytes() == 0) [[likely]]
      return true;
    return apply_rule(demand, own_small_bytes ? *own_small_bytes : small_bytes.load());
  }
  void add_charge(const MemoryCharge& charge) { apply_change(charge, charge.byte_count); }
  void remove_charge(const MemoryCharge& charge) { apply_change(charge, -std::size_t{charge.byte_count}); }
  /// Adds `change`, modulo 2^64, to the small bytes that the connections of `client_id` have reported, and
  /// returns their sum.
  std::size_t add_client_small_bytes(std::uint32_t client_id, std::size_t change);

  /// The sum of the sockets' leases for small calls; see Quota.
  alignas(64) std::atomic<std::size_t> small_bytes{0};

 private:
  /// Has no entry of zero.
  using ByteCounts = std::unordered_map<std::uint64_t, std::size_t>;

  /// Adds `change`, modulo 2^64, to the count of `key`, and returns the result.
  static std::size_t update_count(ByteCounts& counts, std::uint64_t key, std::size_t change);
  bool apply_rule(const Demand& demand, std::size_t used_small_bytes) const;
  /// `change` is modulo 2^64.
  void apply_change(const MemoryCharge& charge, std::size_t change);
  std::size_t count_excess_bytes(std::size_t client_bytes) const {
    return client_bytes - std::min(client_bytes, max_share_bytes_);
  }

  alignas(64) std::atomic<std::size_t> large_bytes_{0};
  const std::size_t limit_bytes_;
  /// The most that admission gives one client. Only undeclared responses exceed it.
  const std::size_t max_share_bytes_;
  /// The large requests of control methods get this much, whatever the other calls hold.
  const std::size_t max_control_request_bytes_;
  /// Serializes the writes of `large_bytes_`, and guards the members below.
  alignas(64) mutable std::mutex mutex_;
  ByteCounts bytes_by_client_;
  ByteCounts small_bytes_by_client_;
  ByteCounts response_bytes_by_method_;
  /// What clients hold beyond `max_share_bytes_`.
  std::size_t excess_bytes_ = 0;
  std::size_t control_request_bytes_ = 0;
};

/// The memory of one deferred call, for any thread. `account` is valid until the call is answered.
struct CallMemory {
  /// For a handler that starts long after the call's admission.
  bool has_room_for_response() const {
    return account->has_room({request.client_id, request.method, 0, request.byte_count});
  }

  MemoryAccount* account = nullptr;
  /// Has no bytes for a request of one datagram.
  MemoryCharge request;
  /// For the response; see MethodOptions::max_response_bytes.
  std::size_t reserved_bytes = 0;
};

}  // namespace crpc::detail
