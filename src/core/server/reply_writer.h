#pragma once

#include "core/core_context.h"
#include "core/server/batch_delay_controller.h"
#include "core/server/connection_table.h"
#include "core/transfer/fragments.h"

namespace crpc::detail {

/// Writes the server's datagrams to one connection at a time, each with its echo header.
class ReplyWriter {
 public:
  ReplyWriter(CoreContext& context, const ConnectionTable& connections,
              const BatchDelayController& batch_delay)
      : context_(context), connections_(connections), batch_delay_(batch_delay) {}

  /// Returns the connection whose reply is open, or null.
  ServerConnection* get_connection() const { return connection_; }
  /// Ends the open reply, if any, and starts one to `connection`.
  void begin_reply(ServerConnection& connection);
  /// Makes the reply report the delay of the connection's highest packet, which arrived at `time`.
  void set_arrival_time(TimePoint time) { arrival_time_ = time; }
  void end_reply();

  /// Returns `byte_count` bytes in the current datagram or a new one.
  std::byte* append_bytes(std::size_t byte_count) {
    if (byte_count > context_.writer.get_free_bytes()) begin_datagram();
    return context_.writer.append_bytes(byte_count);
  }

  template <class Frame, class... Fields>
  void write_frame(ByteView payload, const Fields&... fields) {
    encode_frame<Frame>(append_bytes(kFrameBytes<Frame> + payload.size()), payload, fields...);
  }

  /// Writes what `slot` records about the call `key`. An acknowledged or partial call has no outcome.
  void write_outcome(const Slot& slot, const CallKey& key);
  /// Writes the fragments of `range` that exist in `response`.
  void write_fragments(const CallKey& key, const Buffer& response, FragmentRange range);

 private:
  void begin_train();
  void begin_datagram();
  /// Makes room for `byte_count` bytes in one datagram. Returns false if no datagram is that large.
  bool reserve_bytes(std::size_t byte_count);
  void write_echo_header(std::uint8_t flags, Duration delay);
  std::size_t get_refusal_limit(RefusalReason reason) const;

  CoreContext& context_;
  const ConnectionTable& connections_;
  const BatchDelayController& batch_delay_;
  ServerConnection* connection_ = nullptr;
  std::optional<TimePoint> arrival_time_;
};

}  // namespace crpc::detail
