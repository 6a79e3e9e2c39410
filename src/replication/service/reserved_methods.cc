#include "replication/service/reserved_methods.h"

#include <fmt/format.h>

#include "crpc/replication/administration.h"
#include "endpoint/event_loop.h"
#include "replication/service/call_queue.h"

namespace crpc::replication::detail {
namespace {

void answer_operator(TypedCall<EmptyMessage>& call, const std::string& problem) {
  problem.empty() ? call.get_call().respond(ByteView()) : call.refuse(problem);
}

}  // namespace

ReservedMethods::ReservedMethods(const ReplicaOptions& options, LogThread& log_thread,
                                 std::shared_ptr<LogMailbox> mailbox)
    : options_(options), log_thread_(log_thread), mailbox_(std::move(mailbox)) {
  set_credentials(options.server.credentials);
}

void ReservedMethods::set_credentials(const Credentials& credentials) {
  const std::scoped_lock lock(identity_mutex_);
  replica_identity_ = credentials.get_keys().empty() ? "" : credentials.get_keys().front().name;
}

bool ReservedMethods::authorize_call(ServerCall& call) const {
  const std::string_view identity = call.get_identity();
  if (const std::scoped_lock lock(identity_mutex_);
      identity == replica_identity_ || std::ranges::count(options_.operator_identities, identity) > 0)
    return true;
  call.refuse(fmt::format("{} is neither that of the replicas nor in operator_identities",
                          identity.empty() ? "the identity of a key without a name"
                                           : fmt::format("identity '{}'", identity)),
              Status::kPermissionDenied);
  return false;
}

void ReservedMethods::register_log_method(Endpoint& endpoint, MethodId method, const char* name,
                                          Callers callers, std::function<void(ServerCall&)> handler) {
  const auto handle_call = [this, callers, handler = std::move(handler)](ServerCall call) {
    if (callers != Callers::kAny && !authorize_call(call)) return;
    earn_transfer_spin_time(*Endpoint::get_current(), call.request().size());
    forward_call(call, handler);
  };
  endpoint.register_method(method, handle_call, {.name = name});
}

void ReservedMethods::forward_call(ServerCall& call, std::function<void(ServerCall&)> handler) {
  const auto deferred_call = std::make_shared<ServerCall>(std::move(call));
  if (!mailbox_->post_task([handler = std::move(handler), deferred_call] { handler(*deferred_call); }))
    deferred_call->refuse("the replica is stopping");
}

void ReservedMethods::handle_fragment(ServerCall& call) {
  if (!authorize_call(call)) return;
  std::optional<Buffer> request = fragments_.add_fragment(call.request());
  if (!request) return call.respond(ByteView());
  forward_call(call, [this, request = std::move(*request)](ServerCall& deferred_call) {
    log_thread_.handle_consensus_request(deferred_call, request);
  });
}

void ReservedMethods::register_log_port(Endpoint& log_endpoint) {
  const auto handle_call = [this](ServerCall call) {
    if (!authorize_call(call)) return;
    if (FieldReader(call.request()).read_value<FragmentHeader>().token != log_thread_.get_log_port().token)
      return call.refuse("the token is not that of this log port");
    const std::optional<Buffer> request = fragments_.add_fragment(call.request());
    request ? log_thread_.handle_consensus_request(call, *request) : call.respond(ByteView());
  };
  log_endpoint.register_method(kConsensusFragmentMethod, handle_call,
                               {.name = "replication.ConsensusFragment"});
}

template <class Request, class Response, class Function>
void ReservedMethods::register_operator_method(Endpoint& endpoint, const Method<Request, Response>& method,
                                               const char* name, Function handler) {
  register_log_method(endpoint, method.id, name, Callers::kAdministrators, [handler](ServerCall& call) {
    Request request{};
    if (!Codec<Request>::decode_message(call.request(), request))
      return call.refuse("the request of an operator's method does not parse", Status::kInvalidMessage);
    TypedCall<Response> typed_call(call);
    handler(request, typed_call);
  });
}

void ReservedMethods::register_methods(Endpoint& endpoint) {
  endpoint.register_method(kOpenConnectionMethod,
                           [](ServerCall call) { CallQueue::get_queue(call).submit_open(call); },
                           {.name = "replication.OpenConnection"});
  endpoint.register_method(kResolveCallsMethod,
                           [](ServerCall call) { CallQueue::get_queue(call).submit_resolution(call); },
                           {.name = "replication.ResolveCalls"});
  endpoint.register_method(kFetchResponseMethod,
                           [](ServerCall call) { CallQueue::get_queue(call).submit_fetch(call); },
                           {.name = "replication.FetchResponse"});
  endpoint.register_method(kReleaseConnectionMethod,
                           [](ServerCall call) { CallQueue::get_queue(call).submit_release(call); },
                           {.name = "replication.ReleaseConnection"});
  register_log_method(endpoint, kGetShardMapMethod, "replication.GetShardMap", Callers::kAny,
                      [this](ServerCall& call) { log_thread_.handle_shard_map_request(std::move(call)); });

  register_log_method(endpoint, kConsensusMethod, "replication.Consensus", Callers::kAdministrators,
                      [this](ServerCall& call) {
                        const Buffer request = call.share_request();
                        log_thread_.handle_consensus_request(call, request);
                      });
  endpoint.register_method(kConsensusFragmentMethod, [this](ServerCall call) { handle_fragment(call); },
                           {.name = "replication.ConsensusFragment"});
  const auto report_log_port = [this](ServerCall call) {
    if (authorize_call(call)) call.respond(std::as_bytes(std::span(&log_thread_.get_log_port(), 1)));
  };
  endpoint.register_method(kGetLogPortMethod, report_log_port, {.name = "replication.GetLogPort"});
  const auto report_activity = [this, &endpoint](ServerCall call) {
    if (!authorize_call(call)) return;
    ServingState& serving = log_thread_.get_serving_state();
    const bool is_primary = serving.get_period() != kNotServing;
    const bool has_expected_role =
        call.request().empty() ? is_primary : !is_primary && log_thread_.get_publisher().is_current_member();
    const bool is_busy =
        has_expected_role && serving.check_busy(endpoint.get_time(), options_.election_timeout);
    call.respond(as_bytes(is_busy ? "1" : ""));
  };
  endpoint.register_method(kIsPrimaryBusyMethod, report_activity, {.name = "replication.IsPrimaryBusy"});
  register_log_method(endpoint, kGetPeerReportMethod, "replication.GetPeerReport", Callers::kAdministrators,
                      [this](ServerCall& call) { log_thread_.handle_report_request(std::move(call)); });

  register_operator_method(endpoint, kGetStatus, "replication.GetStatus",
                           [this](EmptyMessage, auto& call) { call.respond(log_thread_.refresh_status()); });
  crpc::detail::EventLoop::get_loop(endpoint).set_extra_metrics(
      [this] { return format_prometheus(log_thread_.get_publisher().copy_statistics()); });
  register_operator_method(
      endpoint, kTransferPrimary, "replication.TransferPrimary",
      [this](const TransferRequest& request, auto& call) {
        const bool has_target = request.target.port != 0;
        answer_operator(
            call, log_thread_.request_handover(has_target ? std::optional(request.target) : std::nullopt));
      });
  register_operator_method(
      endpoint, kRecoverShard, "replication.RecoverShard", [this](const RecoverRequest& request, auto& call) {
        answer_operator(call, log_thread_.request_recovery({request.last_epoch, request.last_index}, {}));
      });
  register_operator_method(
      endpoint, kExecuteRecoveryPlan, "replication.ExecuteRecoveryPlan",
      [this](const RecoveryPlan& plan, auto& call) {
        answer_operator(call, log_thread_.request_recovery({plan.last_epoch, plan.last_index}, plan));
      });
}

}  // namespace crpc::replication::detail
