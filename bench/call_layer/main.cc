// Times each feature of the call layer beside a plain call with a callback. One thread polls a client and a
// server endpoint in turn over loopback, so each side's time includes its encryption and system calls.
#include <crpc/crpc.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <regex>

#include "echo.crpc.h"

namespace call_bench {
namespace {

enum class Style { kCallback, kErrorCode, kStub, kAwait, kStopToken, kWhenAll };

struct Case {
  const char* name;
  Style style = Style::kCallback;
  bool checks_identity = false;
  bool sends_metadata = false;
  bool retries = false;
  crpc::Interceptor interceptor;
  crpc::Handler handler;
};

constexpr crpc::MethodId kEcho = 1;
constexpr std::uint32_t kDepth = 512;
constexpr std::string_view kTraceparent = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01";
using Request = std::array<std::uint32_t, 8>;

void echo_request(crpc::ServerCall& call) { call.respond(call.request()); }

std::vector<Case> list_cases() {
  return {
      {"callback"},
      {.name = "allowed_identities", .checks_identity = true},
      {.name = "interceptor", .interceptor = [](crpc::ServerCall&) {}},
      {.name = "reply_observer",
       .interceptor =
           [](crpc::ServerCall& call) { call.add_reply_observer([](const crpc::CallResult&) {}); }},
      {.name = "metadata",
       .sends_metadata = true,
       .handler =
           [](crpc::ServerCall call) {
             if (call.get_metadata().find("traceparent") == kTraceparent) echo_request(call);
           }},
      {.name = "error_code",
       .style = Style::kErrorCode,
       .handler =
           [](crpc::ServerCall call) {
             std::uint32_t error_code = 0;
             std::memcpy(&error_code, call.request().data(), sizeof(error_code));
             call.fail("insufficient funds", error_code);
           }},
      {.name = "retrying_session", .retries = true},
      {"protobuf_stub", Style::kStub},
      {"await", Style::kAwait},
      {"await_stop_token", Style::kStopToken},
      {"when_all", Style::kWhenAll},
  };
}

struct Measurement {
  double client_ns;
  double server_ns;
};

/// Keeps kDepth calls in flight and checks every result.
class Trial {
 public:
  Trial(const Case& benchmark_case, const crpc::ClusterKey& key)
      : style_(benchmark_case.style),
        server_({.listen = "127.0.0.1:0",
                 .credentials = key,
                 .interceptor = benchmark_case.interceptor,
                 .service_name = crpc::ServiceName::make_unnamed()}),
        client_({.credentials = key}),
        session_(
            client_.open_session(server_.get_local_address(),
                                 {.slot_count = kDepth, .service_name = crpc::ServiceName::make_unnamed()})),
        stub_(session_) {
    crpc::MethodOptions method_options;
    if (benchmark_case.checks_identity) method_options.allowed_identities = {"operator", key.name};
    const crpc::Handler echo_handler = [](crpc::ServerCall call) { echo_request(call); };
    server_.register_method(kEcho, benchmark_case.handler ? benchmark_case.handler : echo_handler,
                            method_options);
    EchoService::register_methods(server_, *this);
    if (benchmark_case.retries) session_ = crpc::make_retrying_session(session_);
    if (benchmark_case.sends_metadata) metadata_.set("traceparent", kTraceparent);
    options_.metadata = metadata_;
  }

  Payload echo_payload(const Payload& payload) const { return payload; }

  Measurement run_calls(std::uint32_t call_count) {
    remaining_call_count_ = call_count;
    completed_call_count_ = 0;
    const crpc::TimePoint start_time = client_.get_time();
    for (std::uint32_t index = 0; index < kDepth; index += style_ == Style::kWhenAll ? 2 : 1) start_caller();
    crpc::Duration server_time{};
    while (completed_call_count_ < call_count) {
      client_.poll();
      const crpc::TimePoint poll_time = server_.get_time();
      while (server_.poll()) {
      }
      server_time += server_.get_time() - poll_time;
    }
    const crpc::Duration client_time = client_.get_time() - start_time - server_time;
    if (error_count_ > 0) throw crpc::Error(fmt::format("{} calls had a wrong result", error_count_));
    return {static_cast<double>(client_time.count()) / call_count,
            static_cast<double>(server_time.count()) / call_count};
  }

 private:
  static crpc::ByteView get_bytes(const Request& request) { return std::as_bytes(std::span(request)); }
  Request make_request() { return {--remaining_call_count_}; }

  void record_result(bool is_correct) {
    ++completed_call_count_;
    if (!is_correct) ++error_count_;
  }
  void check_result(const crpc::CallResult& result, const Request& request) {
    record_result(style_ == Style::kErrorCode
                      ? result.get_error_code() == request[0]
                      : crpc::as_text(result.response()) == crpc::as_text(get_bytes(request)));
  }

  void start_caller() {
    if (style_ == Style::kStub) return call_stub();
    if (style_ == Style::kCallback || style_ == Style::kErrorCode) return call_with_callback();
    crpc::spawn_task(style_ == Style::kWhenAll ? await_pairs() : await_calls());
  }

  void call_with_callback() {
    if (remaining_call_count_ == 0) return;
    const Request request = make_request();
    session_.call(kEcho, get_bytes(request), options_, [this, request](const crpc::CallResult& result) {
      check_result(result, request);
      call_with_callback();
    });
  }

  void call_stub() {
    if (remaining_call_count_ == 0) return;
    Payload payload;
    payload.set_sequence(make_request()[0]);
    stub_.echo_payload(payload, options_,
                       [this, sequence = payload.sequence()](const crpc::TypedResult<Payload>& result) {
                         record_result(result.is_ok() && result.get_response().sequence() == sequence);
                         call_stub();
                       });
  }

  crpc::Task<> await_calls() {
    const std::stop_source stop_source;
    const std::stop_token stop_token =
        style_ == Style::kStopToken ? stop_source.get_token() : std::stop_token();
    while (remaining_call_count_ > 0) {
      const Request request = make_request();
      check_result(co_await session_.call(kEcho, get_bytes(request), options_, stop_token), request);
    }
  }

  crpc::Task<> await_pairs() {
    while (remaining_call_count_ > 0) {
      const Request first = make_request();
      const Request second = make_request();
      const auto results = co_await crpc::when_all(session_.call(kEcho, get_bytes(first), options_),
                                                   session_.call(kEcho, get_bytes(second), options_));
      check_result(std::get<0>(results), first);
      check_result(std::get<1>(results), second);
    }
  }

  const Style style_;
  std::uint32_t remaining_call_count_ = 0;
  std::uint32_t completed_call_count_ = 0;
  std::uint32_t error_count_ = 0;
  crpc::Metadata metadata_;
  crpc::CallOptions options_{.timeout = std::chrono::seconds(20)};
  crpc::Endpoint server_;
  crpc::Endpoint client_;
  crpc::Session session_;
  EchoClient stub_;
};

std::string format_range(std::vector<Measurement> measurements, double Measurement::*side) {
  std::ranges::sort(measurements, {}, side);
  return fmt::format("{:.1f} ({:.1f}-{:.1f})", measurements[measurements.size() / 2].*side,
                     measurements.front().*side, measurements.back().*side);
}

void run_cases(const std::regex& filter, std::uint32_t call_count, std::uint32_t round_count) {
  crpc::ClusterKey key = crpc::ClusterKey::generate();
  key.name = "gateway";
  std::vector<Case> cases = list_cases();
  std::erase_if(cases, [&](const Case& candidate) { return !std::regex_search(candidate.name, filter); });
  if (cases.empty()) throw crpc::Error("--filter matches no case");
  std::vector<std::vector<Measurement>> measurements(cases.size());
  for (std::uint32_t round = 0; round < round_count; ++round) {
    for (std::size_t index = 0; index < cases.size(); ++index) {
      Trial trial(cases[index], key);
      trial.run_calls(100 * kDepth);
      measurements[index].push_back(trial.run_calls(call_count / 2 * 2));
    }
  }
  fmt::print("ns per call: median (range)\n{:<20}{:>24}{:>24}\n", "case", "client", "server");
  for (std::size_t index = 0; index < cases.size(); ++index) {
    fmt::print("{:<20}{:>24}{:>24}\n", cases[index].name,
               format_range(measurements[index], &Measurement::client_ns),
               format_range(measurements[index], &Measurement::server_ns));
  }
}

}  // namespace
}  // namespace call_bench

int main(int argc, char** argv) {
  std::string filter;
  std::uint32_t call_count = 1'000'000;
  std::uint32_t round_count = 7;
  CLI::App app("Times each feature of the call layer beside a plain call with a callback.");
  app.option_defaults()->always_capture_default();
  app.add_option("--filter", filter, "A regular expression that selects cases");
  app.add_option("--calls", call_count, "Calls per case and round")->check(CLI::Range(2, 1 << 30));
  app.add_option("--rounds", round_count, "Each round runs every case once")->check(CLI::Range(1, 1000));
  CLI11_PARSE(app, argc, argv);
  try {
    call_bench::run_cases(std::regex(filter), call_count, round_count);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
