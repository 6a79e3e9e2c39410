#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "crpc/replication/recovery.h"
#include "shard_state.h"

namespace crpc_tool {

/// The two values of --accept-loss-after for a log whose last entries may have been confirmed or rejected.
struct UndecidedEntries {
  std::string discard_value;
  std::string execute_value;
};

/// What `crpc shard recover` would do.
struct RecoveryProposal {
  /// Why it does nothing. The other fields are then empty.
  std::string refusal;
  /// The replica whose copy continues the shard.
  crpc::Address source;
  crpc::replication::RecoveryPlan plan;
  /// The replicas that may have confirmed updates which `source` lacks.
  std::vector<crpc::Address> possibly_better_copies;
  /// States the possible loss, and any change of addresses.
  std::string description;
  /// The value of --accept-loss-after that confirms it. Empty until the operator has chosen one of
  /// `undecided_entries`.
  std::string confirmation;
  std::optional<UndecidedEntries> undecided_entries;
};

/// Returns how long to wait after `report` for the one on which a recovery may be based. A backup at an
/// address that the store has lost contacts the other replicas only after its election timeout.
crpc::Duration compute_discovery_delay(const ShardReport& report);

/// `choice` is the operator's value of --accept-loss-after, which can select one of `undecided_entries`.
RecoveryProposal propose_recovery(const ShardReport& report, std::string_view choice = {});

}  // namespace crpc_tool
