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

inline constexpr std::uint8_t kProtocolVersion = 2;
/// HELLO and its answers can end with a service name.
inline constexpr std::uint8_t kServiceNameFeature = 0x01;
/// Acks have AckHeader::kNamedKeyFlag.
inline constexpr std::uint8_t kNamedKeyFeature = 0x02;
/// In the ack of a packet with byte ranges, AckHeader::batch_delay_us is the interval of transfers.
inline constexpr std::uint8_t kBulkDelayFeature = 0x04;
/// WELCOME has the server's thread count, and acks have AckHeader::kSaturationFlag.
inline constexpr std::uint8_t kThreadPoolFeature = 0x08;
/// A NOTICE with kKeyNotAccepted has the counts of a KeyRejection.
inline constexpr std::uint8_t kKeyRangeFeature = 0x10;
/// Requests have CallParameters::kDiscardFlag.
inline constexpr std::uint8_t kDiscardFeature = 0x20;
/// The server accepts FingerprintFrame.
inline constexpr std::uint8_t kFingerprintFeature = 0x40;
/// In the ack of a packet with byte ranges, AckHeader::batch_delay_us can be kYieldInterval.
inline constexpr std::uint8_t kYieldFeature = 0x80;
/// One bit per optional feature. A connection uses those that both peers set.
inline constexpr std::uint8_t kSupportedFeatures = kServiceNameFeature | kNamedKeyFeature |
                                                   kBulkDelayFeature | kThreadPoolFeature | kKeyRangeFeature |
                                                   kDiscardFeature | kFingerprintFeature | kYieldFeature;

enum class DatagramType : std::uint8_t {
  kHello = 0x01,
  kWelcome = 0x02,
  kNotice = 0x03,
  kReset = 0x04,
  kClientData = kProtocolVersion << 4,
  kServerData = (kProtocolVersion << 4) | 1,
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

struct Welcome {
  ControlHeader header;
  HandshakeId handshake;
  std::array<std::byte, 16> server_nonce;
  WireInteger<8> connection_id;
  WireInteger<8> incarnation;
  std::uint8_t version;
  std::uint8_t features;
  std::uint8_t thread_index;
  WireInteger<2> thread_count;  ///< Zero without kThreadPoolFeature.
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
  std::uint8_t features;
  /// The server's id of a retiring connection that this one replaces, or zero, and its thread.
  WireInteger<8> predecessor_id;
  std::uint8_t predecessor_thread_index;
  std::array<std::byte, 15> padding;
};

enum class NoticeReason : std::uint8_t {
  kIncarnation = 1,
  kDraining,
  kConnectionLimit,
  kVersionMismatch,
  kKeyNotAccepted,  ///< Carries only a CRC. `value` is the key id << 32, plus 1 if the server is insecure.
  kRouteAlive,      ///< Answers kProbeRoute. `value` is 1 if the server is draining.
  kWrongService,    ///< The HELLO expects another service name than the server's.
  kNeedsPadding,    ///< The HELLO is too short for an answer with the server's service name.
};

/// An answer to a HELLO that creates no connection.
struct Notice {
  ControlHeader header;
  HandshakeId handshake;
  NoticeReason reason;
  WireInteger<8> value;
  /// Both are as in Welcome. With kKeyNotAccepted they are the counts of a KeyRejection, and zero.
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

static_assert(sizeof(Hello) == sizeof(Welcome) && sizeof(Hello) >= sizeof(Notice), "no amplification");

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
  /// In `window_order`: a key of the server has a name, so two of its keys may be two identities.
  static constexpr std::uint8_t kNamedKeyFlag = 0x80;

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
