#pragma once

// A primary appends the claims of a client to its kOpen or kRelease record, so that the history which commits
// the record is the one that is checked. They change no state, and releases without them ignore them.

#include <span>
#include <string>
#include <vector>

#include "crpc/replication/configuration_store.h"
#include "replication/service/entry_format.h"
#include "replication/wire/client_methods.h"

namespace crpc::replication::detail {

class ReplicatedState;

/// The first claim that a history has not met.
struct ReportedLoss {
  /// In which it was reported.
  Epoch epoch = 0;
  /// Empty if there is none.
  std::string description;
};

/// Returns the body of a kOpen or kRelease record. `epoch` is the primary's.
ByteBuffer encode_connection_record(const ConnectionSecret& secret, std::span<const CommitClaim> claims,
                                    Epoch epoch);

/// Checks the claims that follow the digest in `body`, and appends a finding for each to `findings`. Updates
/// `loss` unless that was reported since the latest recovery.
void check_logged_claims(const ReplicatedState& state, ByteView body, ByteBuffer& findings,
                         ReportedLoss& loss);
std::vector<ClaimFinding> read_claim_findings(ByteView findings);

/// Returns the findings of a replica that may lag, so their verdicts prove nothing.
std::vector<ClaimFinding> inspect_claims(const ReplicatedState& state, std::span<const CommitClaim> claims);

}  // namespace crpc::replication::detail
