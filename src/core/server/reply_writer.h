#pragma once

#include "core/core_context.h"
#include "core/server/batch_delay_controller.h"
#include "core/server/connection_table.h"
#include "core/server/held_replies.h"
#include "core/transfer/fragments.h"

namespace crpc::detail {

/// Writes the server's datagrams to one connection at a time, each with its echo header.
class ReplyWriter {
 public:
  ReplyWriter(CoreContext& context, SlotTable& slots, const ConnectionTable& connections,
              const BatchDelayController& batch_delay)
      : context_(context),
        writer_(context.writer),
        slots_(slots),
        connections_(connections),
        batch_delay_(batch_delay) {}

  /// Returns the connection whose reply is open, or null.
  ServerConnection* get_connection() const { return connection_; }
  /// Ends the open reply, if any, and starts one to `connection`.
  void begin_reply(ServerConnection& connection);
  /// Makes the reply report the delay of the connection's highest packet, which arrived at `time`.
  void set_arrival_time(TimePoint time) { arrival_time_ = time; }
  /// Sends the open reply, or holds it if a handler has just deferred one of its calls.
  void end_reply();
  void record_deferral() { has_deferral_ = true; }
  void prevent_hold() { can_hold_ = false; }
  /// Sends the held replies whose time has come.
  void release_held_replies(TimePoint now);
  TimePoint get_release_time() const { return held_replies_.get_release_time(); }

  /// Returns `byte_count` bytes in the current datagram or a new one.
  std::byte* append_bytes(std::size_t byte_count) {
    if (byte_count > writer_.get_free_bytes()) begin_datagram();
    return writer_.append_bytes(byte_count);
  }

  template <class Frame, class... Fields>
  void write_frame(ByteView payload, const Fields&... fields) {
    encode_frame<Frame>(append_bytes(kFrameBytes<Frame> + payload.size()), payload, fields...);
  }

  /// Writes what `slot` records about the call `key`. An acknowledged or partial call has no outcome.
  void write_outcome(const Slot& slot, const CallKey& key) {
    write_slot(slot, key);
    resumed_reply_.remove_key(key);
  }
  /// Writes the fragments of `range` that exist in `response`.
  void write_fragments(const CallKey& key, const Buffer& response, FragmentRange range);
  /// Keeps a fragment for write_postponed_fragments, where short ones share datagrams.
  void postpone_fragment(const CallKey& key, const Buffer& response, std::uint32_t index) {
    postponed_fragments_.push_back({key, index, response});
  }
  /// Call it before the packet that pulled the fragments is marked as received.
  void write_postponed_fragments() {
    for (const auto& [key, index, response] : postponed_fragments_)
      write_fragments(key, response, {index, 1});
    postponed_fragments_.clear();
  }

 private:
  struct PostponedFragment {
    CallKey key{};
    std::uint32_t index = 0;
    Buffer response;
  };

  /// Returns false if the open reply must leave now.
  bool hold_reply(TimePoint now);
  void write_resumed_outcomes();
  void write_slot(const Slot& slot, const CallKey& key);
  void begin_train();
  void begin_datagram();
  /// Makes room for `byte_count` bytes in one datagram. Returns false if no datagram is that large.
  bool reserve_bytes(std::size_t byte_count);
  void write_echo_header(std::uint8_t flags, Duration delay);
  std::size_t get_refusal_limit(RefusalReason reason) const;

  CoreContext& context_;
  TrainWriter& writer_;
  SlotTable& slots_;
  const ConnectionTable& connections_;
  const BatchDelayController& batch_delay_;
  ServerConnection* connection_ = nullptr;
  std::optional<TimePoint> arrival_time_;
  /// The connection's highest packet when the reply began.
  std::uint64_t initial_packet_number_ = 0;
  bool has_deferral_ = false;
  /// False if the open reply continues a held one, or echoes a PULL that came too early.
  bool can_hold_ = false;
  /// Rises when held replies find their handlers finished, and falls when they do not.
  int hold_score_ = 0;
  std::uint32_t skipped_hold_count_ = 0;
  std::vector<PostponedFragment> postponed_fragments_;
  HeldReplies held_replies_;
  /// The keys of a held reply that the open reply has yet to answer.
  HeldReply resumed_reply_;
};

}  // namespace crpc::detail
