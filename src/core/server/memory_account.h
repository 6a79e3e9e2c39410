#pragma once

#include <algorithm>
#include <atomic>
#include <memory>

#include "core/server/response_estimate.h"

namespace crpc::detail {

/// The use of one max_server_memory_bytes, and the rule that admits large messages to it. The sockets of a
/// thread share it with the threads that start or answer their deferred calls. Thread-safe.
///
/// A response is stored even if it exceeds the limit. No large message is admitted until the excess is
/// released.
class MemoryAccount {
 public:
  MemoryAccount(std::size_t limit_bytes, std::shared_ptr<ResponseEstimateTable> estimates)
      : limit_bytes_(limit_bytes), estimates_(std::move(estimates)) {}

  std::size_t get_limit_bytes() const { return limit_bytes_; }
  /// Returns the part of the limit that large messages leave to small calls.
  std::size_t get_reserve_bytes() const { return limit_bytes_ / 16; }
  ResponseEstimateTable& get_estimates() const { return *estimates_; }

  /// True if `byte_count` bytes of large messages fit beside `used_bytes`.
  bool admits_message(std::size_t used_bytes, std::size_t byte_count) const {
    return used_bytes + byte_count <= limit_bytes_ - get_reserve_bytes();
  }
  /// As admits_message, for responses that do not exist yet. Only a call that runs can lower an estimate, so
  /// a nearly empty server admits any size.
  bool admits_response(std::size_t used_bytes, std::size_t byte_count) const {
    return admits_message(used_bytes, byte_count) || used_bytes < get_reserve_bytes();
  }

  /// The sum of the sockets' leases for small calls; see Quota.
  alignas(64) std::atomic<std::size_t> small_bytes{0};
  /// Large requests, and large responses from their reservation or their handler's answer on.
  alignas(64) std::atomic<std::size_t> large_bytes{0};

 private:
  const std::size_t limit_bytes_;
  const std::shared_ptr<ResponseEstimateTable> estimates_;
};

/// The memory of one deferred call, for any thread. The pointers are valid until the call is answered.
struct CallMemory {
  /// Returns the part of a response of `response_bytes` that is large and not reserved.
  std::size_t count_unreserved_bytes(std::size_t response_bytes) const {
    return response_bytes > std::max(reserved_bytes, kMaxSmallMessageBytes) ? response_bytes - reserved_bytes
                                                                            : 0;
  }
  /// For a handler that starts long after the call's admission. Its response will replace its request.
  bool has_room_for_response() const {
    const std::size_t byte_count = count_unreserved_bytes(estimate->get_bytes());
    if (byte_count == 0) [[likely]]
      return true;
    const std::size_t used_bytes = account->small_bytes + account->large_bytes;
    return account->admits_response(used_bytes - std::min(used_bytes, request_bytes), byte_count);
  }

  MemoryAccount* account = nullptr;
  ResponseEstimate* estimate = nullptr;
  /// For the response; see MethodOptions::max_response_bytes.
  std::size_t reserved_bytes = 0;
  /// Zero for a request of one datagram.
  std::size_t request_bytes = 0;
};

}  // namespace crpc::detail
