#include "crypto/x25519.h"

#include <openssl/err.h>

namespace crpc::detail {

X25519KeyPair::X25519KeyPair(const X25519Value& private_key)
    : key_(EVP_PKEY_new_raw_private_key_ex(nullptr, "X25519", nullptr, as_unsigned(private_key.data()),
                                           private_key.size())) {
  check_openssl(key_ != nullptr, "X25519 key generation");
}

X25519Value X25519KeyPair::get_public_key() const {
  X25519Value public_key;
  std::size_t byte_count = public_key.size();
  check_openssl(EVP_PKEY_get_raw_public_key(key_.get(), as_unsigned(public_key.data()), &byte_count) == 1,
                "X25519 public key export");
  return public_key;
}

std::optional<X25519Value> X25519KeyPair::compute_shared_secret(const X25519Value& remote_key) const {
  const OpensslPointer<EVP_PKEY, EVP_PKEY_free> remote(EVP_PKEY_new_raw_public_key_ex(
      nullptr, "X25519", nullptr, as_unsigned(remote_key.data()), remote_key.size()));
  const OpensslPointer<EVP_PKEY_CTX, EVP_PKEY_CTX_free> context(
      EVP_PKEY_CTX_new_from_pkey(nullptr, key_.get(), nullptr));
  check_openssl(remote != nullptr && context != nullptr && EVP_PKEY_derive_init(context.get()) == 1 &&
                    EVP_PKEY_derive_set_peer_ex(context.get(), remote.get(), /*validate_peer=*/0) == 1,
                "X25519 setup");
  X25519Value secret;
  std::size_t byte_count = secret.size();
  // The thread's error queue also belongs to the application, so a peer's input must not add to it.
  ERR_set_mark();
  const bool is_valid = EVP_PKEY_derive(context.get(), as_unsigned(secret.data()), &byte_count) == 1;
  ERR_pop_to_mark();
  return is_valid ? std::optional(secret) : std::nullopt;
}

}  // namespace crpc::detail
