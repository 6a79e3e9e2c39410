#include "crypto/packet_protector.h"

#include <endian.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <bit>
#include <utility>
#include <vector>

#include "crypto/constant_time.h"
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
  return static_cast<std::uint32_t>(packet_number >> kKeyPhaseShift);
}

/// The current key of one direction of a connection that has left phase 0, whose key is the traffic key.
struct DerivedKey {
  ~DerivedKey() { OPENSSL_cleanse(this, sizeof(*this)); }

  TrafficKey traffic_key{};
  TrafficKey key{};
  std::uint32_t phase_number = 0;
  std::uint32_t cache_hint = 0;
};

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

/// A hint of ConnectionKeys is a KeyCache hint in phase 0, and later kFirstDerivedHint plus an index of
/// `derived_keys`.
struct PacketProtector::State {
  static constexpr std::uint32_t kFirstDerivedHint = KeyCache::kMaxEntries;

  DerivedKey* find_derived_key(const TrafficKey& traffic_key, std::uint32_t hint) const {
    const std::uint32_t index = hint - kFirstDerivedHint;
    DerivedKey* entry = index < derived_keys.size() ? derived_keys[index].get() : nullptr;
    return entry != nullptr && are_blocks_equal(entry->traffic_key.data(), traffic_key.data()) ? entry
                                                                                               : nullptr;
  }

  /// Returns null unless `phase_number` is the current phase.
  AesGcmKey* find_expanded_key(const TrafficKey& traffic_key, std::uint32_t& hint,
                               std::uint32_t phase_number) {
    DerivedKey* entry = find_derived_key(traffic_key, hint);
    if (entry == nullptr) return phase_number == 0 ? &cache.get_expanded_key(traffic_key, hint) : nullptr;
    return phase_number == entry->phase_number ? &cache.get_expanded_key(entry->key, entry->cache_hint)
                                               : nullptr;
  }

  /// A later phase's key is one block of the traffic key's keystream, under a nonce that no packet uses.
  DerivedKey derive_key(const TrafficKey& traffic_key, std::uint32_t phase_number) {
    DerivedKey entry{traffic_key, traffic_key, phase_number};
    if (phase_number == 0) return entry;
    std::array<std::byte, sizeof(TrafficKey) + kGcmTagBytes> sealed;
    scratch_key.set_key(traffic_key);
    scratch_key.seal_message(make_nonce(phase_number, NonceDomain::kKeyDerivation), {}, TrafficKey{},
                             sealed.data());
    std::copy_n(sealed.begin(), sizeof(TrafficKey), entry.key.begin());
    OPENSSL_cleanse(sealed.data(), sealed.size());
    return entry;
  }

  void erase_current_key(const TrafficKey& traffic_key, std::uint32_t hint) {
    const DerivedKey* entry = find_derived_key(traffic_key, hint);
    if (entry == nullptr) return cache.erase_key(traffic_key, hint);
    cache.erase_key(entry->key, entry->cache_hint);
    derived_keys[hint - kFirstDerivedHint].reset();
    free_hints.push_back(hint);
  }

  /// Returns the hint of the copy.
  std::uint32_t store_derived_key(const DerivedKey& entry) {
    if (free_hints.empty()) {
      derived_keys.emplace_back();
      free_hints.push_back(kFirstDerivedHint + static_cast<std::uint32_t>(derived_keys.size() - 1));
    }
    const std::uint32_t hint = free_hints.back();
    derived_keys[hint - kFirstDerivedHint] = std::make_unique<DerivedKey>(entry);
    free_hints.pop_back();
    return hint;
  }

  [[gnu::noinline]] AesGcmKey& enter_phase(const TrafficKey& traffic_key, std::uint32_t& hint,
                                           std::uint32_t phase_number) {
    const std::uint32_t new_hint =
        phase_number == 0 ? 0 : store_derived_key(derive_key(traffic_key, phase_number));
    // A stale hint may name the entry that was free until now.
    if (hint != new_hint) erase_current_key(traffic_key, std::exchange(hint, new_hint));
    return *find_expanded_key(traffic_key, hint, phase_number);
  }

  /// Bypasses the cache, because `packet_number` is not authenticated yet. The receive phase only advances,
  /// so a reordered or replayed packet changes nothing either.
  [[gnu::noinline]] bool open_in_other_phase(ConnectionKeys& keys, std::uint64_t packet_number,
                                             ByteView header, ByteView sealed, std::byte* output) {
    const std::uint32_t phase_number = get_phase_number(packet_number);
    scratch_key.set_key(derive_key(keys.receive_key, phase_number).key);
    if (!scratch_key.open_message(make_nonce(packet_number), header, sealed, output)) return false;
    const DerivedKey* current = find_derived_key(keys.receive_key, keys.receive_hint);
    if (current == nullptr || phase_number > current->phase_number)
      enter_phase(keys.receive_key, keys.receive_hint, phase_number);
    return true;
  }

  AesGcmKey scratch_key;
  KeyCache cache;
  std::vector<std::unique_ptr<DerivedKey>> derived_keys;
  std::vector<std::uint32_t> free_hints;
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
  CRPC_ASSERT(get_phase_number(packet_number) == packet_number >> kKeyPhaseShift);
  AesGcmKey* key = state_->find_expanded_key(keys.send_key, keys.send_hint, get_phase_number(packet_number));
  if (key == nullptr) [[unlikely]]
    key = &state_->enter_phase(keys.send_key, keys.send_hint, get_phase_number(packet_number));
  key->seal_message(make_nonce(packet_number), header, plaintext, output);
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
  AesGcmKey* key =
      state_->find_expanded_key(keys.receive_key, keys.receive_hint, get_phase_number(packet_number));
  if (key == nullptr) [[unlikely]]
    return state_->open_in_other_phase(keys, packet_number, header, sealed, output);
  return key->open_message(make_nonce(packet_number), header, sealed, output);
}

void PacketProtector::prefetch_keys(const ConnectionKeys& keys) const {
  state_->cache.prefetch_entry(keys.receive_hint);
  state_->cache.prefetch_entry(keys.send_hint);
}

void PacketProtector::erase_keys(ConnectionKeys& keys) {
  if (!is_insecure_) {
    state_->erase_current_key(keys.send_key, keys.send_hint);
    state_->erase_current_key(keys.receive_key, keys.receive_hint);
    if (!state_->scratch_key.has_key(TrafficKey{})) state_->scratch_key.set_key(TrafficKey{});
  }
  OPENSSL_cleanse(&keys, sizeof(keys));
}

}  // namespace crpc::detail
