#pragma once

#include <map>
#include <optional>
#include <random>
#include <string>

#include "replication/consensus/process_state.h"
#include "replication/consensus/record_client.h"

namespace crpc::replication::detail::agreement {

/// The operator's recovery: writes a record in which this process is the primary of a new generation. Unless
/// it serves, it is also the only member.
class Recovery {
 public:
  Recovery(ProcessState& process, RecordClient& records)
      : process_(process), records_(records), random_(process.self.id) {}

  /// Returns why the recovery is impossible, or an empty string. `is_serving`: it is the serving primary.
  std::string start_recovery(const RecoveryRequest& request, bool is_serving);
  /// A swap that was sent can still land.
  void cancel_recovery() { pending_.reset(); }
  bool is_pending() const { return pending_.has_value(); }
  void handle_tick();
  /// Precedes a candidacy in `epoch`. If that starts a recovery, drops the entries that its plan excludes.
  void discard_entries(Epoch epoch);
  /// See Consensus::get_first_intact_generation.
  std::uint64_t get_first_intact_generation() const;

 private:
  struct PendingRecovery {
    RecoveryPlan plan;
    Epoch epoch = 0;
    /// The operator has not confirmed a recovery after another restore.
    StoreId store_id = 0;
    /// A majority must confirm this round first.
    std::uint64_t round = 0;
    RunTime deadline{};
  };

  /// Returns why this process's log cannot continue `stored`, or an empty string.
  std::string check_record(const ShardRecord& stored) const;
  /// For a request without a plan. Returns nothing if only the operator can choose the addresses.
  std::optional<RecoveryPlan> make_default_plan(const ShardRecord& stored, bool is_serving) const;
  Epoch draw_epoch(Epoch known_epoch, std::uint64_t unix_seconds);
  void send_swap();

  ProcessState& process_;
  RecordClient& records_;
  std::mt19937_64 random_;
  std::optional<PendingRecovery> pending_;
  /// RecoveryPlan::max_index by generation, for each swap that can still land.
  std::map<std::uint64_t, LogIndex> max_indexes_;
  /// get_first_intact_generation by the epoch of each lossless recovery of this process.
  std::map<Epoch, std::uint64_t> intact_generations_;
};

}  // namespace crpc::replication::detail::agreement
