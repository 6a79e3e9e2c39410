#pragma once

#include <cstdint>

#include "core/packet_window.h"
#include "crpc/address.h"
#include "crypto/connection_keys.h"
#include "wire/datagram.h"
#include "wire/frames.h"

namespace crpc::detail {

/// What either side of a connection needs to exchange data datagrams.
struct Channel {
  ConnectionKeys keys;
  PacketWindow received_packets;
  std::uint64_t next_packet_number = 1;
  std::uint64_t peer_connection_id = 0;
  Address address;
  KeyId key_id = kInsecureKeyId;
  std::uint32_t max_message_bytes = 0;
  /// The agreed datagram size, less the header and the tag.
  std::uint16_t max_plaintext_bytes = 0;

  void set_datagram_limit(std::size_t max_datagram_bytes, std::size_t tag_bytes) {
    max_plaintext_bytes = static_cast<std::uint16_t>(max_datagram_bytes - sizeof(DataHeader) - tag_bytes);
  }

  /// Returns the largest message that is not fragmented.
  std::size_t get_small_message_limit() const {
    return std::min<std::size_t>(max_message_bytes, get_payload_limit<RequestFrame>());
  }
  std::size_t get_fragment_bytes() const { return get_payload_limit<FragmentFrame>(); }

 private:
  // Both directions use the same limits: a client's OPEN frame takes the space of the echo header.
  static_assert(kFrameBytes<OpenFrame> <= sizeof(EchoHeader));
  template <class Frame>
  std::size_t get_payload_limit() const {
    return max_plaintext_bytes - sizeof(EchoHeader) - kFrameBytes<Frame>;
  }
};

}  // namespace crpc::detail
