// A server with every kind of handler, which records each run. SIGTERM drains it; SIGINT first requires that
// it has released its resources.
#include <map>
#include <mutex>
#include <thread>

#include "process.h"

namespace audit {
namespace {

using namespace std::chrono_literals;

RequestHeader decode_header(const crpc::ServerCall& call) {
  RequestHeader header{};
  if (call.request().size() < sizeof header) std::abort();
  std::memcpy(&header, call.request().data(), sizeof header);
  return header;
}

void send_response(crpc::ServerCall& call, const RequestHeader& header) {
  const crpc::Buffer response = generate_payload(header.call_id, header.response_bytes);
  if (header.call_id % 3 == 0) return call.respond(response);
  if (header.call_id % 3 == 1) return call.respond(response.get_view());
  call.respond_in_place(response.size(), [&](std::span<std::byte> output) {
    std::ranges::copy(response.get_view(), output.begin());
  });
}

class Service {
 public:
  Service(const ProcessOptions& options, int server_index, crpc::Client& client)
      : records_(map_records(options.directory)),
        process_index_(options.process_index),
        server_index_(static_cast<std::uint8_t>(server_index)),
        peer_(client.open_session(format_address(1 - server_index))) {}

  void register_methods(crpc::Server& server) {
    server.register_method(kInline, [this](crpc::ServerCall call) {
      const RequestHeader header = record_run(call);
      const std::int64_t end_time = get_time_ns() + header.handler_us * 1000L;
      while (get_time_ns() < end_time) {
      }
      send_response(call, header);
    });
    server.register_method(
        kWorkerPool,
        [this](crpc::ServerCall call) {
          const RequestHeader header = record_run(call);
          std::this_thread::sleep_for(header.handler_us * 1us);
          send_response(call, header);
        },
        crpc::Dispatch::kWorkerPool);
    server.register_method(kDeferred,
                           [this](crpc::ServerCall call) { defer_response(call, record_run(call)); });
    server.register_method(kWithheld, [this](crpc::ServerCall call) {
      const RequestHeader header = record_run(call);
      const crpc::Buffer response = generate_payload(header.call_id, header.response_bytes);
      const crpc::ResponseGroupId group_id = header.call_id / 64;
      if (!call.try_withhold_response(group_id, response.get_view())) return defer_response(call, header);
      crpc::Endpoint* endpoint = crpc::Endpoint::get_current();
      endpoint->schedule_task(header.handler_us * 1us, [=] { endpoint->send_withheld_responses(group_id); });
    });
    server.register_method(kForward, [this](crpc::ServerCall call) -> crpc::Task<> {
      const crpc::CallOptions options{.deadline = call.get_deadline(), .metadata = call.get_metadata()};
      const crpc::CallResult result = co_await peer_.call(kInline, call.request(), options);
      call.forward_result(result);
    });
    server.register_method(kFail, [this](crpc::ServerCall call) {
      const std::uint64_t call_id = record_run(call).call_id;
      call.fail(std::to_string(call_id), static_cast<std::uint32_t>(call_id));
    });
    server.register_method(kRefuse, [](crpc::ServerCall call) { call.refuse("refused by the handler"); });
  }

 private:
  RequestHeader record_run(const crpc::ServerCall& call) {
    const RequestHeader header = decode_header(call);
    CallRecord& record = records_[header.call_id];
    record.run_server_index = server_index_;
    record.run_process_index = process_index_;
    ++record.run_count;
    const auto metadata = call.get_metadata().find("id");
    const bool has_expected_metadata =
        header.call_id % 101 == 0 ? metadata == std::to_string(header.call_id) : !metadata;
    if (!are_equal(call.request(), encode_request(header)) || !has_expected_metadata ||
        call.get_identity() != "audit")
      record.has_wrong_bytes = 1;
    return header;
  }

  /// Also checks that the unanswered calls of a session do not exceed its slots.
  void defer_response(crpc::ServerCall& call, const RequestHeader& header) {
    CallRecord& record = records_[header.call_id];
    const std::pair session(header.call_id >> kCallIndexBits, record.session_id);
    const std::lock_guard lock(mutex_);
    if (++deferred_counts_[session] > header.slot_count) record.exceeds_slots = 1;
    crpc::Endpoint::get_current()->schedule_task(
        header.handler_us * 1us,
        [this, header, session, deferred = std::make_shared<crpc::ServerCall>(std::move(call))] {
          {
            const std::lock_guard task_lock(mutex_);
            --deferred_counts_[session];
          }
          send_response(*deferred, header);
        });
  }

  CallRecord* records_;
  std::uint16_t process_index_;
  std::uint8_t server_index_;
  crpc::Session peer_;
  std::mutex mutex_;
  std::map<std::pair<std::uint64_t, std::uint16_t>, std::uint32_t> deferred_counts_;
};

void check_limits(const crpc::Statistics& statistics, const crpc::ServerOptions& options) {
  // The first deferral of each method may exceed max_deferred_calls.
  constexpr std::uint64_t kDeferringMethodCount = 4;
  const std::uint64_t memory_bytes = statistics.server_memory_bytes;
  const std::uint64_t deferred_count = statistics.deferred_calls;
  if (memory_bytes > options.limits.max_server_memory_bytes * options.thread_count)
    throw std::runtime_error(fmt::format("server_memory_bytes {} exceeds the limit", memory_bytes));
  if (deferred_count > (options.limits.max_deferred_calls + kDeferringMethodCount) * options.thread_count)
    throw std::runtime_error(fmt::format("deferred_calls {} exceeds the limit", deferred_count));
}

int run_server(const ProcessOptions& options, int server_index) {
  install_signal_handlers();
  crpc::ServerOptions server_options{.listen = "0.0.0.0:7400",
                                     .thread_count = options.thread_count,
                                     .credentials = options.load_credentials(),
                                     .faults = options.parse_faults()};
  if (options.has_small_limits) {
    server_options.limits.max_server_memory_bytes = 12 << 20;
    server_options.limits.max_deferred_calls = 200;
    server_options.max_queued_worker_calls = 50;
    server_options.tuning.idle_timeout = 1s;
  }
  crpc::Client client({.credentials = options.load_credentials()});
  Service service(options, server_index, client);
  crpc::Server server(server_options);
  service.register_methods(server);
  server.start();
  while (stop_signal == 0) {
    std::this_thread::sleep_for(5ms);
    if (must_reload_keys.exchange(false)) {
      server.set_credentials(options.load_credentials());
      client.set_credentials(options.load_credentials());
    }
    check_limits(server.get_statistics(), server_options);
  }
  const crpc::Statistics statistics = server.get_statistics();
  if (stop_signal == SIGINT &&
      (statistics.deferred_calls != 0 ||
       (options.has_small_limits && statistics.server_memory_bytes + statistics.server_connections != 0)))
    throw std::runtime_error("an idle server holds resources:\n" +
                             crpc::format_connections(server.list_connections()) +
                             crpc::format_prometheus(statistics));
  fmt::print("drained: {}\n", server.drain(5s));
  return 0;
}

}  // namespace
}  // namespace audit

int main(int argc, char** argv) try {
  CLI::App app("The server of the promise audit");
  audit::ProcessOptions options;
  int server_index = 0;
  options.add_flags(app);
  app.add_option("--server-index", server_index)->required();
  CLI11_PARSE(app, argc, argv);
  return audit::run_server(options, server_index);
} catch (const std::exception& error) {
  std::puts(error.what());
  return 1;
}
