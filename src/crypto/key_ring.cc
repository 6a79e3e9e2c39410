#include "crypto/key_ring.h"

#include <endian.h>
#include <fmt/format.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <bit>
#include <iterator>
#include <map>
#include <vector>

#include "crpc/statistics_table.h"
#include "crypto/constant_time.h"
#include "crypto/crc32c.h"
#include "crypto/openssl.h"

namespace crpc::detail {
namespace {

constexpr std::string_view kClusterKeyLabel = "crpc v1 cluster key";

/// The HKDF output of a cluster key.
struct ClusterSecrets {
  Hmac::Digest control_key;
  Hmac::Digest traffic_secret;
  std::uint32_t little_endian_id;
};
static_assert(sizeof(ClusterSecrets) == 68);

/// The HMAC input of the first block of HKDF-Expand, whose `info` is the two nonces. One block holds both
/// traffic keys.
struct ExpandInput {
  Nonce client_nonce;
  Nonce server_nonce;
  std::byte block_number{1};
};

struct TrafficKeys {
  TrafficKey client_to_server;
  TrafficKey server_to_client;
};

}  // namespace

struct KeyRing::State {
  struct Contexts {
    Hmac control;
    Hmac traffic;
  };

  /// Appends the contexts of `key` and returns its id.
  KeyId add_contexts(const ClusterKey& key) {
    ClusterSecrets secrets{};
    derive_hkdf(key.bytes, as_bytes(kClusterKeyLabel), std::as_writable_bytes(std::span(&secrets, 1)));
    contexts.push_back({Hmac(secrets.control_key), Hmac(secrets.traffic_secret)});
    const KeyId id = std::max(le32toh(secrets.little_endian_id), kInsecureKeyId + 1);
    OPENSSL_cleanse(&secrets, sizeof(secrets));
    return id;
  }

  Contexts& get_contexts(KeyId id) {
    return contexts.at(static_cast<std::size_t>(std::ranges::find(ids, id) - ids.begin()));
  }

  std::vector<KeyId> ids;
  std::vector<Contexts> contexts;       ///< Parallel to `ids`.
  std::vector<std::string_view> names;  ///< Parallel to `ids`, or empty if insecure.
  /// Of the keys of all replaced rings.
  std::map<KeyId, std::string_view> earlier_names;
};

KeyRing::KeyRing(const Credentials& credentials) : state_(std::make_unique<State>()) {
  if (credentials.is_insecure()) {
    state_->add_contexts(ClusterKey{});
    state_->ids.push_back(kInsecureKeyId);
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
    state_->names.push_back(intern_text(key->name));
    if (!key->name.empty()) ++named_key_count_;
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

bool KeyRing::has_key(KeyId id) const { return std::ranges::find(state_->ids, id) != state_->ids.end(); }

std::string_view KeyRing::get_name(KeyId id) const {
  const auto index = static_cast<std::size_t>(std::ranges::find(state_->ids, id) - state_->ids.begin());
  return index < state_->names.size() ? state_->names[index] : "";
}

std::optional<std::string_view> KeyRing::find_last_name(KeyId id) const {
  if (has_key(id)) return get_name(id);
  const auto entry = state_->earlier_names.find(id);
  return entry != state_->earlier_names.end() ? std::optional(entry->second) : std::nullopt;
}

bool KeyRing::has_same_names(const KeyRing& other) const {
  const auto list_names = [](const KeyRing& ring) {
    std::vector<std::string_view> names;
    std::ranges::unique_copy(ring.state_->names, std::back_inserter(names));
    return names;
  };
  return list_names(*this) == list_names(other);
}

ControlTag KeyRing::compute_tag(KeyId id, ByteView message) const {
  ControlTag tag{};
  if (id == kInsecureKeyId) {
    std::ranges::copy(compute_crc32c({message}), tag.begin());
  } else {
    std::copy_n(state_->get_contexts(id).control.compute_digest(message).begin(), tag.size(), tag.begin());
  }
  return tag;
}

bool KeyRing::verify_tag(KeyId id, ByteView message, ByteView tag) const {
  return tag.size() == kControlTagBytes && (id == kInsecureKeyId || has_key(id)) &&
         are_blocks_equal(compute_tag(id, message).data(), tag.data());
}

ConnectionKeys KeyRing::derive_keys(KeyId id, const Nonce& client_nonce, const Nonce& server_nonce,
                                    Role role) const {
  const ExpandInput input{client_nonce, server_nonce};
  const auto keys = std::bit_cast<TrafficKeys>(
      state_->get_contexts(id).traffic.compute_digest(std::as_bytes(std::span(&input, 1))));
  if (role == Role::kClient) return {.send_key = keys.client_to_server, .receive_key = keys.server_to_client};
  return {.send_key = keys.server_to_client, .receive_key = keys.client_to_server};
}

}  // namespace crpc::detail
