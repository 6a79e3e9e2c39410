#include "crypto/noise_handshake.h"

#include <openssl/crypto.h>

#include <algorithm>

namespace crpc::detail {
namespace {

constexpr std::string_view kNoiseProtocolName = "Noise_NNpsk0_25519_AESGCM_SHA256";
static_assert(kNoiseProtocolName.size() == sizeof(Sha256Digest), "the name is the initial hash");
constexpr int kNoiseTagBytes = 16;

using CipherContext = OpensslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free>;

/// HKDF of the specification's section 4.3. An output may be `chaining_key`.
void derive_noise_keys(const NoiseHandshake::Key& chaining_key, ByteView input_key_material,
                       std::initializer_list<NoiseHandshake::Key*> outputs) {
  Hmac hmac(chaining_key);
  Hmac::Digest temporary_key = hmac.compute_digest({input_key_material});
  hmac.set_key(temporary_key);
  OPENSSL_cleanse(temporary_key.data(), temporary_key.size());
  ByteView previous_output;
  std::uint8_t output_number = 0;
  for (NoiseHandshake::Key* output : outputs) {
    ++output_number;
    *output = hmac.compute_digest({previous_output, std::as_bytes(std::span(&output_number, 1))});
    previous_output = *output;
  }
}

/// Runs AES-256-GCM with a nonce of zero over `input`, up to but excluding the tag.
CipherContext transform_noise_payload(const NoiseHandshake::Key& key, bool is_encryption,
                                      ByteView associated_data, ByteView input, std::byte* output) {
  // Never freed, because endpoint threads may run while the process exits.
  static const EVP_CIPHER* const cipher = EVP_CIPHER_fetch(nullptr, "AES-256-GCM", nullptr);
  constexpr std::array<unsigned char, 12> kNonce{};
  CipherContext context(EVP_CIPHER_CTX_new());
  int output_bytes = 0;
  check_openssl(
      context != nullptr &&
          EVP_CipherInit_ex(context.get(), cipher, nullptr, as_unsigned(key.data()), kNonce.data(),
                            is_encryption ? 1 : 0) == 1 &&
          EVP_CipherUpdate(context.get(), nullptr, &output_bytes, as_unsigned(associated_data.data()),
                           static_cast<int>(associated_data.size())) == 1 &&
          (input.empty() || EVP_CipherUpdate(context.get(), as_unsigned(output), &output_bytes,
                                             as_unsigned(input.data()), static_cast<int>(input.size())) == 1),
      "AES-256-GCM");
  return context;
}

}  // namespace

NoiseHandshake::TransportKeys::~TransportKeys() { OPENSSL_cleanse(this, sizeof(*this)); }

NoiseHandshake::SymmetricState::~SymmetricState() { OPENSSL_cleanse(this, sizeof(*this)); }

void NoiseHandshake::SymmetricState::mix_hash(ByteView data) { hash = compute_sha256({hash, data}); }

void NoiseHandshake::SymmetricState::mix_key(ByteView input_key_material) {
  derive_noise_keys(chaining_key, input_key_material, {&chaining_key, &cipher_key});
}

void NoiseHandshake::SymmetricState::mix_key_and_hash(ByteView input_key_material) {
  Key temporary_hash;
  derive_noise_keys(chaining_key, input_key_material, {&chaining_key, &temporary_hash, &cipher_key});
  mix_hash(temporary_hash);
}

void NoiseHandshake::SymmetricState::mix_ephemeral_key(const X25519Value& public_key) {
  mix_hash(public_key);
  mix_key(public_key);
}

bool NoiseHandshake::SymmetricState::mix_shared_secret(const X25519KeyPair& local_key,
                                                       const X25519Value& remote_key) {
  std::optional<X25519Value> secret = local_key.compute_shared_secret(remote_key);
  if (!secret) return false;
  mix_key(*secret);
  OPENSSL_cleanse(secret->data(), secret->size());
  return true;
}

std::vector<std::byte> NoiseHandshake::SymmetricState::encrypt_and_hash(ByteView plaintext) {
  std::vector<std::byte> ciphertext(plaintext.size() + kNoiseTagBytes);
  const CipherContext context = transform_noise_payload(cipher_key, true, hash, plaintext, ciphertext.data());
  int output_bytes = 0;
  check_openssl(EVP_CipherFinal_ex(context.get(), nullptr, &output_bytes) == 1 &&
                    EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, kNoiseTagBytes,
                                        &ciphertext[plaintext.size()]) == 1,
                "AES-256-GCM tag computation");
  mix_hash(ciphertext);
  return ciphertext;
}

std::optional<std::vector<std::byte>> NoiseHandshake::SymmetricState::decrypt_and_hash(ByteView ciphertext) {
  std::vector<std::byte> plaintext(ciphertext.size() - kNoiseTagBytes);
  const CipherContext context =
      transform_noise_payload(cipher_key, false, hash, ciphertext.first(plaintext.size()), plaintext.data());
  auto* tag = const_cast<std::byte*>(&ciphertext[plaintext.size()]);  // OpenSSL only reads it.
  check_openssl(EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_SET_TAG, kNoiseTagBytes, tag) == 1,
                "AES-256-GCM tag setup");
  int output_bytes = 0;
  if (EVP_CipherFinal_ex(context.get(), nullptr, &output_bytes) != 1) return std::nullopt;
  mix_hash(ciphertext);
  return plaintext;
}

NoiseHandshake::NoiseHandshake(const PresharedKey& preshared_key, ByteView prologue) {
  std::ranges::copy(as_bytes(kNoiseProtocolName), state_.hash.begin());
  state_.chaining_key = state_.hash;
  state_.mix_hash(prologue);
  state_.mix_key_and_hash(preshared_key);
}

std::optional<std::vector<std::byte>> NoiseHandshake::write_message(const X25519Value& ephemeral_key,
                                                                    ByteView payload) {
  const X25519Value public_key = local_key_.emplace(ephemeral_key).get_public_key();
  state_.mix_ephemeral_key(public_key);
  if (remote_key_ && !state_.mix_shared_secret(*local_key_, *remote_key_)) return std::nullopt;
  const std::vector<std::byte> ciphertext = state_.encrypt_and_hash(payload);
  std::vector<std::byte> message(public_key.size() + ciphertext.size());
  std::ranges::copy(ciphertext, std::ranges::copy(public_key, message.begin()).out);
  return message;
}

std::optional<std::vector<std::byte>> NoiseHandshake::read_message(ByteView message) {
  X25519Value remote_key;
  if (message.size() < remote_key.size() + kNoiseTagBytes) return std::nullopt;
  std::copy_n(message.begin(), remote_key.size(), remote_key.begin());
  SymmetricState state = state_;
  state.mix_ephemeral_key(remote_key);
  if (local_key_ && !state.mix_shared_secret(*local_key_, remote_key)) return std::nullopt;
  std::optional<std::vector<std::byte>> payload = state.decrypt_and_hash(message.subspan(remote_key.size()));
  if (payload) {
    state_ = state;
    remote_key_ = remote_key;
  }
  return payload;
}

NoiseHandshake::TransportKeys NoiseHandshake::split_keys() const {
  TransportKeys keys{};
  derive_noise_keys(state_.chaining_key, {}, {&keys.initiator_key, &keys.responder_key});
  return keys;
}

ConnectionKeys NoiseHandshake::derive_connection_keys(Role role) const {
  const TransportKeys transport_keys = split_keys();
  ConnectionKeys keys;
  std::copy_n(transport_keys.initiator_key.begin(), sizeof(TrafficKey), keys.send_key.begin());
  std::copy_n(transport_keys.responder_key.begin(), sizeof(TrafficKey), keys.receive_key.begin());
  if (role == Role::kServer) std::swap(keys.send_key, keys.receive_key);
  return keys;
}

ResumptionSecret NoiseHandshake::derive_resumption_root() const {
  TransportKeys keys{};
  ResumptionSecret root;
  derive_noise_keys(state_.chaining_key, {}, {&keys.initiator_key, &keys.responder_key, &root.bytes});
  return root;
}

}  // namespace crpc::detail
