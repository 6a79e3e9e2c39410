#pragma once

#include <openssl/evp.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

namespace chaos {

std::string derive_traffic_secret(std::string_view cluster_key);
/// Returns the client's key followed by the server's. `nonces` is the client's followed by the server's.
std::string derive_connection_keys(std::string_view traffic_secret, std::string_view nonces);

/// Decrypts the data datagrams of one direction of a connection.
class Decryptor {
 public:
  explicit Decryptor(std::string_view key);

  /// Returns the payload, valid until the next call. Throws ProtocolError if the tag is wrong.
  std::string_view decrypt_datagram(std::string_view datagram);

 private:
  void set_key_phase(std::uint64_t phase);

  std::string connection_key_;
  std::uint64_t key_phase_ = 0;
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_;
  std::string plaintext_;
};

}  // namespace chaos
