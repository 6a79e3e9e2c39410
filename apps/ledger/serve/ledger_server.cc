#include "serve/ledger_server.h"

#include <thread>

#include "common/bulk_calls.h"
#include "common/clock.h"
#include "common/console.h"
#include "common/counters.h"
#include "workload/load_recorder.h"
#include "workload/process.h"

namespace ledger {
namespace {

crpc::ServerOptions make_server_options(const ServeCommand& command) {
  const crpc::EndpointOptions options = make_endpoint_options(command.endpoint, command.process);
  return {.listen = command.listen,
          .thread_count = command.process.thread_count,
          .credentials = options.credentials,
          .cpus = command.process.cpus,
          .worker_thread_count = command.worker_count,
          .tuning = options.tuning,
          .faults = options.faults,
          .service_name = make_service_name(command.endpoint.service_name)};
}

}  // namespace

LedgerServer::LedgerServer(const ServeCommand& command)
    : command_(command),
      accounts_(command.account_count, command.store.empty() && command.process.thread_count > 1) {
  const crpc::ServerOptions options = make_server_options(command);
  if (!command.execution_log_path.empty()) execution_log_.emplace(command.execution_log_path);
  ExecutionLog* const execution_log = execution_log_ ? &*execution_log_ : nullptr;
  server_ = command.store.empty()
                ? &unreplicated_server_.emplace(options)
                : &replica_.emplace(command, options, accounts_, execution_log).get_replica().get_server();
  threads_.resize(server_->get_thread_count());
  for (ThreadState& thread : threads_)
    thread.account_handler.emplace(accounts_, execution_log, command.handler_time);
  register_methods();
  if (!command.chunk_peers.empty() && command.chunk_rate > 0) start_chunk_senders();
  start_time_ = read_clock();
  replica_ ? get_replica()->start() : server_->start();
  if (command.http_listen.empty()) return;
  http_endpoint_.emplace(replica_ ? make_http_options(command.http_listen, *get_replica())
                                  : make_http_options(command.http_listen, *server_));
}

void LedgerServer::register_methods() {
  server_->register_method(kPingMethod, [](crpc::ServerCall call) { call.respond(crpc::ByteView()); });
  if (!replica_) {
    server_->register_method(
        kSlowAccountMethod, [this](crpc::ServerCall call) { handle_slow_call(call); },
        crpc::Dispatch::kWorkerPool);
  }
  server_->run_on_endpoints(
      [this](crpc::Endpoint& endpoint, std::size_t index) { set_up_thread(endpoint, index); });
}

void LedgerServer::set_up_thread(crpc::Endpoint& endpoint, std::size_t thread_index) {
  ThreadState& thread = threads_[thread_index];
  if (!replica_) thread.account_handler->attach_endpoint(endpoint);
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
        endpoint, peers, chunks_, command_.chunk_rate / static_cast<double>(threads_.size()),
        seeds.draw_bits(), threads_[index].chunk_counters);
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

void LedgerServer::set_credentials(const crpc::Credentials& credentials) {
  replica_ ? get_replica()->set_credentials(credentials) : server_->set_credentials(credentials);
}

bool LedgerServer::drain_calls(crpc::Duration timeout) {
  server_->run_on_endpoints([this](crpc::Endpoint&, std::size_t index) {
    if (threads_[index].chunk_sender) threads_[index].chunk_sender->stop_sending();
  });
  return replica_ ? get_replica()->drain(timeout) : server_->drain(timeout);
}

void LedgerServer::stop_server() { replica_ ? get_replica()->stop() : server_->stop(); }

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
  result["role"] = "unreplicated";
  result["ready"] = true;
  if (replica_) replica_->add_statistics(result);
  return result;
}

}  // namespace ledger
