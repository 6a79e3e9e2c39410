// The datagrams that test a path, and therefore do not follow the connection's address and size.

#include "core/server/reply_writer.h"

namespace crpc::detail {

void ReplyWriter::send_mtu_reply(const MtuProbeFrame& probe) {
  const TimePoint now = context_.clock->get_time();
  end_run();
  if (writer_.get_datagram_count() == 1 && writer_.get_used_bytes() == sizeof(AckHeader)) {
    writer_.discard_batch();
  } else {
    write_intermediate_ack();
    writer_.end_batch(now);
  }
  {
    const ProbeSizeScope scope(connection_->channel, probe.datagram_bytes,
                               context_.protector.get_tag_bytes());
    begin_batch();
    for (std::size_t index = 0; index < probe.datagram_count; ++index) {
      reserve_bytes(kFrameBytes<MtuReplyFrame>);
      writer_.append_frame<MtuReplyFrame>(probe.datagram_bytes, probe.datagram_count);
      writer_.pad_datagram();
    }
    write_intermediate_ack();
    writer_.end_batch(now);
  }
  begin_batch();
}

void ReplyWriter::send_path_challenge(ServerConnection& connection, const ReceivedBatch& batch,
                                      std::uint64_t token) {
  Channel& channel = connection.channel;
  const Address address = std::exchange(channel.address, batch.source);
  const LocalAddress local_address = std::exchange(channel.local_address, batch.destination);
  send_challenge(connection, token);
  channel.address = address;
  channel.local_address = local_address;
}

// The token of a new path is random, so the response to this one moves nothing.
void ReplyWriter::request_packet(ServerConnection& connection) { send_challenge(connection, 0); }

void ReplyWriter::send_challenge(ServerConnection& connection, std::uint64_t token) {
  begin_reply(connection);
  writer_.append_frame<PathChallengeFrame>(token);
  write_intermediate_ack();
  writer_.end_batch(context_.clock->get_time());
  connection_ = nullptr;
}

}  // namespace crpc::detail
