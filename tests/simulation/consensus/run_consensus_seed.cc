#include "simulation/consensus/run_consensus_seed.h"

#include <algorithm>

#include "replication/consensus/member_set.h"
#include "simulation/consensus/fault_schedule.h"
#include "simulation/consensus/resource_faults.h"

namespace crpc::replication::detail::simulation {
namespace {

using std::chrono::milliseconds;

/// After the faults have ended, in election timeouts. Late messages and swaps arrive within the first.
constexpr int kSettleTimeouts = 10;
constexpr int kLivenessTimeouts = 150;

/// The limits are a few entries, so that a short run compacts its log and needs snapshots.
ShardOptions draw_shard_options(FaultGenerator& random, int trace_level) {
  ShardOptions options{.has_disks = random.draw_event(0.5), .trace_level = trace_level};
  options.consensus.copy_timeout = 6 * options.consensus.election_timeout;
  options.consensus.max_log_bytes = std::uint64_t{512} << random.draw_integer(0, 6);
  options.consensus.max_uncommitted_bytes = std::uint64_t{1024} << random.draw_integer(0, 6);
  options.consensus.checkpoint_log_bytes = std::uint64_t{512} << random.draw_integer(0, 5);
  options.consensus.commit_record_interval = milliseconds(25 << random.draw_integer(0, 6));
  options.snapshot.chunk_count =
      random.draw_event(0.1) ? 2 * kSnapshotWindowChunks + 1 : random.draw_integer(1, 4);
  options.snapshot.chunk_time =
      random.draw_event(0.5) ? Duration(0) : random.draw_duration({}, milliseconds(4));
  return options;
}

/// Whether the check compares epochs or entries without regard to their cluster, or needs every directory to
/// join.
bool assumes_one_history(const Violation& violation) {
  const std::string_view text = violation.what();
  return std::ranges::any_of(std::array{"two-primaries:", "changed-entry:", "lost-entry:", "stale-query:",
                                        "rejected-entry:", "minority:", "recovery:", "liveness:"},
                             [&](const char* check) { return text.starts_with(check); });
}

class SeedRun {
 public:
  SeedRun(std::uint64_t seed, const ShardOptions& options, bool has_resource_faults)
      : shard_(seed, options),
        random_(shard_.get_random()),
        timeout_(options.consensus.election_timeout),
        mean_call_gap_(milliseconds(4 << random_.draw_integer(0, 3))) {
    if (has_resource_faults) resource_faults_.emplace(shard_, random_.draw_integer());
  }

  SeedResult run_seed() {
    SeedResult result;
    try {
      if (random_.draw_event(0.9)) create_shard();
      faults_.emplace(shard_, operator_);
      schedule_call();
      schedule_supervision();
      // Some recoveries happen under further faults, and a shard that has had one may get another.
      do {
        faults_->start_faults();
        if (resource_faults_) resource_faults_->start_faults();
        shard_.get_events().run_for(timeout_ * random_.draw_integer(6, 36));
        faults_->end_faults();
        if (resource_faults_) resource_faults_->end_faults();
      } while (!check_liveness() || random_.draw_event(was_recovered() ? 0.4 : 0.1));
      if (random_.draw_event(0.25)) check_store_rollback();
    } catch (const Violation& violation) {
      // Three empty replicas can start the cluster that the operator has created anew.
      if (!shard_.has_started_other_cluster() || !assumes_one_history(violation))
        result.violation = violation.what();
    } catch (const Error& error) {
      result.violation = std::string("disk: ") + error.what();
    }
    result.counters = shard_.get_counters();
    result.was_recovered = was_recovered();
    return result;
  }

 private:
  bool was_recovered() const {
    return get_recovery_generation(shard_.get_written_records().back().epoch) > 0;
  }

  void create_shard() {
    for (std::size_t node_index = 0; node_index < kReplicaCount; ++node_index)
      shard_.start_process(node_index);
    shard_.get_events().run_for(timeout_ / 2);
  }

  void schedule_call() {
    shard_.get_events().schedule_task(random_.draw_duration({}, 2 * mean_call_gap_), [this] {
      for (std::size_t node_index = 0; node_index < kNodeCount; ++node_index) {
        SimulatedProcess* process = shard_.get_process(node_index);
        if (process == nullptr) continue;
        if (random_.draw_event(0.6)) process->submit_query();

        while (random_.draw_event(0.45))
          process->submit_command(resource_faults_ ? resource_faults_->draw_payload_bytes() : 8);
      }
      schedule_call();
    });
  }

  void schedule_supervision() {
    faults_->supervise_processes();
    // A rollback of the store can hide an epoch, and a restored disk can hide an entry from a cold start.
    if (!may_roll_back_store_ && !faults_->has_store_lost_data() && !faults_->has_restored_disk())
      operator_.check_kept_entries();
    shard_.get_events().schedule_task(random_.draw_duration({}, timeout_ / 2),
                                      [this] { schedule_supervision(); });
  }

  template <class Visit>
  void visit_processes(const Visit& visit) {
    for (std::size_t node_index = 0; node_index < kNodeCount; ++node_index)
      if (SimulatedProcess* process = shard_.get_process(node_index)) visit(*process);
  }

  /// Only the safety checks apply.
  void check_store_rollback() {
    may_roll_back_store_ = true;
    faults_->prepare_store_rollback();
    faults_->start_faults();
    shard_.get_events().run_for(30 * timeout_);
    faults_->end_faults();
    shard_.get_events().run_for(kSettleTimeouts * timeout_);
  }

  /// Whether the protocol promises a takeover quorum among `members`, of which a majority had `commit`.
  bool has_quorum(const agreement::MemberSet& members, const LogPosition& commit) {
    int member_count = 0;
    int live_count = 0;
    int directory_count = 0;
    int unverified_count = 0;
    for (const Member& member : members) {
      if (member.id == 0) continue;
      ++member_count;
      SimulatedProcess* process = shard_.get_process(get_node_index(member.address));
      if (process == nullptr) return true;  // It is about to restart.
      live_count += process->get_id() == member.id;
      const ConsensusStatus status = process->get_consensus().get_status();
      directory_count += member.directory_id != 0 &&
                         agreement::is_same_or_copy(status.self.directory_id, member.directory_id);
      unverified_count += status.self.directory_id != member.directory_id ||
                          (process->get_id() != member.id && status.last_position < commit);
    }
    // Only a restore may make a shard distrust its directories, whatever their ids and logs are.
    const bool may_distrust = faults_->has_restored_disk() && unverified_count > 1;
    return live_count >= 2 || (directory_count == member_count && member_count >= 2 && !may_distrust);
  }

  /// Whether the protocol promises to continue from `record` by itself.
  bool is_survivable(const ShardRecord& record) {
    if (record.epoch == 0 || (has_quorum(record.members, {record.commit_epoch, record.commit_index}) &&
                              (!agreement::is_moving(record) || has_quorum(record.next_members, {}))))
      return true;
    const bool has_one_member =
        std::ranges::count(record.members, MemberId{0}, &Member::id) == kReplicaCount - 1;
    SimulatedProcess* primary =
        shard_.find_process(get_node_index(record.primary.address), record.primary.id);
    return primary != nullptr && primary->get_consensus().get_epoch() == record.epoch &&
           (primary->get_consensus().get_role() == ConsensusRole::kPrimary ||
            (has_one_member && primary->get_consensus().get_status().has_state));
  }

  /// Whether the store has the record that the primary knows, and the primary trusts it.
  bool is_store_current() {
    const std::optional<std::size_t> primary = shard_.find_primary();
    if (!primary) return false;
    const Consensus& consensus = shard_.get_process(*primary)->get_consensus();
    return shard_.get_stored_record() == *consensus.get_record() &&
           consensus.get_record()->store_id == shard_.get_store().get_store_id() &&
           consensus.get_status().store_error.empty();
  }

  /// Returns false if a recovery has just started, and the faults should resume.
  bool check_liveness() {
    const ShardCounters start = shard_.get_counters();
    const ShardCounters& counters = shard_.get_counters();
    for (int step = 1; step <= 2 * kLivenessTimeouts; ++step) {
      shard_.get_events().run_for(timeout_ / 2);
      if (counters.committed_commands > start.committed_commands &&
          counters.answered_queries > start.answered_queries && shard_.is_healthy() && is_store_current()) {
        faults_->record_health();
        return true;
      }
      if (step % (2 * kSettleTimeouts) != 0) continue;
      const std::optional<ShardRecord> record = shard_.get_stored_record();
      if (!record) {
        shard_.get_store().create_cluster(kService, {shard_.get_written_records().back().addresses});
        continue;
      }
      const bool needs_recovery = (faults_->has_store_lost_data() && has_store_error()) ||
                                  (!is_survivable(*record) && check_refusal());
      if (needs_recovery && recover_shard() && random_.draw_event(0.6)) return false;
    }
    std::string reasons;
    visit_processes([&](SimulatedProcess& process) {
      const ConsensusStatus status = process.get_consensus().get_status();
      reasons +=
          fmt::format("; {}: {}", get_node_name(get_node_index(status.self.address)), status.refusal_reason);
    });
    throw Violation("liveness", "the shard is not healthy" + reasons);
  }

  bool has_store_error() {
    bool has_error = false;
    visit_processes([&](SimulatedProcess& process) {
      has_error |= !process.get_consensus().get_status().store_error.empty();
    });
    return has_error;
  }

  /// Returns whether each process says why the shard refuses calls.
  bool check_refusal() {
    bool is_silent = false;
    visit_processes([&](SimulatedProcess& process) {
      const Consensus& consensus = process.get_consensus();
      is_silent |= consensus.is_serving() || consensus.get_status().refusal_reason.empty();
    });
    // A primary of an earlier epoch serves until it reads the record.
    silent_refusal_count_ = is_silent ? silent_refusal_count_ + 1 : 0;
    if (silent_refusal_count_ > 3)
      throw Violation("refusal", "a shard that cannot continue serves, or gives no reason");
    return !is_silent;
  }

  /// The tool may miss some copies, so that those have committed entries that the new history lacks.
  bool recover_shard() {
    operator_.unreachable_nodes = random_.draw_event(0.6) ? 0 : random_.draw_integer();
    const crpc_tool::ShardReport report = operator_.fetch_delayed_report();
    operator_.unreachable_nodes.reset();
    const bool accepts_loss = !has_every_member(report);
    const crpc_tool::RecoveryProposal proposal = SimulatedOperator::choose_proposal(report, accepts_loss);
    operator_.check_proposal(proposal);
    if (const crpc_tool::ReplicaReport* replica = report.find_better_unusable_copy())
      shard_.kill_process(get_node_index(replica->address));
    if (report.find_best_copy() == nullptr) {
      // A process that has read a part of a snapshot gets its state back by a restart.
      for (const crpc_tool::ReplicaReport& replica : report.replicas)
        if (replica.status) shard_.kill_process(get_node_index(replica.address));
    }
    return operator_.execute_proposal(proposal, accepts_loss).empty();
  }

  /// Whether the tool has found the process or the intact directory of each of the last three members.
  bool has_every_member(const crpc_tool::ShardReport& report) const {
    return std::ranges::all_of(shard_.get_written_records().back().members, [&](const Member& member) {
      return std::ranges::any_of(report.replicas, [&](const crpc_tool::ReplicaReport& replica) {
        if (!replica.status || !replica.status->has_state || replica.status->role == ReplicaRole::kFailed)
          return false;
        return replica.status->member_id == member.id ||
               (member.directory_id != 0 && replica.status->directory_id == member.directory_id &&
                !faults_->has_restored_disk());
      });
    });
  }

  SimulatedShard shard_;
  FaultGenerator& random_;
  const Duration timeout_;
  const Duration mean_call_gap_;
  SimulatedOperator operator_{shard_};
  std::optional<FaultSchedule> faults_;
  std::optional<ResourceFaults> resource_faults_;
  int silent_refusal_count_ = 0;
  bool may_roll_back_store_ = false;
};

}  // namespace

SeedResult run_consensus_seed(std::uint64_t seed, int trace_level, bool has_resource_faults) {
  FaultGenerator random(seed);
  const ShardOptions options = draw_shard_options(random, trace_level);
  return SeedRun(random.draw_integer(), options, has_resource_faults).run_seed();
}

}  // namespace crpc::replication::detail::simulation
