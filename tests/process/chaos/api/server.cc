// A server with every kind of handler, which records each run. SIGTERM drains it; SIGINT first requires that
// it has released its resources.
#include <fstream>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "api/process.h"

namespace chaos {
namespace {

using namespace std::chrono_literals;

RequestHeader decode_header(crpc::ByteView request) {
  RequestHeader header{};
  if (request.size() < sizeof header) std::abort();
  std::memcpy(&header, request.data(), sizeof header);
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
  Service(const ProcessOptions& options, crpc::Client& client)
      : options_(options),
        shard_index_(static_cast<std::uint8_t>(options.node_index / 2)),
        peer_(open_peer_session(client)) {
    read_flags();
  }

  void read_flags() {
    is_stalling_ = options_.has_flag(fmt::format("stall-{}", options_.node_index));
    const bool must_hang = options_.has_flag(hang_flag_);
    must_recover_while_hung_ = options_.has_flag("must_recover_while_hung");
    is_inline_only_ = options_.has_flag("inline_only");
    must_hang_ = must_hang;
    is_second_primary_ = options_.has_flag(fmt::format("promoted-{}", shard_index_));
  }

  void register_methods(crpc::Server& server) {
    server_ = &server;
    server.run_on_endpoints([this](crpc::Endpoint& endpoint, std::size_t) {
      endpoint_peers_[&endpoint] = open_peer_session(endpoint);
    });
    server.register_method(kInline, [this](crpc::ServerCall call) {
      const RequestHeader header = record_run(call);
      spin_for_microseconds(header.handler_us);
      block_thread(header.call_id);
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
      const crpc::CallOptions options{
          .deadline = call.get_deadline(), .wait_for_ready = true, .metadata = call.get_metadata()};
      const bool uses_client = decode_header(call.request()).call_id % 2 == 0;
      const crpc::Session& peer = uses_client ? peer_ : endpoint_peers_.at(crpc::Endpoint::get_current());
      const crpc::CallResult result = co_await peer.call(kInline, call.request(), options);
      call.forward_result(result);
    });
    server.register_method(kFail, [this](crpc::ServerCall call) {
      const std::uint64_t call_id = record_run(call).call_id;
      call.fail(std::to_string(call_id), static_cast<std::uint32_t>(call_id));
    });
    server.register_method(kRefuse, [](crpc::ServerCall call) { call.refuse("refused by the handler"); });
    server.register_method(kAbort, [this](crpc::ServerCall call) {
      if (record_run(call).call_id % 2 == 0) throw std::runtime_error("requested exception");
    });
    server.register_method(kRedirect, [this](crpc::ServerCall call) {
      const bool is_second_primary = is_second_primary_;
      if (is_second_primary != (options_.node_index % 2 == 1))
        return call.redirect(options_.get_address(shard_index_, is_second_primary));
      send_response(call, record_run(call));
    });
    crpc::register_stream(
        server, kStream, [this](crpc::ServerCall& call) { return accept_stream(call); },
        {.dispatch = shard_index_ == 0 ? crpc::Dispatch::kInline : crpc::Dispatch::kWorkerPool});
  }

 private:
  /// What the streams of one name append to.
  struct StreamLog {
    std::atomic<std::uint64_t> length;
    std::atomic<std::uint64_t> stream_count;
  };

  template <class Owner>
  crpc::Session open_peer_session(Owner& owner) const {
    return owner.open_session(crpc::ServerName(options_.list_addresses(1 - shard_index_, false)),
                              {.service_name = format_service_name(1 - shard_index_)});
  }

  /// While the flags are set, one thread hangs, and one call in 200 blocks for 5 to 20 ms.
  void block_thread(std::uint64_t call_id) {
    if (is_stalling_ && call_id % 200 == 0) std::this_thread::sleep_for(5ms + call_id / 200 % 16 * 1ms);
    if (!must_hang_ || has_hung_thread_.exchange(true)) return;
    wait_for_hang_end();
    has_hung_thread_ = false;
  }

  /// While the flag is set, one stream handler hangs too. A file tells its writer, which cannot recover.
  void block_stream(const std::string& name) {
    if (!must_hang_ || has_hung_stream_.exchange(true)) return;
    const std::filesystem::path path = options_.directory / fmt::format("hung-{}-{}", name, shard_index_);
    std::ofstream(path).close();
    wait_for_hang_end();
    std::filesystem::remove(path);
    has_hung_stream_ = false;
  }

  void wait_for_hang_end() const {
    while (options_.has_flag(hang_flag_)) std::this_thread::sleep_for(5ms);
  }

  RequestHeader record_message(crpc::ByteView request) {
    const RequestHeader header = decode_header(request);
    ApiCall& record = records_[header.call_id];
    record.run_server_index = static_cast<std::uint8_t>(options_.node_index);
    record.run_process_index = options_.process_index;
    ++record.run_count;
    if (!are_equal(request, encode_request(header))) record.has_wrong_bytes = 1;
    return header;
  }

  RequestHeader record_run(const crpc::ServerCall& call) {
    const RequestHeader header = record_message(call.request());
    const auto metadata = call.get_metadata().find("id");
    const bool has_expected_metadata =
        header.call_id % 101 == 0 ? metadata == std::to_string(header.call_id) : !metadata;
    if (!has_expected_metadata || call.get_identity() != "chaos")
      records_[header.call_id].has_wrong_bytes = 1;
    return header;
  }

  /// Each message must extend the log of its stream's name, and no later stream may have that name.
  crpc::StreamHandler accept_stream(const crpc::ServerCall& call) {
    const std::lock_guard lock(mutex_);
    const std::string name(crpc::as_text(call.request()));
    StreamLog& log = logs_[name];
    const auto apply_message = [this, &log, name,
                                stream_count = ++log.stream_count](crpc::StreamMessage& message) {
      const std::uint64_t call_id = decode_header(message.get_bytes()).call_id;
      if (call_id % 5003 == 0) return message.reject("requested rejection");
      const std::uint64_t position = record_message(message.get_bytes()).stream_position;
      if (call_id % 5009 == 0) throw std::runtime_error("requested exception");
      if (!must_recover_while_hung_) {
        block_thread(call_id);
      } else if (!is_inline_only_) {
        block_stream(name);
      }
      if (position != message.get_position() || position != log.length++ || stream_count != log.stream_count)
        records_[call_id].is_out_of_order = 1;
    };
    return {apply_message, log.length};
  }

  /// A client frees the slot of an unanswered call only when the connection ends, which ends the call's
  /// resolution. An untracked call does not show when that happens.
  static bool is_holding_slot(const ApiCall& call) {
    const crpc::Status status{call.status};
    return call.resolution_count == 0 &&
           (call.finish_count == 0 || (call.is_untracked == 0 && status != crpc::Status::kSessionReset &&
                                       status != crpc::Status::kServerRestarted));
  }

  /// Also checks that the unanswered calls of a session do not exceed its slots.
  void defer_response(crpc::ServerCall& call, const RequestHeader& header) {
    ApiCall* record = &records_[header.call_id];
    const std::lock_guard lock(mutex_);
    std::set<const ApiCall*>& calls = deferred_calls_[{record->process_index, record->session_id}];
    calls.insert(record);
    if (calls.size() > header.slot_count && std::ranges::count_if(calls, [](const ApiCall* other) {
                                              return is_holding_slot(*other);
                                            }) > header.slot_count)
      record->exceeds_slots = 1;
    crpc::Endpoint::get_current()->schedule_task(
        header.handler_us * 1us, [this, header, record, &calls, call = std::move(call)]() mutable {
          {
            const std::lock_guard task_lock(mutex_);
            calls.erase(record);
          }
          // Tasks never move, so new ones for the hung thread would block their sessions again and again.
          if (header.call_id % 4 != 0 || (must_hang_ && must_recover_while_hung_ && !is_inline_only_))
            return send_response(call, header);
          server_->post_task(
              header.call_id / 4 % options_.thread_count,
              [header, call = std::move(call)](crpc::Endpoint&) mutable { send_response(call, header); });
        });
  }

  const ProcessOptions& options_;
  ApiCall* records_ = options_.map_records();
  std::string hang_flag_ = fmt::format("hang-{}", options_.node_index);
  std::uint8_t shard_index_;
  crpc::Server* server_ = nullptr;
  crpc::Session peer_;
  std::map<const crpc::Endpoint*, crpc::Session> endpoint_peers_;
  std::atomic<bool> is_stalling_;
  std::atomic<bool> must_hang_;
  std::atomic<bool> must_recover_while_hung_;
  std::atomic<bool> is_inline_only_;
  std::atomic<bool> has_hung_thread_;
  std::atomic<bool> has_hung_stream_;
  std::atomic<bool> is_second_primary_;
  std::mutex mutex_;
  std::map<std::pair<std::uint16_t, std::uint16_t>, std::set<const ApiCall*>> deferred_calls_;
  std::map<std::string, StreamLog> logs_;
};

void check_limits(const crpc::Statistics& statistics, const crpc::ServerOptions& options) {
  // The first deferral of each method may exceed max_deferred_calls.
  constexpr std::uint64_t kDeferringMethodCount = 5;
  const std::uint64_t memory_bytes = statistics.server_memory_bytes;
  const std::uint64_t deferred_count = statistics.deferred_calls;
  if (memory_bytes > options.limits.max_server_memory_bytes * options.thread_count)
    throw std::runtime_error(fmt::format("server_memory_bytes {} exceeds the limit", memory_bytes));
  if (deferred_count > (options.limits.max_deferred_calls + kDeferringMethodCount) * options.thread_count)
    throw std::runtime_error(fmt::format("deferred_calls {} exceeds the limit", deferred_count));
}

/// Throws unless `server` releases the resources of its clients, which have exited.
void wait_until_idle(const crpc::Server& server, bool has_short_idle_timeout) {
  for (const auto deadline = std::chrono::steady_clock::now() + 20s;; std::this_thread::sleep_for(5ms)) {
    const crpc::Statistics statistics = server.get_statistics();
    if (statistics.deferred_calls == 0 &&
        (!has_short_idle_timeout || statistics.server_memory_bytes + statistics.server_connections == 0))
      return;
    if (std::chrono::steady_clock::now() > deadline)
      throw std::runtime_error(crpc::format_prometheus(statistics) +
                               crpc::format_connections(server.list_connections()) +
                               "an idle server holds resources");
  }
}

int run_server(const ProcessOptions& options, const std::string& listen_address) {
  install_signal_handlers();
  crpc::ServerOptions server_options{
      .listen = listen_address,
      .thread_count = options.thread_count,
      .credentials = options.load_credentials(),
      .faults = options.parse_faults(),
      .service_name = format_service_name(static_cast<int>(options.node_index / 2))};
  if (options.has_small_limits) {
    server_options.limits.max_server_memory_bytes = 12 << 20;
    server_options.limits.max_deferred_calls = 200;
    server_options.max_queued_worker_calls = 50;
    server_options.tuning.idle_timeout = 1s;
  }
  crpc::Client client({.credentials = options.load_credentials()});
  Service service(options, client);
  crpc::Server server(server_options);
  service.register_methods(server);
  server.start();
  std::puts("listening");
  while (stop_signal == 0) {
    std::this_thread::sleep_for(5ms);
    service.read_flags();
    if (must_reload_keys.exchange(false)) {
      server.set_credentials(options.load_credentials());
      client.set_credentials(options.load_credentials());
    }
    check_limits(server.get_statistics(), server_options);
  }
  if (stop_signal == SIGINT) wait_until_idle(server, options.has_small_limits);
  fmt::print("drained: {}\n", server.drain(5s));
  return 0;
}

}  // namespace
}  // namespace chaos

int main(int argc, char** argv) try {
  CLI::App app("The server of an API cluster");
  chaos::ProcessOptions options;
  std::string listen_address;
  options.add_flags(app);
  app.add_option("--listen", listen_address)->required();
  CLI11_PARSE(app, argc, argv);
  return chaos::run_server(options, listen_address);
} catch (const std::exception& error) {
  std::puts(error.what());
  return 1;
}
