#pragma once

#include <memory>
#include <string>
#include <vector>

#include "crpc/replication/configuration_store.h"
#include "crpc/replication/replica_status.h"
#include "crpc/replication/replicated_method.h"
#include "crpc/server.h"

namespace crpc::replication {
namespace detail {
class ReplicaHost;
}  // namespace detail

struct ReplicaOptions {
  /// `listen` is this replica's address in its shard's record; with a wildcard IP, the port and a local IP
  /// must match. `service_name` names the whole service, as in create_cluster. `thread_count` includes the
  /// log thread, which is the last one for `cpus`; a replica has at least two threads. `busy_poll` applies
  /// only while the replica is the primary.
  ServerOptions server{};
  /// See open_store.
  std::shared_ptr<ConfigurationStore> store{};
  /// Holds the log and checkpoints, so that the shard survives the loss of all three processes. If empty, the
  /// state is only in memory.
  std::string data_directory{};
  /// A backup takes over after this much silence of the primary: 5 ms to 1 minute. Repeated stalls of the
  /// hosts raise it for a while, to at most 500 ms.
  Duration election_timeout = std::chrono::milliseconds(50);
  /// How long the outcomes of a disconnected client's calls are kept. Time without a primary does not count.
  Duration resolution_timeout = std::chrono::minutes(5);
  /// The log that is kept in memory: at least 64 KiB. A backup that lags further needs a snapshot. With a
  /// `data_directory`, a checkpoint is due once the log there exceeds half of this and the last checkpoint.
  std::uint64_t max_log_bytes = std::uint64_t{512} << 20;
  /// The key names that may call the replicas' and operators' methods, beside the name of the first key in
  /// `server.credentials`, with which the replicas call each other.
  std::vector<std::string> operator_identities{};
  /// Runs on the log thread when the role, the epoch or the readiness has changed.
  Callback<const ReplicaStatus&> on_status_change{};
  /// For crpc::replication::testing.
  detail::ReplicaHost* host = nullptr;
};

/// One of the three processes of a shard: a Server, and the log thread, which runs the StateMachine. Members
/// are thread-safe, except for registration. Those marked as blocking throw Error on an endpoint thread and
/// on the log thread.
class Replica {
 public:
  using MethodOptions = ReplicatedMethodOptions;

  /// Finds this replica's shard in the store, and binds the sockets. `state_machine` outlives the replica.
  /// Blocking. Throws Error.
  Replica(StateMachine& state_machine, const ReplicaOptions& options);
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;
  /// Calls stop.
  ~Replica();

  std::uint32_t get_shard_index() const;
  std::uint32_t get_shard_count() const;
  /// For ordinary methods and statistics. The replica starts, drains and stops it.
  Server& get_server();

  /// Each of these two makes every request to `method` the input of a command, or of a query. Like
  /// Server::register_method, they throw Error after start.
  void register_command(MethodId method, const ReplicatedMethodOptions& options = {});
  void register_query(MethodId method, const ReplicatedMethodOptions& options = {});
  /// `prepare` makes a command or a query of each call.
  void register_method(MethodId method, PrepareCallback prepare, const ReplicatedMethodOptions& options = {});

  /// These three refuse a request that does not parse with Status::kInvalidMessage. `prepare` is
  /// `void(Request, ServerCall&, Proposal&)`.
  template <class Request, class Response>
  void register_command(const Method<Request, Response>& method, ReplicatedMethodOptions options = {}) {
    register_method(
        method,
        [](const Request&, ServerCall& call, Proposal& proposal) { proposal.set_command(call.request()); },
        std::move(options));
    mark_command(method.id);
  }
  template <class Request, class Response>
  void register_query(const Method<Request, Response>& method, ReplicatedMethodOptions options = {}) {
    register_method(
        method,
        [](const Request&, ServerCall& call, Proposal& proposal) { proposal.set_query(call.request()); },
        std::move(options));
    mark_query(method.id);
  }
  template <class Request, class Response, class Function>
  void register_method(const Method<Request, Response>& method, Function prepare,
                       ReplicatedMethodOptions options = {}) {
    if (options.name.empty()) options.name = method.name;
    const auto decode_and_prepare = [prepare = std::move(prepare)](ServerCall& call, Proposal& proposal) {
      if (Request request{}; Codec<Request>::decode_message(call.request(), request))
        return prepare(std::move(request), call, proposal);
      call.refuse(crpc::detail::format_parse_error("request", call.get_method(), call.request()),
                  Status::kInvalidMessage);
    };
    register_method(method.id, decode_and_prepare, options);
  }
  /// For generated stubs: registers a query if the state machine's `Member` is const, and otherwise a
  /// command.
  template <class Request, class Response, class Member>
  void register_member(const Method<Request, Response>& method, Member /*member*/,
                       const ReplicatedMethodOptions& options) {
    detail::kIsQueryMember<Member, Request> ? register_query(method, options)
                                            : register_command(method, options);
  }

  /// Starts the threads and returns. The replica then joins its shard. Throws Error.
  void start();
  /// Begins a graceful stop: a primary hands over, and the replica starts no further takeover.
  void start_drain();
  /// True after start_drain once the other two replicas can serve without this one.
  bool can_be_spared() const;
  /// Calls start_drain, waits for can_be_spared, and runs Server::drain. Returns false if `timeout` passes
  /// first, or if a plain session may lack an outcome. Call stop next. Blocking.
  bool drain(SaturatingDuration timeout);
  /// Ends the threads. To the other replicas this is a crash. A primary with a `data_directory` then waits up
  /// to 2 s for the store to record its last commit.
  void stop();

  /// Adds a command that no client has sent, such as a periodic one. `callback` runs once on the log thread,
  /// with the result of apply_command; with Execution::kNotExecuted unless this replica is the serving
  /// primary and its unfinished commands fit into Limits::max_server_memory_bytes; or with
  /// Execution::kUnknown if it stops serving first. Before start and after stop it runs on the calling
  /// thread.
  void submit_command(MethodId method, ByteView input, OnceCallback<const CallResult&> callback);
  /// Runs `task` on the log thread after `delay`, when no other code uses the state machine. It may read the
  /// state, which on any replica can lag behind the shard's, and is incomplete without
  /// ReplicaStatus::has_state. stop discards tasks that have not run.
  void schedule_task(SaturatingDuration delay, OnceCallback<> task);
  void post_task(OnceCallback<> task) { schedule_task(Duration::zero(), std::move(task)); }
  /// As post_task, but waits for `task` and rethrows its exception. Before start and after stop it runs on
  /// the calling thread. Blocking.
  void run_on_log_thread(const Callback<>& task);

  /// As Server::set_credentials, also for the calls to other replicas. Blocking.
  void set_credentials(const Credentials& credentials);

  /// The log indices in the result may be up to 10 ms old.
  ReplicaStatus get_status() const;
  /// See ReplicaStatus::is_ready.
  bool is_ready() const { return get_status().is_ready; }
  ReplicaStatistics get_statistics() const;

 private:
  struct State;

  /// The Prepare of the registered `method` makes only commands.
  void mark_command(MethodId method);
  /// The Prepare of the registered `method` makes only queries.
  void mark_query(MethodId method);

  std::unique_ptr<State> state_;
};

}  // namespace crpc::replication
