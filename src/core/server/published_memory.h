#pragma once

#include <algorithm>
#include <atomic>
#include <forward_list>
#include <memory>
#include <mutex>
#include <utility>

#include "core/admission/quota.h"

namespace crpc::detail {

/// The state of a ServerMemory for worker threads, which start handlers long after the calls' admission. The
/// sockets that share a limit share one. Thread-safe.
class PublishedMemory : public std::enable_shared_from_this<PublishedMemory> {
 public:
  /// At least what try_reserve_bytes counts for the call itself, including its margin.
  static constexpr std::size_t kMaxCallOverheadBytes = 4096;

  /// Large responses that the published usage does not include yet.
  struct UnstoredResponses {
    /// Of the answered calls in a mailbox.
    std::atomic<std::size_t> pending_bytes{0};
    /// Expected of the running worker-pool handlers.
    std::atomic<std::size_t> reserved_bytes{0};
  };
  /// Of a connection that has deferred a call. It lives as long as `owner`, because calls can outlive their
  /// connection.
  struct ConnectionUsage {
    PublishedMemory* owner = nullptr;
    ConnectionUsage* next_free = nullptr;
    /// SideTable::get_charged_bytes.
    std::atomic<std::size_t> held_bytes{0};
    UnstoredResponses responses;
  };
  struct CallUsage {
    /// Returns by how much the used memory grows when the response replaces the request.
    std::size_t compute_growth_bytes(std::size_t response_bytes) const {
      return response_bytes - std::min(response_bytes, request_bytes);
    }

    ConnectionUsage* connection = nullptr;
    /// Zero for a small request.
    std::size_t request_bytes = 0;
  };

  ConnectionUsage& add_connection() {
    const std::scoped_lock lock(mutex_);
    if (first_free_ != nullptr) return *std::exchange(first_free_, first_free_->next_free);
    connections_.emplace_front().owner = this;
    return connections_.front();
  }
  void remove_connection(ConnectionUsage& connection) {
    const std::scoped_lock lock(mutex_);
    connection.next_free = std::exchange(first_free_, &connection);
  }

  /// Large messages may raise `used_bytes` to `max_bytes`. From `nearly_empty_bytes` on, a future response
  /// must also leave `slack_bytes` free.
  void publish_usage(std::size_t used_bytes, std::size_t max_bytes, std::size_t slack_bytes,
                     std::size_t nearly_empty_bytes) {
    used_bytes_.store(used_bytes, std::memory_order_relaxed);
    max_bytes_.store(max_bytes, std::memory_order_relaxed);
    slack_bytes_.store(slack_bytes, std::memory_order_relaxed);
    nearly_empty_bytes_.store(nearly_empty_bytes, std::memory_order_relaxed);
  }

  void add_pending_bytes(const CallUsage& call, std::size_t response_bytes) {
    responses_.pending_bytes += call.compute_growth_bytes(response_bytes);
    call.connection->responses.pending_bytes += response_bytes;
  }
  void remove_pending_bytes(const CallUsage& call, std::size_t response_bytes) {
    responses_.pending_bytes -= call.compute_growth_bytes(response_bytes);
    call.connection->responses.pending_bytes -= response_bytes;
  }

  /// Precedes a handler. Returns false if OutcomeRecorder would discard a response of `response_bytes`.
  bool try_reserve_bytes(const CallUsage& call, std::size_t response_bytes) {
    ConnectionUsage& connection = *call.connection;
    // Read in the order in which a response is counted, so that none is missed.
    const std::size_t reserved_bytes =
        responses_.reserved_bytes.fetch_add(call.compute_growth_bytes(response_bytes));
    const std::size_t connection_reserved_bytes =
        connection.responses.reserved_bytes.fetch_add(response_bytes);
    std::size_t other_bytes = responses_.pending_bytes.load();
    std::size_t held_bytes = connection.responses.pending_bytes.load();
    held_bytes += connection.held_bytes.load(std::memory_order_relaxed);
    const std::size_t used_bytes = used_bytes_.load(std::memory_order_relaxed);
    const std::size_t max_bytes = max_bytes_.load(std::memory_order_relaxed);
    const std::size_t slack_bytes = slack_bytes_.load(std::memory_order_relaxed);
    // As in AdmissionController::has_response_memory, running handlers count once half of the memory is used.
    if (2 * (used_bytes + other_bytes) + slack_bytes >= max_bytes) {
      other_bytes += reserved_bytes;
      held_bytes += connection_reserved_bytes;
    }
    other_bytes += used_bytes - std::min(used_bytes, call.request_bytes);
    const std::size_t margin_bytes = held_bytes / static_cast<std::size_t>(Quota::Share::kMost);
    const std::size_t required_bytes = other_bytes + response_bytes + margin_bytes;
    if (required_bytes + slack_bytes <= max_bytes) return true;
    // As in ServerMemory::lease_response_bytes.
    if (other_bytes < std::max(kMaxCallOverheadBytes, nearly_empty_bytes_.load(std::memory_order_relaxed)) &&
        (required_bytes <= max_bytes || response_bytes + kMaxCallOverheadBytes > max_bytes))
      return true;
    unreserve_bytes(call, response_bytes);
    return false;
  }
  void unreserve_bytes(const CallUsage& call, std::size_t response_bytes) {
    responses_.reserved_bytes -= call.compute_growth_bytes(response_bytes);
    call.connection->responses.reserved_bytes -= response_bytes;
  }

 private:
  std::atomic<std::size_t> used_bytes_{0};
  std::atomic<std::size_t> max_bytes_{0};
  std::atomic<std::size_t> slack_bytes_{0};
  std::atomic<std::size_t> nearly_empty_bytes_{0};
  /// Each counts with CallUsage::compute_growth_bytes.
  UnstoredResponses responses_;
  /// Guards the two lists.
  std::mutex mutex_;
  std::forward_list<ConnectionUsage> connections_;
  ConnectionUsage* first_free_ = nullptr;
};

}  // namespace crpc::detail
