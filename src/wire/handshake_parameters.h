#pragma once

// The type-length-value parameters between the fixed fields of a HELLO, WELCOME or NOTICE and its tag. A
// receiver ignores the types that it does not know, which is how a later release negotiates a feature.

#include <boost/container/static_vector.hpp>
#include <optional>

#include "wire/datagram.h"

namespace crpc::detail {

enum class ParameterType : std::uint8_t {
  kPadding = 0,  ///< Has no length, and ends the parameters.
  kKeyExchange = 1,
  kKeyIds = 2,
  kServiceName = 3,
  kRetryToken = 4,
  kRetryDelay = 5,
  kKeepsSecrets = 6,
  kResumption = 7,
  kTimestamp = 8,
};

/// A Noise message without payload: an ephemeral public key and a tag.
using KeyExchangeMessage = std::array<std::byte, 48>;

/// The start of the message of a HELLO that resumes.
struct ResumptionRequest {
  /// Of the open connection that has the secret, as its server issued it.
  WireInteger<8> connection_id;
  WireInteger<4> secret_index;
};

struct HandshakeParameters {
  /// Of a HELLO: the keys that the client offers, in its order of preference.
  boost::container::static_vector<std::uint32_t, kMaxOfferedKeys> key_ids{};
  /// Of a HELLO that asks for a connection, and of a WELCOME.
  std::optional<KeyExchangeMessage> key_exchange{};
  /// The name that the client expects, or the name of the server. Empty for none.
  std::string_view service_name{};
  /// Of a HELLO: the value of a NOTICE with kRetry.
  std::optional<std::uint64_t> retry_token{};
  /// Of a NOTICE with kBusy: when the server expects to have time for the key exchange.
  std::optional<std::uint32_t> retry_delay_us{};
  /// `key_exchange` is a message of a Resumption, and travels as kResumption.
  bool is_resumption = false;
  /// Of a HELLO: the client asks to keep resumption secrets for this connection. Of a WELCOME: the server
  /// does.
  bool keeps_secrets = false;
  /// Of a HELLO: the time since the first HELLO with its nonce. A WELCOME or NOTICE echoes that of the HELLO
  /// which it answers. Zero is omitted.
  std::uint32_t timestamp_us = 0;

  bool operator==(const HandshakeParameters&) const = default;
};

/// A control datagram without its tag.
using ControlMessage = boost::container::static_vector<std::byte, 232>;

/// Returns the size of a WELCOME with a service name of `name_bytes`. No NOTICE is larger than any WELCOME.
std::size_t compute_welcome_bytes(std::size_t name_bytes, bool keeps_secrets = false,
                                  bool has_timestamp = false);

/// Returns `body`, which is a Hello, Welcome or Notice, followed by `parameters`. No answer is larger than
/// its HELLO, so that is padded for a WELCOME with the expected name or, with a retry token, for any name.
/// Padding every HELLO that much would overflow a shallow queue when hundreds of clients connect at once.
ControlMessage encode_handshake_message(ByteView body, const HandshakeParameters& parameters);

/// Returns nothing if a parameter is truncated, or if a known one is repeated or has an invalid value. The
/// service name refers to `bytes`.
std::optional<HandshakeParameters> decode_handshake_parameters(ByteView bytes);

/// Returns the parameters of `datagram`, which holds at least a `Body` and a tag.
template <class Body>
std::optional<HandshakeParameters> read_handshake_parameters(ByteView datagram) {
  return decode_handshake_parameters(
      datagram.first(datagram.size() - kControlTagBytes).subspan(sizeof(Body)));
}

}  // namespace crpc::detail
