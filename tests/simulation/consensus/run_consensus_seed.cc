#include "simulation/consensus/run_consensus_seed.h"

#include <algorithm>

#include "replication/consensus/member_set.h"
#include "simulation/consensus/fault_schedule.h"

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

class SeedRun {
 public:
  SeedRun(std::uint64_t seed, const ShardOptions& options)
      : shard_(seed, options),
        random_(shard_.get_random()),
        timeout_(options.consensus.election_timeout),
        mean_call_gap_(milliseconds(4 << random_.draw_integer(0, 3))),
        recovery_slot_(random_.draw_integer(0, kReplicaCount - 1)) {}

  SeedResult run_seed() {
    SeedResult result;
    try {
      if (random_.draw_event(0.9)) create_shard();
      faults_.emplace(shard_);
      schedule_call();
      schedule_supervision();
      // Some recoveries happen under further faults.
      do {
        faults_->start_faults();
        shard_.get_events().run_for(timeout_ * random_.draw_integer(6, 36));
        faults_->end_faults();
      } while (!check_liveness());
      if (!faults_->has_store_lost_data() && random_.draw_event(0.25)) check_store_rollback();
    } catch (const Violation& violation) {
      result.violation = violation.what();
    } catch (const Error& error) {
      result.violation = std::string("disk: ") + error.what();
    }
    result.counters = shard_.get_counters();
    result.was_recovered = was_recovered_;
    return result;
  }

 private:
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

        while (random_.draw_event(0.45)) process->submit_command(8);
      }
      schedule_call();
    });
  }

  void schedule_supervision() {
    faults_->supervise_processes();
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
    return live_count >= 2 || (directory_count == member_count && member_count >= 2 && unverified_count <= 1);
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
           (primary->get_consensus().get_role() == ConsensusRole::kPrimary || has_one_member);
  }

  /// Whether the store has the record that the primary knows, and the primary trusts it.
  bool is_store_current() {
    const std::optional<std::size_t> primary = shard_.find_primary();
    if (!primary) return false;
    const Consensus& consensus = shard_.get_process(*primary)->get_consensus();
    return shard_.get_stored_record() == *consensus.get_record() &&
           consensus.get_status().store_error.empty();
  }

  /// Returns false if a recovery has just started, and the faults should resume.
  bool check_liveness() {
    const ShardCounters start = shard_.get_counters();
    const ShardCounters& counters = shard_.get_counters();
    for (int step = 1; step <= 2 * kLivenessTimeouts; ++step) {
      shard_.get_events().run_for(timeout_ / 2);
      if (counters.committed_commands > start.committed_commands &&
          counters.answered_queries > start.answered_queries && shard_.is_healthy() && is_store_current())
        return true;
      if (step % (2 * kSettleTimeouts) != 0) continue;
      const std::optional<ShardRecord> record = shard_.get_stored_record();
      if (!record) {
        shard_.get_store().create_cluster(kService, {shard_.get_written_records().back().addresses});
      } else if (faults_->was_store_restored_offline() && !is_store_repaired_) {
        // A late change of addresses may have landed on the restored record.
        for (const Address& address : record->addresses) shard_.start_process(get_node_index(address));
        is_store_repaired_ = recover_shard(*record);
      } else if (faults_->has_store_lost_data() && !is_store_repaired_ && !is_store_current()) {
        repair_store();
      } else if (!is_survivable(*record)) {
        if (recover_shard(*record) && !faults_->has_store_lost_data() && random_.draw_event(0.6))
          return false;
      }
    }
    std::string reasons;
    visit_processes([&](SimulatedProcess& process) {
      const ConsensusStatus status = process.get_consensus().get_status();
      reasons +=
          fmt::format("; {}: {}", get_node_name(get_node_index(status.self.address)), status.refusal_reason);
    });
    throw Violation("liveness", "the shard is not healthy" + reasons);
  }

  /// A majority is alive, so the primary or the best copy has every committed entry.
  void repair_store() {
    Consensus* best = nullptr;
    visit_processes([&](SimulatedProcess& process) {
      Consensus& consensus = process.get_consensus();
      if (best == nullptr || consensus.get_status().last_position > best->get_status().last_position)
        best = &consensus;
    });
    if (const std::optional<std::size_t> primary = shard_.find_primary())
      best = &shard_.get_process(*primary)->get_consensus();
    if (best != nullptr && !best->get_status().store_error.empty())
      is_store_repaired_ = request_recovery(*best);
  }

  /// Recovers from any copy, so that the others may have committed entries that the new history lacks.
  bool recover_shard(const ShardRecord& record) {
    visit_processes([&](SimulatedProcess& process) {
      const Consensus& consensus = process.get_consensus();
      if (consensus.is_serving() || consensus.get_status().refusal_reason.empty()) has_silent_refusal_ = true;
    });
    // A primary of an earlier epoch serves until it reads the record.
    if (std::exchange(has_silent_refusal_, false)) {
      if (++silent_refusal_count_ > 3)
        throw Violation("refusal", "a shard that cannot continue serves, or gives no reason");
      return false;
    }
    silent_refusal_count_ = 0;
    SimulatedProcess* process =
        shard_.get_process(get_node_index(record.addresses[recovery_slot_++ % kReplicaCount]));
    if (process == nullptr) return false;
    if (const ConsensusStatus status = process->get_consensus().get_status(); !status.has_state) {
      shard_.kill_process(get_node_index(status.self.address));  // As the error of request_recovery advises.
      return false;
    }
    shard_.expect_lossy_recovery();
    return request_recovery(process->get_consensus());
  }

  bool request_recovery(Consensus& consensus) {
    const std::string error = consensus.request_recovery();
    shard_.print_trace("{} is told to recover: {}",
                       get_node_name(get_node_index(consensus.get_status().self.address)), error);
    was_recovered_ |= error.empty();
    return error.empty();
  }

  SimulatedShard shard_;
  FaultGenerator& random_;
  const Duration timeout_;
  const Duration mean_call_gap_;
  std::size_t recovery_slot_;
  std::optional<FaultSchedule> faults_;

  bool was_recovered_ = false;
  bool is_store_repaired_ = false;
  bool has_silent_refusal_ = false;
  int silent_refusal_count_ = 0;
};

}  // namespace

SeedResult run_consensus_seed(std::uint64_t seed, int trace_level) {
  FaultGenerator random(seed);
  const ShardOptions options = draw_shard_options(random, trace_level);
  return SeedRun(random.draw_integer(), options).run_seed();
}

}  // namespace crpc::replication::detail::simulation
