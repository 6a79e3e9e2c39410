#pragma once

#include "crypto/key_ring.h"
#include "crypto/openssl.h"
#include "crypto/secret_tree.h"
#include "util/entropy.h"
#include "wire/handshake_parameters.h"

namespace crpc::detail {

/// A connection that resumes keeps no secrets, so each secret ends with the connection of its key exchange.
enum class ResumptionRole : std::uint8_t { kNone, kKeepsSecrets, kResumes };

/// The handshake of one attempt that resumes, on either side. It takes the place of a KeyExchange: the keys
/// follow from a single-use secret of an open connection, the cluster key, and a nonce of each side.
class Resumption {
 public:
  /// `key_id` is in `key_ring`.
  Resumption(const ResumptionSecret& secret, const KeyRing& key_ring, KeyId key_id,
             const HandshakeId& handshake_id);

  /// The secret is number `secret_index` of the connection to which its server gave `connection_id`.
  KeyExchangeMessage write_request(std::uint64_t connection_id, std::uint32_t secret_index);
  bool verify_request(const KeyExchangeMessage& request) { return verify_tag(request, Role::kClient); }
  /// Draws the server's nonce.
  KeyExchangeMessage write_answer(const EntropySource& entropy);
  bool verify_answer(const KeyExchangeMessage& answer) { return verify_tag(answer, Role::kServer); }
  ConnectionKeys derive_keys(const KeyExchangeMessage& answer, Role role);

 private:
  /// The tag is the end of a message, and covers the rest.
  ControlTag compute_tag(const KeyExchangeMessage& message, Role sender);
  void write_tag(KeyExchangeMessage& message, Role sender);
  bool verify_tag(const KeyExchangeMessage& message, Role sender);

  Hmac hmac_;
};

}  // namespace crpc::detail
