#pragma once

#include <cstdint>
#include <utility>

#include "core/packet_window.h"
#include "crpc/address.h"
#include "crypto/connection_keys.h"
#include "wire/datagram.h"
#include "wire/frames.h"
#include "wire/gso_batch.h"

namespace crpc::detail {

/// A byte range starts in the rest of a datagram only if at least this much of it fits.
inline constexpr std::size_t kMinFragmentBytes = 64;

/// Returns the message bytes of a PUSH or DATA frame that fills `plaintext_bytes`. One credit covers them.
constexpr std::size_t compute_fragment_bytes(std::size_t plaintext_bytes) {
  static_assert(sizeof(ClientHeader) + kFrameBytes<PushFrame> <= sizeof(AckHeader) + kFrameBytes<DataFrame>);
  return plaintext_bytes - sizeof(AckHeader) - kFrameBytes<DataFrame>;
}

/// Returns how many datagrams with a full fragment fit one GSO batch, under any tag size.
constexpr std::size_t count_batch_fragments(std::size_t fragment_bytes) {
  constexpr std::size_t kOverheadBytes = sizeof(DataHeader) + sizeof(AckHeader) + kFrameBytes<DataFrame> + 16;
  return std::min(kMaxBatchDatagrams, kMaxBatchBytes / (fragment_bytes + kOverheadBytes));
}

/// What either side of a connection needs to exchange data datagrams.
struct Channel {
  ConnectionKeys keys;
  PacketWindow received_packets;
  std::uint64_t next_packet_number = 1;
  std::uint64_t peer_connection_id = 0;
  Address address;
  /// The cluster key that the peer has last proven.
  KeyId key_id = kInsecureKeyId;
  std::uint32_t max_message_bytes = 0;
  /// The limit that the handshake set for both directions.
  std::uint16_t max_datagram_bytes = 0;
  /// The size of the datagrams that this side now sends, less the header and the tag. It may change between
  /// any two GSO batches.
  std::uint16_t max_plaintext_bytes = 0;
  /// The latest ClientHeader::datagram_limit. The client may change it at any time.
  std::uint16_t reply_datagram_limit = 0;
  std::uint8_t thread_index = 0;
  bool uses_gso = true;
  /// ClientHeader::kKeyOfferParityFlag or zero, as in the packet of the latest KeyOfferFrame.
  std::uint8_t key_offer_parity = 0;
  LocalAddress local_address;

  /// Applies the result of the handshake.
  void initialize_limits(std::uint16_t datagram_bytes, std::size_t tag_bytes) {
    max_datagram_bytes = datagram_bytes;
    reply_datagram_limit = datagram_bytes;
    set_datagram_limit(datagram_bytes, tag_bytes);
  }

  void set_datagram_limit(std::size_t datagram_bytes, std::size_t tag_bytes) {
    max_plaintext_bytes = compute_plaintext_bytes(datagram_bytes, tag_bytes);
  }

  /// `datagram_limit` may have ClientHeader::kNoGsoFlag.
  std::uint16_t compute_plaintext_bytes(std::size_t datagram_limit, std::size_t tag_bytes) const {
    const std::size_t datagram_bytes = std::clamp<std::size_t>(datagram_limit % ClientHeader::kNoGsoFlag,
                                                               kMinDatagramLimit, max_datagram_bytes);
    return static_cast<std::uint16_t>(datagram_bytes - sizeof(DataHeader) - tag_bytes);
  }

  /// Returns the largest payload that this side sends as an entry of a run.
  std::size_t get_small_message_limit() const {
    constexpr std::size_t kOverheadBytes = std::max(
        sizeof(ClientHeader) + kFrameBytes<MethodFrame> + kFrameBytes<RequestsFrame> + sizeof(RequestEntry),
        sizeof(AckHeader) + kFrameBytes<AnswersFrame> + sizeof(AnswerEntry));
    return std::min(
        {std::size_t{max_message_bytes}, kMaxSmallMessageBytes, max_plaintext_bytes - kOverheadBytes});
  }
  std::size_t get_reply_datagram_bytes() const { return reply_datagram_limit % ClientHeader::kNoGsoFlag; }
  std::size_t get_fragment_bytes() const { return compute_fragment_bytes(max_plaintext_bytes); }
};

/// Makes a channel send GSO batches of another datagram size for the lifetime of this object.
class ProbeSizeScope {
 public:
  ProbeSizeScope(Channel& channel, std::size_t datagram_bytes, std::size_t tag_bytes)
      : channel_(channel),
        plaintext_bytes_(channel.max_plaintext_bytes),
        uses_gso_(std::exchange(channel.uses_gso, true)) {
    channel.set_datagram_limit(datagram_bytes, tag_bytes);
  }
  ProbeSizeScope(const ProbeSizeScope&) = delete;
  ProbeSizeScope& operator=(const ProbeSizeScope&) = delete;
  ~ProbeSizeScope() {
    channel_.max_plaintext_bytes = plaintext_bytes_;
    channel_.uses_gso = uses_gso_;
  }

 private:
  Channel& channel_;
  std::uint16_t plaintext_bytes_;
  bool uses_gso_;
};

}  // namespace crpc::detail
