#pragma once

#include <openssl/evp.h>

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>

namespace chaos {

/// Reads the file in which servers record their traffic keys under CRPC_KEY_LOG_FILE, as it grows.
class KeyLogReader {
 public:
  explicit KeyLogReader(std::string path) : path_(std::move(path)) {}

  /// Returns the client's key and the server's. Throws ProtocolError if the file lacks the connection.
  std::pair<std::string, std::string> read_keys(std::uint64_t connection_id);

 private:
  std::string path_;
  std::streamoff offset_ = 0;
  std::map<std::uint64_t, std::pair<std::string, std::string>> keys_;
};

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
