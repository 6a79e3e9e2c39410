#include "serve/ledger_server.h"

#include "common/bulk_calls.h"
#include "common/clock.h"
#include "common/counters.h"
#include "workload/load_recorder.h"
#include "workload/process.h"

namespace ledger {

LedgerServer::LedgerServer(const ServeCommand& command)
    : command_(command),
      endpoint_options_(make_endpoint_options(command.endpoint, command.process)),
      accounts_(command.account_count, command.process.thread_count > 1),
      threads_(command.process.thread_count),
      server_({.listen = command.listen,
               .thread_count = command.process.thread_count,
               .credentials = endpoint_options_.credentials,
               .cpus = command.process.cpus,
               .worker_thread_count = command.worker_count,
               .tuning = endpoint_options_.tuning,
               .faults = endpoint_options_.faults}) {
  if (!command.execution_log_path.empty()) execution_log_.emplace(command.execution_log_path);
  if (command.backup_address.empty()) {
    backup_.emplace(accounts_, command.is_backup).register_methods(server_);
  } else {
    primary_.emplace(accounts_, crpc::Address::resolve(command.backup_address), endpoint_options_);
  }
  server_.register_method(kPingMethod, [](crpc::ServerCall call) { call.respond(crpc::ByteView()); });
  server_.register_method(
      kSlowAccountMethod, [this](crpc::ServerCall call) { handle_slow_call(call); },
      crpc::Dispatch::kWorkerPool);
  server_.run_on_endpoints(
      [this](crpc::Endpoint& endpoint, std::size_t index) { set_up_thread(endpoint, threads_[index]); });
  if (!command.chunk_peers.empty() && command.chunk_rate > 0) start_chunk_senders();
  start_time_ = read_clock();
  server_.start();
}

void LedgerServer::set_up_thread(crpc::Endpoint& endpoint, ThreadState& thread) {
  if (execution_log_) thread.log_writer.emplace(*execution_log_);
  if (primary_) thread.commit_stream = std::make_unique<CommitStream>(*primary_, endpoint);
  // A smaller table stays in the processor's cache.
  constexpr std::uint32_t kMinPrefetchedAccountCount = 50000;
  if (accounts_.get_account_count() >= kMinPrefetchedAccountCount) {
    endpoint.set_prefetch_callback(
        [this](crpc::MethodId method, crpc::ByteView request) { prefetch_account(method, request); });
  }
  endpoint.register_method(kAccountMethod,
                           [this, &thread](crpc::ServerCall call) { handle_account_call(thread, call); });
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
  server_.run_on_endpoints([&](crpc::Endpoint& endpoint, std::size_t index) {
    threads_[index].chunk_sender = std::make_unique<ChunkSender>(
        endpoint, peers, chunks_, command_.chunk_rate / command_.process.thread_count, seeds.draw_bits(),
        threads_[index].chunk_counters);
  });
}

void LedgerServer::prefetch_account(crpc::MethodId method, crpc::ByteView message) {
  if (method != kAccountMethod || message.size() < kHeaderBytes) return;
  const std::uint32_t account = load_value<Request>(message).account;
  if (account >= accounts_.get_account_count()) return;
  accounts_.prefetch_account(account);
  if (primary_) primary_->get_table().prefetch_version(account);
}

void LedgerServer::handle_account_call(ThreadState& thread, crpc::ServerCall& call) {
  const std::optional<Request> request = decode_request(call.request());
  if (!request) return reject_request(thread, call);
  const char* refusal = thread.commit_stream ? thread.commit_stream->admit_call()
                                             : backup_->admit_operation(request->operation);
  if (refusal != nullptr) return call.refuse(refusal);
  if (thread.log_writer && !thread.log_writer->append_call_id(request->call_id)) {
    return call.refuse(fmt::system_error(errno, "cannot extend the execution log").what());
  }

  ++thread.handler_run_count;
  spin_for(command_.handler_time + crpc::Duration(request->is_slow != 0 ? 0 : request->handler_ns));
  if (thread.commit_stream && request->account < accounts_.get_account_count()) {
    return thread.commit_stream->execute_call(call, *request);
  }
  call.respond(thread.encoder.encode_fields(accounts_.apply_request(*request), request->response_bytes));
}

// The worker only sleeps. An endpoint thread applies the call, so a one-thread server needs no atomics.
void LedgerServer::handle_slow_call(crpc::ServerCall& call) {
  if (const auto request = decode_request(call.request()))
    std::this_thread::sleep_for(crpc::Duration(request->handler_ns));
  server_.post_task(0, [this, deferred = std::make_shared<crpc::ServerCall>(std::move(call))](
                           crpc::Endpoint&) { handle_account_call(threads_.front(), *deferred); });
}

void LedgerServer::handle_bulk_call(ThreadState& thread, crpc::Endpoint& endpoint, crpc::ServerCall& call) {
  const std::optional<BulkFields> fields = decode_bulk_header(call.request());
  if (!fields) return reject_request(thread, call);
  const auto deferred = std::make_shared<crpc::ServerCall>(std::move(call));
  verify_in_slices(endpoint, deferred->share_request(),
                   [this, &thread, &endpoint, deferred, fields](bool is_intact) {
                     if (!is_intact) return reject_request(thread, *deferred);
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

void LedgerServer::reject_request(ThreadState& thread, crpc::ServerCall& call) {
  ++thread.invalid_request_count;
  call.refuse(fmt::format("the request of {} bytes is not a valid ledger message", call.request().size()),
              crpc::Status::kInvalidMessage);
}

void LedgerServer::set_credentials(const crpc::Credentials& credentials) {
  server_.set_credentials(credentials);
  if (primary_) primary_->set_credentials(credentials);
}

bool LedgerServer::shut_down(crpc::Duration timeout) {
  server_.run_on_endpoints([this](crpc::Endpoint&, std::size_t index) {
    if (threads_[index].chunk_sender) threads_[index].chunk_sender->stop_sending();
  });
  const bool is_drained = server_.drain(timeout);
  server_.stop();
  return is_drained;
}

nlohmann::json LedgerServer::collect_statistics() const {
  CountsByName totals;
  for (const ThreadState& thread : threads_) {
    add_counts(totals, {{"handler_runs", thread.handler_run_count},
                        {"invalid_requests", thread.invalid_request_count},
                        {"chunk_bytes_due", thread.chunk_counters.due_bytes},
                        {"chunk_bytes_sent", thread.chunk_counters.sent_bytes},
                        {"chunk_errors", thread.chunk_counters.error_count},
                        {"chunk_bytes_received", thread.received_chunk_bytes}});
  }
  CounterTotals counters;
  counters.add_statistics(server_.get_statistics());
  nlohmann::json result = get_memory_usage();
  result.update(totals);
  result["ready"] = is_ready();
  result["uptime_seconds"] = to_seconds(read_clock() - start_time_);
  result["cpu_seconds"] = get_cpu_seconds(CLOCK_PROCESS_CPUTIME_ID);
  result["counters"] = counters.to_json();
  return result;
}

}  // namespace ledger
