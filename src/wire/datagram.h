#pragma once

// Datagram layouts. docs/protocol.md is the specification.

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

#include "crpc/address.h"
#include "util/ip_address.h"
#include "wire/gso_batch.h"
#include "wire/integer.h"

namespace crpc::detail {

inline constexpr std::uint8_t kProtocolVersion = 3;

/// A client offers its first keys only, so that a HELLO and a KEY_OFFER fit the smallest datagram.
inline constexpr std::size_t kMaxOfferedKeys = 8;

/// Ends a control datagram.
inline constexpr std::size_t kControlTagBytes = 16;
using ControlTag = std::array<std::byte, kControlTagBytes>;

enum class DatagramType : std::uint8_t {
  kHello = 0x01,
  kWelcome = 0x02,
  kNotice = 0x03,
  kReset = 0x04,
  /// The same in every protocol version, so a server of another version that takes over an address sends
  /// RESET.
  kClientData = 0x20,
  kServerData = 0x21,
};

struct ControlHeader {
  DatagramType type;
  WireInteger<4> key_id;
};

/// Identifies a handshake attempt. Every answer to a HELLO repeats it.
struct HandshakeId {
  WireInteger<8> client_connection_id;
  std::array<std::byte, 16> client_nonce;
};

/// HandshakeParameters follow it.
struct Welcome {
  ControlHeader header;
  HandshakeId handshake;
  WireInteger<8> connection_id;
  WireInteger<8> incarnation;
  std::uint8_t thread_index;
  WireInteger<2> thread_count;
  WireInteger<2> max_datagram_bytes;
  WireInteger<4> max_message_bytes;
  WireInteger<2> max_slots;
  WireInteger<2> max_credits;
  WireInteger<4> idle_timeout_ms;
  std::uint8_t owns_address;  ///< Nonzero if the server listens on the dialled address of the HELLO.
};

enum class HelloPurpose : std::uint8_t {
  kConnect,
  kProbeRoute,
  kAskIncarnation,
  kInspect,  ///< As kConnect, but a draining server accepts it.
};

/// Its layout is the same in every protocol version. HandshakeParameters follow it.
struct Hello {
  ControlHeader header;
  HandshakeId handshake;
  HelloPurpose purpose;
  std::uint8_t min_version;
  std::uint8_t max_version;
  WireInteger<2> max_datagram_bytes;
  WireInteger<4> max_message_bytes;
  /// The destination of this datagram, before any translation.
  std::array<std::uint8_t, 16> dialled_ip;
  WireInteger<2> dialled_port;
  /// Equal for all connections of a Client or Endpoint, which share its part of the server's memory. Two
  /// clients with the same value only share that part, so three bytes suffice, which fit the HELLO's padding.
  WireInteger<3> client_id;
};

enum class NoticeReason : std::uint8_t {
  kIncarnation = 1,
  kDraining,
  kConnectionLimit,
  kVersionMismatch,
  /// Carries only a CRC. `value` is the HELLO's key id << 32, plus 1 if the server is insecure.
  kKeyNotAccepted,
  kRouteAlive,    ///< Answers kProbeRoute. `value` has Notice::kDrainingFlag and kFullFlag.
  kWrongService,  ///< The HELLO expects another service name than the server's.
  kUseOtherKey,   ///< The key of this notice is the first of the HELLO's list that the server has.
  kRetry,  ///< The HELLO may be a replay, or is too short. `value` is the retry token for the next one.
  kBusy,   ///< Other key exchanges have displaced this one. `value` is a retry token.
};

/// An answer to a HELLO that creates no connection. Its layout is the same in every protocol version.
/// HandshakeParameters follow it, except with kVersionMismatch and kKeyNotAccepted.
struct Notice {
  static constexpr std::uint64_t kDrainingFlag = 1;
  /// The server is at max_connections.
  static constexpr std::uint64_t kFullFlag = 2;

  ControlHeader header;
  HandshakeId handshake;
  NoticeReason reason;
  WireInteger<8> value;
  /// Both are as in Welcome. With kKeyNotAccepted they are zero.
  WireInteger<8> incarnation;
  std::uint8_t owns_address;
};

struct Reset {
  ControlHeader header;
  WireInteger<8> connection_id;
  WireInteger<5> packet_number;
  WireInteger<8> datagram_suffix;
  WireInteger<8> incarnation;
  std::uint8_t thread_index;
};

inline constexpr std::size_t kMaxServiceNameBytes = 64;
inline constexpr std::string_view kServiceNameCharacters =
    "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789._:/-";

/// The cleartext start of a data datagram.
struct DataHeader {
  DatagramType type;
  std::uint8_t thread_index;     ///< The server thread that owns the connection.
  std::uint8_t key_hint;         ///< The low byte of the key id, which selects the key of a RESET.
  WireInteger<8> connection_id;  ///< Issued by the receiver.
  WireInteger<5> packet_number;
};

static_assert(offsetof(DataHeader, thread_index) == kThreadIndexOffset);

inline constexpr std::uint64_t kMaxPacketNumber = WireInteger<5>::kMax;

/// The start of the plaintext of every client datagram.
struct ClientHeader {
  /// In `datagram_limit`: the server must not send GSO batches.
  static constexpr std::uint16_t kNoGsoFlag = 0x8000;
  /// In `window_order`: it alternates with each change of the client's keys. See KeyOfferFrame.
  static constexpr std::uint8_t kKeyOfferParityFlag = 0x80;
  /// In `window_order`: another packet follows at once, so an ack without frames may wait for it.
  static constexpr std::uint8_t kDelayAckFlag = 0x40;

  WireInteger<6> watermark;       ///< The client needs no answer from the window below this sequence.
  WireInteger<2> datagram_limit;  ///< The largest datagram that the server may send.
  std::uint8_t window_order;      ///< The base-2 logarithm of the sequence window that the client asks for.
  std::uint8_t backlogged_rate =
      0;  ///< The client's rate code while it fills its window, and otherwise zero.
};

/// What a server or client measures over its cwnd-limited flows, which are taken to share its link.
struct LinkLoad {
  std::uint8_t total_rate;  ///< A rate code.
  std::uint8_t mean_rate;   ///< A rate code. Each connection's rate is weighted by its bytes.
  WireInteger<2> clock;     ///< In units of 2^17 ns.
};

/// The start of the plaintext of every server datagram.
struct AckHeader {
  static constexpr std::uint8_t kRetireFlag = 1;
  static constexpr std::uint8_t kDelayFlag = 2;
  /// The connection alone takes most of a thread's time, so a parallel one would raise its throughput.
  static constexpr std::uint8_t kSaturationFlag = 4;
  /// The five high bits of `flags` hold the bit width of the number of other active connections.
  static constexpr unsigned kPeerOrderShift = 3;

  std::uint8_t flags;
  WireInteger<5> largest_acked;    ///< The highest client packet whose answers are all sent, or zero.
  WireInteger<8> ack_mask;         ///< Bit i: packet largest_acked - i was received.
  WireInteger<3> ack_delay_ticks;  ///< With kDelayFlag: the time that packet spent in the server.
  WireInteger<2> batch_delay_us;
  std::uint8_t window_order;  ///< The base-2 logarithm of the server's sequence window.
  LinkLoad load;
};

inline constexpr unsigned kInitialWindowOrder = 3;
inline constexpr unsigned kMaxWindowOrder = 18;
/// Every sequence of the window fits its field on the wire.
inline constexpr std::uint64_t kMaxWatermark = WireInteger<6>::kMax - (std::uint64_t{1} << kMaxWindowOrder);

/// Client datagrams are padded to this size, so that a RESET is never larger than its cause.
inline constexpr std::size_t kMinClientDatagramBytes = 56;

inline constexpr std::uint32_t kMinMtu = 576;
inline constexpr std::uint32_t kMaxMtu = 9000;
/// Fits 552 bytes, the lowest MTU to which an ICMP message can bring an IPv4 route on Linux.
inline constexpr std::size_t kMinDatagramLimit = 524;

inline std::uint16_t get_max_datagram_bytes(std::uint32_t mtu, const Address& peer) {
  return static_cast<std::uint16_t>(mtu - get_ip_udp_header_bytes(peer));
}

/// Returns the last 8 bytes of a data datagram, which end with its tag.
inline std::uint64_t get_datagram_suffix(ByteView datagram) {
  return *read_layout<WireInteger<8>>(datagram.last(8));
}

inline constexpr Duration kTick{128};

template <std::size_t kBytes>
WireInteger<kBytes> encode_ticks(Duration duration) {
  return static_cast<std::uint64_t>(std::clamp<std::int64_t>(duration / kTick, 0, WireInteger<kBytes>::kMax));
}

}  // namespace crpc::detail
