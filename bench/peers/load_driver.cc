#include "load_driver.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "pinned_threads.h"

namespace bench {
namespace {

// Keeps an overloaded generator from starving the receive path.
constexpr int kMaxArrivalsPerPoll = 256;

std::uint64_t get_payload_bytes(const ledger::BulkRequest& request) {
  return request.fields.request_bytes + request.fields.response_bytes;
}

}  // namespace

LoadDriver::LoadDriver(const ledger::LoadOptions& options, std::span<const ledger::BulkRequest> bulk_requests,
                       std::uint32_t thread_index)
    : options_(options),
      bulk_requests_(bulk_requests),
      thread_index_(thread_index),
      endpoint_count_((options.endpoint_count + thread_index) / options.process.thread_count),
      server_count_(options.servers.size()),
      generator_(options.workload),
      random_(~options.process.seed, ledger::make_call_id(options.client_id, thread_index)),
      recorder_(options, endpoint_count_),
      next_call_id_(ledger::make_call_id(options.client_id, thread_index + 1)) {}

void LoadDriver::complete_call(std::uint32_t connection_index, const PendingCall& call,
                               crpc::ByteView response, crpc::TimePoint now) {
  if (now - call.arrival_time > options_.timeout) [[unlikely]] {
    fail_call(connection_index, call, "timeout");
    return;
  }
  recorder_.record_response(make_sample(connection_index, call.arrival_time, now), call.request,
                            call.request_bytes, response);
  if (options_.depth > 0 && now < end_) issue_call(connection_index, now);
}

void LoadDriver::complete_bulk(std::uint32_t connection_index, const PendingBulk& bulk,
                               crpc::ByteView response, bool is_intact) {
  const ledger::BulkFields& expected = bulk.request->fields;
  const bool is_correct = is_intact && response.size() == expected.response_bytes &&
                          ledger::decode_bulk_header(response) == expected;
  finish_bulk(connection_index, bulk, is_correct ? "ok" : "wrong_response");
}

void LoadDriver::fail_call(std::uint32_t connection_index, const PendingCall& call, std::string_view status) {
  const crpc::TimePoint now = Clock::now();
  recorder_.record_error(make_sample(connection_index, call.arrival_time, now), status);
  if (options_.depth > 0 && now < end_) issue_call(connection_index, now);
}

void LoadDriver::finish_bulk(std::uint32_t connection_index, const PendingBulk& bulk,
                             std::string_view status) {
  const crpc::TimePoint now = Clock::now();
  if (status == "ok" && now - bulk.arrival_time > options_.timeout) status = "timeout";
  recorder_.record_bulk_completion(make_sample(connection_index, bulk.arrival_time, now),
                                   get_payload_bytes(*bulk.request), status);
  if (options_.bulk_depth > 0 && now < end_) issue_bulk(connection_index, now);
}

void LoadDriver::issue_call(std::uint32_t connection_index, crpc::TimePoint arrival_time) {
  recorder_.record_issue();
  client_->send_call(connection_index, {generator_.generate_call(next_call_id_), arrival_time});
  next_call_id_ += options_.process.thread_count;
}

std::uint64_t LoadDriver::issue_bulk(std::uint32_t connection_index, crpc::TimePoint arrival_time) {
  const ledger::BulkRequest& request = bulk_requests_[bulk_count_++ % bulk_requests_.size()];
  recorder_.record_bulk_issue();
  client_->send_bulk(connection_index, {&request, arrival_time});
  return get_payload_bytes(request);
}

void LoadDriver::start_arrivals(crpc::TimePoint start) {
  const double rate = options_.rate * endpoint_count_ / options_.endpoint_count;
  call_arrivals_ = {start, rate, random_.draw_exponential(1)};
  if (options_.wave_calls > 0) wave_arrivals_ = {start, 1 / ledger::to_seconds(options_.wave_interval), 0};
  // One endpoint sends the whole paced stream, so that its congestion window stays open.
  if (thread_index_ == 0) bulk_arrivals_ = {start, options_.bulk_rate, 0};
  const std::uint64_t depth = std::uint64_t{options_.depth} * options_.session_count;
  for (std::uint32_t index = 0; index < get_connection_count(); ++index) {
    for (std::uint64_t count = 0; count < depth; ++count) issue_call(index, start);
    for (std::uint32_t count = 0; count < options_.bulk_depth; ++count) issue_bulk(index, start);
  }
}

bool LoadDriver::issue_due_arrivals(crpc::TimePoint now) {
  int arrival_count = 0;
  for (; arrival_count < kMaxArrivalsPerPoll && call_arrivals_.get_next_time() <= now; ++arrival_count) {
    issue_call(random_.draw_below(get_connection_count()), call_arrivals_.get_next_time());
    call_arrivals_.advance_by(random_.draw_exponential(1));
  }
  for (; wave_arrivals_.get_next_time() <= now; ++arrival_count) {
    for (std::uint32_t index = 0; index < endpoint_count_ * options_.wave_calls; ++index) {
      issue_call(index / options_.wave_calls * server_count_ + index % server_count_,
                 wave_arrivals_.get_next_time());
    }
    wave_arrivals_.advance_by(1);
  }
  if (bulk_arrivals_.get_next_time() <= now) {
    const std::uint64_t bytes = issue_bulk(bulk_count_ % server_count_, bulk_arrivals_.get_next_time());
    bulk_arrivals_.advance_by(static_cast<double>(bytes));
    ++arrival_count;
  }
  return arrival_count > 0;
}

crpc::Duration LoadDriver::run_until(crpc::TimePoint end) {
  crpc::Duration busy_time{};
  for (crpc::TimePoint now = Clock::now(); now < end;) {
    const bool has_issued = issue_due_arrivals(now);
    const bool has_transferred = client_->poll_connections(now);
    const crpc::TimePoint previous = std::exchange(now, Clock::now());
    if (has_issued || has_transferred) busy_time += now - previous;
  }
  return busy_time;
}

void LoadDriver::run_load(PeerClient& client, crpc::TimePoint start) {
  client_ = &client;
  end_ = start + options_.warmup + options_.duration;
  recorder_.set_measured_interval(start + options_.warmup, end_);
  std::this_thread::sleep_until(start);
  start_arrivals(start);
  run_until(start + options_.warmup);

  const double initial_cpu_seconds = ledger::get_cpu_seconds(CLOCK_THREAD_CPUTIME_ID);
  busy_time_ = run_until(end_);
  cpu_seconds_ = ledger::get_cpu_seconds(CLOCK_THREAD_CPUTIME_ID) - initial_cpu_seconds;

  for (crpc::TimePoint now = Clock::now(); now < end_ + options_.timeout; now = Clock::now()) {
    issue_due_arrivals(end_ - crpc::Duration(1));
    if (!recorder_.has_outstanding_calls()) break;
    client.poll_connections(now);
  }
  recorder_.record_missed_arrivals(call_arrivals_.count_remaining(end_));
  client.abandon_calls();
}

nlohmann::json run_load_threads(const ledger::LoadOptions& options, const ClientFactory& create_client) {
  const auto bulk_requests =
      ledger::build_bulk_requests(options.bulk_request_bytes, options.bulk_response_bytes);
  const std::uint32_t thread_count = options.process.thread_count;
  std::vector<std::unique_ptr<LoadDriver>> drivers(thread_count);
  std::vector<std::unique_ptr<PeerClient>> clients(thread_count);
  run_pinned_threads(options.process, [&](std::uint32_t index) {
    drivers[index] = std::make_unique<LoadDriver>(options, bulk_requests, index);
    clients[index] = create_client(*drivers[index]);
  });
  const crpc::TimePoint start = ledger::compute_start_time(options);
  run_pinned_threads(options.process,
                     [&](std::uint32_t index) { drivers[index]->run_load(*clients[index], start); });

  ledger::LoadRecorder total = drivers[0]->get_recorder();
  PacketCounts packets;
  double cpu_seconds = 0;
  crpc::Duration busy_time{};
  for (std::uint32_t index = 0; index < thread_count; ++index) {
    if (index > 0) total += drivers[index]->get_recorder();
    packets += clients[index]->count_packets();
    cpu_seconds += drivers[index]->get_cpu_seconds();
    busy_time += drivers[index]->get_busy_time();
  }
  nlohmann::json result = total.to_json();
  result["calls_per_datagram"] = ledger::compute_ratio(result["issued"], packets.sent_count);
  result["retransmit_fraction"] = ledger::compute_ratio(packets.retransmitted_count, packets.sent_count);
  result["cpu_seconds"] = cpu_seconds;
  result["busy_fraction"] = ledger::compute_ratio(busy_time.count(), options.duration.count() * thread_count);
  result.update(ledger::get_memory_usage());
  return result;
}

}  // namespace bench
