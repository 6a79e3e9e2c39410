#pragma once

#include "replication/protocol.h"

namespace ledger {

/// The condition of a replicated pair, as one replica sees it.
enum class PairState : std::uint8_t {
  kSynchronized,
  kPeerUnavailable,
  kRoleMismatch,
  kAccountCountMismatch,
  kConflictingData,
  kNotAcceptedByPeer,
  kUninitialized,
  kDataLost,
  kCatchingUp,
  kPeerCatchingUp,
};

/// Returns whether `local` may exchange records with `peer`, the process that answers at its peer address.
bool can_accept_peer(const ReplicaStatus& local, const ReplicaStatus& peer);
PairState classify_pair(const ReplicaStatus& local, const ReplicaStatus& peer);
/// Returns the text for logs and for refusals of client calls.
const char* describe_pair_state(PairState state);

}  // namespace ledger
