#pragma once

#include "core/core_context.h"
#include "core/path/source_port_pool.h"

namespace crpc::detail {

/// A connection that the client has given up while its server was silent. That server would keep its entry of
/// max_connections until its idle_timeout, so it gets a CLOSE once it answers another handshake.
class AbandonedConnection {
 public:
  /// `context` outlives this object. `header` predates the failure of the connection's calls.
  AbandonedConnection(CoreContext& context, const Channel& channel, const ClientHeader& header,
                      std::uint64_t incarnation)
      : context_(context), channel_(channel), header_(header), incarnation_(incarnation) {}
  AbandonedConnection(const AbandonedConnection&) = delete;
  AbandonedConnection& operator=(const AbandonedConnection&) = delete;
  ~AbandonedConnection() { context_.protector.erase_keys(channel_.keys); }

  /// `incarnation` has answered on `route`. Returns true if that is its server, and gets its first CLOSE.
  bool send_close(const Route& route, std::uint64_t incarnation, TimePoint now) {
    if (incarnation != incarnation_) return false;
    channel_.address = route.address;
    channel_.local_address = route.get_local_address();
    // The server may lack the latest key offer, and drops a packet of the other parity.
    for (const std::uint8_t parity : {std::uint8_t{0}, ClientHeader::kKeyOfferParityFlag}) {
      context_.writer.begin_batch(channel_, DatagramType::kClientData);
      (new (context_.writer.append_bytes(sizeof(ClientHeader))) ClientHeader(header_))->window_order = parity;
      context_.writer.append_frame<CloseFrame>();
      context_.writer.end_batch(now);
    }
    return !std::exchange(has_sent_close_, true);
  }

 private:
  CoreContext& context_;
  Channel channel_;
  ClientHeader header_;
  std::uint64_t incarnation_;
  bool has_sent_close_ = false;
};

}  // namespace crpc::detail
