// Sends messages through an ordered stream or as unordered calls, with one thread at each end.
#include <crpc/crpc.h>
#include <fmt/format.h>

#include <random>

#include "workload/flags.h"
#include "workload/process.h"

namespace {

using namespace std::chrono_literals;

constexpr crpc::MethodId kStreamMethod = 1;
constexpr crpc::MethodId kCallMethod = 2;
/// The messages are reused in turn. The first byte of each is its index.
constexpr std::size_t kDistinctMessageCount = 13;

struct Settings {
  std::vector<int> cpus = ledger::list_allowed_cpus();
  crpc::Duration duration = 1s;
  std::size_t message_bytes = std::size_t{4} << 20;
  /// Zero selects a stream.
  std::uint32_t unordered_depth = 0;
  std::string faults;
  bool busy_poll = false;
};

class Workload {
 public:
  explicit Workload(std::size_t message_bytes) {
    std::minstd_rand generator(std::random_device{}());
    for (std::size_t index = 0; index < kDistinctMessageCount; ++index) {
      const crpc::Buffer& message = messages_.emplace_back(message_bytes);
      std::generate_n(message.data(), message_bytes, [&] { return static_cast<std::byte>(generator()); });
      message.data()[0] = static_cast<std::byte>(index);
    }
  }

  const crpc::Buffer& get_message(std::uint64_t position) const {
    return messages_[position % kDistinctMessageCount];
  }
  bool is_expected_message(crpc::ByteView bytes, std::uint64_t position) const {
    return crpc::as_text(bytes) == crpc::as_text(get_message(position).get_view());
  }

 private:
  std::vector<crpc::Buffer> messages_;
};

void register_receivers(crpc::Server& server, const Workload& workload) {
  crpc::register_stream(server, kStreamMethod, [&workload](crpc::ServerCall& /*call*/) {
    return [&workload, count = std::uint64_t{0}](crpc::StreamMessage& message) mutable {
      if (!workload.is_expected_message(message.get_bytes(), count++)) message.reject("wrong message");
    };
  });
  server.register_method(kCallMethod, [&workload](crpc::ServerCall call) {
    const crpc::ByteView request = call.request();
    if (!workload.is_expected_message(request, static_cast<std::uint64_t>(request[0])))
      return call.fail("wrong message");
    call.respond(crpc::ByteView());
  });
}

// These two send until `end_time`, wait for the outstanding messages, and return the number of messages.

crpc::Task<std::uint64_t> write_stream(crpc::Session session, const Workload& workload,
                                       crpc::TimePoint end_time) {
  const crpc::StreamWriter writer = co_await crpc::open_stream(session, kStreamMethod);
  std::uint64_t count = 0;
  while (writer.is_open() && std::chrono::steady_clock::now() < end_time) {
    while (writer.try_write(workload.get_message(count))) ++count;
    const std::optional<crpc::StreamPosition> position = co_await writer.write(workload.get_message(count));
    if (position) ++count;
  }
  const crpc::StreamProgress progress = co_await writer.close();
  if (!progress.is_ok()) throw crpc::Error(progress.error_message);
  co_return progress.confirmed_position;
}

class UnorderedSender {
 public:
  UnorderedSender(crpc::Session session, const Workload& workload)
      : session_(std::move(session)), workload_(workload) {}

  std::uint64_t send_calls(crpc::Endpoint& endpoint, std::uint32_t depth, crpc::TimePoint end_time) {
    for (std::uint32_t index = 0; index < depth; ++index) send_call();
    while (completed_count_ < sent_count_) {
      endpoint.run_once();
      is_stopping_ = endpoint.get_time() >= end_time;
    }
    if (!error_message_.empty()) throw crpc::Error(error_message_);
    return completed_count_;
  }

 private:
  void send_call() {
    session_.call(kCallMethod, workload_.get_message(sent_count_++), options_,
                  [this](const crpc::CallResult& result) {
                    ++completed_count_;
                    if (!result.is_ok()) error_message_ = result.get_error_message();
                    if (result.is_ok() && !is_stopping_) send_call();
                  });
  }

  const crpc::Session session_;
  const Workload& workload_;
  const crpc::CallOptions options_{.timeout = 20s};
  std::uint64_t sent_count_ = 0;
  std::uint64_t completed_count_ = 0;
  bool is_stopping_ = false;
  std::string error_message_;
};

void run_benchmark(const Settings& settings) {
  const Workload workload(settings.message_bytes);
  const crpc::ClusterKey key = crpc::ClusterKey::generate();
  const crpc::Tuning tuning{.mtu = 1500, .busy_poll = settings.busy_poll};
  crpc::FaultOptions faults = crpc::FaultOptions::parse(settings.faults);
  faults.seed = std::random_device{}();
  crpc::Server server({.listen = "127.0.0.1:0",
                       .credentials = key,
                       .cpus = {settings.cpus[0]},
                       .tuning = tuning,
                       .faults = faults,
                       .service_name = crpc::ServiceName::make_unnamed()});
  register_receivers(server, workload);
  server.start();

  ledger::set_thread_affinity(std::array{settings.cpus[1 % settings.cpus.size()]});
  ++faults.seed;
  crpc::Endpoint endpoint({.credentials = key, .tuning = tuning, .faults = faults});
  // Large requests may take only half of the slots.
  const crpc::Session session = endpoint.open_session(
      server.get_local_address(), {.slot_count = std::max(32U, 2 * settings.unordered_depth),
                                   .service_name = crpc::ServiceName::make_unnamed()});
  const auto measure_rate = [&](crpc::Duration duration) {
    const crpc::TimePoint start_time = endpoint.get_time();
    const crpc::TimePoint end_time = start_time + duration;
    const std::uint64_t count =
        settings.unordered_depth == 0
            ? crpc::sync_wait(endpoint, write_stream(session, workload, end_time))
            : UnorderedSender(session, workload).send_calls(endpoint, settings.unordered_depth, end_time);
    return static_cast<double>(count) /
           std::chrono::duration<double>(endpoint.get_time() - start_time).count();
  };
  measure_rate(settings.duration / 5);
  const double rate = measure_rate(settings.duration);
  fmt::print("messages_per_second={:.1f} bulk_bits_per_second={:.0f}\n", rate,
             8 * rate * static_cast<double>(settings.message_bytes));
}

}  // namespace

int main(int argc, char** argv) try {
  Settings settings;
  CLI::App app(
      "Times an ordered stream or unordered calls on loopback, with encryption, and verifies every byte.");
  ledger::add_parsed_flag(app, "--cpus", settings.cpus, ledger::parse_cpu_list,
                          "CPUs to pin threads to, such as 2-3");
  ledger::add_duration_flag<std::ratio<1>>(app, "--seconds", settings.duration, 0.01, 3600, "Measured time");
  ledger::add_number_flag(app, "--message-bytes", settings.message_bytes, 1, 16 << 20,
                          "Size of each message");
  ledger::add_number_flag(app, "--unordered-depth", settings.unordered_depth, 0, 2048,
                          "Keep this many unordered calls outstanding instead of writing a stream");
  app.add_option("--faults", settings.faults, "Faults of both sides, such as loss=0.01");
  app.add_flag("--busy-poll", settings.busy_poll, "Never block in the kernel");
  CLI11_PARSE(app, argc, argv);
  run_benchmark(settings);
} catch (const std::exception& error) {
  fmt::print(stderr, "crpc-bench-stream: {}\n", error.what());
  return 1;
}
