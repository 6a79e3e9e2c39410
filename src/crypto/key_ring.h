#pragma once

#include <memory>
#include <optional>
#include <span>

#include "crpc/credentials.h"
#include "crpc/types.h"
#include "crypto/connection_keys.h"
#include "wire/datagram.h"

namespace crpc::detail {

/// Which of an endpoint's keys a server may prove to an outgoing connection.
enum class KeyScope : std::uint8_t {
  kAllKeys,
  /// Those with the name of the first key. The other keys of a replica are those of its callers.
  kOwnIdentity,
};

/// An endpoint's cluster keys: authenticates handshake and RESET datagrams and proves a key to a peer.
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

  /// Returns the ids in the order of the credentials.
  std::span<const KeyId> get_key_ids() const;
  /// Returns the first kMaxOfferedKeys of `scope`. An outgoing connection uses the first that its server has.
  std::span<const KeyId> get_offered_key_ids(KeyScope scope = KeyScope::kAllKeys) const;
  bool has_key(KeyId id, KeyScope scope = KeyScope::kAllKeys) const;
  /// Returns ClusterKey::name, valid until the process exits, or "" if `id` is not in the ring.
  std::string_view get_name(KeyId id) const;
  /// As get_name, but a key that only a replaced ring had keeps its last name.
  std::optional<std::string_view> find_last_name(KeyId id) const;

  /// Returns the truncated HMAC-SHA256 of `message`. `id` is in the ring or is kInsecureKeyId, which
  /// gives a zero-padded CRC32C in any ring.
  ControlTag compute_tag(KeyId id, ByteView message) const;
  /// Compares in constant time. Returns false for an `id` that compute_tag does not accept.
  bool verify_tag(KeyId id, ByteView message, ByteView tag) const;

  /// `id` is in the ring.
  const PresharedKey& get_preshared_key(KeyId id) const;

  /// Returns the proof that the side `role` of the connection with `keys` holds the key `id`, which is in the
  /// ring. It is valid on no other connection, and not for the other side.
  ControlTag compute_key_proof(KeyId id, const ConnectionKeys& keys, Role role) const;
  /// True if `proof` is that of the peer, for a key of the ring. `role` is that of the owner of `keys`.
  bool verify_key_proof(KeyId id, const ConnectionKeys& keys, Role role, const ControlTag& proof) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace crpc::detail
