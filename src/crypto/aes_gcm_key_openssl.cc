#include "crypto/aes_gcm_key.h"
#include "crypto/constant_time.h"
#include "crypto/openssl.h"

namespace crpc::detail {
namespace {

enum class Direction : std::uint8_t { kDecrypt = 0, kEncrypt = 1 };

/// Never freed. A lookup would crash an endpoint thread at exit if OpenSSL runs its cleanup, as in a process
/// that initialized it before it loaded this library.
const EVP_CIPHER* get_cipher() {
  static const EVP_CIPHER* const cipher = [] {
    const EVP_CIPHER* fetched_cipher = EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr);
    check_openssl(fetched_cipher != nullptr, "AES-128-GCM lookup");
    return fetched_cipher;
  }();
  return cipher;
}

void transform_message(EVP_CIPHER_CTX* context, Direction direction, const GcmNonce& nonce, ByteView header,
                       ByteView input, std::byte* output) {
  int output_bytes = 0;
  check_openssl(EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, as_unsigned(nonce.data()),
                                  static_cast<int>(direction)) == 1 &&
                    EVP_CipherUpdate(context, nullptr, &output_bytes, as_unsigned(header.data()),
                                     static_cast<int>(header.size())) == 1 &&
                    EVP_CipherUpdate(context, as_unsigned(output), &output_bytes, as_unsigned(input.data()),
                                     static_cast<int>(input.size())) == 1,
                "AES-128-GCM");
}

/// Computes the tag. When decrypting, returns whether it matches.
bool finish_message(EVP_CIPHER_CTX* context) {
  int output_bytes = 0;
  return EVP_CipherFinal_ex(context, nullptr, &output_bytes) == 1;
}

}  // namespace

void AesGcmKey::set_key(const TrafficKey& key) {
  // Naming the cipher again would reallocate its state.
  const EVP_CIPHER* cipher = context_ ? nullptr : get_cipher();
  if (!context_) context_.reset(EVP_CIPHER_CTX_new());
  check_openssl(context_ != nullptr && EVP_EncryptInit_ex(context_.get(), cipher, nullptr,
                                                          as_unsigned(key.data()), nullptr) == 1,
                "AES-128-GCM key setup");
  key_ = key;
}

bool AesGcmKey::has_key(const TrafficKey& key) const { return are_blocks_equal(key_.data(), key.data()); }

void AesGcmKey::seal_message(const GcmNonce& nonce, ByteView header, ByteView plaintext, std::byte* output) {
  transform_message(context_.get(), Direction::kEncrypt, nonce, header, plaintext, output);
  check_openssl(
      finish_message(context_.get()) && EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG,
                                                            kGcmTagBytes, output + plaintext.size()) == 1,
      "AES-128-GCM tag computation");
}

bool AesGcmKey::open_message(const GcmNonce& nonce, ByteView header, ByteView sealed, std::byte* output) {
  transform_message(context_.get(), Direction::kDecrypt, nonce, header,
                    sealed.first(sealed.size() - kGcmTagBytes), output);
  auto* tag = const_cast<std::byte*>(sealed.last(kGcmTagBytes).data());  // OpenSSL only reads it.
  check_openssl(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kGcmTagBytes, tag) == 1,
                "AES-128-GCM tag setup");
  return finish_message(context_.get());
}

}  // namespace crpc::detail
