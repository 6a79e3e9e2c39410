#include "core/connection/key_exchange.h"

#include <string.h>  // NOLINT(modernize-deprecated-headers): explicit_bzero is not in <cstring>.

namespace crpc::detail {
namespace {

struct Prologue {
  std::array<char, 4> label{'c', 'r', 'p', 'c'};
  std::uint8_t version = kProtocolVersion;
  HandshakeId handshake_id;
};

}  // namespace

KeyExchange::KeyExchange(const KeyRing& key_ring, KeyId key_id, const HandshakeId& handshake_id)
    : noise_(key_ring.get_preshared_key(key_id), get_layout_bytes(Prologue{.handshake_id = handshake_id})) {}

std::optional<KeyExchangeMessage> KeyExchange::write_message(const EntropySource& entropy) {
  X25519Value ephemeral_key;
  entropy(ephemeral_key);
  const std::optional<std::vector<std::byte>> message = noise_.write_message(ephemeral_key);
  explicit_bzero(ephemeral_key.data(), ephemeral_key.size());
  return message ? std::optional(*read_layout<KeyExchangeMessage>(*message)) : std::nullopt;
}

}  // namespace crpc::detail
