// The replicated counter of docs/upgrades.md, in the release COUNTER_RELEASE.
//   counter-N serve ADDRESS
//   counter-N add|subtract AMOUNT [CALL_COUNT]

#include <csignal>
#include <iostream>

#include "crpc/client.h"
#include "crpc/replication/http_options.h"
#include "crpc/replication/replica.h"
#include "crpc/replication/sharded_session.h"

namespace {

namespace replication = crpc::replication;

constexpr crpc::Method<std::int64_t, std::int64_t> kAdd{1};
constexpr crpc::Method<std::int64_t, std::int64_t> kSubtract{2};
constexpr bool kHasSubtract = COUNTER_RELEASE >= 2;
constexpr std::uint32_t kMaxReadFormat = COUNTER_RELEASE >= 2 ? 2 : 1;
constexpr std::uint32_t kWrittenFormat = COUNTER_RELEASE >= 3 ? 2 : 1;

/// Format 1 has the value as an integer, and format 2 as a text.
class Counter : public replication::StateMachine {
  void apply_command(replication::Operation& command) override {
    command.dispatch_method(kAdd, [this](std::int64_t amount) { return value_ += amount; });
    if (kHasSubtract)
      command.dispatch_method(kSubtract, [this](std::int64_t amount) { return value_ -= amount; });
  }
  void run_query(replication::Operation& query) const override { query.encode_result(value_); }
  void write_snapshot(replication::SnapshotWriter& writer) const override {
    writer.write_message(kWrittenFormat);
    kWrittenFormat == 1 ? writer.write_message(value_) : writer.write_message(std::to_string(value_));
  }
  void read_snapshot(replication::SnapshotReader& reader) override {
    const auto format = reader.read_message<std::uint32_t>();
    if (format > kMaxReadFormat)
      throw crpc::Error("the snapshot has the unknown format " + std::to_string(format));
    value_ =
        format == 1 ? reader.read_message<std::int64_t>() : std::stoll(reader.read_message<std::string>());
  }

  std::int64_t value_ = 0;
};

void run_replica(const std::string& address, const crpc::Credentials& credentials) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  Counter counter;
  replication::Replica replica(
      counter, {.server = {.listen = address, .credentials = credentials, .service_name = "counter"},
                .store = replication::open_store("file:store"),
                .data_directory = "data-" + address,
                .election_timeout = std::chrono::milliseconds(500),
                .max_log_bytes = 64 << 10});
  replica.register_command(kAdd);
  if (kHasSubtract) replica.register_command(kSubtract);
  replica.start();
  const crpc::HttpEndpoint http(replication::make_http_options(address, replica));
  int signal_number = 0;
  sigwait(&signals, &signal_number);
  replica.drain(std::chrono::hours(1));
}

void run_calls(const std::vector<std::string>& arguments, const crpc::Credentials& credentials) {
  crpc::Client client({.credentials = credentials});
  const replication::ShardedSession service(client, "127.0.1.1:7400,127.0.1.2:7400,127.0.1.3:7400",
                                            "counter");
  const auto& method = arguments.at(0) == "add" ? kAdd : kSubtract;
  std::int64_t value = 0;
  for (int count = arguments.size() > 2 ? std::stoi(arguments[2]) : 1; count > 0; --count) {
    value = method
                .call_blocking(service.get_shard(0), std::stoll(arguments.at(1)),
                               {.timeout = std::chrono::minutes(1)})
                .get_response();
  }
  std::cout << value << '\n';
}

}  // namespace

int main(int argument_count, char** argument_values) try {
  const std::vector<std::string> arguments(argument_values + 1, argument_values + argument_count);
  const auto credentials = crpc::Credentials::load_file("counter.key");
  arguments.at(0) == "serve" ? run_replica(arguments.at(1), credentials) : run_calls(arguments, credentials);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
