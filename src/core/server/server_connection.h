#pragma once

#include <array>
#include <memory>
#include <vector>

#include "core/channel.h"
#include "core/server/slot.h"
#include "util/intrusive_list.h"

namespace crpc::detail {

/// One cache line. Clients use their lowest free slot, so most sessions need no overflow array.
struct alignas(64) ServerSession {
  static constexpr std::uint32_t kInlineSlotCount = 5;

  std::uint64_t generation : 40 = 0;
  std::uint64_t credit_count : 16 = 0;
  /// With overflow_slots, the base-2 logarithm of its length.
  std::uint64_t overflow_order : 8 = 0;
  /// Sequences up to this one may have been refused before the session existed, so they stay refused.
  std::uint64_t refused_sequence : 40 = 0;
  std::uint64_t slot_count : 16 = 0;
  std::array<Slot, kInlineSlotCount> inline_slots;
  std::unique_ptr<Slot[]> overflow_slots;

  std::span<Slot> get_overflow_slots() const {
    return {overflow_slots.get(), overflow_slots ? std::size_t{1} << overflow_order : 0};
  }
};
static_assert(sizeof(ServerSession) == 64);

struct ExpiryTag;

struct ServerConnection : ListHook<ExpiryTag> {
  explicit ServerConnection(std::uint64_t connection_id) : id(connection_id) {}
  std::uint64_t get_id() const { return id; }

  ServerSession* find_session(std::uint32_t session_index) const {
    return session_index < sessions.size() ? sessions[session_index] : nullptr;
  }

  std::uint64_t id;
  Channel channel;
  /// Indexed by session index; null where no session was opened. SlotTable owns the sessions.
  std::vector<ServerSession*> sessions;
  TimePoint expiry_time;
  TimePoint last_reply_time;
  /// Set when the connection's key is retired: new calls are refused from this time on.
  TimePoint key_expiry_time = TimePoint::max();
  /// The highest sequence refused because its session could not be created.
  std::uint64_t refused_sequence = 0;
  /// For HeldReplies. Zero if no reply is held.
  std::uint64_t held_reply_serial = 0;
  std::uint32_t deferred_call_count = 0;
  bool is_confirmed = false;
};

}  // namespace crpc::detail
