#include "replication/replica.h"

#include <mutex>

namespace ledger {

Replica::Replica(AccountTable& accounts, const ReplicaOptions& options)
    : options_(options), table_(accounts) {}

void Replica::register_methods(crpc::Endpoint& endpoint) {
  endpoint.register_method(kStatusMethod,
                           [this](crpc::ServerCall call) { call.respond(view_value(get_status())); });
  endpoint.register_method(kReadChunkMethod, [this](crpc::ServerCall call) { read_chunk(call); });
  endpoint.register_method(kInitializeMethod, [this, &endpoint](crpc::ServerCall call) {
    query_peer(endpoint, [this, deferred = std::make_shared<crpc::ServerCall>(std::move(call))](
                             const PeerReport& report) { initialize_ledger(*deferred, report); });
  });
  if (options_.role == Role::kBackup)
    endpoint.register_method(kCommitMethod, [this](crpc::ServerCall call) { commit_records(call); });
}

const char* Replica::admit_backup_operation(Operation operation, crpc::TimePoint now) const {
  if (operation != Operation::kLookup) return "a backup accepts lookups only; send updates to its primary";
  if (now < lease_end_time_.load()) return nullptr;
  const PairState state = get_pair_state();
  return describe_pair_state(state == PairState::kSynchronized ? PairState::kPeerUnavailable : state);
}

void Replica::query_peer(crpc::Endpoint& endpoint, std::function<void(const PeerReport&)> callback) const {
  const crpc::TimePoint start_time = endpoint.get_time();
  endpoint.open_session(options_.peer_address, {.service_name = options_.service_name})
      .call(kStatusMethod, view_value(get_status()), {.timeout = kPeerTimeout},
            [this, &endpoint, start_time, callback = std::move(callback)](const crpc::CallResult& result) {
              if (result.status == crpc::Status::kClosed) return;
              PeerReport report = make_peer_report(result);
              report.start_time = start_time;
              report.end_time = endpoint.get_time();
              if (result.status == crpc::Status::kWrongService)
                return query_other_service(endpoint, report, callback);
              callback(report);
            });
}

void Replica::query_other_service(crpc::Endpoint& endpoint, PeerReport report,
                                  std::function<void(const PeerReport&)> callback) const {
  endpoint.open_session(options_.peer_address)
      .call(
          kUnnamedStatusMethod, view_value(get_status()), {.timeout = kPeerTimeout},
          [this, report = std::move(report), callback = std::move(callback)](const crpc::CallResult& result) {
            if (result.status == crpc::Status::kClosed) return;
            callback(result.is_ok() ? make_peer_report(result) : report);
          });
}

PeerReport Replica::make_peer_report(const crpc::CallResult& result) const {
  PeerReport report;
  std::string cause;
  if (result.response().size() == sizeof(ReplicaStatus)) {
    report.status = load_value<ReplicaStatus>(result.response());
    report.pair_state = classify_pair(get_status(), *report.status);
    if (report.pair_state == PairState::kAccountCountMismatch)
      cause =
          fmt::format(" (it has {}; expected {})", report.status->account_count, table_.get_account_count());
  } else if (result.is_ok() || result.status == crpc::Status::kUnknownMethod) {
    report.pair_state = PairState::kRoleMismatch;
  } else {
    cause = fmt::format(" ({})", result.get_error_message());
  }
  report.description =
      fmt::format("{}: {}{}", format_peer_name(), describe_pair_state(report.pair_state), cause);
  return report;
}

void Replica::check_readiness(crpc::Endpoint& endpoint, std::function<void(bool)> callback) const {
  if (get_pair_state() != PairState::kSynchronized) return callback(false);
  query_peer(endpoint, [callback = std::move(callback)](const PeerReport& report) {
    callback(report.pair_state == PairState::kSynchronized);
  });
}

void Replica::check_exit(crpc::Endpoint& endpoint, std::function<void(const std::string&)> callback) {
  is_stopping_ = true;
  if (get_status().data_state != DataState::kComplete) return callback("");
  query_peer(endpoint, [this, callback = std::move(callback)](const PeerReport& report) {
    // Weaker than kSynchronized, which a draining backup never reaches because its primary cannot poll it.
    const ReplicaStatus local = get_status();
    const bool has_second_copy = report.status && report.status->data_state == DataState::kComplete &&
                                 report.status->process_id == local.peer_id &&
                                 report.status->peer_id == local.process_id;
    if (!has_second_copy) return callback(report.description);
    // Without this priority, two stopping replicas could fail each other's second check indefinitely.
    if (options_.role == Role::kBackup && report.status->is_stopping != 0)
      return callback(format_peer_name() + " is stopping too");
    callback("");
  });
}

void Replica::apply_peer_report(const PeerReport& report) {
  const std::unique_lock lock(mutex_);
  if (report.status && report.status->process_id != peer_id_ &&
      can_accept_peer(make_status(), *report.status)) {
    if (std::exchange(answering_peer_id_, report.status->process_id) != report.status->process_id)
      first_answer_time_ = report.end_time;
    // The new primary would serve this backup's data at once. Its address may have leased another ledger
    // meanwhile, unless this backup was synchronized more recently than a new pair can form.
    const bool must_wait = options_.role == Role::kBackup && data_state_ != DataState::kEmpty &&
                           first_answer_time_ >= synchronized_time_ + kInitializeDelay &&
                           report.end_time < first_answer_time_ + kInitializeDelay;
    if (!must_wait) peer_id_ = answering_peer_id_;
  }
  if (report.pair_state == PairState::kSynchronized) synchronized_time_ = report.start_time;
  // A failed poll, such as one that an overloaded primary has shed, leaves the lease in force.
  if (report.pair_state != PairState::kPeerUnavailable)
    lease_end_time_ = report.pair_state == PairState::kSynchronized ? report.start_time + kLeaseDuration
                                                                    : crpc::TimePoint{};
  pair_state_ = report.pair_state;
}

void Replica::merge_chunk(crpc::ByteView records, bool is_last_chunk) {
  const std::unique_lock lock(mutex_);
  table_.merge_records(records);
  data_state_ = std::max(data_state_, is_last_chunk ? DataState::kComplete : DataState::kPartial);
}

ReplicaStatus Replica::get_status() const {
  const std::shared_lock lock(mutex_);
  return make_status();
}

ReplicaStatus Replica::make_status() const {
  return {.process_id = options_.process_id,
          .peer_id = peer_id_,
          .account_count = table_.get_account_count(),
          .role = options_.role,
          .data_state = data_state_,
          .is_synchronized = get_pair_state() == PairState::kSynchronized,
          .is_stopping = is_stopping_.load()};
}

RecordsHeader Replica::make_records_header() const {
  return {.sender_id = options_.process_id, .receiver_id = get_status().peer_id};
}

std::string Replica::format_peer_name() const {
  return (options_.role == Role::kPrimary ? "backup " : "primary ") + options_.peer_address.to_string();
}

// A failure is final. A refusal may be transient, and `crpc-ledger initialize` retries it.
void Replica::initialize_ledger(crpc::ServerCall& call, const PeerReport& report) {
  const std::unique_lock lock(mutex_);
  if (data_state_ != DataState::kEmpty) return call.fail("it already has data");
  if (report.status && report.status->data_state != DataState::kEmpty)
    return call.fail(format_peer_name() + " already has data");
  if (report.pair_state == PairState::kRoleMismatch || report.pair_state == PairState::kAccountCountMismatch)
    return call.fail(report.description);
  if (report.pair_state != PairState::kUninitialized) return call.refuse(report.description);
  if (report.status->process_id != peer_id_ || report.end_time < first_answer_time_ + kInitializeDelay)
    return call.refuse(format_peer_name() + " has just started");
  data_state_ = DataState::kComplete;
  call.respond(crpc::ByteView());
}

void Replica::commit_records(crpc::ServerCall& call) {
  const std::shared_lock lock(mutex_);
  if (!admit_records(call)) return;
  table_.merge_records(call.request().subspan(sizeof(RecordsHeader)));
  call.respond(crpc::ByteView());
}

void Replica::read_chunk(crpc::ServerCall& call) {
  const std::shared_lock lock(mutex_);
  if (!admit_records(call)) return;
  const auto request = parse_value<ChunkRequest>(call.request());
  const std::vector<AccountRecord> records = table_.read_records(request.first_account, request.end_account);
  call.respond(std::as_bytes(std::span(records)));
}

bool Replica::admit_records(crpc::ServerCall& call) const {
  const auto header = parse_value<RecordsHeader>(call.request());
  if (header.sender_id != peer_id_) {
    call.refuse("the sender is not the accepted peer");
  } else if (header.receiver_id != options_.process_id) {
    call.refuse("the request is addressed to another process");
  } else if (data_state_ != DataState::kComplete) {
    call.refuse("the receiver does not hold the complete ledger");
  }
  return static_cast<bool>(call);
}

}  // namespace ledger
