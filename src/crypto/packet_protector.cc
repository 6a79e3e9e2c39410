#include "crypto/packet_protector.h"

#include <endian.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <bit>

#include "crypto/crc32c.h"
#include "crypto/key_cache.h"

namespace crpc::detail {
namespace {

/// Returns the little-endian packet number followed by zeros.
GcmNonce make_nonce(std::uint64_t packet_number) {
  // One vector store forwards to the cipher's vector load; two scalar stores would stall it.
  using Vector = std::uint64_t __attribute__((vector_size(sizeof(GcmNonce))));
  return std::bit_cast<GcmNonce>(Vector{htole64(packet_number), 0});
}

Checksum compute_checksum(const TrafficKey& key, std::uint64_t packet_number, ByteView header,
                          ByteView payload) {
  const struct {
    TrafficKey key;
    GcmNonce nonce;
  } prefix = {key, make_nonce(packet_number)};
  return compute_crc32c(
      {std::as_bytes(std::span(&prefix, 1)).first(sizeof(key) + kGcmNonceBytes), header, payload});
}

}  // namespace

struct PacketProtector::State {
  KeyCache cache;
};

PacketProtector::PacketProtector(bool is_insecure)
    : is_insecure_(is_insecure), state_(std::make_unique<State>()) {}

PacketProtector::~PacketProtector() = default;

void PacketProtector::seal_packet(ConnectionKeys& keys, std::uint64_t packet_number, ByteView header,
                                  ByteView plaintext, std::byte* output) {
  if (is_insecure_) {
    std::byte* tag = std::copy(plaintext.begin(), plaintext.end(), output);
    std::ranges::copy(compute_checksum(keys.send_key, packet_number, header, plaintext), tag);
    return;
  }
  const GcmNonce nonce = make_nonce(packet_number);
  state_->cache.get_expanded_key(keys.send_key, keys.send_cache_hint)
      .seal_message(nonce, header, plaintext, output);
}

bool PacketProtector::open_packet(ConnectionKeys& keys, std::uint64_t packet_number, ByteView header,
                                  ByteView sealed, std::byte* output) {
  if (sealed.size() < get_tag_bytes()) return false;
  if (is_insecure_) {
    const ByteView payload = sealed.first(sealed.size() - sizeof(Checksum));
    std::copy(payload.begin(), payload.end(), output);
    return std::ranges::equal(compute_checksum(keys.receive_key, packet_number, header, payload),
                              sealed.last<sizeof(Checksum)>());
  }
  const GcmNonce nonce = make_nonce(packet_number);
  return state_->cache.get_expanded_key(keys.receive_key, keys.receive_cache_hint)
      .open_message(nonce, header, sealed, output);
}

void PacketProtector::erase_keys(ConnectionKeys& keys) {
  state_->cache.erase_key(keys.send_key, keys.send_cache_hint);
  state_->cache.erase_key(keys.receive_key, keys.receive_cache_hint);
  OPENSSL_cleanse(&keys, sizeof(keys));
}

}  // namespace crpc::detail
