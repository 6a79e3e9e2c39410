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

  std::uint64_t get_incarnation() const { return incarnation_; }
  bool is_close_due() const { return is_close_due_; }
  /// `incarnation` is at max_connections. Returns true if the first CLOSE will free an entry there.
  bool record_refusal(std::uint64_t incarnation) {
    is_close_due_ = incarnation == incarnation_;
    return is_close_due_ && !has_sent_close_;
  }
  /// Not for use while datagrams are received: the endpoint's server may have an open batch.
  void send_close(const Route& route, TimePoint now) {
    is_close_due_ = false;
    has_sent_close_ = true;
    channel_.address = route.address;
    channel_.local_address = route.get_local_address();
    // The server may lack the latest key offer, and drops a packet of the other parity.
    for (const std::uint8_t parity : {std::uint8_t{0}, ClientHeader::kKeyOfferParityFlag}) {
      context_.writer.begin_batch(channel_, DatagramType::kClientData);
      (new (context_.writer.append_bytes(sizeof(ClientHeader))) ClientHeader(header_))->window_order = parity;
      context_.writer.append_frame<CloseFrame>();
      context_.writer.end_batch(now);
    }
  }

 private:
  CoreContext& context_;
  Channel channel_;
  ClientHeader header_;
  std::uint64_t incarnation_;
  bool is_close_due_ = false;
  bool has_sent_close_ = false;
};

}  // namespace crpc::detail
