#pragma once

#include <cstdint>
#include <optional>

#include "replication/consensus/copy_history.h"
#include "replication/consensus/peer_table.h"

namespace crpc::replication::detail::agreement {

/// The primary's supervision of one CopyOrder. It limits the log's growth meanwhile, and records in a
/// CopyHistory why it was abandoned.
class CopyJob {
 public:
  enum class Phase {
    kCopying,
    kCatchingUp,  ///< The recipient has its state, and receives the entries after it.
    kFinished,
    kAbandoned,
  };

  struct Plan {
    CopyOrder order{};
    Address source_address{};
    /// The primary is the source although a backup is current.
    bool is_fallback = false;
    /// The part of the allowance that the log has used while the job waited for its turn.
    std::uint64_t wait_bytes = 0;
  };

  CopyJob(const ProcessState& process, const PeerTable& peers, CopyHistory& history, const Plan& plan);

  const Plan& get_plan() const { return plan_; }
  RunTime get_start_time() const { return start_time_; }
  std::uint64_t get_snapshot_bytes() const { return snapshot_bytes_; }
  /// The entries after the result must be retained.
  LogIndex get_retention_index() const { return retention_index_; }
  bool can_append() const { return is_stalled() || count_excess_bytes() <= stall_bytes_; }
  CopyStatus get_status() const;

  void handle_report(MemberId sender_id, const CopyReport& report);
  /// `own_report` describes the primary, which can be the recipient of a checkpoint.
  Phase handle_tick(const BackupReport& own_report);

 private:
  bool is_alive(MemberId id) const;
  bool has_caught_up(const PeerReplicator& recipient) const;
  /// Whether the job has recently waited for write_snapshot, read_snapshot or the source's apply_command.
  bool is_waiting_for_application() const;
  bool is_stalled() const;
  /// Returns by how much the log has outgrown the copy.
  std::uint64_t count_excess_bytes() const;
  void observe_source();
  Phase finish_job();

  // Each returns true if the job must be abandoned.
  bool check_log_growth();
  bool check_refusal();
  bool check_timeout();

  const ProcessState* process_;
  const PeerTable* peers_;
  CopyHistory* history_;
  Plan plan_;
  LogIndex retention_index_;
  std::uint64_t start_offset_;
  std::uint64_t snapshot_bytes_ = 0;
  /// The last CopyReport::sent_bytes of the source.
  std::uint64_t sent_bytes_ = 0;
  /// Of the entries that the recipient has stored after the snapshot.
  std::uint64_t entry_bytes_ = 0;
  /// What was appended beyond the allowance while the copy was stalled.
  std::uint64_t stall_bytes_ = 0;
  bool is_snapshot_finished_ = false;
  bool has_limited_log_ = false;
  /// It has made no progress for longer than ConsensusOptions::copy_timeout.
  bool has_needed_backoff_ = false;
  RunTime start_time_;
  /// When the recipient last got further bytes.
  RunTime progress_time_;
  /// While the source applies the entries up to CopyOrder::min_index: how far it is, and when it got there.
  std::optional<LogIndex> source_index_;
  RunTime source_progress_time_{};
  /// See is_waiting_for_application.
  std::optional<RunTime> application_time_;
  bool has_source_failed_ = false;
  /// The source or the recipient, if a cancelled snapshot keeps it from starting.
  MemberId busy_id_ = 0;
};

}  // namespace crpc::replication::detail::agreement
