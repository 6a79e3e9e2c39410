#pragma once

#include <optional>

#include "crypto/openssl.h"

namespace crpc::detail {

/// A private key, a public key or a shared secret.
using X25519Value = std::array<std::byte, 32>;

/// A key pair for X25519 (RFC 7748). Its destructor erases the private key.
class X25519KeyPair {
 public:
  /// Any 32 random bytes are a valid `private_key`. Throws Error if OpenSSL lacks X25519.
  explicit X25519KeyPair(const X25519Value& private_key);

  X25519Value get_public_key() const;
  /// Returns nothing if `remote_key` has a small order, so that the secret would be zero.
  std::optional<X25519Value> compute_shared_secret(const X25519Value& remote_key) const;

 private:
  OpensslPointer<EVP_PKEY, EVP_PKEY_free> key_;
};

}  // namespace crpc::detail
