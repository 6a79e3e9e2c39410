#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "core/client/success_tracker.h"
#include "replication/wire/client_methods.h"

namespace crpc::replication::detail {

/// What one client has seen a shard commit. Each new connection presents it, and gets no call if the shard's
/// history lacks any of it. Only a recovery, which accepts the loss, ends that.
class RollbackWitness {
 public:
  /// The connections whose claims a request has had, in its order.
  using ConnectionIds = std::vector<std::uint64_t>;

  /// Returns the tracker of the connection's commands. The opening follows every earlier commit in the log,
  /// so it replaces the claims of those of `checked_ids` that have finished.
  std::shared_ptr<crpc::detail::SuccessTracker> add_connection(std::uint64_t connection_id,
                                                               const ConnectionProof& proof,
                                                               const OpenResponse& response,
                                                               const ConnectionIds& checked_ids);
  /// For a call that was resolved as a success.
  void record_success(std::uint64_t connection_id, const UnresolvedCall& call);
  /// No further call of the connection gets an outcome.
  void finish_connection(std::uint64_t connection_id);

  /// Returns as many claims as a request of `max_message_bytes` has room for, and sets `connection_ids`.
  std::vector<CommitClaim> list_claims(std::size_t max_message_bytes, ConnectionIds& connection_ids) const;
  /// `findings` have passed through the log.
  void apply_verdicts(const ConnectionIds& connection_ids, const std::vector<ClaimFinding>& findings);
  /// True if a call has succeeded that may have been a command, and no finding covers it. Clears that state.
  bool take_unconfirmed_successes();
  /// `findings` add the commands that the tracker cannot tell from queries.
  void apply_progress(const ConnectionIds& connection_ids, const std::vector<ClaimFinding>& findings);
  /// The shard serves in `epoch`. Drops the claims from before its latest recovery.
  void drop_recovered_claims(std::uint64_t epoch);

  /// Returns the highest epoch of a claim, or 0.
  std::uint64_t get_max_epoch() const;
  bool has_loss() const;

 private:
  struct Claim {
    ConnectionProof proof;
    std::uint64_t epoch = 0;
    std::shared_ptr<crpc::detail::SuccessTracker> commands;
    bool is_finished = false;
    /// It outlasts the evidence, which the shard drops when the handle expires.
    bool is_lost = false;
  };

  /// By connection id.
  std::map<std::uint64_t, Claim> claims_;
};

}  // namespace crpc::replication::detail
