#pragma once

#include <cstdint>

#include "crpc/replication/configuration_store.h"

namespace crpc::replication {

inline constexpr int kRecoveryGenerationShift = 20;

/// Returns a number that each recovery of a shard raises, and that takeovers leave unchanged for at least
/// 2^19 epochs. It is zero before the first recovery, and then at least the last one's time in Unix seconds.
/// A confirmed update can be missing from a later generation.
constexpr std::uint64_t get_recovery_generation(Epoch epoch) { return epoch >> kRecoveryGenerationShift; }

/// What the operator has confirmed. The replica refuses it if that no longer holds.
struct RecoveryPlan {
  /// Of the replica's data.
  ClusterId cluster_id = 0;
  /// The end of the replica's log. That must still have the entry, and no later epoch.
  Epoch last_epoch = 0;
  std::uint64_t last_index = 0;
  /// Later entries are discarded, unless the replica has committed them.
  std::uint64_t max_index = UINT64_MAX;
  /// The highest epoch that any replica has reported. The new epoch is of a later generation.
  Epoch known_epoch = 0;
  /// Nonzero if the operator accepts no loss, so the replica must be the serving primary.
  std::uint8_t is_lossless = 0;
  /// Nonzero if the operator accepts a ReplicaStatus::reported_loss. The record may then be current.
  std::uint8_t accepts_reported_loss = 0;
  /// The addresses that the store's record has, and those that replace them.
  ShardAddresses stored_addresses{};
  ShardAddresses addresses{};
};

}  // namespace crpc::replication
