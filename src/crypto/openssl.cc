#include "crypto/openssl.h"

#include <fmt/format.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/err.h>
#include <openssl/kdf.h>

namespace crpc::detail {
namespace {

/// By default, OpenSSL frees its state in an atexit handler, while endpoint threads and static destructors
/// may still use it. The option counts only in the process's first use of OpenSSL, so this runs at load time.
/// The priority lets a constructor of the program call CRYPTO_set_mem_functions before it.
[[gnu::constructor(1000)]] void disable_openssl_cleanup() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

// OSSL_PARAM has mutable pointers because it also carries results; OpenSSL only reads these.
OSSL_PARAM make_digest_parameter() {
  return OSSL_PARAM_construct_utf8_string(OSSL_ALG_PARAM_DIGEST, const_cast<char*>("SHA256"), 0);
}

OSSL_PARAM make_bytes_parameter(const char* name, ByteView value) {
  return OSSL_PARAM_construct_octet_string(name, const_cast<std::byte*>(value.data()), value.size());
}

}  // namespace

void check_openssl(bool succeeded, const char* operation) {
  if (succeeded) return;
  std::array<char, 256> reason{};
  ERR_error_string_n(ERR_get_error(), reason.data(), reason.size());
  throw Error(fmt::format("OpenSSL failed in {}: {}", operation, reason.data()));
}

Sha256Digest compute_sha256(std::initializer_list<ByteView> parts) {
  // Never freed, because endpoint threads may run while the process exits.
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  const OpensslPointer<EVP_MD_CTX, EVP_MD_CTX_free> context(EVP_MD_CTX_new());
  bool succeeded = context != nullptr && EVP_DigestInit_ex(context.get(), algorithm, nullptr) == 1;
  for (const ByteView part : parts)
    succeeded = succeeded && EVP_DigestUpdate(context.get(), part.data(), part.size()) == 1;
  Sha256Digest digest;
  check_openssl(succeeded && EVP_DigestFinal_ex(context.get(), as_unsigned(digest.data()), nullptr) == 1,
                "SHA-256");
  return digest;
}

void derive_hkdf(ByteView key, ByteView info, std::span<std::byte> output) {
  const OpensslPointer<EVP_KDF, EVP_KDF_free> hkdf(EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_HKDF, nullptr));
  const OpensslPointer<EVP_KDF_CTX, EVP_KDF_CTX_free> context(EVP_KDF_CTX_new(hkdf.get()));
  const std::array parameters = {make_digest_parameter(), make_bytes_parameter(OSSL_KDF_PARAM_KEY, key),
                                 make_bytes_parameter(OSSL_KDF_PARAM_INFO, info), OSSL_PARAM_construct_end()};
  check_openssl(context != nullptr && EVP_KDF_derive(context.get(), as_unsigned(output.data()), output.size(),
                                                     parameters.data()) == 1,
                "HKDF-SHA256");
}

Hmac::Hmac(ByteView key) : key_(key.begin(), key.end()) {
  // Never freed, because endpoint threads may run while the process exits.
  static EVP_MAC* const algorithm = EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_HMAC, nullptr);
  check_openssl(algorithm != nullptr, "HMAC lookup");
  context_.reset(EVP_MAC_CTX_new(algorithm));
  const std::array parameters = {make_digest_parameter(), OSSL_PARAM_construct_end()};
  check_openssl(context_ != nullptr && EVP_MAC_CTX_set_params(context_.get(), parameters.data()) == 1,
                "HMAC-SHA256 setup");
}

Hmac::~Hmac() { OPENSSL_cleanse(key_.data(), key_.size()); }

void Hmac::set_key(ByteView key) {
  OPENSSL_cleanse(key_.data(), key_.size());
  key_.assign(key.begin(), key.end());
}

Hmac::Digest Hmac::compute_digest(std::initializer_list<ByteView> parts) {
  // With a null key, OpenSSL 3.0.0 to 3.0.2 report success without resetting the context.
  bool succeeded = EVP_MAC_init(context_.get(), as_unsigned(key_.data()), key_.size(), nullptr) == 1;
  for (const ByteView part : parts)
    succeeded = succeeded && EVP_MAC_update(context_.get(), as_unsigned(part.data()), part.size()) == 1;
  Digest digest;
  std::size_t digest_bytes = 0;
  check_openssl(succeeded && EVP_MAC_final(context_.get(), as_unsigned(digest.data()), &digest_bytes,
                                           digest.size()) == 1,
                "HMAC-SHA256");
  return digest;
}

}  // namespace crpc::detail
