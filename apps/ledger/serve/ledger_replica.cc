#include "serve/ledger_replica.h"

#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "common/console.h"
#include "serve/account_handler.h"

namespace ledger {
namespace {

using crpc::replication::ReplicaRole;
using crpc::replication::ReplicaStatus;

crpc::replication::ReplicaOptions make_replica_options(const ServeCommand& command,
                                                       const crpc::ServerOptions& server_options) {
  return {.server = server_options,
          .store = crpc::replication::open_store(command.store, command.etcd),
          .data_directory = command.data_directory,
          .election_timeout = command.election_timeout,
          .operator_identities = command.operator_identities,
          .on_status_change = [logged_epoch = std::uint64_t{1}](const ReplicaStatus& status) mutable {
            if (status.role == ReplicaRole::kFailed) kill(getpid(), SIGQUIT);
            if ((status.role == ReplicaRole::kCandidate || status.role == ReplicaRole::kPrimary) &&
                std::exchange(logged_epoch, status.epoch) != status.epoch)
              log_message(fmt::format("taking over in epoch {}", status.epoch));
          }};
}

void respond_to_call(crpc::ByteView input, crpc::ByteView output, crpc::replication::Responder& responder) {
  const auto command = load_value<AccountCommand>(input);
  const auto result = load_value<AccountResult>(output);
  const Response response{command.call_id, command.account, Outcome{result.outcome}, result.balance};
  responder.respond_in_place(command.response_bytes,
                             [&](std::span<std::byte> message) { encode_message(response, message); });
}

}  // namespace

LedgerReplica::LedgerReplica(const ServeCommand& command, const crpc::ServerOptions& server_options,
                             AccountTable& accounts, ExecutionLog* execution_log)
    : handler_time_(command.handler_time),
      state_machine_(accounts, execution_log),
      replica_(state_machine_, make_replica_options(command, server_options)) {
  replica_.register_method(
      kAccountMethod,
      [this](crpc::ServerCall& call, crpc::replication::Proposal& proposal) { prepare_call(call, proposal); },
      {.name = kAccountMethodName, .respond = respond_to_call});
}

void LedgerReplica::prepare_call(crpc::ServerCall& call, crpc::replication::Proposal& proposal) {
  const std::optional<Request> request = decode_request(call.request());
  if (!request) [[unlikely]] {
    ++invalid_request_count_;
    return refuse_invalid_request(call);
  }
  spin_for(handler_time_ + crpc::Duration(request->handler_ns));
  const AccountCommand command{request->call_id, request->account, request->response_bytes, request->amount,
                               request->operation};
  const std::span input = request->operation == Operation::kLookup
                              ? proposal.allocate_query(sizeof command)
                              : proposal.allocate_command(sizeof command);
  std::memcpy(input.data(), &command, sizeof command);
}

void LedgerReplica::add_statistics(nlohmann::json& statistics) const {
  const ReplicaStatus status = replica_.get_status();
  const crpc::replication::ReplicaStatistics counters = replica_.get_statistics();
  statistics.update(
      {{"role", to_string(status.role)},
       {"ready", status.is_ready},
       {"epoch", status.epoch},
       {"reason", status.reason},
       {"handler_runs", counters.commands_applied + counters.queries_run},
       {"invalid_requests", statistics["invalid_requests"].get<std::uint64_t>() + invalid_request_count_},
       {"applied_commands", state_machine_.get_applied_count()},
       {"balance_digest", state_machine_.get_balance_digest()}});
  nlohmann::json& numbers = statistics["replica_counters"];
#define LEDGER_ADD_COUNTER(name, type, description) numbers[#name] = std::uint64_t{counters.name};
  CRPC_FOR_EACH_REPLICA_METRIC(LEDGER_ADD_COUNTER)
#undef LEDGER_ADD_COUNTER
}

}  // namespace ledger
