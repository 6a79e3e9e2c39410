#pragma once

#include <array>
#include <cstddef>
#include <memory>

#include "crpc/types.h"
#include "crypto/connection_keys.h"

#if CRPC_USE_IPSEC_MB
#include <intel-ipsec-mb.h>
#else
#include "crypto/openssl.h"
#endif

namespace crpc::detail {

inline constexpr std::size_t kGcmTagBytes = 16;
inline constexpr std::size_t kGcmNonceBytes = 12;
/// The nonce, padded with zeros to one vector register.
using GcmNonce = std::array<std::byte, 16>;

/// An expanded AES-128-GCM key. The build selects aes_gcm_key_ipsec_mb.cc or aes_gcm_key_openssl.cc.
/// set_key precedes every other call.
class AesGcmKey {
 public:
  /// Throws Error if the cipher is not available on this processor or fails its self-test.
  void set_key(const TrafficKey& key);
  /// Compares in constant time.
  bool has_key(const TrafficKey& key) const;

  /// Writes the ciphertext and then the tag to `output`.
  void seal_message(const GcmNonce& nonce, ByteView header, ByteView plaintext, std::byte* output);
  /// `sealed` ends with the tag. On failure the contents of `output` are unspecified.
  bool open_message(const GcmNonce& nonce, ByteView header, ByteView sealed, std::byte* output);

 private:
#if CRPC_USE_IPSEC_MB
  alignas(64) gcm_key_data schedule_{};
#else
  TrafficKey key_{};
  OpensslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_;
#endif
};

}  // namespace crpc::detail
