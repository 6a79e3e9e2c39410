#include "replication/pair_state.h"

namespace ledger {

bool can_accept_peer(const ReplicaStatus& local, const ReplicaStatus& peer) {
  if (peer.role == local.role || peer.account_count != local.account_count) return false;
  // A process that was never accepted cannot have copied from `local`, so any data in it has another history.
  return peer.process_id == local.peer_id || local.data_state == DataState::kEmpty ||
         peer.data_state == DataState::kEmpty;
}

PairState classify_pair(const ReplicaStatus& local, const ReplicaStatus& peer) {
  if (peer.role == local.role) return PairState::kRoleMismatch;
  if (peer.account_count != local.account_count) return PairState::kAccountCountMismatch;
  if (!can_accept_peer(local, peer) || !can_accept_peer(peer, local)) return PairState::kConflictingData;
  if (peer.peer_id != local.process_id) return PairState::kNotAcceptedByPeer;
  if (local.data_state == DataState::kComplete) {
    // A backup also waits for its primary, so that kSynchronized on either side means that calls are served.
    const bool is_peer_ready =
        peer.data_state == DataState::kComplete && (peer.role == Role::kBackup || peer.is_synchronized != 0);
    return is_peer_ready ? PairState::kSynchronized : PairState::kPeerCatchingUp;
  }
  if (peer.data_state == DataState::kComplete) return PairState::kCatchingUp;
  return local.data_state == DataState::kEmpty && peer.data_state == DataState::kEmpty
             ? PairState::kUninitialized
             : PairState::kDataLost;
}

const char* describe_pair_state(PairState state) {
  switch (state) {
    case PairState::kSynchronized:
      return "both replicas hold the ledger";
    case PairState::kPeerUnavailable:
      return "the other replica is unavailable";
    case PairState::kRoleMismatch:
      return "a pair needs one server with --replicate-to and one with --backup-of";
    case PairState::kAccountCountMismatch:
      return "the replicas differ in --accounts";
    case PairState::kConflictingData:
      return "both replicas hold data, but neither copied it from the other; kill the one with stale data";
    case PairState::kNotAcceptedByPeer:
      return "the other replica has not found this process at its --backup-of or --replicate-to address";
    case PairState::kUninitialized:
      return "neither replica holds a ledger: the pair is not initialized, or both copies were lost; "
             "`crpc-ledger initialize` creates a new ledger";
    case PairState::kDataLost:
      return "the ledger is lost: one replica failed while the other was copying from it; for a new ledger, "
             "restart both and run `crpc-ledger initialize`";
    case PairState::kCatchingUp:
      return "this replica is still copying the ledger";
    case PairState::kPeerCatchingUp:
      return "the other replica is still copying the ledger";
  }
  return "invalid pair state";
}

}  // namespace ledger
