#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <limits>
#include <optional>
#include <vector>

#include "replication/consensus/consensus.h"
#include "replication/consensus/lag_monitor.h"
#include "replication/consensus/messages.h"
#include "replication/consensus/replicated_log.h"
#include "replication/consensus/stall_monitor.h"

namespace crpc::replication::detail::agreement {

/// The time for which a process has run, without its pauses. Every timer of the protocol uses it.
using RunTime = Duration;

/// What the parts of one Consensus share: the process's identity, epoch and log, and the way to its peers.
struct ProcessState {
  /// The token of a request that a process sends to itself.
  static constexpr RequestToken kLocalToken = std::numeric_limits<RequestToken>::max();

  struct LocalMessage {
    bool is_request = false;
    Buffer buffer;
  };

  ProcessState(const ConsensusOptions& consensus_options, ConsensusHost& consensus_host,
               LogStorage* log_storage, RecoveredLog recovered);

  Epoch get_epoch() const { return version.epoch; }
  /// How long a silent peer counts as alive. Intervals, and limits of many timeouts, use that of `options`.
  Duration get_election_timeout() const {
    return std::max(stalls.get_election_timeout(), peer_election_timeout);
  }
  Duration get_tick_interval() const { return options.election_timeout / 10; }
  /// The longest regular interval between two messages of a primary to a backup, and between its reports.
  Duration get_heartbeat_interval() const { return get_tick_interval() * 3 / 2; }
  /// A backup that lacks no more than this is current.
  std::uint64_t get_max_lag_bytes() const { return options.max_uncommitted_bytes / 16; }
  /// The size at which a message with several entries ends.
  std::uint64_t get_batch_bytes() const {
    return std::clamp<std::uint64_t>(options.max_uncommitted_bytes / 256, 1, 256 << 10);
  }
  bool is_awaiting_shards() const { return get_epoch() == 0 && !awaited_shards.empty(); }
  bool is_epoch_durable() const { return durable_operation >= epoch_operation; }
  StorageOperationId get_last_operation() const {
    return std::max(epoch_operation, log.get_last_operation());
  }
  /// How much of the log a primary may count.
  LogIndex get_countable_index() const { return is_epoch_durable() ? log.get_durable_index() : 0; }
  std::uint64_t count_unapplied_bytes() const {
    return log.get_offset(log.get_commit_index()) - log.get_offset(log.get_applied_index());
  }
  bool hears_primary() const { return now - primary_heard_time < get_election_timeout(); }
  /// Returns the quorum_age_us for a process that last heard from its majority at `quorum_time`.
  std::uint32_t get_quorum_age_us(RunTime quorum_time) const;

  /// Stores the epoch, and resets what belongs to the previous one.
  void raise_epoch(const RecordVersion& new_version, MemberId new_primary_id);
  void hear_primary(std::uint32_t quorum_age_us);
  void accept_copy_order(const CopyOrder& order);

  Message create_message(MessageBody body) const {
    return {{shard, version, primary_id, self}, std::move(body)};
  }
  void send_request(const Address& peer, Lane lane, MessageBody body);
  /// Tells the primary why `copy_order` makes no progress.
  void send_copy_report(CopyCondition condition, std::uint64_t sent_bytes = 0);
  void send_response(RequestToken token, MessageBody body);

  const ConsensusOptions options;
  ConsensusHost& host;
  LogStorage* const storage;
  const Member self;
  RunTime now{};
  StallMonitor stalls{options.election_timeout};
  /// Of this process, in every role.
  LagMonitor lag{options.election_timeout};
  /// See Consensus::set_peer_election_timeout.
  Duration peer_election_timeout{};

  /// It follows the record while the epoch is zero, and is then fixed.
  ShardIdentity shard;
  RecordVersion version;
  /// See MessageHeader::primary_id.
  MemberId primary_id = 0;
  std::optional<Address> primary_address;
  RunTime primary_heard_time{};
  /// The last epoch whose primary has reported HeartbeatRequest::is_slow.
  std::optional<Epoch> slow_epoch;
  /// The last epoch in which this process has requested a handover for its own slowness, and when.
  std::optional<Epoch> own_slow_epoch;
  RunTime own_slow_time{};
  /// The last epoch whose takeover this process has abandoned, because it could not fetch the best log.
  std::optional<Epoch> failed_fetch_epoch;
  /// See Consensus::set_awaited_shards.
  std::vector<std::uint32_t> awaited_shards;
  StorageOperationId epoch_operation = 0;
  StorageOperationId durable_operation = 0;

  StateCondition state;
  ReplicatedLog log;
  CopyOrder copy_order;
  LeaveState leave_state = LeaveState::kStaying;
  /// These two outlast an epoch, because they are the ids of barriers.
  std::uint64_t round = 0;
  std::uint64_t confirmed_round = 0;
  ConsensusCounters counters;
  std::deque<LocalMessage> local_messages;
};

}  // namespace crpc::replication::detail::agreement
