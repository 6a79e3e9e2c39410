#include "replication/service/log_thread.h"

#include <fmt/format.h>

#include <future>

#include "crpc/replication/sharded_session.h"
#include "endpoint/default_log.h"
#include "endpoint/event_loop.h"
#include "replication/service/release_id.h"
#include "util/exception_text.h"

namespace crpc::replication::detail {
namespace {

constexpr Duration kFinalCommitTimeout = std::chrono::seconds(2);
/// Sending a smaller message costs the log thread little more than passing it to a server thread.
constexpr std::size_t kMinOffloadedBytes = std::size_t{8} << 10;
/// An entry has about one command in this many bytes.
constexpr std::size_t kEntryBytesPerCommand = 32;

std::span<const int> list_server_cpus(const ServerOptions& options, const Server& server) {
  return std::span(options.cpus).first(std::min(options.cpus.size(), server.get_thread_count()));
}

std::shared_ptr<const Statistics> share_sender_statistics(ReplicaHost& host) {
  const SenderThread* const sender = host.find_sender_thread();
  Endpoint& endpoint = sender != nullptr ? sender->endpoint : host.get_log_endpoint();
  return crpc::detail::EventLoop::get_loop(endpoint).share_statistics();
}

}  // namespace

LogThread::LogThread(StateMachine& state_machine, const MethodRegistry& methods,
                     const ReplicaOptions& options, const ShardAssignment& assignment, ReplicaHost& host)
    : options_(options),
      address_(assignment.address),
      service_(options.server.service_name),
      shard_index_(assignment.record.shard_index),
      shard_service_name_(make_shard_service_name(service_, shard_index_, assignment.record.shard_count)),
      host_(host),
      endpoint_(host.get_log_endpoint()),
      mailbox_(host.get_mailbox()),
      log_port_{host.draw_integer(), endpoint_.get_local_address().port},
      state_(state_machine, methods, statistics_),
      snapshots_{
          state_,
          statistics_,
          host.has_threads(),
          list_server_cpus(options.server, host.get_server()),
          make_wake_callback(),
          [this](const std::string& reason) {
            mailbox_->post_task([this, reason] { fail_replica("reading a snapshot failed: " + reason); });
          },
          [this](const std::string& reason) {
            write_log(LogLevel::kError, "writing a snapshot failed: " + reason);
          }},
      first_message_id_(host.draw_integer()),
      peers_(endpoint_, shard_service_name_, first_message_id_, make_warning_callback()),
      server_sender_({host.get_server(), shard_service_name_, first_message_id_, mailbox_,
                      [this](const Buffer& response) { handle_consensus_response(response, nullptr); },
                      make_warning_callback()}),
      offload_policy_(share_sender_statistics(host)),
      storage_(options.data_directory.empty()
                   ? nullptr
                   : host.open_storage(options.data_directory, make_wake_callback())),
      consensus_(std::in_place,
                 ConsensusOptions{.address = assignment.address,
                                  .shard_index = shard_index_,
                                  .shard_count = assignment.record.shard_count,
                                  .member_id = std::max<MemberId>(host.draw_integer(), 1),
                                  .election_timeout = options.election_timeout,
                                  .max_log_bytes = options.max_log_bytes,
                                  .checkpoint_log_bytes = options.max_log_bytes / 2},
                 static_cast<ConsensusHost&>(*this), storage_.get(), endpoint_.get_time()),
      pipeline_(endpoint_, *consensus_, state_, checksums_, serving_, gather_signal_, statistics_),
      expiry_(options.resolution_timeout, options.server.tuning.idle_timeout, options.election_timeout),
      probe_(*consensus_, peers_, options.election_timeout),
      releases_(consensus_->get_status().self.id, methods, compute_release_id(state_machine)),
      observer_(assignment.address, *consensus_, peers_, options.election_timeout, endpoint_,
                [this] { return shard_map_.count_cut_off_clients(); }),
      handover_policy_(*consensus_, serving_, host.get_server(), make_warning_callback()),
      monitor_(
          assignment.address, *consensus_, checksums_, expiry_,
          [this](const Address& peer, const PeerReport& report) { handle_peer_report(peer, report); }, peers_,
          releases_, log_port_, options.election_timeout, make_warning_callback()),
      shard_map_(service_, assignment.records, assignment.record, *consensus_, serving_, *options.store,
                 endpoint_, mailbox_),
      witness_({service_, *options.store,
                [this](Duration delay, std::function<void()> task) {
                  endpoint_.schedule_task(delay, std::move(task));
                },
                [mailbox = mailbox_](std::function<void()> task) { mailbox->post_task(std::move(task)); },
                [this](const std::string& message) { write_log(LogLevel::kError, message); }},
               assignment.records, assignment.record),
      start_barrier_(
          {service_, *options.store,
           [this](Duration delay, std::function<void()> task) {
             endpoint_.schedule_task(delay, std::move(task));
           },
           [mailbox = mailbox_](std::function<void()> task) { mailbox->post_task(std::move(task)); },
           [this](const std::vector<std::uint32_t>& shard_indexes) {
             if (has_failed() || consensus_->get_epoch() > 0) return false;
             consensus_->set_awaited_shards(shard_indexes);
             return true;
           }},
          assignment.records, assignment.record, assignment.address),
      publisher_(assignment.address, shard_index_, *consensus_, monitor_, serving_, statistics_,
                 options.election_timeout, [&host] { return host.get_time(); }) {
  if (const SenderThread* sender = host.find_sender_thread()) {
    sender_peers_.emplace(sender->endpoint, shard_service_name_, host.draw_integer(),
                          make_warning_callback());
  }
}

LogThread::~LogThread() = default;

void LogThread::start() {
  is_started_ = true;
  witness_.start_reading();
  start_barrier_.start_reading();
  request_turn();
}

void LogThread::shut_down() {
  state_tasks_.clear();
  if (has_failed()) return;
  const std::optional<LogPosition> final_commit = consensus_->get_final_commit();
  const ShardRecord record = final_commit ? *consensus_->get_record() : ShardRecord{};
  // A simulated stop is a crash.
  leave_shard("the replica was stopped", host_.has_threads());
  if (final_commit && host_.has_threads()) store_final_commit(record, *final_commit);
}

void LogThread::store_final_commit(ShardRecord record, const LogPosition& final_commit) {
  const TimePoint deadline = std::chrono::steady_clock::now() + kFinalCommitTimeout;
  // A swap fails if an earlier one of this primary, or of the operator, has landed first.
  while (const std::optional<ShardRecord> replacement = make_final_record(record, final_commit)) {
    const auto promise = std::make_shared<std::promise<StoreReply>>();
    std::future<StoreReply> future = promise->get_future();
    options_.store->compare_and_swap(service_, record, *replacement,
                                     [promise](StoreReply reply) { promise->set_value(std::move(reply)); });
    const StoreReply reply =
        future.wait_until(deadline) == std::future_status::ready ? future.get() : StoreReply{};
    if (reply.records.empty() || reply.records.front().cluster_id != record.cluster_id ||
        reply.records.front().revision <= record.revision) {
      return write_log(
          LogLevel::kWarning,
          "the store has not recorded the last commit, so a rollback of the disks to snapshots from "
          "just before this stop would not be noticed");
    }
    record = reply.records.front();
  }
}

void LogThread::leave_shard(const std::string& reason, bool saves_commit_hint) {
  failure_ = reason;
  pipeline_.stop_serving();
  publisher_.publish_status(nullptr, failure_, {});
  pipeline_.refuse_batches();
  shard_map_.stop_waiting();
  for (auto& entry : std::exchange(peer_calls_, {})) entry.second.refuse(failure_);
  // It follows the callbacks, which a hung disk must not withhold.
  if (saves_commit_hint) consensus_->save_final_commit_hint();
  consensus_.reset();
  join_snapshot_job(snapshots_);
  storage_.reset();
  can_be_spared_ = true;
}

std::function<void()> LogThread::make_wake_callback() {
  return [this, mailbox = mailbox_] {
    // Several long turns in one poll would keep the endpoint from receiving.
    mailbox->post_task([this] {
      if (turn_time_ != TimePoint{}) run_turn();
    });
  };
}

std::function<void(const std::string&)> LogThread::make_warning_callback() {
  return [this](const std::string& message) { write_log(LogLevel::kWarning, message); };
}

void LogThread::schedule_turn(TimePoint time) {
  if (time >= turn_time_) return;
  turn_time_ = time;
  const Duration delay = time == TimePoint{} ? Duration::zero() : time - endpoint_.get_time();
  endpoint_.schedule_task(delay, [this, time] {
    if (turn_time_ != time) return;
    turn_time_ = TimePoint::max();
    run_turn();
  });
}

void LogThread::run_turn() {
  if (!is_started_) return;
  const TimePoint now = endpoint_.get_time();
  if (!has_failed()) {
    try {
      schedule_turn(advance_log(now));
    } catch (...) {
      fail_replica(crpc::detail::describe_current_exception());
    }
  }
  if (!pipeline_.is_serving()) pipeline_.refuse_batches();
  if (!has_failed()) {
    if (publisher_.is_due(now)) publish_status(now);
    shard_map_.poll();
    can_be_spared_.store(consensus_->can_leave(), std::memory_order_relaxed);
  }
  while (!state_tasks_.empty() && !snapshots_.is_state_lent) {
    const std::function<void()> task = std::move(state_tasks_.front());
    state_tasks_.pop_front();
    run_work(task);
  }
}

TimePoint LogThread::advance_log(TimePoint now) {
  collect_snapshot_job(snapshots_);
  probe_.excuse_busy_peers();
  consensus_->poll(now);
  if (consensus_->get_role() == ConsensusRole::kFailed) throw Error(consensus_->get_status().refusal_reason);
  probe_.send_probes(now);
  update_serving_period();
  TimePoint next_time = TimePoint::max();
  if (!snapshots_.is_state_lent) {
    expiry_.advance_time(state_, consensus_->get_epoch(), pipeline_.is_serving() || consensus_->is_ready(),
                         now);
    const std::uint64_t previous_count = statistics_.commands_applied + statistics_.queries_run;
    serving_.begin_work(now);
    if (pipeline_.apply_entries(now)) next_time = TimePoint{};
    serving_.end_work(endpoint_.get_time());
    // A wake-up of this thread would delay every call of the next entry.
    crpc::detail::EventLoop::get_loop(endpoint_).record_task_calls(statistics_.commands_applied +
                                                                   statistics_.queries_run - previous_count);
    update_serving_period();
  }
  if (!snapshots_.is_state_lent && pipeline_.is_serving()) {
    if (ByteBuffer records = expiry_.take_due_records(state_); !records.empty())
      pipeline_.submit_records(std::move(records), {});
    pipeline_.set_entry_version(releases_.get_entry_version());
    pipeline_.gather_batches(now, host_.get_wall_time());
    pipeline_.publish_backlog(now);
    handover_policy_.poll(now, state_.get_last_handle());
    next_time = std::min(next_time, pipeline_.get_gather_time());
  }
  monitor_.poll(now);
  next_time = std::min(next_time, observer_.poll(now));
  // This poll sends what the steps above have made due. It may also change the role or return the state.
  const bool was_state_lent = snapshots_.is_state_lent;
  next_time = std::min(next_time, consensus_->poll(now));
  update_serving_period();
  return was_state_lent && !snapshots_.is_state_lent ? TimePoint{} : next_time;
}

void LogThread::cancel_delayed_entries() {
  const Duration min_age = options_.election_timeout / 2;
  server_sender_.cancel_delayed_entries(min_age);
  if (!sender_peers_) return peers_.cancel_delayed_entries(min_age);
  host_.find_sender_thread()->mailbox->post_task(
      [this, min_age] { sender_peers_->cancel_delayed_entries(min_age); });
}

void LogThread::update_serving_period() {
  const bool is_primary = consensus_->get_role() == ConsensusRole::kPrimary;
  if (std::exchange(was_primary_, is_primary) && !is_primary) cancel_delayed_entries();
  pipeline_.end_outdated_period();
  if (!is_primary || pipeline_.is_serving() || monitor_.is_awaiting_report(endpoint_.get_time())) return;
  if (!snapshots_.is_state_lent && pipeline_.begin_period()) expiry_.begin_period(state_);
}

void LogThread::publish_status(TimePoint now) {
  if (!publisher_.publish_status(snapshots_.is_state_lent ? nullptr : &state_, failure_, now)) return;
  const ReplicaStatus status = publisher_.get_status();
  host_.set_busy_poll(status.role == ReplicaRole::kPrimary);
  write_log(LogLevel::kInfo, fmt::format("{} in epoch {}{}{}", to_string(status.role), status.epoch,
                                         status.reason.empty() ? "" : ": ", status.reason));
  if (std::exchange(logged_loss_, status.reported_loss) != status.reported_loss && !logged_loss_.empty())
    write_log(LogLevel::kError, logged_loss_);
  if (options_.on_status_change) run_callback([&] { options_.on_status_change(status); });
}

ReplicaStatus LogThread::refresh_status() {
  if (!has_failed()) publish_status(endpoint_.get_time());
  return get_status();
}

void LogThread::fail_replica(const std::string& reason) {
  if (has_failed()) return;
  leave_shard("the replica has stopped after an error: " + reason, false);
  host_.set_busy_poll(false);
  write_log(LogLevel::kError, failure_);
  if (options_.on_status_change) run_callback([&] { options_.on_status_change(get_status()); });
  request_turn();
}

void LogThread::write_log(LogLevel level, std::string_view message) const {
  const std::string line = fmt::format("shard {} of {}: {}", shard_index_, service_, message);
  try {
    options_.server.log ? options_.server.log(level, line) : crpc::detail::log_to_standard_error(level, line);
  } catch (...) {  // NOLINT(bugprone-empty-catch): there is nowhere to report it.
  }
}

void LogThread::run_callback(const std::function<void()>& callback) const {
  try {
    callback();
  } catch (...) {
    write_log(LogLevel::kError, "a callback or task threw: " + crpc::detail::describe_current_exception());
  }
}

void LogThread::run_work(const std::function<void()>& work) {
  serving_.begin_work(endpoint_.get_time());
  run_callback(work);
  serving_.end_work(endpoint_.get_time());
}

void LogThread::run_state_task(std::function<void()> task) {
  if (state_tasks_.empty() && !snapshots_.is_state_lent) return run_work(task);
  state_tasks_.push_back(std::move(task));
}

void LogThread::submit_records(ByteBuffer records, CommandPipeline::BatchCallback callback) {
  pipeline_.submit_records(std::move(records), std::move(callback));
  pipeline_.is_serving() ? request_turn() : pipeline_.refuse_batches();
}

void LogThread::detach_handle(ConnectionHandle handle) {
  if (pipeline_.is_serving()) expiry_.add_handle(handle);
}

std::string LogThread::request_handover(const std::optional<Address>& target) {
  request_turn();
  return has_failed() ? failure_ : consensus_->request_handover(target);
}

std::string LogThread::request_recovery(const LogPosition& last_position,
                                        const std::optional<RecoveryPlan>& plan) {
  if (has_failed()) return failure_;
  const auto unix_time = std::chrono::floor<std::chrono::seconds>(host_.get_wall_time().time_since_epoch());
  request_turn();
  return consensus_->request_recovery(
      {static_cast<std::uint64_t>(std::max<std::int64_t>(unix_time.count(), 0)), last_position, plan});
}

void LogThread::request_leave() {
  if (!has_failed()) consensus_->request_leave();
  request_turn();
}

void LogThread::handle_consensus_request(ServerCall& call, const Buffer& request) {
  if (has_failed() || !is_started_) return call.refuse(serving_.get_refusal_reason());
  if (request.size() == kPingBytes) {
    if (!std::ranges::equal(request.get_view(), kCutOffCountRequest)) return call.respond(request.get_view());
    const std::uint64_t count = shard_map_.count_cut_off_clients();
    return call.respond(std::as_bytes(std::span(&count, 1)));
  }
  // The source of a snapshot applies no command, but every commit waits for its acknowledgement.
  if (snapshots_.is_state_lent && request.size() <= kMaxFragmentedBytes)
    crpc::detail::EventLoop::get_loop(endpoint_).record_task_calls(request.size() / kEntryBytesPerCommand);
  current_peer_call_ = &call;
  consensus_->handle_request(++last_token_, request);
  if (std::exchange(current_peer_call_, nullptr) != nullptr)
    peer_calls_.emplace(last_token_, std::move(call));
  request_turn();
}

void LogThread::handle_report_request(ServerCall call) {
  if (has_failed()) return call.refuse(failure_);
  if (const std::optional<PrimaryObservation> observation = decode_observation(call.request())) {
    handover_policy_.record_observation(*observation, endpoint_.get_time());
    request_turn();
  }
  monitor_.answer_request(call, shard_map_.count_cut_off_clients());
}

void LogThread::handle_peer_report(const Address& peer, const PeerReport& report) {
  if (has_failed()) return;
  handover_policy_.record_report(peer, report.epoch, report.cut_off_client_count, endpoint_.get_time());
  if (!report.log_port) return;
  observer_.set_log_port(peer, *report.log_port);
  // A takeover needs this peer's seal, which its main port may no longer deliver by then.
  routes_.try_emplace(peer, options_.election_timeout).first->second.set_log_port(*report.log_port);
}

void LogThread::handle_shard_map_request(ServerCall call) {
  has_failed() ? call.refuse(failure_)
               : shard_map_.handle_request(std::move(call), snapshots_.is_state_lent ? nullptr : &state_);
}

void LogThread::send_request(const Address& peer, Lane lane, const Buffer& request) {
  if (lane == Lane::kSnapshot) return server_sender_.send_snapshot_chunk(peer, request);
  if (lane == Lane::kEntries && request.size() >= kMinOffloadedBytes && pipeline_.has_large_command_load() &&
      offload_policy_.should_offload(endpoint_.get_time()) &&
      server_sender_.try_send_entries(peer, get_backup_index(peer), request, endpoint_.get_time()))
    return;
  if (!can_fragment(request)) return send_to_port(peer, {}, nullptr, lane, request);
  PeerRoute& route = routes_.try_emplace(peer, options_.election_timeout).first->second;
  const TimePoint now = endpoint_.get_time();
  const LogPort port = route.select_port(now);
  send_to_port(peer, port, port.port != 0 ? &route : nullptr, lane, request);
  // On the main port alone, a heartbeat or a vote would wait behind the datagrams of clients.
  if (lane == Lane::kControl && port.port == 0 && route.get_log_port().port != 0)
    send_to_port(peer, route.get_log_port(), &route, lane, request);
  // The duplicate of a candidate's fetch would get a second copy of a large response.
  const bool is_fetch = lane == Lane::kEntries && consensus_->get_role() == ConsensusRole::kCandidate;
  if (is_fetch || !route.start_lookup(now)) return;
  peers_.send_request(peer, Lane::kControl, kGetLogPortMethod, {},
                      [this, peer, &route, lane, request](const CallResult& result) {
                        if (result.response().size() != sizeof(LogPort)) return;
                        const auto log_port = FieldReader(result.response()).read_value<LogPort>();
                        route.set_log_port(log_port);
                        // Consensus tolerates a duplicate, which therefore tests the port.
                        send_to_port(peer, log_port, &route, lane, request);
                      });
}

void LogThread::send_to_port(const Address& peer, const LogPort& port, PeerRoute* route, Lane lane,
                             const Buffer& request) {
  if (lane != Lane::kEntries || !sender_peers_) {
    const auto handle_result = [this, route](const CallResult& result) {
      handle_consensus_response(result.share_response(), route);
    };
    return peers_.send_request(peer, lane, kConsensusMethod, request, handle_result, port);
  }
  const auto forward_response = [this, route](const CallResult& result) {
    mailbox_->post_task(
        [this, route, response = result.share_response()] { handle_consensus_response(response, route); });
  };
  host_.find_sender_thread()->mailbox->post_task([this, peer, port, request, forward_response] {
    sender_peers_->send_request(peer, Lane::kEntries, kConsensusMethod, request, forward_response, port);
  });
}

std::size_t LogThread::get_backup_index(const Address& peer) const {
  const auto is_earlier_backup = [&](const Address& other) { return other != address_ && other < peer; };
  return std::ranges::any_of(consensus_->get_record()->addresses, is_earlier_backup) ? 1 : 0;
}

void LogThread::handle_consensus_response(const Buffer& response, PeerRoute* route) {
  if (has_failed()) return;
  if (route != nullptr) route->record_log_port_response(endpoint_.get_time());
  consensus_->handle_response(response);
  request_turn();
}

bool LogThread::is_delivering_request(const Address& peer, Lane lane, Duration min_age) {
  if (server_sender_.is_delivering_request(peer, lane, min_age)) return true;
  if (lane != Lane::kEntries || !sender_peers_) return peers_.is_delivering_request(peer, lane, min_age);
  std::atomic<bool>& is_delivering = sender_deliveries_[peer];
  host_.find_sender_thread()->mailbox->post_task([this, peer, min_age, &is_delivering] {
    is_delivering = sender_peers_->is_delivering_request(peer, Lane::kEntries, min_age);
  });
  return is_delivering.exchange(false);
}

void LogThread::send_response(RequestToken token, const Buffer& response) {
  if (token == last_token_ && current_peer_call_ != nullptr)
    return std::exchange(current_peer_call_, nullptr)->respond(response.get_view());
  if (auto node = peer_calls_.extract(token)) node.mapped().respond(response);
}

void LogThread::read_record(StoreRequestId id) {
  options_.store->read_record(service_, shard_index_, make_store_callback(id));
}

void LogThread::swap_record(StoreRequestId id, const ShardRecord& expected, const ShardRecord& replacement) {
  options_.store->compare_and_swap(service_, expected, replacement, make_store_callback(id));
}

ConfigurationStore::ReplyCallback LogThread::make_store_callback(StoreRequestId id) {
  return [this, id, mailbox = mailbox_](StoreReply reply) {
    mailbox->post_task([this, id, reply = std::move(reply)] {
      if (has_failed()) return;
      consensus_->handle_store_reply(id, reply);
      request_turn();
    });
  };
}

std::unique_ptr<SnapshotSource> LogThread::create_snapshot_source() {
  return start_snapshot_source(snapshots_);
}

std::unique_ptr<SnapshotSink> LogThread::create_snapshot_sink() {
  checksums_.clear();
  expiry_.forget_periods();
  return start_snapshot_sink(snapshots_);
}

}  // namespace crpc::replication::detail
