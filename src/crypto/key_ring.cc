#include "crypto/key_ring.h"

#include <endian.h>
#include <fmt/format.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <map>
#include <vector>

#include "crpc/statistics_table.h"
#include "crypto/constant_time.h"
#include "crypto/crc32c.h"
#include "crypto/noise_handshake.h"
#include "crypto/openssl.h"

namespace crpc::detail {
namespace {

/// The key id and the control key are the same in every protocol version, so that peers of different versions
/// can authenticate the NOTICE that says so.
constexpr std::string_view kClusterKeyLabel = "crpc v1 cluster key";
constexpr std::string_view kPresharedKeyLabel = "crpc v3 preshared key";

/// The HKDF output for kClusterKeyLabel.
struct ClusterSecrets {
  Hmac::Digest control_key;
  Hmac::Digest unused;
  std::uint32_t little_endian_id;
};
static_assert(sizeof(ClusterSecrets) == 68);

/// The label starts with no datagram type, so the tag of a control datagram is never a proof.
ControlTag compute_proof_tag(Hmac& control, Role prover, const TrafficKey& prover_key,
                             const TrafficKey& verifier_key) {
  const std::string_view label = prover == Role::kClient ? "crpc client key proof" : "crpc server key proof";
  ControlTag tag;
  std::copy_n(control.compute_digest({as_bytes(label), prover_key, verifier_key}).begin(), tag.size(),
              tag.begin());
  return tag;
}

}  // namespace

struct KeyRing::State {
  struct Contexts {
    Hmac control;
    PresharedKey preshared_key{};
  };

  ~State() {
    for (Contexts& key : contexts) OPENSSL_cleanse(key.preshared_key.data(), key.preshared_key.size());
  }

  /// Appends the contexts of `key` and returns its id.
  KeyId add_contexts(const ClusterKey& key) {
    ClusterSecrets secrets{};
    derive_hkdf(key.bytes, as_bytes(kClusterKeyLabel), std::as_writable_bytes(std::span(&secrets, 1)));
    contexts.push_back({Hmac(secrets.control_key)});
    derive_hkdf(key.bytes, as_bytes(kPresharedKeyLabel), contexts.back().preshared_key);
    const KeyId id = std::max(le32toh(secrets.little_endian_id), kInsecureKeyId + 1);
    OPENSSL_cleanse(&secrets, sizeof(secrets));
    return id;
  }

  Contexts& get_contexts(KeyId id) {
    return contexts.at(static_cast<std::size_t>(std::ranges::find(ids, id) - ids.begin()));
  }

  std::span<const KeyId> get_ids(KeyScope scope) const {
    return scope == KeyScope::kAllKeys ? ids : own_identity_ids;
  }

  std::vector<KeyId> ids;
  std::vector<KeyId> own_identity_ids;
  std::vector<Contexts> contexts;       ///< Parallel to `ids`.
  std::vector<std::string_view> names;  ///< Parallel to `ids`, or empty if insecure.
  /// Of the keys of all replaced rings.
  std::map<KeyId, std::string_view> earlier_names;
};

KeyRing::KeyRing(const Credentials& credentials) : state_(std::make_unique<State>()) {
  // OpenSSL loads an algorithm at its first use. That delays, or fails, the setup instead of the first call.
  [[maybe_unused]] static const bool is_loaded = NoiseHandshake({}, {}).write_message({}).has_value();
  if (credentials.is_insecure()) {
    state_->add_contexts(ClusterKey{});
    state_->ids = state_->own_identity_ids = {kInsecureKeyId};
    return;
  }
  const std::vector<ClusterKey>& keys = credentials.get_keys();
  if (keys.empty()) throw Error("credentials are empty: pass a cluster key or Credentials::make_insecure()");
  for (auto key = keys.begin(); key != keys.end(); ++key) {
    if (std::ranges::find(keys.begin(), key, key->bytes, &ClusterKey::bytes) != key) continue;
    const KeyId id = state_->add_contexts(*key);
    if (has_key(id)) {
      throw Error(
          fmt::format("cluster key {} has the same key id ({:08x}) as an earlier key; generate another key",
                      key - keys.begin() + 1, id));
    }
    state_->ids.push_back(id);
    if (key->name == keys.front().name) state_->own_identity_ids.push_back(id);
    state_->names.push_back(intern_text(key->name));
  }
}

KeyRing::KeyRing(const Credentials& credentials, const KeyRing& previous) : KeyRing(credentials) {
  state_->earlier_names = previous.state_->earlier_names;
  for (const KeyId id : previous.get_key_ids()) state_->earlier_names[id] = previous.get_name(id);
}

KeyRing::KeyRing(KeyRing&&) noexcept = default;
KeyRing& KeyRing::operator=(KeyRing&&) noexcept = default;
KeyRing::~KeyRing() = default;

std::span<const KeyId> KeyRing::get_key_ids() const { return state_->ids; }

std::span<const KeyId> KeyRing::get_offered_key_ids(KeyScope scope) const {
  const std::span<const KeyId> ids = state_->get_ids(scope);
  return ids.first(std::min(ids.size(), kMaxOfferedKeys));
}

bool KeyRing::has_key(KeyId id, KeyScope scope) const {
  return std::ranges::count(state_->get_ids(scope), id) > 0;
}

std::string_view KeyRing::get_name(KeyId id) const {
  const auto index = static_cast<std::size_t>(std::ranges::find(state_->ids, id) - state_->ids.begin());
  return index < state_->names.size() ? state_->names[index] : "";
}

std::optional<std::string_view> KeyRing::find_last_name(KeyId id) const {
  if (has_key(id)) return get_name(id);
  const auto entry = state_->earlier_names.find(id);
  return entry != state_->earlier_names.end() ? std::optional(entry->second) : std::nullopt;
}

ControlTag KeyRing::compute_tag(KeyId id, ByteView message) const {
  ControlTag tag{};
  if (id == kInsecureKeyId) {
    std::ranges::copy(compute_crc32c({message}), tag.begin());
  } else {
    std::copy_n(state_->get_contexts(id).control.compute_digest({message}).begin(), tag.size(), tag.begin());
  }
  return tag;
}

bool KeyRing::verify_tag(KeyId id, ByteView message, ByteView tag) const {
  return tag.size() == kControlTagBytes && (id == kInsecureKeyId || has_key(id)) &&
         are_blocks_equal(compute_tag(id, message).data(), tag.data());
}

const PresharedKey& KeyRing::get_preshared_key(KeyId id) const {
  return state_->get_contexts(id).preshared_key;
}

ControlTag KeyRing::compute_key_proof(KeyId id, const ConnectionKeys& keys, Role role) const {
  return compute_proof_tag(state_->get_contexts(id).control, role, keys.send_key, keys.receive_key);
}

bool KeyRing::verify_key_proof(KeyId id, const ConnectionKeys& keys, Role role,
                               const ControlTag& proof) const {
  if (!has_key(id)) return false;
  const ControlTag expected_proof = compute_proof_tag(state_->get_contexts(id).control,
                                                      role == Role::kClient ? Role::kServer : Role::kClient,
                                                      keys.receive_key, keys.send_key);
  return are_blocks_equal(expected_proof.data(), proof.data());
}

}  // namespace crpc::detail
