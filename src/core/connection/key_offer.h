#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "core/channel.h"
#include "crypto/key_ring.h"

namespace crpc::detail {

/// The server's copy of the latest KeyOfferFrame of a connection. It keeps the proofs of keys that the server
/// lacks too, so that a change of the server's keys needs no datagram.
class KeyOffer {
 public:
  KeyOffer(const KeyOfferFrame& frame, std::uint64_t packet_number) : packet_number_(packet_number) {
    for (ByteView bytes = get_payload(frame); !bytes.empty(); bytes = bytes.subspan(sizeof(KeyProof)))
      proofs_.push_back(*read_layout<KeyProof>(bytes));
  }

  std::uint64_t get_packet_number() const { return packet_number_; }

  /// Returns the first offered key that `key_ring` has and whose proof is valid for `channel`.
  std::optional<KeyId> select_key(const KeyRing& key_ring, const Channel& channel) const {
    const auto proof = std::ranges::find_if(proofs_, [&](const KeyProof& candidate) {
      // The current key was verified before, and a server may change its keys with 100,000 connections.
      if (candidate.key_id == channel.key_id) return key_ring.has_key(channel.key_id);
      return key_ring.verify_key_proof(candidate.key_id, channel.keys, Role::kServer, candidate.tag);
    });
    return proof != proofs_.end() ? std::optional<KeyId>(proof->key_id) : std::nullopt;
  }

 private:
  std::uint64_t packet_number_;
  std::vector<KeyProof> proofs_;
};

}  // namespace crpc::detail
