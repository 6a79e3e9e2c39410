#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "crpc/replication/recovery.h"
#include "replication/consensus/consensus_host.h"
#include "replication/consensus/consensus_status.h"
#include "replication/consensus/log_storage.h"

namespace crpc::replication::detail {

struct ConsensusOptions {
  Address address;
  std::uint32_t shard_index = 0;
  std::uint32_t shard_count = 1;
  /// Random and nonzero, and new for each Consensus. It also seeds the random backoff.
  MemberId member_id = 0;
  /// The minimum, which stalls raise. Heartbeats leave ten times as often.
  Duration election_timeout = std::chrono::milliseconds(50);
  /// A snapshot copy without progress for this long is abandoned.
  Duration copy_timeout = std::chrono::seconds(10);
  /// can_append is false while this many bytes wait for their commit.
  std::uint64_t max_uncommitted_bytes = std::uint64_t{64} << 20;
  /// The log in memory. A backup that lags further needs a snapshot. During a copy, the log may also grow by
  /// half of the copied bytes, and by this much again while the copy stalls.
  std::uint64_t max_log_bytes = std::uint64_t{512} << 20;
  /// A checkpoint is due when the log on disk exceeds both this and the last checkpoint's size.
  std::uint64_t checkpoint_log_bytes = std::uint64_t{256} << 20;
  /// How often a primary with a data directory raises the record's commit position, which exposes disks that
  /// are rolled back to older snapshots (journal/restored-backups.md).
  Duration commit_record_interval = std::chrono::seconds(1);
};

/// The Buffer of append_entry starts with this many bytes for the protocol, so that it is sent without a
/// copy.
inline constexpr std::size_t kEntryHeaderBytes = 128;
/// After a handover for slowness, neither of the two primaries makes another for this many election timeouts.
inline constexpr int kSlowHandoverTimeouts = 1200;

/// Increases over the life of a Consensus.
using BarrierId = std::uint64_t;

struct CommittedEntry {
  LogIndex index = 0;
  LogEntry entry;
};

struct RecoveryRequest {
  /// The wall clock, which orders recoveries that know nothing of each other.
  std::uint64_t unix_seconds = 0;
  /// The request is refused if the log has lost this entry, or has a later epoch.
  std::optional<LogPosition> last_position;
  /// Absent from the tool of an earlier release.
  std::optional<RecoveryPlan> plan;
};

/// One replica's part in the agreement on a shard's log; docs/agreement.md has the rules. It is deterministic
/// and single-threaded, and has no socket, clock or thread. Each turn of its thread passes in what has
/// arrived, appends, calls poll, and applies what take_committed_entry returns.
class Consensus {
 public:
  /// `storage` is null without a data directory. It and `host` outlive this object.
  Consensus(const ConsensusOptions& options, ConsensusHost& host, LogStorage* storage, TimePoint now);
  ~Consensus();

  // Inputs. The Buffers are kept without a copy.
  void handle_request(RequestToken token, const Buffer& request);
  void handle_response(const Buffer& response);
  void handle_store_reply(StoreRequestId id, const StoreReply& reply);
  /// Until these other shards of a new service are ready, this one is neither created nor recovered without
  /// data.
  void set_awaited_shards(const std::vector<std::uint32_t>& shard_indexes);
  /// A `peer` that list_silent_peers has returned in `epoch` is alive, but too busy to send. It postpones a
  /// backup's takeover, and the lapse of a primary's quorum.
  void excuse_silence(const Address& peer, Epoch epoch);
  /// The longest ConsensusOptions::election_timeout of the other members, whose heartbeats follow their own.
  void set_peer_election_timeout(Duration timeout);
  /// Runs the timers, and the work that the inputs, the storage and the snapshots have made possible. Call it
  /// after any of these, and by the time that it returns. It is cheap when there is nothing to do.
  TimePoint poll(TimePoint now);

  ConsensusRole get_role() const;
  /// The highest epoch that this process knows. If it changes, the fate of the entries that were appended and
  /// not yet taken is open: take_committed_entry may return them, or others at their indexes.
  Epoch get_epoch() const;
  /// Of this process's data. In epoch 0 it is that of the last record that was read, or 0.
  ClusterId get_cluster_id() const;
  /// Where the primary of get_epoch() runs, once it has taken over and was heard.
  std::optional<Address> get_primary() const;
  LogPosition get_last_position() const;
  /// The newest record that was read, or null.
  const ShardRecord* get_record() const;
  /// Returns a backup's primary or a primary's backups, from a missed heartbeat until the election timeout.
  std::vector<Address> list_silent_peers() const;

  /// True on a primary that has taken an entry of its own epoch, hears from a majority, and writes no
  /// snapshot. Otherwise refuse new calls. It keeps its entries then, and may serve again in the same epoch.
  bool is_serving() const;
  /// As is_serving, but also during a short lapse of the majority, while the store confirms the epoch. Calls
  /// should then wait. Commits and barriers keep their answers correct.
  bool can_hold_calls() const;
  /// False on other roles than kPrimary, while the log is at a limit of ConsensusOptions, and while both
  /// backups apply more slowly than the entries arrive.
  bool can_append() const;
  /// The `work` of further entries that slow backups admit now, or Duration::max() if they set no limit.
  Duration get_free_work() const;
  /// Appends and sends the bytes after the first kEntryHeaderBytes of `buffer`, 1 to kMaxEntryBytes of them,
  /// as an entry of get_epoch(). Requires the role kPrimary; can_append is only advice. `work` is the time
  /// that applying it is expected to take.
  LogIndex append_entry(Buffer buffer, Duration work = std::chrono::microseconds(1));
  /// Returns the next entry to apply, on every role. An index is skipped only by reading a snapshot.
  std::optional<CommittedEntry> take_committed_entry();

  /// Starts a barrier for the queries that have arrived so far. Requires is_serving. The next append_entry
  /// carries it, or else the next poll sends heartbeats.
  BarrierId start_barrier();
  /// The queries of barriers up to this one may be answered from any state since their barrier's start that
  /// includes the entries that take_committed_entry had returned by then. Drop them if the epoch changes
  /// first.
  BarrierId get_confirmed_barrier() const;

  /// Asks the member at `target`, or else the most current one, to take over. This primary serves until then.
  /// Returns why that is impossible, or an empty string. It has happened when get_epoch() changes. The
  /// request expires after ten election timeouts. `is_slow`: the reason is this process's slowness.
  std::string request_handover(const std::optional<Address>& target, bool is_slow = false);
  /// Whether this process is the primary, and the member at `address` is fit for request_handover.
  bool can_take_over(const Address& address) const;
  /// True on a primary if its predecessor, or itself in an earlier epoch, was recently replaced for slowness.
  /// If this one is slow too, the cause is probably the load, and a further handover would only add a gap.
  bool has_slow_predecessor() const;
  /// Starts a graceful stop: a primary hands over, and a member asks the primary whether the other two are
  /// current. Only one member at a time gets that permission, so can_leave may never become true.
  void request_leave();
  bool can_leave() const;
  /// Whether this is the primary, and a peer has requested to leave.
  bool has_leaving_peer() const;
  /// For a primary with a data directory that is about to stop. Returns the position of its last commit, for
  /// make_final_record, or nothing if it cannot know the shard's. Call no non-const member afterwards.
  std::optional<LogPosition> get_final_commit() const;
  /// Saves the commit position in the data directory, if there is one. Blocks. Destroy this object next.
  void save_final_commit_hint();
  /// The operator's recovery: continues the shard from this process's log alone, and accepts the loss of
  /// whatever that lacks. It also rewrites a record that was restored from a backup or created anew. Returns
  /// why that is impossible, or an empty string. The shard serves once a second process has joined.
  std::string request_recovery(const RecoveryRequest& request = {});
  /// Returns the first recovery generation of which this primary is known to have every committed entry.
  std::uint64_t get_first_intact_generation() const;

  /// True for a serving primary, and for a member that hears its primary and has received its entries. Unlike
  /// ConsensusStatus::is_ready, it ignores whether they are synced and applied.
  bool is_ready() const;
  /// Allocates; not for each call.
  ConsensusStatus get_status() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

/// Returns the replacement for `record` that states Consensus::get_final_commit, or nothing if `record`
/// states it already or is of another epoch.
std::optional<ShardRecord> make_final_record(ShardRecord record, const LogPosition& final_commit);

}  // namespace crpc::replication::detail
