#pragma once

#include <memory>
#include <optional>
#include <span>

#include "crpc/credentials.h"
#include "crpc/types.h"
#include "crypto/connection_keys.h"

namespace crpc::detail {

inline constexpr std::size_t kControlTagBytes = 16;
using ControlTag = std::array<std::byte, kControlTagBytes>;

/// An endpoint's cluster keys: authenticates handshake and RESET datagrams and derives connection keys.
/// With insecure credentials it holds the single id kInsecureKeyId. The const members reuse HMAC contexts,
/// so only one thread at a time may use a ring.
class KeyRing {
 public:
  /// A repeated key counts once. Throws Error if `credentials` is empty or two keys have the same id.
  explicit KeyRing(const Credentials& credentials);
  /// As above. The ring replaces `previous`, and remembers the names of the keys that it drops.
  KeyRing(const Credentials& credentials, const KeyRing& previous);
  KeyRing(KeyRing&&) noexcept;
  KeyRing& operator=(KeyRing&&) noexcept;
  ~KeyRing();

  /// Returns the ids in the order of the credentials. New outgoing connections use the first.
  std::span<const KeyId> get_key_ids() const;
  bool has_key(KeyId id) const;
  /// Returns ClusterKey::name, valid until the process exits, or "" if `id` is not in the ring.
  std::string_view get_name(KeyId id) const;
  /// As get_name, but a key that only a replaced ring had keeps its last name.
  std::optional<std::string_view> find_last_name(KeyId id) const;
  /// True if both rings list the same names in the same order. Adjacent keys of one name count once.
  bool has_same_names(const KeyRing& other) const;
  bool has_named_key() const { return named_key_count_ > 0; }
  bool has_unnamed_key() const { return named_key_count_ < get_key_ids().size(); }

  /// Returns the truncated HMAC-SHA256 of `message`. `id` is in the ring or is kInsecureKeyId, which
  /// gives a zero-padded CRC32C in any ring.
  ControlTag compute_tag(KeyId id, ByteView message) const;
  /// Compares in constant time. Returns false for an `id` that compute_tag does not accept.
  bool verify_tag(KeyId id, ByteView message, ByteView tag) const;

  /// `id` is in the ring.
  ConnectionKeys derive_keys(KeyId id, const Nonce& client_nonce, const Nonce& server_nonce, Role role) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
  std::size_t named_key_count_ = 0;
};

}  // namespace crpc::detail
