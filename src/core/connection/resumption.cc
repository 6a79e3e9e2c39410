#include "core/connection/resumption.h"

#include <algorithm>

#include "crypto/constant_time.h"

namespace crpc::detail {
namespace {

constexpr std::size_t kResumptionBodyBytes = sizeof(KeyExchangeMessage) - kControlTagBytes;
static_assert(sizeof(ResumptionRequest) <= kResumptionBodyBytes);

}  // namespace

Resumption::Resumption(const ResumptionSecret& secret, const KeyRing& key_ring, KeyId key_id,
                       const HandshakeId& handshake_id)
    : hmac_(secret.bytes) {
  const ResumptionSecret attempt_secret{hmac_.compute_digest(
      {as_bytes("crpc resumption"), key_ring.get_preshared_key(key_id), get_layout_bytes(handshake_id)})};
  hmac_.set_key(attempt_secret.bytes);
}

KeyExchangeMessage Resumption::write_request(std::uint64_t connection_id, std::uint32_t secret_index) {
  KeyExchangeMessage request{};
  std::ranges::copy(get_layout_bytes(ResumptionRequest{connection_id, secret_index}), request.begin());
  write_tag(request, Role::kClient);
  return request;
}

KeyExchangeMessage Resumption::write_answer(const EntropySource& entropy) {
  KeyExchangeMessage answer{};
  entropy(std::span(answer).first(kResumptionBodyBytes));
  write_tag(answer, Role::kServer);
  return answer;
}

ConnectionKeys Resumption::derive_keys(const KeyExchangeMessage& answer, Role role) {
  const ResumptionSecret secret{
      hmac_.compute_digest({as_bytes("keys"), std::span(answer).first(kResumptionBodyBytes)})};
  ConnectionKeys keys;
  std::copy_n(secret.bytes.begin(), sizeof(TrafficKey), keys.send_key.begin());
  std::copy_n(secret.bytes.begin() + sizeof(TrafficKey), sizeof(TrafficKey), keys.receive_key.begin());
  if (role == Role::kServer) std::swap(keys.send_key, keys.receive_key);
  return keys;
}

ControlTag Resumption::compute_tag(const KeyExchangeMessage& message, Role sender) {
  const Hmac::Digest digest = hmac_.compute_digest({as_bytes(sender == Role::kClient ? "client" : "server"),
                                                    std::span(message).first(kResumptionBodyBytes)});
  return *read_layout<ControlTag>(digest);
}

void Resumption::write_tag(KeyExchangeMessage& message, Role sender) {
  std::ranges::copy(compute_tag(message, sender), message.begin() + kResumptionBodyBytes);
}

bool Resumption::verify_tag(const KeyExchangeMessage& message, Role sender) {
  return are_blocks_equal(compute_tag(message, sender).data(), &message[kResumptionBodyBytes]);
}

}  // namespace crpc::detail
