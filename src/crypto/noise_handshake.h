#pragma once

#include <optional>
#include <vector>

#include "crypto/connection_keys.h"
#include "crypto/secret_tree.h"
#include "crypto/x25519.h"

namespace crpc::detail {

/// One side of Noise_NNpsk0_25519_AESGCM_SHA256, as in revision 34 of the Noise Protocol Framework:
///
///   -> psk, e
///   <- e, ee
///
/// The initiator writes and then reads; the responder reads and then writes. The private members have the
/// names of the specification's section 5.
class NoiseHandshake {
 public:
  using Key = std::array<std::byte, 32>;
  /// The result of Split().
  struct TransportKeys {
    ~TransportKeys();

    Key initiator_key;
    Key responder_key;
  };

  NoiseHandshake(const PresharedKey& preshared_key, ByteView prologue);

  /// `ephemeral_key` is random and never used again. Returns nothing if the remote key is invalid.
  std::optional<std::vector<std::byte>> write_message(const X25519Value& ephemeral_key,
                                                      ByteView payload = {});
  /// Returns the payload. If `message` is not authentic, it returns nothing and changes no state.
  std::optional<std::vector<std::byte>> read_message(ByteView message);

  /// These four require that both messages have been processed.
  TransportKeys split_keys() const;
  const Sha256Digest& get_handshake_hash() const { return state_.hash; }
  /// Returns the first 16 bytes of each transport key. The client is the initiator.
  ConnectionKeys derive_connection_keys(Role role) const;
  /// Returns a third output of the HKDF of Split(), which is independent of the transport keys.
  ResumptionSecret derive_resumption_root() const;

 private:
  struct SymmetricState {
    ~SymmetricState();

    void mix_hash(ByteView data);
    void mix_key(ByteView input_key_material);
    void mix_key_and_hash(ByteView input_key_material);
    /// The token "e" of a pattern with a preshared key.
    void mix_ephemeral_key(const X25519Value& public_key);
    /// The token "ee". Returns false if `remote_key` is invalid.
    bool mix_shared_secret(const X25519KeyPair& local_key, const X25519Value& remote_key);
    std::vector<std::byte> encrypt_and_hash(ByteView plaintext);
    std::optional<std::vector<std::byte>> decrypt_and_hash(ByteView ciphertext);

    Key chaining_key{};
    Sha256Digest hash{};
    /// It protects one payload, so its nonce is always zero.
    Key cipher_key{};
  };

  SymmetricState state_;
  std::optional<X25519KeyPair> local_key_;
  std::optional<X25519Value> remote_key_;
};

}  // namespace crpc::detail
