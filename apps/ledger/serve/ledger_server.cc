#include "serve/ledger_server.h"

#include <future>
#include <random>
#include <thread>

#include "common/bulk_calls.h"
#include "common/clock.h"
#include "common/console.h"
#include "common/counters.h"
#include "workload/load_recorder.h"
#include "workload/process.h"

namespace ledger {
namespace {

/// Returns null unless `command` has --replicate-to or --backup-of.
std::unique_ptr<Replica> create_replica(const ServeCommand& command, AccountTable& accounts) {
  const bool is_primary = !command.backup_address.empty();
  if (!is_primary && command.primary_address.empty()) return nullptr;
  std::random_device device;
  return std::make_unique<Replica>(
      accounts, ReplicaOptions{.role = is_primary ? Role::kPrimary : Role::kBackup,
                               .peer_address = crpc::Address::resolve(is_primary ? command.backup_address
                                                                                 : command.primary_address),
                               .process_id = std::uniform_int_distribution<std::uint64_t>(1)(device),
                               .service_name = command.endpoint.service_name});
}

/// Calls the member `check` of `replica` on endpoint thread 0, and waits for the argument of its callback.
template <class Result, class Check>
Result run_replica_check(crpc::Server& server, Replica& replica, Check check) {
  const auto promise = std::make_shared<std::promise<Result>>();
  std::future<Result> future = promise->get_future();
  server.post_task(0, [&replica, check, promise](crpc::Endpoint& endpoint) {
    (replica.*check)(endpoint, [promise](const Result& result) { promise->set_value(result); });
  });
  return future.get();
}

}  // namespace

LedgerServer::LedgerServer(const ServeCommand& command)
    : command_(command),
      endpoint_options_(make_endpoint_options(command.endpoint, command.process)),
      accounts_(command.account_count, command.process.thread_count > 1),
      replica_(create_replica(command, accounts_)),
      guard_(log_message, !command.endpoint.service_name.empty()),
      threads_(command.process.thread_count) {
  if (!command.execution_log_path.empty()) execution_log_.emplace(command.execution_log_path);
  for (ThreadState& thread : threads_) {
    thread.account_handler.emplace(accounts_, replica_.get(), execution_log_ ? &*execution_log_ : nullptr,
                                   command.handler_time, replica_ ? nullptr : &guard_);
  }
  create_server(command.listen);
  if (!command.chunk_peers.empty() && command.chunk_rate > 0) start_chunk_senders();
  start_time_ = read_clock();
  server_->start();
  // No replica can have been given a port that the kernel chooses.
  if (!replica_ && !command.listen.ends_with(":0")) std::this_thread::sleep_for(StandaloneGuard::kStartDelay);
  if (!replica_)
    server_->run_on_endpoints(
        [this](crpc::Endpoint& endpoint, std::size_t) { guard_.check_handshakes(endpoint); });
  guard_.start_serving();
}

void LedgerServer::create_server(const std::string& listen) {
  server_ =
      std::make_unique<crpc::Server>(crpc::ServerOptions{.listen = listen,
                                                         .thread_count = command_.process.thread_count,
                                                         .credentials = endpoint_options_.credentials,
                                                         .cpus = command_.process.cpus,
                                                         .worker_thread_count = command_.worker_count,
                                                         .tuning = endpoint_options_.tuning,
                                                         .faults = endpoint_options_.faults,
                                                         .service_name = command_.endpoint.service_name});
  server_->register_method(kPingMethod, [](crpc::ServerCall call) { call.respond(crpc::ByteView()); });
  server_->register_method(
      kSlowAccountMethod, [this](crpc::ServerCall call) { handle_slow_call(call); },
      crpc::Dispatch::kWorkerPool);
  server_->run_on_endpoints(
      [this](crpc::Endpoint& endpoint, std::size_t index) { set_up_thread(endpoint, index); });
}

void LedgerServer::set_up_thread(crpc::Endpoint& endpoint, std::size_t thread_index) {
  ThreadState& thread = threads_[thread_index];
  thread.account_handler->attach_endpoint(endpoint);
  if (replica_ && thread_index == 0)
    peer_monitor_.emplace(*replica_, endpoint, PeerMonitorOptions{.log = log_message});
  endpoint.register_method(kBulkMethod, [this, &thread, &endpoint](crpc::ServerCall call) {
    handle_bulk_call(thread, endpoint, call);
  });
}

void LedgerServer::start_chunk_senders() {
  std::vector<crpc::Address> peers(command_.chunk_peers.size());
  std::transform(command_.chunk_peers.begin(), command_.chunk_peers.end(), peers.begin(),
                 crpc::Address::resolve);
  chunks_ = build_bulk_requests(command_.chunk_bytes, {kHeaderBytes, kHeaderBytes});
  Random seeds(command_.process.seed, get_address().port);
  server_->run_on_endpoints([&](crpc::Endpoint& endpoint, std::size_t index) {
    threads_[index].chunk_sender = std::make_unique<ChunkSender>(
        endpoint, peers, chunks_, command_.chunk_rate / command_.process.thread_count, seeds.draw_bits(),
        threads_[index].chunk_counters);
  });
}

// The worker only sleeps. An endpoint thread applies the call, so a one-thread server needs no atomics.
void LedgerServer::handle_slow_call(crpc::ServerCall& call) {
  if (const auto request = decode_request(call.request()))
    std::this_thread::sleep_for(crpc::Duration(request->handler_ns));
  server_->post_task(0, [this, deferred = std::make_shared<crpc::ServerCall>(std::move(call))](
                            crpc::Endpoint&) { threads_.front().account_handler->handle_call(*deferred); });
}

void LedgerServer::handle_bulk_call(ThreadState& thread, crpc::Endpoint& endpoint, crpc::ServerCall& call) {
  const std::optional<BulkFields> fields = decode_bulk_header(call.request());
  if (!fields) return thread.account_handler->reject_request(call);
  const auto deferred = std::make_shared<crpc::ServerCall>(std::move(call));
  verify_in_slices(endpoint, deferred->share_request(),
                   [this, &thread, &endpoint, deferred, fields](bool is_intact) {
                     if (!is_intact) return thread.account_handler->reject_request(*deferred);
                     thread.received_chunk_bytes += deferred->request().size();
                     send_bulk_response(endpoint, deferred, *fields);
                   });
}

void LedgerServer::send_bulk_response(crpc::Endpoint& endpoint, const std::shared_ptr<crpc::ServerCall>& call,
                                      const BulkFields& fields) {
  const crpc::Buffer response = bulk_responses_.build_response_slice(fields);
  if (!response.empty()) return call->respond(response);
  endpoint.schedule_task({}, [this, &endpoint, call, fields] { send_bulk_response(endpoint, call, fields); });
}

bool LedgerServer::is_waiting_for_backup() const {
  if (!replica_ || replica_->get_options().role != Role::kPrimary) return false;
  const PairState state = replica_->get_pair_state();
  return state != PairState::kSynchronized && state != PairState::kUninitialized;
}

bool LedgerServer::check_readiness() {
  if (!replica_) return guard_.get_state() == StandaloneGuard::State::kServing;
  return run_replica_check<bool>(*server_, *replica_, &Replica::check_readiness);
}

std::string LedgerServer::check_exit() {
  return replica_ ? run_replica_check<std::string>(*server_, *replica_, &Replica::check_exit) : "";
}

void LedgerServer::set_credentials(const crpc::Credentials& credentials) {
  server_->set_credentials(credentials);
  endpoint_options_.credentials = credentials;
}

bool LedgerServer::drain_calls(crpc::Duration timeout) {
  server_->run_on_endpoints([this](crpc::Endpoint&, std::size_t index) {
    if (threads_[index].chunk_sender) threads_[index].chunk_sender->stop_sending();
  });
  return server_->drain(timeout);
}

void LedgerServer::restart_server() {
  const std::string listen = get_address().to_string();
  // An exception must not end the process, which may hold the only copy of the ledger.
  while (true) {
    try {
      server_->stop();
      create_server(listen);
      return server_->start();
    } catch (const crpc::Error& error) {
      log_message(fmt::format("cannot serve {} again; retrying in 1 s: {}", listen, error.what()));
      std::this_thread::sleep_for(std::chrono::seconds(1));
    }
  }
}

nlohmann::json LedgerServer::collect_statistics() const {
  CountsByName totals;
  for (const ThreadState& thread : threads_) {
    add_counts(totals, {{"handler_runs", thread.account_handler->get_run_count()},
                        {"invalid_requests", thread.account_handler->get_invalid_request_count()},
                        {"chunk_bytes_due", thread.chunk_counters.due_bytes},
                        {"chunk_bytes_sent", thread.chunk_counters.sent_bytes},
                        {"chunk_errors", thread.chunk_counters.error_count},
                        {"chunk_bytes_received", thread.received_chunk_bytes}});
  }
  CounterTotals counters;
  counters.add_statistics(server_->get_statistics());
  nlohmann::json result = get_memory_usage();
  result.update(totals);
  result["uptime_seconds"] = to_seconds(read_clock() - start_time_);
  result["cpu_seconds"] = get_cpu_seconds(CLOCK_PROCESS_CPUTIME_ID);
  result["counters"] = counters.to_json();
  return result;
}

}  // namespace ledger
