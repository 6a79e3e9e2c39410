#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "crpc/status.h"
#include "crpc/types.h"

namespace crpc::replication::test {

/// Adds `amount` to an account unless its balance would become negative. With an amount of zero it is a
/// query.
struct BankOperation {
  friend bool operator==(const BankOperation&, const BankOperation&) = default;

  std::uint64_t call_id = 0;
  std::uint32_t account = 0;
  std::int32_t amount = 0;
};

struct BankResult {
  friend bool operator==(const BankResult&, const BankResult&) = default;

  std::uint64_t call_id = 0;
  /// The number of commands that the shard has applied, including this one.
  std::uint64_t version = 0;
  /// Of the ids of those commands, so that a result from a discarded branch of the log differs.
  std::uint64_t history_hash = 0;
  std::int64_t balance = 0;
};

/// The sequential specification of one shard.
class BankModel {
 public:
  static constexpr std::uint32_t kAccountCount = 8;

  BankResult apply_command(const BankOperation& command);
  BankResult run_query(const BankOperation& query) const;
  const std::vector<BankOperation>& get_commands() const { return commands_; }

 private:
  std::vector<BankOperation> commands_;
  std::vector<std::int64_t> balances_ = std::vector<std::int64_t>(kAccountCount);
  std::uint64_t history_hash_ = 0;
};

/// A completion or a resolution, as a client saw it.
struct ObservedOutcome {
  TimePoint time;
  Status status = Status::kOk;
  Execution execution = Execution::kExecuted;
  /// Empty after an error, and if the response was not intact.
  std::optional<BankResult> result{};
  std::string error_message{};
};

struct CallRecord {
  /// Returns the resolution, or else the completion. Requires the latter.
  const ObservedOutcome& get_final_outcome() const {
    return resolutions.empty() ? completions.front() : resolutions.front();
  }

  BankOperation operation;
  std::uint32_t shard_index = 0;
  std::size_t client_index = 0;
  TimePoint submit_time;
  TimePoint deadline;
  bool awaits_resolution = false;
  std::vector<ObservedOutcome> completions{};
  std::vector<ObservedOutcome> resolutions{};
};

struct HistoryRules {
  /// How long after its deadline a call may complete. It must cover the pauses of clients.
  Duration max_lateness = std::chrono::milliseconds(5);
  /// Set it if a connection can expire while its client lives, or if an operator has accepted a loss.
  bool allows_unknown_resolutions = false;
};

/// Returns the violations of one effect per call, true outcomes, linearizability and completion, at most 20.
/// `final_commands` has, by shard, every command in the order in which it was applied. The cluster must have
/// been healthy for long enough to resolve every call.
std::vector<std::string> check_history(const std::vector<CallRecord>& calls,
                                       const std::vector<std::vector<BankOperation>>& final_commands,
                                       const HistoryRules& rules = {});

/// Returns the longest time in which some client had a waiting call to the shard and no success from it.
Duration find_longest_gap(const std::vector<CallRecord>& calls, std::uint32_t shard_index);

}  // namespace crpc::replication::test
