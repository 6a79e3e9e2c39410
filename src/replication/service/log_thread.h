#pragma once

#include <atomic>
#include <deque>
#include <unordered_map>

#include "replication/service/busy_primary_probe.h"
#include "replication/service/command_pipeline.h"
#include "replication/service/connection_expiry.h"
#include "replication/service/handover_policy.h"
#include "replication/service/offload_policy.h"
#include "replication/service/peer_monitor.h"
#include "replication/service/replica_host.h"
#include "replication/service/server_thread_sender.h"
#include "replication/service/shard_map_service.h"
#include "replication/service/shard_witness.h"
#include "replication/service/snapshot_job.h"
#include "replication/service/start_barrier.h"
#include "replication/service/status_publisher.h"

namespace crpc::replication::detail {

/// The shard and the address of a replica.
struct ShardAssignment {
  Address address;
  ShardRecord record;
  /// Those of all shards.
  std::vector<ShardRecord> records;
};

/// What runs on a replica's log thread. Each event requests a *turn*, which polls consensus, applies the
/// committed entries and appends the next one. Members belong to that thread unless they say otherwise.
class LogThread final : private ConsensusHost {
 public:
  /// The references outlive this object, and the host's log thread stops before its destruction. Throws
  /// Error.
  LogThread(StateMachine& state_machine, const MethodRegistry& methods, const ReplicaOptions& options,
            const ShardAssignment& assignment, ReplicaHost& host);
  ~LogThread() override;

  void start();
  /// After the end of the thread: answers what waits, and ends the use of the state machine.
  void shut_down();

  // Thread-safe.
  ServingState& get_serving_state() { return serving_; }
  crpc::detail::AnswerSignal& get_gather_signal() { return gather_signal_; }
  ReplicaStatistics& get_statistics() { return statistics_; }
  ReplicaStatus get_status() const { return publisher_.get_status(); }
  const StatusPublisher& get_publisher() const { return publisher_; }
  const LogPort& get_log_port() const { return log_port_; }
  bool can_be_spared() const { return can_be_spared_; }

  /// Before the thread starts.
  void add_ring(BatchRing& ring) { pipeline_.add_ring(ring); }

  // The handlers of reserved methods.
  void handle_consensus_request(ServerCall& call, const Buffer& request);
  void handle_report_request(ServerCall call);
  void handle_shard_map_request(ServerCall call);

  ReplicaStatus refresh_status();
  /// See Consensus. They return why the request is impossible, or an empty string.
  std::string request_handover(const std::optional<Address>& target);
  std::string request_recovery(const LogPosition& last_position, const std::optional<RecoveryPlan>& plan);
  void request_leave();
  /// Precedes a drain of the server, which would wait for them.
  void stop_waiting_requests() { shard_map_.stop_waiting(); }

  void submit_records(ByteBuffer records, CommandPipeline::BatchCallback callback);
  void detach_handle(ConnectionHandle handle);
  /// Runs application code once no snapshot job has the state machine. Exceptions are logged.
  void run_state_task(std::function<void()> task);
  void run_callback(const std::function<void()>& callback) const;

 private:
  void send_request(const Address& peer, Lane lane, const Buffer& request) override;
  /// `route` is null for the main port.
  void send_to_port(const Address& peer, const LogPort& port, PeerRoute* route, Lane lane,
                    const Buffer& request);
  /// Returns 0 for one backup and 1 for the other.
  std::size_t get_backup_index(const Address& peer) const;
  void handle_consensus_response(const Buffer& response, PeerRoute* route);
  bool is_delivering_request(const Address& peer, Lane lane, Duration min_age) override;
  void send_response(RequestToken token, const Buffer& response) override;
  void read_record(StoreRequestId id) override;
  void swap_record(StoreRequestId id, const ShardRecord& expected, const ShardRecord& replacement) override;
  bool has_own_release(const Member& peer) override { return releases_.has_own_release(peer); }
  bool has_silent_main_port(MemberId id) override { return monitor_.has_silent_main_port(id); }
  std::unique_ptr<SnapshotSource> create_snapshot_source() override;
  std::unique_ptr<SnapshotSink> create_snapshot_sink() override;
  bool is_snapshot_ending() override { return snapshots_.ending_job != nullptr; }
  ConfigurationStore::ReplyCallback make_store_callback(StoreRequestId id);

  /// The result is thread-safe, and may outlive this object.
  std::function<void()> make_wake_callback();
  std::function<void(const std::string&)> make_warning_callback();
  void schedule_turn(TimePoint time);
  void request_turn() { schedule_turn(TimePoint{}); }
  void run_turn();
  /// Returns the time of the next turn. Throws what stops the replica.
  TimePoint advance_log(TimePoint now);
  /// The entries of a deposed primary would delay its successor's on a slow path.
  void cancel_delayed_entries();
  void update_serving_period();
  void handle_peer_report(const Address& peer, const PeerReport& report);
  void run_work(const std::function<void()>& work);
  void publish_status(TimePoint now);
  void fail_replica(const std::string& reason);
  /// Takes no further part in the shard, and frees the log and the data directory.
  /// Blocks.
  void store_final_commit(ShardRecord record, const LogPosition& final_commit);
  void leave_shard(const std::string& reason, bool saves_commit_hint);
  void write_log(LogLevel level, std::string_view message) const;
  bool has_failed() const { return !failure_.empty(); }

  const ReplicaOptions& options_;
  const Address address_;
  const std::string service_;
  const std::uint32_t shard_index_;
  const std::string shard_service_name_;
  ReplicaHost& host_;
  Endpoint& endpoint_;
  const std::shared_ptr<LogMailbox> mailbox_;
  const LogPort log_port_;

  ReplicaStatistics statistics_;
  ServingState serving_;
  crpc::detail::AnswerSignal gather_signal_{make_wake_callback()};
  ReplicatedState state_;
  ChecksumHistory checksums_;
  SnapshotContext snapshots_;
  const std::uint64_t first_message_id_;
  PeerSessions peers_;
  /// Carries Lane::kEntries if the host has a sender thread, and belongs to that thread.
  std::optional<PeerSessions> sender_peers_;
  /// The latest result of its is_delivering_request for each peer.
  std::map<Address, std::atomic<bool>> sender_deliveries_;
  bool was_primary_ = false;
  /// Carries Lane::kSnapshot, and Lane::kEntries if `offload_policy_` selects it.
  ServerThreadSender server_sender_;
  OffloadPolicy offload_policy_;
  std::map<Address, PeerRoute> routes_;
  /// The requests whose response waits for the disk, and the one that consensus is handling.
  std::unordered_map<RequestToken, ServerCall> peer_calls_;
  ServerCall* current_peer_call_ = nullptr;
  RequestToken last_token_ = 0;
  std::unique_ptr<LogStorage> storage_;
  /// Empty after leave_shard. The members below it must not use it then.
  std::optional<Consensus> consensus_;

  CommandPipeline pipeline_;
  ConnectionExpiry expiry_;
  BusyPrimaryProbe probe_;
  PeerReleases releases_;
  PrimaryObserver observer_;
  HandoverPolicy handover_policy_;
  PeerMonitor monitor_;
  ShardMapService shard_map_;
  ShardWitness witness_;
  StartBarrier start_barrier_;
  StatusPublisher publisher_;

  std::deque<std::function<void()>> state_tasks_;
  /// That of the earliest scheduled turn.
  TimePoint turn_time_ = TimePoint::max();
  bool is_started_ = false;
  std::string failure_;
  /// The latest ReplicaStatus::reported_loss.
  std::string logged_loss_;
  std::atomic<bool> can_be_spared_{false};
};

}  // namespace crpc::replication::detail
