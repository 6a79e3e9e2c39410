#include "replication/service/claim_check.h"

#include <fmt/format.h>

#include "crpc/replication/recovery.h"
#include "replication/service/replicated_state.h"

namespace crpc::replication::detail {
namespace {

/// In a record, these follow the 8-byte epoch of the primary.
struct LoggedClaim {
  ConnectionHandle handle;
  SecretDigest digest;
  Epoch epoch;
  std::uint64_t end_sequence;
};

LoggedClaim make_logged_claim(const CommitClaim& claim) {
  return {claim.connection.handle, compute_secret_digest(claim.connection.secret), claim.epoch,
          claim.end_sequence};
}

// Within one history a handle is issued once, and its end sequence never falls.
ClaimFinding check_claim(const ReplicatedState& state, const LoggedClaim& claim) {
  if (const CompletionRecords* records = state.find_records(claim.handle, claim.digest)) {
    const std::uint64_t end_sequence = records->compute_end_sequence();
    return {end_sequence >= claim.end_sequence ? ClaimVerdict::kPresent : ClaimVerdict::kLost, end_sequence};
  }
  const bool may_have_ended = claim.handle <= state.get_last_handle() && !state.has_connection(claim.handle);
  return {may_have_ended ? ClaimVerdict::kUnknown : ClaimVerdict::kLost, 0};
}

}  // namespace

ByteBuffer encode_connection_record(const ConnectionSecret& secret, std::span<const CommitClaim> claims,
                                    Epoch epoch) {
  ByteBuffer body;
  body.append_value(compute_secret_digest(secret));
  if (!claims.empty()) body.append_value(epoch);
  for (const CommitClaim& claim : claims) body.append_value(make_logged_claim(claim));
  return body;
}

void check_logged_claims(const ReplicatedState& state, ByteView body, ByteBuffer& findings,
                         ReportedLoss& loss) {
  if (body.size() <= sizeof(SecretDigest)) return;
  FieldReader fields(body.subspan(sizeof(SecretDigest)));
  const auto epoch = fields.read_value<Epoch>();
  const std::uint64_t generation = get_recovery_generation(epoch);
  while (!fields.is_finished()) {
    const auto claim = fields.read_value<LoggedClaim>();
    // A recovery has accepted the loss of whatever preceded it.
    const ClaimFinding finding =
        get_recovery_generation(claim.epoch) < generation ? ClaimFinding{} : check_claim(state, claim);
    findings.append_value(finding.verdict);
    findings.append_value(finding.end_sequence);
    if (finding.verdict != ClaimVerdict::kLost ||
        (!loss.description.empty() && get_recovery_generation(loss.epoch) >= generation))
      continue;
    loss = {epoch,
            fmt::format("a client has seen commits of epoch {}, on its connection {}, that the shard lacks "
                        "in epoch {}: the shard was rolled back. 'crpc shard recover' accepts the loss",
                        claim.epoch, claim.handle, epoch)};
  }
}

std::vector<ClaimFinding> read_claim_findings(ByteView findings) {
  std::vector<ClaimFinding> decoded;
  for (FieldReader fields(findings); !fields.is_finished();)
    decoded.push_back({fields.read_value<ClaimVerdict>(), fields.read_value<std::uint64_t>()});
  return decoded;
}

std::vector<ClaimFinding> inspect_claims(const ReplicatedState& state, std::span<const CommitClaim> claims) {
  std::vector<ClaimFinding> findings;
  for (const CommitClaim& claim : claims) findings.push_back(check_claim(state, make_logged_claim(claim)));
  return findings;
}

}  // namespace crpc::replication::detail
