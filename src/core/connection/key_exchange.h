#pragma once

#include "crypto/key_ring.h"
#include "crypto/noise_handshake.h"
#include "util/entropy.h"
#include "wire/handshake_parameters.h"

namespace crpc::detail {

/// The Noise handshake of one connection attempt, on either side. Its payloads are empty.
class KeyExchange {
 public:
  /// `key_id` is in `key_ring`.
  KeyExchange(const KeyRing& key_ring, KeyId key_id, const HandshakeId& handshake_id);

  /// Draws an ephemeral key. Returns nothing if that of the peer is invalid.
  std::optional<KeyExchangeMessage> write_message(const EntropySource& entropy);
  bool read_message(const KeyExchangeMessage& message) { return noise_.read_message(message).has_value(); }
  ConnectionKeys derive_keys(Role role) const { return noise_.derive_connection_keys(role); }
  ResumptionSecret derive_resumption_root() const { return noise_.derive_resumption_root(); }

 private:
  NoiseHandshake noise_;
};

}  // namespace crpc::detail
