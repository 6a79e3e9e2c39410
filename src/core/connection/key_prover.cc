#include "core/connection/key_prover.h"

#include "wire/frame_decoder.h"

namespace crpc::detail {

KeyProver::KeyProver(const KeyRing& key_ring, Channel& channel, KeyScope scope)
    : key_ring_(key_ring), channel_(channel), scope_(scope) {
  if (key_ring.get_offered_key_ids(scope).size() > 1) handle_key_change(TimePoint{});
}

void KeyProver::handle_key_change(TimePoint idle_offer_time) {
  needs_answer_ |= state_ == State::kOffered || !key_ring_.has_key(channel_.key_id, scope_);
  state_ = State::kChanged;
  offer_time_ = idle_offer_time;
}

void KeyProver::prepare_offer() {
  if (std::exchange(state_, State::kOffered) == State::kChanged) {
    // A second inversion would restore the parity of a server that has received neither offer.
    if (std::exchange(is_parity_confirmed_, false))
      channel_.key_offer_parity ^= ClientHeader::kKeyOfferParityFlag;
    first_packet_number_ = channel_.next_packet_number;
  }
  last_packet_number_ = channel_.next_packet_number;
  offer_time_ = TimePoint::max();
}

void KeyProver::write_offer(BatchWriter& writer) const {
  const std::span<const KeyId> key_ids = key_ring_.get_offered_key_ids(scope_);
  writer.append_frame<KeyOfferFrame>(key_ids.size() * sizeof(KeyProof));
  for (const KeyId id : key_ids) {
    new (writer.append_bytes(sizeof(KeyProof)))
        KeyProof{id, key_ring_.compute_key_proof(id, channel_.keys, Role::kClient)};
  }
}

bool KeyProver::handle_reply(const AckHeader& ack, ByteView frames) {
  if (state_ != State::kOffered) return true;
  const KeyProof* proof = nullptr;
  decode_server_frames(frames, [&]<class Frame>(const Frame& frame) {
    if constexpr (std::is_same_v<Frame, KeyChoiceFrame>) {
      if (frame.offer_packet_number >= first_packet_number_) proof = &frame.proof;
    }
  });
  if (proof == nullptr) {
    // An ack follows the answers to its packets, so the offer or its answer was lost.
    if (ack.largest_acked >= last_packet_number_) offer_time_ = TimePoint{};
    return true;
  }
  state_ = State::kAnswered;
  needs_answer_ = false;
  is_parity_confirmed_ = true;
  offer_time_ = TimePoint::max();
  if (!key_ring_.has_key(proof->key_id, scope_) ||
      !key_ring_.verify_key_proof(proof->key_id, channel_.keys, Role::kClient, proof->tag))
    return false;
  channel_.key_id = proof->key_id;
  return true;
}

}  // namespace crpc::detail
