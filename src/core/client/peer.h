#pragma once

#include <boost/container/small_vector.hpp>
#include <memory>
#include <unordered_map>
#include <vector>

#include "core/client/call.h"
#include "crpc/address.h"

namespace crpc::detail {

struct Peer;
struct ReadyTag;

struct ClientSession : ListHook<ReadyTag> {
  ClientSession(Peer& owner, std::uint32_t session_index, const SessionOptions& session_options)
      : peer(owner), index(session_index), options(session_options) {}

  std::uint32_t get_slot_limit() const;
  std::uint32_t get_credit_limit() const;
  std::uint32_t get_free_shared_credits() const {
    const std::uint32_t shared_limit = get_credit_limit() - get_slot_limit();
    return shared_limit - std::min(shared_limit, used_shared_credit_count);
  }

  /// Large requests leave half of the slots to small calls; those of high priority leave one.
  bool has_slot_for_large_request(Priority priority) const {
    const std::uint32_t slot_limit = get_slot_limit();
    return large_request_count < std::max(1U, priority == Priority::kHigh ? slot_limit - 1 : slot_limit / 2);
  }

  /// Returns the queued call that can take a slot now, or null.
  Call* get_ready_call() {
    if (queued_count == 0 || used_slot_count >= get_slot_limit()) return nullptr;
    if (!large_queue.empty() && has_slot_for_large_request(large_queue.front().priority))
      return &large_queue.front();
    return queue.empty() ? nullptr : &queue.front();
  }

  Peer& peer;
  std::uint32_t index;
  SessionOptions options;
  std::uint32_t queued_count = 0;
  std::uint32_t used_slot_count = 0;
  /// No slot below this index is free.
  std::uint32_t first_free_slot = 0;
  std::uint32_t large_request_count = 0;
  std::uint32_t used_shared_credit_count = 0;
  /// The handle, calls, commands and capacity waiters. At zero the session is freed.
  std::uint32_t reference_count = 1;
  bool is_closed = false;
  CallList queue;
  /// Large requests that found no slot for them, by descending priority.
  CallList large_queue;
  CallId last_call_id = 0;
  /// The connection on which the server has confirmed the session's OPEN frame.
  std::optional<std::uint64_t> opened_connection_id;
  boost::container::small_vector<Call*, 4> slots;
  /// The datagram that last carried the OPEN frame.
  std::uint64_t open_datagram_serial = 0;
  std::uint64_t generation = 0;
  /// Zero until a pinned session transmits a call.
  std::uint64_t pinned_incarnation = 0;
  /// Exists only from a cancellation until its calls have ended. It has every call of `large_queue`, the
  /// oldest calls of `queue`, and those that have moved on from there to a slot.
  std::unique_ptr<std::unordered_map<CallId, Call*>> calls_by_id;
};

/// A server address and its sessions, which outlive any one connection.
struct Peer {
  struct FreeSessionIndex {
    std::uint32_t index;
    std::uint64_t last_generation;
  };

  /// Returns the call that holds the slot of `key`, whatever its sequence, or null.
  Call* find_slot_holder(const CallKey& key) const {
    const ClientSession* session =
        key.get_session_index() < sessions.size() ? sessions[key.get_session_index()].get() : nullptr;
    if (session == nullptr || key.get_slot_index() >= session->slots.size()) return nullptr;
    return session->slots[key.get_slot_index()];
  }

  std::vector<Call*> list_slot_holders(const ClientConnection& owner) const {
    std::vector<Call*> calls;
    for (const auto& session : sessions) {
      if (!session) continue;
      for (Call* call : session->slots) {
        if (call != nullptr && call->connection == &owner) calls.push_back(call);
      }
    }
    return calls;
  }

  /// Moves `session`, if it is still ready, behind the other ready sessions.
  void rotate_ready_sessions(ClientSession& session) {
    if (!is_linked<ReadyTag>(session)) return;
    unlink_element<ReadyTag>(session);
    ready_sessions.push_back(session);
  }

  std::size_t get_session_count() const { return sessions.size() - free_session_indices.size(); }

  /// The connection for new calls, or null. Retiring connections finish their calls beside it.
  ClientConnection* connection = nullptr;
  /// Sessions for which get_ready_call() is not null, served round-robin.
  IntrusiveList<ClientSession, ReadyTag> ready_sessions;
  /// Indexed by session index.
  std::vector<std::unique_ptr<ClientSession>> sessions;
  std::uint32_t max_slots = kMaxSlotCount;
  std::uint32_t max_credits = kMaxCreditCount;

  // Inputs of the decision whether waiting can improve batching.
  TimePoint first_queued_time;  ///< When the queues last stopped being empty.
  std::size_t queued_inline_bytes = 0;
  std::size_t queued_high_priority_count = 0;
  std::size_t call_count = 0;
  std::size_t total_slot_count = 0;

  Address address;
  std::vector<FreeSessionIndex> free_session_indices;
  std::size_t connection_count = 0;
  /// Consecutive connections that the server dropped before their first echo. The next handshake takes it.
  std::uint32_t eviction_count = 0;
  /// Without sessions, the connection closes at this time.
  TimePoint close_time = TimePoint::max();
};

inline std::uint32_t ClientSession::get_slot_limit() const {
  return std::min(options.slot_count, peer.max_slots);
}
inline std::uint32_t ClientSession::get_credit_limit() const {
  return std::min(options.credit_count, peer.max_credits);
}

}  // namespace crpc::detail
