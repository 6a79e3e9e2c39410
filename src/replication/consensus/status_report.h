#pragma once

#include <string>

#include "replication/consensus/candidacy.h"
#include "replication/consensus/election.h"
#include "replication/consensus/primary.h"

namespace crpc::replication::detail::agreement {

/// Fills what only a primary knows.
void describe_primary(const ProcessState& process, const Primary& primary, ConsensusStatus& status);

/// Returns ConsensusStatus::lag_reason. The process must also have applied `join_index`.
std::string explain_lag(const ProcessState& process, LogIndex primary_commit_index, LogIndex join_index);

/// These return the ConsensusStatus::refusal_reason of a candidate and of a backup. `foreign_address` is that
/// of a process of another cluster that has recently answered.
std::string explain_refusal(const ProcessState& process, const Candidacy& candidacy);
std::string explain_refusal(const ProcessState& process, const RecordClient& records,
                            const Election& election, const std::optional<Address>& foreign_address);

}  // namespace crpc::replication::detail::agreement
