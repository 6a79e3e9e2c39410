#include "replication/consensus/consensus.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <utility>
#include <variant>

#include "replication/consensus/candidacy.h"
#include "replication/consensus/checkpoint_loader.h"
#include "replication/consensus/commit_hint.h"
#include "replication/consensus/election.h"
#include "replication/consensus/log_receiver.h"
#include "replication/consensus/primary.h"
#include "replication/consensus/recent_peers.h"
#include "replication/consensus/recovery.h"
#include "replication/consensus/snapshot_receiver.h"
#include "replication/consensus/snapshot_sender.h"
#include "replication/consensus/status_report.h"
#include "util/assert.h"

namespace crpc::replication::detail {

using namespace agreement;  // NOLINT(google-build-using-namespace)

/// Routes the inputs to the parts, and changes the role.
class Consensus::Implementation {
 public:
  Implementation(const ConsensusOptions& options, ConsensusHost& host, LogStorage* storage,
                 RecoveredLog recovered, TimePoint now)
      : checkpoint_bytes_(recovered.checkpoint_bytes),
        stored_shard_count_(recovered.shard_count),
        stored_commit_hint_(recovered.commit_hint),
        process_(options, host, storage, std::move(recovered)),
        poll_time_(now) {
    if (process_.state == StateCondition::kLoading) loader_.emplace(process_, checkpoint_bytes_);
    if (process_.shard.shard_index != options.shard_index) {
      failure_ = fmt::format("the data directory is of shard {}, but this address is in shard {}",
                             process_.shard.shard_index, options.shard_index);
    } else if (stored_shard_count_ != 0 && stored_shard_count_ != options.shard_count) {
      failure_ = fmt::format(
          "the data directory is of a service with a shard count of {}, but the store's record has one of "
          "{}. "
          "Keep the directory, delete the service's records, and repeat 'crpc cluster create' with the right "
          "--shard options",
          stored_shard_count_, options.shard_count);
    }
  }

  void handle_request(RequestToken token, const Buffer& buffer) {
    std::optional<Message> message = failure_.empty() ? decode_message(buffer) : std::nullopt;
    if (!message) {
      ++process_.counters.rejected_messages;
      if (token != ProcessState::kLocalToken) process_.host.send_response(token, {});
      return;
    }
    const StorageOperationId previous_operation = process_.get_last_operation();
    if (!accept_header(message->header)) return process_.send_response(token, Rejection{});
    std::visit(
        [&](auto& body) {
          answer_request({token, message->header, previous_operation}, std::move(body));
        },
        message->body);
  }

  void handle_response(const Buffer& buffer) {
    if (!failure_.empty() || buffer.empty()) return;
    std::optional<Message> message = decode_message(buffer);
    if (!message) {
      ++process_.counters.rejected_messages;
    } else if (accept_header(message->header)) {
      std::visit([&](auto& body) { apply_response(message->header, std::move(body)); }, message->body);
    }
  }

  void handle_store_reply(StoreRequestId id, const StoreReply& reply) {
    if (!failure_.empty() || !records_.handle_reply(id, reply)) return;
    const ShardRecord& record = *records_.get_record();
    if (record.shard_count != process_.options.shard_count) {
      return fail_process(fmt::format("the shard count in the store has changed from {} to {}",
                                      process_.options.shard_count, record.shard_count));
    }
    if (process_.storage != nullptr &&
        std::exchange(counted_cluster_id_, record.cluster_id) != record.cluster_id)
      process_.storage->save_shard_count(record.cluster_id, record.shard_count);
    if (process_.get_epoch() == 0) {
      process_.shard.cluster_id = record.cluster_id;
      process_.version = {};
    }
    if (!join_index_ && is_member()) join_index_ = record.commit_index;
    learn_version(get_version(record), record.primary.id);
    commit_hint_.update_record(record);
    if (record.epoch != process_.get_epoch() || record.primary.id != process_.self.id) return;
    if (primary_) {
      primary_->update_record(record);
    } else if (candidacy_) {
      candidacy_->update_record(record);
    } else if (std::exchange(led_epoch_, record.epoch) < record.epoch &&
               process_.primary_id == process_.self.id && process_.state == StateCondition::kPresent &&
               !records_.is_record_restored()) {
      recovery_.discard_entries(record.epoch);
      candidacy_.emplace(process_, record);
    }
  }

  TimePoint poll(TimePoint now) {
    const Duration tick_interval = process_.get_tick_interval();
    // A longer step is a pause of this process or a jump of its clock, and says nothing about its peers.
    process_.now += std::clamp<Duration>(now - poll_time_, Duration(0), 2 * tick_interval);
    poll_time_ = now;
    const bool is_tick = process_.now >= next_tick_time_;
    if (is_tick) next_tick_time_ = process_.now + tick_interval;
    if (failure_.empty()) poll_storage();
    if (failure_.empty()) {
      measure_lag();
      if (is_tick) run_tick();
      poll_parts();
    }
    const RunTime poll_time =
        primary_ ? std::min(next_tick_time_, primary_->get_poll_time()) : next_tick_time_;
    return now + (poll_time - process_.now);
  }

  ConsensusRole get_role() const {
    if (primary_) return ConsensusRole::kPrimary;
    if (candidacy_) return ConsensusRole::kCandidate;
    return failure_.empty() ? ConsensusRole::kBackup : ConsensusRole::kFailed;
  }
  bool is_member() const {
    return records_.get_record() != nullptr &&
           contains_member(records_.get_record()->members, process_.self.id);
  }
  bool is_applying() const {
    return process_.state == StateCondition::kPresent && !snapshot_sender_.is_writing() &&
           !process_.host.is_snapshot_ending();
  }
  bool is_serving() const { return primary_ && primary_->is_serving(); }
  bool can_hold_calls() const {
    if (!primary_ || !primary_->has_current_state()) return false;
    const Duration min_timeout = process_.options.election_timeout;
    return primary_->has_quorum() || (primary_->get_silence() < get_max_election_timeout(min_timeout) &&
                                      records_.has_answered_within(min_timeout));
  }
  bool hears_serving_primary() const {
    return get_role() == ConsensusRole::kBackup && process_.primary_address && process_.hears_primary();
  }
  /// The first heartbeats of a restarted process can be old ones. A recovery may have shortened the log.
  LogIndex get_join_index() const {
    return std::min(join_index_.value_or(0), records_.get_record()->commit_index);
  }
  bool is_ready() const {
    return is_member() && (is_serving() || (hears_serving_primary() && log_receiver_.is_current() &&
                                            log_receiver_.has_received(get_join_index()) &&
                                            process_.state == StateCondition::kPresent));
  }

  std::vector<Address> list_silent_peers() const {
    const Duration silence = primary_ ? primary_->get_silence() : process_.now - process_.primary_heard_time;
    if (silence < process_.get_heartbeat_interval() + process_.get_tick_interval() ||
        silence > process_.get_election_timeout())
      return {};
    std::vector<Address> addresses;
    if (primary_) {
      for (const Member& member : primary_->get_membership().get_record().members)
        if (member.id != 0 && member.id != process_.self.id) addresses.push_back(member.address);
    } else if (process_.primary_address) {
      addresses.push_back(*process_.primary_address);
    }
    return addresses;
  }

  void excuse_silence(const Address& peer) {
    primary_ ? primary_->excuse_silence() : process_.hear_primary(0);
    // The next probe leaves, and its answer is seen, up to a tick late.
    process_.stalls.postpone_message(
        peer, process_.now,
        process_.now + process_.get_heartbeat_interval() + 3 * process_.get_tick_interval());
  }

  bool can_leave() const {
    if (!failure_.empty()) return true;
    if (process_.leave_state == LeaveState::kStaying || get_role() != ConsensusRole::kBackup) return false;
    if (process_.get_epoch() == 0) return !election_.may_become_first_member();
    if (process_.leave_state == LeaveState::kPermitted) return true;
    // As on the directory of another cluster, which neither the record nor the primary can reach.
    if (records_.get_record() == nullptr && records_.is_store_outdated())
      return !log_receiver_.was_ever_matched();
    const ShardRecord* record = records_.get_current_record();
    if (record == nullptr || is_member()) return false;
    // A process that a primary has counted may be a member of a record that it has not heard of.
    return !log_receiver_.was_ever_matched() ||
           std::ranges::count(list_addresses(*record), process_.self.address) == 0;
  }

  std::string request_recovery(const RecoveryRequest& request) {
    if (!failure_.empty()) return failure_;
    if (hears_serving_primary())
      return fmt::format("the shard has the primary {}", process_.primary_address->to_string());
    return recovery_.start_recovery(request, is_serving());
  }

  ConsensusStatus get_status() const {
    ConsensusStatus status;
    status.self = process_.self;
    status.role = get_role();
    status.cluster_id = process_.shard.cluster_id;
    status.epoch = process_.get_epoch();
    if (records_.get_record() != nullptr) status.record = *records_.get_record();
    status.known_commit_index = commit_hint_.find_commit_index(records_.get_record());
    status.recent_peers = recent_peers_.list_addresses();
    status.primary = process_.primary_address;
    status.is_member = is_member();
    const bool is_following = is_member() && hears_serving_primary() && log_receiver_.is_matched() &&
                              process_.state == StateCondition::kPresent;
    if (is_following)
      status.lag_reason = explain_lag(process_, log_receiver_.get_primary_commit_index(), get_join_index());
    status.is_ready = is_following ? status.lag_reason.empty() : is_member() && is_serving();
    status.store_error = records_.describe_problem();
    status.last_position = process_.log.get_last_position();
    status.commit_index = process_.log.get_commit_index();
    status.applied_index = process_.log.get_applied_index();
    status.has_state = process_.state == StateCondition::kPresent;
    status.retained_log_bytes = process_.log.count_bytes_after(0);
    status.election_timeout = process_.get_election_timeout();
    status.counters = process_.counters;
    if (primary_) {
      describe_primary(process_, *primary_, status);
    } else if (candidacy_) {
      status.refusal_reason = explain_refusal(process_, *candidacy_);
    } else if (!failure_.empty()) {
      status.refusal_reason = failure_;
    } else {
      const bool is_recent = process_.now - foreign_time_ < 4 * process_.options.election_timeout;
      status.refusal_reason =
          explain_refusal(process_, records_, election_, is_recent ? foreign_address_ : std::nullopt);
    }
    return status;
  }

 private:
  friend class Consensus;

  struct ReceivedRequest {
    RequestToken token;
    const MessageHeader& header;
    StorageOperationId previous_operation;
  };
  /// A response that waits for the sync of what its request has written.
  struct HeldResponse {
    RequestToken token = 0;
    StorageOperationId operation = 0;
    bool is_seal = false;
  };

  /// Returns false for a message of another shard or of an earlier epoch.
  bool accept_header(const MessageHeader& header) {
    if (header.shard != process_.shard || header.shard.cluster_id == 0) {
      if (header.shard.cluster_id != 0 && process_.shard.cluster_id != 0) {
        ++process_.counters.rejected_messages;
        foreign_address_ = header.sender.address;
        foreign_time_ = process_.now;
      }
      return false;
    }
    process_.stalls.record_message(header.sender, process_.now);
    learn_version(header.version, header.primary_id);
    return header.version.epoch == process_.get_epoch();
  }

  void learn_version(const RecordVersion& version, MemberId primary_id) {
    if (version.epoch <= process_.get_epoch()) {
      process_.version = std::max(process_.version, version);
      return;
    }
    process_.raise_epoch(version, primary_id);
    leave_epoch();
  }

  void leave_epoch() {
    primary_.reset();
    candidacy_.reset();
    recovery_.cancel_recovery();
    commit_hint_.start_epoch();
    election_.start_epoch();
    log_receiver_.start_epoch();
    snapshot_sender_.start_epoch();
    snapshot_receiver_.start_epoch();
  }

  /// Only a process that has sealed this epoch sends entries and heartbeats in it. Returns false if this one
  /// has.
  bool follow_primary(const ReceivedRequest& request) {
    if (primary_) {
      process_.send_response(request.token, Rejection{});
      return false;
    }
    candidacy_.reset();
    process_.primary_id = request.header.sender.id;
    process_.primary_address = request.header.sender.address;
    expect_next_message(request.header.sender);
    return true;
  }
  void expect_next_message(const Member& sender) {
    process_.stalls.expect_message(sender, process_.now + process_.get_heartbeat_interval());
  }

  void answer_request(const ReceivedRequest& request, const AppendRequest& append) {
    if (!follow_primary(request)) return;
    // The primary lets the log grow with a snapshot's size while its source applies nothing.
    log_receiver_.handle_append(append,
                                2 * process_.options.max_log_bytes + snapshot_sender_.get_snapshot_bytes());
    respond_when_durable(request, false);
  }
  void answer_request(const ReceivedRequest& request, const HeartbeatRequest& heartbeat) {
    if (!follow_primary(request)) return;
    log_receiver_.handle_heartbeat(heartbeat);
    process_.accept_copy_order(heartbeat.copy_order);
    if (heartbeat.leaver_id == process_.self.id) process_.leave_state = LeaveState::kPermitted;
    if (heartbeat.is_slow) process_.slow_epoch = process_.get_epoch();
    if (heartbeat.successor_id == process_.self.id) election_.handle_handover();
    respond_when_durable(request, false);
  }
  void answer_request(const ReceivedRequest& request, const VoteRequest& vote) {
    recent_peers_.add_peer(request.header.sender.address);
    process_.send_response(request.token,
                           election_.create_vote(vote, get_role() == ConsensusRole::kBackup, is_applying()));
  }
  void answer_request(const ReceivedRequest& request, const SealRequest& seal) {
    if (request.header.sender.id == process_.primary_id) process_.hear_primary(seal.quorum_age_us);
    respond_when_durable(request, true);
  }
  void answer_request(const ReceivedRequest& request, const FetchRequest& fetch) {
    const ReplicatedLog& log = process_.log;
    if (fetch.previous_index < log.get_base().index || fetch.previous_index > log.get_last_index())
      return process_.send_response(request.token, Rejection{});
    process_.send_response(
        request.token, FetchResponse{log.read_batch(fetch.previous_index, 4 * process_.get_batch_bytes())});
  }
  void answer_request(const ReceivedRequest& request, ChunkRequest chunk) {
    if (candidacy_ || (primary_ && !chunk.order.is_checkpoint))
      return process_.send_response(request.token, Rejection{});
    if (!primary_) process_.accept_copy_order(chunk.order);
    snapshot_receiver_.match_log(chunk);
    if (snapshot_receiver_.would_start(chunk)) {
      loader_.reset();
      snapshot_sender_.poll();  // It drops the source of an earlier order.
    }
    process_.send_response(request.token, snapshot_receiver_.handle_chunk(std::move(chunk)));
  }
  void answer_request(const ReceivedRequest& request, const CopyReport& report) {
    if (primary_) primary_->handle_copy_report(request.header.sender.id, report);
    process_.send_response(request.token, Rejection{});
  }
  template <class Response>
  void answer_request(const ReceivedRequest& request, const Response&) {
    ++process_.counters.rejected_messages;
    process_.send_response(request.token, Rejection{});
  }

  /// A request that has written nothing is answered at once, so that a slow disk does not look like silence.
  void respond_when_durable(const ReceivedRequest& request, bool is_seal) {
    const HeldResponse response{request.token, process_.get_last_operation(), is_seal};
    if (response.operation == request.previous_operation) return send_held_response(response);
    held_responses_.push_back(response);
  }
  void send_held_response(const HeldResponse& response) {
    if (response.is_seal) {
      process_.send_response(response.token,
                             SealResponse{process_.is_epoch_durable(), process_.log.get_summary()});
    } else {
      process_.send_response(response.token, create_report());
    }
  }
  BackupReport create_report() {
    BackupReport report;
    report.sequence = ++report_sequence_;
    report.state = process_.state;
    report.leave_state = process_.leave_state;
    report.needs_checkpoint = process_.log.needs_checkpoint(process_.options.checkpoint_log_bytes);
    log_receiver_.write_report(report);
    snapshot_receiver_.write_report(report);
    return report;
  }

  void apply_response(const MessageHeader& header, BackupReport report) {
    if (!primary_) return;
    if (primary_->get_membership().is_member(header.sender.id)) expect_next_message(header.sender);
    primary_->handle_report(header.sender, std::move(report));
  }
  void apply_response(const MessageHeader& header, VoteResponse vote) {
    recent_peers_.add_peer(header.sender.address);
    if (get_role() == ConsensusRole::kBackup) election_.handle_vote(header, std::move(vote), is_applying());
  }
  void apply_response(const MessageHeader& header, SealResponse seal) {
    if (candidacy_) candidacy_->handle_seal(header, std::move(seal));
    conclude_candidacy();
  }
  void apply_response(const MessageHeader& header, const FetchResponse& fetch) {
    if (candidacy_) candidacy_->handle_fetch(header.sender, fetch);
    conclude_candidacy();
  }
  void apply_response(const MessageHeader& header, const ChunkResponse& chunk) {
    snapshot_sender_.handle_response(header.sender, chunk);
  }
  template <class Other>
  void apply_response(const MessageHeader&, const Other&) {}

  void conclude_candidacy() {
    if (!candidacy_) return;
    const Candidacy::Phase phase = candidacy_->get_phase();
    if (phase == Candidacy::Phase::kAdopted) primary_.emplace(process_, records_, candidacy_->get_record());
    if (phase == Candidacy::Phase::kAdopted || phase == Candidacy::Phase::kAbandoned) candidacy_.reset();
  }

  void poll_storage() {
    if (process_.storage == nullptr) return;
    const StorageProgress progress = process_.storage->get_progress();
    if (!progress.error.empty()) return fail_process("the data directory has failed: " + progress.error);
    queued_checkpoint_bytes_ = progress.queued_checkpoint_bytes;
    const bool was_epoch_durable = process_.is_epoch_durable();
    process_.durable_operation = progress.durable_operation;
    if (candidacy_ && !was_epoch_durable && process_.is_epoch_durable()) candidacy_->send_seals();
    process_.log.handle_durable_operation(progress.durable_operation);
    for (; !held_responses_.empty() && held_responses_.front().operation <= progress.durable_operation;
         held_responses_.pop_front())
      send_held_response(held_responses_.front());
  }

  void measure_lag() {
    if (!process_.primary_address && !process_.lag.has_progress()) return;
    if (std::exchange(lag_heard_time_, process_.primary_heard_time) != process_.primary_heard_time ||
        primary_)
      process_.lag.record_silence(poll_time_ - std::exchange(contact_time_, poll_time_), process_.now);
    const ReplicatedLog& log = process_.log;
    process_.lag.update(
        {.commit_index = std::max(log.get_commit_index(), log_receiver_.get_primary_commit_index()),
         .received_index = log.get_last_index(),
         .durable_index = log.get_durable_index(),
         .applied_index = log.get_applied_index(),
         .is_snapshot_source = process_.copy_order.source_id == process_.self.id},
        process_.now);
  }

  void fail_process(std::string reason) {
    failure_ = std::move(reason);
    leave_epoch();
    loader_.reset();
    process_.primary_address.reset();
    for (const HeldResponse& response : std::exchange(held_responses_, {}))
      process_.host.send_response(response.token, {});
  }

  /// The operator's tool starts at the addresses of an outdated record, and must find this process from
  /// there.
  void contact_outdated_addresses() {
    if (!records_.is_store_outdated() || process_.now < next_contact_time_) return;
    next_contact_time_ = process_.now + process_.options.election_timeout / 2;
    for (const Address& address : records_.list_outdated_addresses()) {
      primary_ ? primary_->announce_primary(address)
               : process_.send_request(address, Lane::kControl,
                                       VoteRequest{static_cast<std::uint64_t>(process_.now.count())});
    }
  }

  /// A primary without a majority learns of its successor only from the store.
  void confirm_epoch() {
    const Duration min_timeout = process_.options.election_timeout;
    if (primary_->get_silence() >= min_timeout / 2 && can_hold_calls())
      records_.request_read_if_idle(min_timeout / 4);
  }

  void run_tick() {
    process_.stalls.handle_tick(process_.now);
    if (hears_serving_primary()) recovery_.cancel_recovery();
    recovery_.handle_tick();
    commit_hint_.handle_tick();
    contact_outdated_addresses();
    snapshot_sender_.handle_tick();
    snapshot_receiver_.handle_tick();
    if (primary_) {
      primary_->handle_tick(create_report());
      confirm_epoch();
    } else if (candidacy_) {
      candidacy_->handle_tick();
      conclude_candidacy();
    } else {
      election_.handle_tick();
    }
  }

  void poll_parts() {
    if (loader_ && loader_->poll()) {
      loader_.reset();
      process_.state = StateCondition::kPresent;
    }
    snapshot_receiver_.poll(queued_checkpoint_bytes_);
    snapshot_sender_.poll();
    while (!process_.local_messages.empty()) {
      const ProcessState::LocalMessage message = std::move(process_.local_messages.front());
      process_.local_messages.pop_front();
      if (message.is_request) {
        handle_request(ProcessState::kLocalToken, message.buffer);
      } else {
        handle_response(message.buffer);
      }
    }
    if (primary_) {
      primary_->poll();
    } else if (process_.state == StateCondition::kPresent) {
      process_.log.compact(log_receiver_.get_retention_index());
    }
    records_.poll();
    if (process_.get_last_operation() > flushed_operation_) {
      flushed_operation_ = process_.get_last_operation();
      process_.storage->flush();
    }
  }

  const std::uint64_t checkpoint_bytes_;
  const std::uint32_t stored_shard_count_;
  const std::optional<LogPosition> stored_commit_hint_;
  ProcessState process_;
  CommitHint commit_hint_{process_, stored_commit_hint_};
  RecordClient records_{process_};
  Recovery recovery_{process_, records_};
  Election election_{process_, records_, recovery_};
  RecentPeers recent_peers_{process_};
  LogReceiver log_receiver_{process_};
  SnapshotSender snapshot_sender_{process_};
  SnapshotReceiver snapshot_receiver_{process_, log_receiver_};
  std::optional<CheckpointLoader> loader_;
  /// At most one of the two exists. Without either, the process is a backup.
  std::optional<Candidacy> candidacy_;
  std::optional<Primary> primary_;
  /// A process tries each of its epochs once.
  Epoch led_epoch_ = 0;
  /// The commit index of the first record that had this process as a member.
  std::optional<LogIndex> join_index_;
  std::string failure_;

  TimePoint poll_time_;
  /// The last poll at which this process was the primary or had heard it, and its `primary_heard_time`.
  TimePoint contact_time_ = poll_time_;
  RunTime lag_heard_time_{};
  RunTime next_tick_time_{};
  RunTime next_contact_time_{};
  /// The last cluster whose shard count was saved.
  ClusterId counted_cluster_id_ = 0;
  std::deque<HeldResponse> held_responses_;
  StorageOperationId flushed_operation_ = 0;
  std::uint64_t queued_checkpoint_bytes_ = 0;
  std::uint64_t report_sequence_ = 0;
  std::optional<Address> foreign_address_;
  RunTime foreign_time_{};
};

Consensus::Consensus(const ConsensusOptions& options, ConsensusHost& host, LogStorage* storage, TimePoint now)
    : implementation_(std::make_unique<Implementation>(
          options, host, storage, storage != nullptr ? storage->take_recovered_log() : RecoveredLog{}, now)) {
  CRPC_ASSERT(options.member_id != 0 && options.election_timeout >= std::chrono::microseconds(10));
}

Consensus::~Consensus() = default;

void Consensus::handle_request(RequestToken token, const Buffer& request) {
  implementation_->handle_request(token, request);
}

void Consensus::handle_response(const Buffer& response) { implementation_->handle_response(response); }

void Consensus::handle_store_reply(StoreRequestId id, const StoreReply& reply) {
  implementation_->handle_store_reply(id, reply);
}

void Consensus::set_peer_election_timeout(Duration timeout) {
  implementation_->process_.peer_election_timeout = timeout;
}

TimePoint Consensus::poll(TimePoint now) { return implementation_->poll(now); }

ConsensusRole Consensus::get_role() const { return implementation_->get_role(); }

Epoch Consensus::get_epoch() const { return implementation_->process_.get_epoch(); }
ClusterId Consensus::get_cluster_id() const { return implementation_->process_.shard.cluster_id; }

void Consensus::excuse_silence(const Address& peer, Epoch epoch) {
  if (epoch == get_epoch()) implementation_->excuse_silence(peer);
}

std::vector<Address> Consensus::list_silent_peers() const { return implementation_->list_silent_peers(); }

void Consensus::set_awaited_shards(const std::vector<std::uint32_t>& shard_indexes) {
  implementation_->process_.awaited_shards = shard_indexes;
}

std::optional<Address> Consensus::get_primary() const { return implementation_->process_.primary_address; }

LogPosition Consensus::get_last_position() const { return implementation_->process_.log.get_last_position(); }

const ShardRecord* Consensus::get_record() const { return implementation_->records_.get_record(); }

bool Consensus::is_serving() const { return implementation_->is_serving(); }

bool Consensus::can_hold_calls() const { return implementation_->can_hold_calls(); }

bool Consensus::can_append() const {
  return implementation_->primary_ && implementation_->primary_->can_append();
}

Duration Consensus::get_free_work() const {
  if (!implementation_->primary_) return Duration::zero();
  return std::max(implementation_->primary_->get_free_work(), Duration::zero());
}

LogIndex Consensus::append_entry(Buffer buffer, Duration work) {
  CRPC_ASSERT(implementation_->primary_);
  CRPC_ASSERT(buffer.size() > kEntryHeaderBytes && buffer.size() <= kEntryHeaderBytes + kMaxEntryBytes);
  return implementation_->primary_->append_entry(std::move(buffer), work);
}

std::optional<CommittedEntry> Consensus::take_committed_entry() {
  return implementation_->is_applying() ? implementation_->process_.log.take_committed_entry() : std::nullopt;
}

BarrierId Consensus::start_barrier() {
  CRPC_ASSERT(implementation_->primary_);
  return implementation_->primary_->start_barrier();
}

BarrierId Consensus::get_confirmed_barrier() const { return implementation_->process_.confirmed_round; }

std::string Consensus::request_handover(const std::optional<Address>& target, bool is_slow) {
  if (!implementation_->primary_) return "this replica is not the primary";
  if (implementation_->records_.is_store_outdated()) return implementation_->records_.get_error();
  return implementation_->primary_->get_departures().request_handover(target, is_slow);
}

bool Consensus::can_take_over(const Address& address) const {
  return implementation_->primary_ && implementation_->primary_->get_departures().can_take_over(address);
}

bool Consensus::has_slow_predecessor() const {
  return implementation_->primary_ && implementation_->primary_->get_departures().has_slow_predecessor();
}

void Consensus::request_leave() {
  LeaveState& state = implementation_->process_.leave_state;
  state = std::max(state, LeaveState::kRequested);
}

bool Consensus::can_leave() const { return implementation_->can_leave(); }

bool Consensus::has_leaving_peer() const {
  const auto is_leaving = [](const PeerReplicator& peer) {
    return peer.get_report().leave_state != LeaveState::kStaying;
  };
  return implementation_->primary_ && std::ranges::any_of(implementation_->primary_->get_peers(), is_leaving);
}

std::optional<LogPosition> Consensus::get_final_commit() const {
  const ProcessState& process = implementation_->process_;
  if (!implementation_->primary_ || process.storage == nullptr ||
      implementation_->records_.is_store_outdated())
    return std::nullopt;
  // Until an entry of its own is committed, it does not know what earlier primaries have confirmed.
  const LogPosition commit = process.log.get_position(process.log.get_commit_index());
  return commit.epoch == process.get_epoch() ? std::optional(commit) : std::nullopt;
}

void Consensus::save_final_commit_hint() { implementation_->commit_hint_.save_final_position(); }

std::optional<ShardRecord> make_final_record(ShardRecord record, const LogPosition& final_commit) {
  if (record.epoch != final_commit.epoch || get_commit_position(record) >= final_commit) return std::nullopt;
  record.commit_epoch = final_commit.epoch;
  record.commit_index = final_commit.index;
  return record;
}

std::string Consensus::request_recovery(const RecoveryRequest& request) {
  return implementation_->request_recovery(request);
}

std::uint64_t Consensus::get_first_intact_generation() const {
  return implementation_->recovery_.get_first_intact_generation();
}

bool Consensus::is_ready() const { return implementation_->is_ready(); }

ConsensusStatus Consensus::get_status() const { return implementation_->get_status(); }

}  // namespace crpc::replication::detail
