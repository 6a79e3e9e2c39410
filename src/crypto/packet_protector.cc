#include "crypto/packet_protector.h"

#include <endian.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <bit>

#include "crypto/crc32c.h"
#include "crypto/key_cache.h"
#include "util/assert.h"

namespace crpc::detail {
namespace {

/// The last four bytes of a nonce. They keep key derivation and packets from sharing a counter block.
enum class NonceDomain : std::uint32_t { kPacket = 0, kKeyDerivation = 0xffffffff };

/// Returns the little-endian `number` followed by `domain`.
GcmNonce make_nonce(std::uint64_t number, NonceDomain domain = NonceDomain::kPacket) {
  // One vector store forwards to the cipher's vector load; two scalar stores would stall it.
  using Vector = std::uint64_t __attribute__((vector_size(sizeof(GcmNonce))));
  return std::bit_cast<GcmNonce>(Vector{htole64(number), htole64(static_cast<std::uint64_t>(domain))});
}

std::uint32_t get_phase_number(std::uint64_t packet_number) {
  return static_cast<std::uint32_t>(packet_number >> KeyPhase::kPacketNumberBits);
}

const TrafficKey& get_phase_key(const TrafficKey& traffic_key, const KeyPhase& phase) {
  return phase.number == 0 ? traffic_key : phase.derived_key;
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
  AesGcmKey& get_expanded_key(const TrafficKey& traffic_key, KeyPhase& phase) {
    return cache.get_expanded_key(get_phase_key(traffic_key, phase), phase.cache_hint);
  }

  /// A phase's key is one block of the traffic key's keystream, under a nonce that no packet uses.
  KeyPhase derive_phase(const TrafficKey& traffic_key, std::uint32_t number) {
    KeyPhase phase{.number = number};
    std::array<std::byte, sizeof(TrafficKey) + kGcmTagBytes> sealed;
    scratch_key.set_key(traffic_key);
    scratch_key.seal_message(make_nonce(number, NonceDomain::kKeyDerivation), {}, TrafficKey{},
                             sealed.data());
    std::copy_n(sealed.begin(), sizeof(TrafficKey), phase.derived_key.begin());
    OPENSSL_cleanse(sealed.data(), sealed.size());
    return phase;
  }

  void replace_phase(const TrafficKey& traffic_key, KeyPhase& phase, const KeyPhase& new_phase) {
    cache.erase_key(get_phase_key(traffic_key, phase), phase.cache_hint);
    phase = new_phase;
  }

  [[gnu::noinline]] void update_send_phase(ConnectionKeys& keys, std::uint32_t number) {
    replace_phase(keys.send_key, keys.send_phase, derive_phase(keys.send_key, number));
  }

  /// Bypasses the cache, because `packet_number` is not authenticated yet. The receive phase only advances,
  /// so a reordered or replayed packet changes nothing either.
  [[gnu::noinline]] bool open_in_other_phase(ConnectionKeys& keys, std::uint64_t packet_number,
                                             ByteView header, ByteView sealed, std::byte* output) {
    const KeyPhase phase = derive_phase(keys.receive_key, get_phase_number(packet_number));
    scratch_key.set_key(get_phase_key(keys.receive_key, phase));
    if (!scratch_key.open_message(make_nonce(packet_number), header, sealed, output)) return false;
    if (phase.number > keys.receive_phase.number) replace_phase(keys.receive_key, keys.receive_phase, phase);
    return true;
  }

  AesGcmKey scratch_key;
  KeyCache cache;
};

PacketProtector::PacketProtector(bool is_insecure)
    : is_insecure_(is_insecure), state_(std::make_unique<State>()) {
  // An unusable cipher throws here, during setup, and not at the first packet.
  if (!is_insecure) state_->scratch_key.set_key(TrafficKey{});
}

PacketProtector::~PacketProtector() = default;

void PacketProtector::seal_packet(ConnectionKeys& keys, std::uint64_t packet_number, ByteView header,
                                  ByteView plaintext, std::byte* output) {
  if (is_insecure_) {
    std::byte* tag = std::copy(plaintext.begin(), plaintext.end(), output);
    std::ranges::copy(compute_checksum(keys.send_key, packet_number, header, plaintext), tag);
    return;
  }
  CRPC_ASSERT(get_phase_number(packet_number) == packet_number >> KeyPhase::kPacketNumberBits);
  if (get_phase_number(packet_number) != keys.send_phase.number) [[unlikely]] {
    state_->update_send_phase(keys, get_phase_number(packet_number));
  }
  const GcmNonce nonce = make_nonce(packet_number);
  state_->get_expanded_key(keys.send_key, keys.send_phase).seal_message(nonce, header, plaintext, output);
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
  if (get_phase_number(packet_number) != keys.receive_phase.number) [[unlikely]] {
    return state_->open_in_other_phase(keys, packet_number, header, sealed, output);
  }
  const GcmNonce nonce = make_nonce(packet_number);
  return state_->get_expanded_key(keys.receive_key, keys.receive_phase)
      .open_message(nonce, header, sealed, output);
}

void PacketProtector::erase_keys(ConnectionKeys& keys) {
  if (!is_insecure_) {
    state_->replace_phase(keys.send_key, keys.send_phase, {});
    state_->replace_phase(keys.receive_key, keys.receive_phase, {});
    if (!state_->scratch_key.has_key(TrafficKey{})) state_->scratch_key.set_key(TrafficKey{});
  }
  OPENSSL_cleanse(&keys, sizeof(keys));
}

}  // namespace crpc::detail
