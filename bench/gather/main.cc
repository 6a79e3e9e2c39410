#include <crpc/crpc.h>
#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <random>
#include <thread>

#include "workload/flags.h"
#include "workload/process.h"

namespace {

using namespace std::chrono_literals;

constexpr crpc::MethodId kReadMethod = 1;

struct Settings {
  std::size_t server_count = 300;
  std::size_t client_thread_count = 4;
  std::size_t response_bytes = 65536;
  crpc::Duration timeout = 1s;
  crpc::Duration warmup = 1s;
  crpc::Duration duration = 10s;
  crpc::FaultOptions faults;
};

/// One call at a time on each session.
class ClosedLoops {
 public:
  ClosedLoops(const crpc::Buffer& expected_response, crpc::Duration timeout)
      : expected_response_(expected_response), timeout_(timeout) {}

  void issue_call(const crpc::Session& session) {
    session.call(kReadMethod, crpc::ByteView{}, {.timeout = timeout_},
                 [this, session](const crpc::CallResult& result) {
                   if (result.status == crpc::Status::kClosed) return;
                   if (result.is_ok() &&
                       crpc::as_text(result.response()) != crpc::as_text(expected_response_.get_view()))
                     has_wrong_response = true;
                   ++(result.is_ok() ? ok_count : failure_count);
                   issue_call(session);
                 });
  }

  std::atomic<std::uint64_t> ok_count = 0;
  std::atomic<std::uint64_t> failure_count = 0;
  std::atomic<bool> has_wrong_response = false;

 private:
  const crpc::Buffer& expected_response_;
  crpc::Duration timeout_;
};

void run_benchmark(const Settings& settings) {
  ledger::raise_file_limit();
  const crpc::ClusterKey key = crpc::ClusterKey::generate();
  std::mt19937_64 random(std::random_device{}());
  const crpc::Buffer response(settings.response_bytes);
  std::generate_n(response.data(), response.size(), [&random] { return static_cast<std::byte>(random()); });
  const auto seed_faults = [&] {
    crpc::FaultOptions faults = settings.faults;
    faults.seed = random();
    return faults;
  };

  std::deque<crpc::Server> servers;
  for (std::size_t number = 1; number <= settings.server_count; ++number) {
    crpc::Server& server = servers.emplace_back(
        crpc::ServerOptions{.listen = fmt::format("127.1.{}.{}:0", number / 256, number % 256),
                            .credentials = key,
                            .faults = seed_faults(),
                            .service_name = crpc::ServiceName::make_unnamed()});
    server.register_method(kReadMethod, [&response](crpc::ServerCall call) { call.respond(response); });
    server.start();
  }
  ClosedLoops loops(response, settings.timeout);
  crpc::Client client(
      {.thread_count = settings.client_thread_count, .credentials = key, .faults = seed_faults()});
  for (const crpc::Server& server : servers)
    loops.issue_call(client.open_session(server.get_local_address(), crpc::kUnnamedSession));

  std::this_thread::sleep_for(settings.warmup);
  loops.ok_count = 0;
  loops.failure_count = 0;
  const crpc::TimePoint start_time = std::chrono::steady_clock::now();
  std::this_thread::sleep_for(settings.duration);
  const auto byte_count = static_cast<double>(loops.ok_count * settings.response_bytes);
  const double seconds = std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
  if (loops.has_wrong_response) throw crpc::Error("a response differs from what its server sent");
  fmt::print("response_bytes_per_second={:.0f} errors={}\n", byte_count / seconds,
             loops.failure_count.load());
}

}  // namespace

int main(int argc, char** argv) try {
  Settings settings;
  CLI::App app("One multi-threaded Client reads large responses from many servers on 127.1.0.0/16.");
  ledger::add_number_flag(app, "--servers", settings.server_count, 1, 4096, "Servers, each with a thread");
  ledger::add_number_flag(app, "--client-threads", settings.client_thread_count, 1, 256,
                          "Endpoint threads of the Client");
  ledger::add_number_flag(app, "--response-bytes", settings.response_bytes, 1, 16 << 20,
                          "Size of a response");
  ledger::add_duration_flag<std::milli>(app, "--timeout-ms", settings.timeout, 1, 1e6, "Timeout of a call");
  ledger::add_duration_flag<std::ratio<1>>(app, "--warmup-seconds", settings.warmup, 0, 3600,
                                           "Load before the measured interval");
  ledger::add_duration_flag<std::ratio<1>>(app, "--seconds", settings.duration, 0.01, 3600,
                                           "Length of the measured interval");
  ledger::add_parsed_flag(app, "--faults", settings.faults, crpc::FaultOptions::parse,
                          "Faults for received datagrams, such as loss=0.01");
  CLI11_PARSE(app, argc, argv);
  run_benchmark(settings);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "crpc-bench-gather: {}\n", error.what());
  return 2;
}
