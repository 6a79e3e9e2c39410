#include "crpc/replication/replica.h"

#include <fmt/format.h>

#include <future>

#include "replication/consensus/member_set.h"
#include "replication/service/call_queue.h"
#include "replication/service/reserved_methods.h"
#include "runtime/thread_group.h"
#include "util/exit_detection.h"
#include "util/fork_detector.h"

namespace crpc::replication {
namespace {

using detail::ByteBuffer;

constexpr Duration kSpareCheckInterval = std::chrono::milliseconds(1);
/// What a submitted command needs beside its input: its batch, its record's headers and its callbacks.
constexpr std::size_t kSubmittedCommandBytes = 512;

const ReplicaOptions& validate_replica_options(const ReplicaOptions& options) {
  using crpc::detail::check_option_range;
  using std::chrono::milliseconds;
  crpc::detail::check_blocking_allowed("the constructor of Replica");
  if (!options.store) throw Error("ReplicaOptions::store is null: set it to the result of open_store");
  if (options.server.listen.empty())
    throw Error("listen is empty, but a replica needs its address in the shard");
  if (std::string(options.server.service_name).empty())
    throw Error("service_name is empty, but a replica needs the name that its cluster was created with");
  check_option_range("thread_count", options.server.thread_count, 1, 257);
  check_option_range("election_timeout in ms", options.election_timeout / milliseconds(1), 5, 60'000);
  check_option_range("resolution_timeout in ms", options.resolution_timeout / milliseconds(1), 1, INT64_MAX);
  check_option_range("max_log_bytes", options.max_log_bytes, 64 << 10, INT64_MAX);
  // A chunk of a snapshot is one message.
  check_option_range("max_message_bytes of a replica", options.server.limits.max_message_bytes,
                     2 * detail::kMaxSnapshotChunkBytes, 1 << 30);
  for (const std::string& identity : options.operator_identities) validate_key_name(identity);
  return options;
}

detail::ShardAssignment find_assignment(const ReplicaOptions& options, detail::ReplicaHost& host) {
  const std::string service(options.server.service_name);
  const std::vector<ShardRecord> records = host.list_shards(options);
  if (records.empty())
    throw Error(fmt::format(
        "the store has no shard of the service '{}': create it with `crpc cluster create`", service));
  std::optional<detail::ShardAssignment> assignment;
  const auto check_address = [&](const ShardRecord& record, const Address& address) {
    if (!host.is_own_address(options.server.listen, address)) return;
    if (!assignment) assignment = {address, record, records};
    if (assignment->address == address && assignment->record.shard_index == record.shard_index) return;
    throw Error(fmt::format("listen is {}, which matches both {} of shard {} and {} of shard {}",
                            options.server.listen, assignment->address.to_string(),
                            assignment->record.shard_index, address.to_string(), record.shard_index));
  };
  for (const ShardRecord& record : records) {
    for (const Address& address : detail::agreement::list_addresses(record)) check_address(record, address);
  }
  if (assignment) return *assignment;
  if (records.size() < records.front().shard_count) {
    throw Error(
        fmt::format("listen is {}, but only {} of the {} records of the service '{}' exist and are intact, "
                    "and none has a replica there",
                    options.server.listen, records.size(), records.front().shard_count, service));
  }
  throw Error(fmt::format("listen is {}, but none of the {} shards of the service '{}' has a replica there",
                          options.server.listen, records.size(), service));
}

CallResult make_refusal(Status status, const std::string& message) {
  return CallResult({.status = status, .execution = Execution::kNotExecuted, .payload = as_bytes(message)});
}

void report_command_outcome(const detail::CallBatch& batch, const detail::ServingState& serving,
                            const OnceCallback<const CallResult&>::Function& callback) {
  if (batch.outcome == detail::BatchOutcome::kRefused)
    return callback(make_refusal(Status::kUnavailable, serving.get_refusal_reason()));
  if (batch.outcome == detail::BatchOutcome::kUndecided) {
    return callback(
        CallResult({.status = Status::kOutcomeUnknown,
                    .execution = Execution::kUnknown,
                    .payload = as_bytes("the replica stopped serving before the command was committed")}));
  }
  detail::FieldReader results(batch.results.get_view());
  const crpc::detail::Reply reply = detail::make_reply(detail::read_result(results));
  callback(CallResult({.status = reply.status,
                       .execution = reply.execution,
                       .payload = reply.payload,
                       .error_code = reply.error_code}));
}

ByteBuffer encode_own_command(MethodId method, ByteView input) {
  ByteBuffer body;
  body.append_value(detail::kUnregisteredRun);
  body.append_value(detail::OperationHeader{static_cast<std::uint32_t>(input.size()), 0, 1});
  body.append_value(std::uint64_t{method});
  body.append_bytes(input);
  ByteBuffer record;
  detail::append_record(record, detail::RecordKind::kCalls, detail::kNoConnection, body.get_view());
  return record;
}

}  // namespace

struct Replica::State {
  enum class Phase : std::uint8_t { kSetup, kRunning, kStopped };

  State(StateMachine& state_machine, const ReplicaOptions& replica_options)
      : options(validate_replica_options(replica_options)),
        own_host(options.host == nullptr ? detail::create_process_host() : nullptr),
        host(options.host != nullptr ? *options.host : *own_host),
        assignment(find_assignment(options, host)) {
    host.open_endpoints(options, assignment.record);
    mailbox = host.get_mailbox();
    log_thread.emplace(state_machine, methods, options, assignment, host);
    reserved_methods.emplace(options, *log_thread, mailbox);
    reserved_methods->register_log_port(host.get_log_endpoint());
    host.get_server().run_on_endpoints([this](Endpoint& endpoint, std::size_t) {
      attach_sockets(endpoint);
      reserved_methods->register_methods(endpoint);
    });
  }

  void attach_sockets(Endpoint& endpoint) {
    const auto report_detached_handle = [this](detail::ConnectionHandle handle) {
      mailbox->post_task([this, handle] { log_thread->detach_handle(handle); });
    };
    const detail::CallQueueContext context{methods,
                                           log_thread->get_serving_state(),
                                           log_thread->get_gather_signal(),
                                           report_detached_handle,
                                           log_thread->get_statistics(),
                                           options.server.limits.max_message_bytes};
    for (crpc::detail::HeldCalls* socket : crpc::detail::HeldCalls::list_sockets(endpoint)) {
      const auto& queue = queues.emplace_back(std::make_shared<detail::CallQueue>(*socket, context));
      socket->set_holder(queue);
      log_thread->add_ring(queue->get_ring());
    }
  }

  /// True in a child process, and during an exit that a callback on the log thread has called.
  bool cannot_join_log_thread() const {
    return fork_detector.is_inherited() || (phase == Phase::kRunning && host.is_log_thread_current() &&
                                            crpc::detail::is_current_thread_exiting());
  }

  const crpc::detail::ForkDetector fork_detector;
  const ReplicaOptions options;
  const std::unique_ptr<detail::ReplicaHost> own_host;
  detail::ReplicaHost& host;
  const detail::ShardAssignment assignment;
  std::shared_ptr<detail::LogMailbox> mailbox;
  detail::MethodRegistry methods;
  /// The log thread uses their rings after the server has stopped.
  std::vector<std::shared_ptr<detail::CallQueue>> queues;
  std::optional<detail::LogThread> log_thread;
  std::optional<detail::ReservedMethods> reserved_methods;

  /// Serializes start, stop, and tasks that run on the calling thread.
  std::recursive_mutex lifecycle_mutex;
  std::atomic<Phase> phase{Phase::kSetup};
  /// Of the commands of submit_command whose callbacks have not run.
  std::atomic<std::size_t> submitted_bytes{0};
};

Replica::Replica(StateMachine& state_machine, const ReplicaOptions& options)
    : state_(std::make_unique<State>(state_machine, options)) {
  state_->host.register_replica(this);
}

Replica::~Replica() {
  if (state_->cannot_join_log_thread()) {
    get_server().stop();
    crpc::detail::retain_inherited_object(state_.release());
    return;
  }
  stop();
  state_->host.register_replica(nullptr);
}

std::uint32_t Replica::get_shard_index() const { return state_->assignment.record.shard_index; }

std::uint32_t Replica::get_shard_count() const { return state_->assignment.record.shard_count; }

Server& Replica::get_server() { return state_->host.get_server(); }

void Replica::register_command(MethodId method, const ReplicatedMethodOptions& options) {
  register_method(
      method, [](ServerCall& call, Proposal& proposal) { proposal.set_command(call.request()); }, options);
  mark_command(method);
}

// An interceptor can respond in place of the command.
void Replica::mark_command(MethodId method) {
  state_->methods.at(method)->is_always_command = !state_->options.server.interceptor;
}

void Replica::register_query(MethodId method, const ReplicatedMethodOptions& options) {
  register_method(
      method, [](ServerCall& call, Proposal& proposal) { proposal.set_query(call.request()); }, options);
  mark_query(method);
}

void Replica::mark_query(MethodId method) { state_->methods.at(method)->is_always_query = true; }

void Replica::register_method(MethodId method, PrepareCallback prepare,
                              const ReplicatedMethodOptions& options) {
  if (!prepare) throw Error(fmt::format("the Prepare callback of method {} is empty", method));
  auto replicated = std::make_unique<detail::ReplicatedMethod>(method, std::move(prepare), options.respond);
  get_server().register_method(method,
                               [&replicated = *replicated](ServerCall call) {
                                 detail::CallQueue::get_queue(call).submit_operation(call, replicated);
                               },
                               {.name = options.name, .allowed_identities = options.allowed_identities});
  state_->methods.emplace(method, std::move(replicated));
}

void Replica::start() {
  const std::scoped_lock lock(state_->lifecycle_mutex);
  if (state_->phase != State::Phase::kSetup) throw Error("Replica::start was called after start or stop");
  state_->phase = State::Phase::kRunning;
  try {
    get_server().start();
    state_->mailbox->post_task([state = state_.get()] { state->log_thread->start(); });
    state_->host.start_log_thread();
  } catch (...) {
    stop();
    throw;
  }
}

void Replica::start_drain() {
  state_->mailbox->post_task([state = state_.get()] { state->log_thread->request_leave(); });
}

bool Replica::can_be_spared() const {
  return state_->phase != State::Phase::kRunning || state_->log_thread->can_be_spared();
}

bool Replica::drain(SaturatingDuration timeout) {
  crpc::detail::check_blocking_allowed("Replica::drain");
  if (state_->phase != State::Phase::kRunning) return true;
  const TimePoint start_time = state_->host.get_time();
  const auto get_remaining_time = [&] { return timeout - (state_->host.get_time() - start_time); };
  start_drain();
  while (!can_be_spared()) {
    if (get_remaining_time() <= Duration::zero()) return false;
    state_->host.sleep_for(kSpareCheckInterval);
  }
  state_->mailbox->post_task([state = state_.get()] { state->log_thread->stop_waiting_requests(); });
  return get_server().drain(std::max(get_remaining_time(), Duration::zero()));
}

void Replica::stop() {
  if (state_->phase == State::Phase::kStopped || state_->cannot_join_log_thread()) return;
  if (state_->host.is_log_thread_current())
    throw Error("a Replica must not be stopped or destroyed on its log thread");
  get_server().stop();
  const std::scoped_lock lock(state_->lifecycle_mutex);
  state_->host.stop_log_thread();
  state_->log_thread->shut_down();
  state_->phase = State::Phase::kStopped;
}

void Replica::submit_command(MethodId method, ByteView input, OnceCallback<const CallResult&> callback) {
  using Function = OnceCallback<const CallResult&>::Function;
  Function function = std::move(callback);
  const std::size_t max_bytes =
      detail::compute_max_input_bytes(state_->options.server.limits.max_message_bytes);
  if (input.size() > max_bytes)
    throw Error(fmt::format("the command has {} bytes, but the limit is {}", input.size(), max_bytes));
  if (state_->phase == State::Phase::kSetup)
    return function(make_refusal(Status::kUnavailable, "the replica has not been started"));
  detail::LogThread& log_thread = *state_->log_thread;
  const std::size_t byte_count = input.size() + kSubmittedCommandBytes;
  const std::size_t limit_bytes = state_->options.server.limits.max_server_memory_bytes;
  // One command may exceed the limit alone.
  if (const std::size_t used_bytes = state_->submitted_bytes.fetch_add(byte_count);
      used_bytes > 0 && used_bytes + byte_count > limit_bytes) {
    state_->submitted_bytes -= byte_count;
    const auto refuse_command = [function, limit_bytes] {
      function(make_refusal(
          Status::kServerOverloaded,
          fmt::format(
              "the unfinished commands of submit_command would exceed max_server_memory_bytes, which is {}",
              limit_bytes)));
    };
    if (!state_->mailbox->post_task(
            [&log_thread, refuse_command] { log_thread.run_callback(refuse_command); }))
      refuse_command();
    return;
  }
  function = [&submitted_bytes = state_->submitted_bytes, byte_count,
              report_result = std::move(function)](const CallResult& result) {
    submitted_bytes -= byte_count;
    report_result(result);
  };
  const bool is_posted =
      state_->mailbox->post_task([&log_thread, &methods = state_->methods, method, function,
                                  record = encode_own_command(method, input)]() mutable {
        if (const auto entry = methods.find(method); entry != methods.end()) {
          if (entry->second->is_unknown_to_peer) {
            return log_thread.run_callback([&] {
              function(make_refusal(Status::kUnavailable, std::string(detail::kUnknownToPeerMessage)));
            });
          }
          detail::store_value(record.data() + sizeof(detail::RecordHeader), detail::kRegisteredRun);
        }
        log_thread.submit_records(std::move(record), [&log_thread, function](const detail::CallBatch& batch) {
          log_thread.run_callback(
              [&] { report_command_outcome(batch, log_thread.get_serving_state(), function); });
        });
      });
  if (!is_posted) function(make_refusal(Status::kClosed, "the replica was stopped"));
}

void Replica::schedule_task(SaturatingDuration delay, OnceCallback<> task) {
  auto run_task = [state = state_.get(), function = OnceCallback<>::Function(std::move(task))] {
    state->log_thread->run_state_task(function);
  };
  state_->mailbox->post_task([state = state_.get(), delay, run_task = std::move(run_task)] {
    delay > Duration::zero() ? state->host.get_log_endpoint().schedule_task(delay, run_task) : run_task();
  });
}

void Replica::run_on_log_thread(const Callback<>& task) {
  crpc::detail::check_blocking_allowed("Replica::run_on_log_thread");
  if (const std::scoped_lock lock(state_->lifecycle_mutex); state_->phase != State::Phase::kRunning)
    return task();
  std::promise<std::exception_ptr> promise;
  std::future<std::exception_ptr> future = promise.get_future();
  post_task([&task, promise = std::move(promise)]() mutable {
    try {
      task();
      promise.set_value(nullptr);
    } catch (...) {
      promise.set_value(std::current_exception());
    }
  });
  crpc::detail::wait_for_future(future);
  std::exception_ptr exception;
  try {
    exception = future.get();
  } catch (const std::future_error&) {  // stop has discarded the task.
    const std::scoped_lock lock(state_->lifecycle_mutex);
    return task();
  }
  if (exception) std::rethrow_exception(exception);
}

void Replica::set_credentials(const Credentials& credentials) {
  get_server().set_credentials(credentials);
  state_->mailbox->post_task([state = state_.get(), credentials] {
    state->host.get_log_endpoint().set_credentials(credentials);
    state->reserved_methods->set_credentials(credentials);
  });
  if (const detail::SenderThread* sender = state_->host.find_sender_thread())
    sender->mailbox->post_task([sender, credentials] { sender->endpoint.set_credentials(credentials); });
}

ReplicaStatus Replica::get_status() const { return state_->log_thread->get_status(); }

ReplicaStatistics Replica::get_statistics() const {
  return state_->log_thread->get_publisher().copy_statistics();
}

}  // namespace crpc::replication
