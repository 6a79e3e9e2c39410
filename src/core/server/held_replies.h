#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "core/server/server_connection.h"
#include "util/ring_queue.h"

namespace crpc::detail {

/// A reply that waits briefly for deferred handlers, so that one train replaces PENDING and RESPONSE.
/// The answers stay in their slots, so the reply is only their keys.
struct HeldReply {
  /// Returns false if the reply is full.
  bool add_key(const CallKey& key) {
    if (key_count == keys.size()) return false;
    keys[key_count++] = key;
    return true;
  }

  /// Returns whether the reply had `key`.
  bool remove_key(const CallKey& key) {
    for (std::size_t index = 0; index < key_count; ++index) {
      if (keys[index].sequence != key.sequence || keys[index].slot_id != key.slot_id) continue;
      keys[index] = keys[--key_count];
      return true;
    }
    return false;
  }

  std::uint64_t connection_id = 0;
  TimePoint release_time;
  std::optional<TimePoint> arrival_time;
  std::size_t key_count = 0;
  std::array<CallKey, 32> keys{};
};

/// The held replies of an endpoint, at most one per connection, in order of release time.
class HeldReplies {
 public:
  void hold_reply(ServerConnection& connection, HeldReply reply) {
    if (!replies_.empty()) reply.release_time = std::max(reply.release_time, replies_.back().release_time);
    connection.held_reply_serial = first_serial_ + replies_.size();
    replies_.push_back(reply);
  }

  /// Requires a nonzero connection.held_reply_serial.
  HeldReply take_reply(ServerConnection& connection) {
    HeldReply& stored = replies_[std::exchange(connection.held_reply_serial, 0) - first_serial_];
    const HeldReply reply = stored;
    discard_reply(stored);
    return reply;
  }

  TimePoint get_release_time() const {
    return replies_.empty() ? TimePoint::max() : replies_.front().release_time;
  }
  std::uint64_t get_oldest_connection_id() const { return replies_.front().connection_id; }
  void discard_oldest_reply() { discard_reply(replies_.front()); }

 private:
  void discard_reply(HeldReply& reply) {
    reply.key_count = 0;
    for (; !replies_.empty() && replies_.front().key_count == 0; replies_.pop_front()) ++first_serial_;
  }

  RingQueue<HeldReply> replies_;
  std::uint64_t first_serial_ = 1;
};

}  // namespace crpc::detail
