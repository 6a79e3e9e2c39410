#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "crpc/endpoint.h"
#include "replication/consensus/consensus.h"
#include "replication/service/apply_speed.h"
#include "replication/service/checksum_history.h"
#include "replication/service/replicated_state.h"
#include "replication/service/serving_state.h"

namespace crpc::replication::detail {

/// The log thread's end of the data path. On a primary it gathers the batches of all sockets into entries,
/// and returns each batch with its results after the commit. On every replica it applies the committed
/// entries.
class CommandPipeline {
 public:
  using BatchCallback = std::function<void(const CallBatch&)>;

  /// The arguments outlive this object.
  CommandPipeline(Endpoint& endpoint, Consensus& consensus, ReplicatedState& state,
                  ChecksumHistory& checksums, ServingState& serving,
                  crpc::detail::AnswerSignal& gather_signal, ReplicaStatistics& statistics);

  void add_ring(BatchRing& ring) { rings_.push_back(&ring); }
  /// Queues records of the replica itself. `callback` may be empty.
  void submit_records(ByteBuffer records, BatchCallback callback);

  /// These two follow the role of consensus. The second returns true if a serving period has begun.
  void end_outdated_period();
  bool begin_period();
  /// Ends the serving period: every batch returns without results.
  void stop_serving();
  bool is_serving() const { return period_ != kNotServing; }

  /// Applies committed entries and runs confirmed queries. Returns true if it stopped early, to keep the turn
  /// short. Throws as ReplicatedState::apply_records.
  bool apply_entries(TimePoint now);
  /// Passes the waiting batches to consensus if they are due.
  void gather_batches(TimePoint now, LogTime wall_time);
  /// States the highest version that all members apply. The version of entries never decreases.
  void set_entry_version(std::uint64_t version) { entry_version_ = state_.select_entry_version(version); }
  /// True if several entries are in flight, and the recent commands cost more to send than to apply.
  bool has_large_command_load() const;
  /// Lets the sockets refuse the calls that would be late.
  void publish_backlog(TimePoint now);
  /// Returns when gather_batches has work without a further event.
  TimePoint get_gather_time() const;
  /// Returns the waiting batches of a replica that does not serve.
  void refuse_batches();

 private:
  struct TakenBatch {
    CallBatch* batch;
    /// Null for a LocalBatch.
    BatchRing* ring;
  };
  struct LocalBatch : CallBatch {
    BatchCallback callback;
  };
  /// The batches that were gathered together. They wait for an entry, or for a barrier if they have only
  /// queries.
  struct Group {
    std::size_t batch_count = 0;
    std::size_t call_count = 0;
    Duration expected_time{};
    LogIndex index = 0;
    BarrierId barrier = 0;
    /// Nonzero if its queries also wait for the commit of a later entry, whose time is `wall_time`.
    LogIndex time_index = 0;
    TimePoint gather_time;
    LogTime wall_time;
    std::size_t record_bytes = 0;
    /// Of this group and the earlier ones that were unfinished at `gather_time`.
    std::size_t queued_bytes = 0;
  };

  struct GroupSize {
    std::size_t record_bytes = 0;
    std::size_t call_count = 0;
    std::size_t exchange_count = 0;
    Duration expected_time{};
    /// Further batches are waiting.
    bool is_full = false;
  };

  bool has_waiting_batches() const { return gather_signal_.is_raised() || can_take_local_batch(); }
  bool can_take_local_batch() const;
  /// Returns how long a new entry would wait for the earlier ones to reach the backups.
  Duration estimate_send_time(TimePoint now) const;
  /// Moves waiting batches to `taken_batches_` until they fill an entry.
  GroupSize take_batches();
  /// Returns true if further batches are waiting.
  bool gather_group(TimePoint now, LogTime wall_time);
  /// Appends the records of the last `batch_count` taken batches.
  LogIndex append_entry(LogTime wall_time, std::size_t batch_count, std::size_t record_bytes,
                        Duration expected_time);
  void request_acknowledgements(TimePoint now);
  void apply_entry(const CommittedEntry& committed);
  /// Returns true if the queries of the oldest group, which has no entry, may run.
  bool are_queries_confirmed();
  /// Makes the remaining batches of the oldest group wait for an entry with a recent time.
  void wait_for_logged_time();
  void prefetch_batch(const TakenBatch& taken) const;
  /// `records` are those of the oldest group's entry. The group stays if it has to wait_for_logged_time.
  void finish_group(ByteView records);
  void abandon_batches(BatchOutcome outcome);
  /// Wakes its socket unless the next taken batch is of the same ring and also among `remaining_count`.
  void finish_oldest_batch(BatchOutcome outcome, std::size_t remaining_count);

  const crpc::detail::Clock& clock_;
  Consensus& consensus_;
  ReplicatedState& state_;
  ChecksumHistory& checksums_;
  ServingState& serving_;
  crpc::detail::AnswerSignal& gather_signal_;
  ReplicaStatistics& statistics_;

  std::vector<BatchRing*> rings_;
  /// The ring that the next entry starts with.
  std::size_t next_ring_index_ = 0;
  std::deque<LocalBatch> local_batches_;
  std::size_t taken_local_count_ = 0;
  /// Since `local_batches_` was last empty.
  std::size_t finished_local_count_ = 0;
  /// That of the slowest recent local batch. `speed_` also follows the calls of clients.
  Duration local_call_time_{};
  /// It alternates, so that neither they nor the rings can fill every entry.
  bool are_local_batches_first_ = false;
  std::deque<TakenBatch> taken_batches_;
  std::deque<Group> groups_;
  /// Of `groups_`.
  Duration expected_time_{};
  std::size_t record_bytes_ = 0;
  /// When the next group is due, while another is in flight and otherwise.
  TimePoint busy_gather_time_;
  TimePoint idle_gather_time_;
  bool was_group_full_ = false;
  /// A leaky bucket, which commands fill, and which each call drains by kLargeCommandBytes.
  std::size_t large_command_bytes_ = 0;
  std::uint64_t entry_version_ = kFirstEntryVersion;
  /// That of the last entry that this replica has appended.
  LogTime appended_time_{};
  /// The time of a committed entry, which the state may not have applied yet. A query gets no later time than
  /// the log has, because another primary's clock may be behind.
  LogTime query_time_{};
  /// A query of this period has read its time, so queries alone cause entries too.
  bool do_queries_read_time_ = false;
  TimePoint acknowledgement_time_;
  ApplySpeed speed_;
  ApplyWindow window_;
  CallRateMeter rate_;
  /// apply_entries has found the oldest group unconfirmed.
  bool has_waited_ = false;
  /// The last reading of the clock in apply_entries.
  TimePoint time_;
  /// The state machine writes here, where no store misses the cache.
  ByteBuffer results_;

  ServingPeriod period_ = kNotServing;
  ServingPeriod period_count_ = 0;
  /// That of the serving period.
  Epoch epoch_ = 0;
};

}  // namespace crpc::replication::detail
