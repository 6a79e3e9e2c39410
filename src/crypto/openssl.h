#pragma once

#include <openssl/evp.h>

#include <array>
#include <cstddef>
#include <initializer_list>
#include <memory>
#include <span>
#include <vector>

#include "crpc/types.h"

namespace crpc::detail {

template <auto kFree>
struct OpensslDeleter {
  void operator()(auto* object) const { kFree(object); }
};

template <class Object, auto kFree>
using OpensslPointer = std::unique_ptr<Object, OpensslDeleter<kFree>>;

inline unsigned char* as_unsigned(std::byte* bytes) { return reinterpret_cast<unsigned char*>(bytes); }
inline const unsigned char* as_unsigned(const std::byte* bytes) {
  return reinterpret_cast<const unsigned char*>(bytes);
}

/// Throws Error with `operation` and OpenSSL's reason unless `succeeded`.
void check_openssl(bool succeeded, const char* operation);

using Sha256Digest = std::array<std::byte, 32>;

/// Returns the SHA-256 of the concatenation of `parts`.
Sha256Digest compute_sha256(std::initializer_list<ByteView> parts);

/// Fills `output` with HKDF-SHA256 (RFC 5869) of `key` and `info`, with no salt.
void derive_hkdf(ByteView key, ByteView info, std::span<std::byte> output);

/// HMAC-SHA256 with a reused context.
class Hmac {
 public:
  using Digest = std::array<std::byte, 32>;

  explicit Hmac(ByteView key);
  Hmac(Hmac&&) noexcept = default;
  ~Hmac();

  /// Costs far less than a new object, which looks up its digest.
  void set_key(ByteView key);
  /// The message is the concatenation of `parts`.
  Digest compute_digest(std::initializer_list<ByteView> parts);

 private:
  std::vector<std::byte> key_;
  OpensslPointer<EVP_MAC_CTX, EVP_MAC_CTX_free> context_;
};

}  // namespace crpc::detail
