// A counter that survives the loss of any one of its three replicas. They would be three processes on three
// machines; here they share one process, and a directory stands in for etcd.
#include <crpc/replication/replica.h>
#include <crpc/replication/sharded_session.h>

#include <cstdlib>
#include <filesystem>
#include <iostream>

namespace replication = crpc::replication;

constexpr crpc::Method<std::int64_t, std::int64_t> kAdd{1};
constexpr crpc::Method<std::int64_t, std::int64_t> kGet{2};

class Counter : public replication::StateMachine {
  void apply_command(replication::Operation& command) override {
    value_ += command.decode_input<std::int64_t>();
    command.encode_result(value_);
  }
  void run_query(replication::Operation& query) const override { query.encode_result(value_); }
  void write_snapshot(replication::SnapshotWriter& writer) const override { writer.write_message(value_); }
  void read_snapshot(replication::SnapshotReader& reader) override {
    value_ = reader.read_message<std::int64_t>();
  }

  std::int64_t value_ = 0;
};

struct CounterReplica {
  explicit CounterReplica(const replication::ReplicaOptions& options) : replica(counter, options) {
    replica.register_command(kAdd);
    replica.register_query(kGet);
    replica.start();
  }

  Counter counter;
  replication::Replica replica;
};

// A deployment has fixed addresses.
replication::ShardAddresses find_free_addresses(const crpc::ClusterKey& key) {
  const crpc::EndpointOptions options{.listen = "127.0.0.1:0", .credentials = key, .service_name = "counter"};
  const crpc::Endpoint first(options);
  const crpc::Endpoint second(options);
  const crpc::Endpoint third(options);
  return {first.get_local_address(), second.get_local_address(), third.get_local_address()};
}

bool run_counter(const std::string& store_directory) {
  const crpc::ClusterKey key = crpc::ClusterKey::generate();
  const replication::ShardAddresses addresses = find_free_addresses(key);
  const auto store = replication::open_store("file:" + store_directory);
  replication::create_cluster(*store, "counter", {addresses});  // As `crpc cluster create`.

  std::vector<std::unique_ptr<CounterReplica>> replicas;
  for (const crpc::Address& address : addresses) {
    const crpc::ServerOptions server{
        .listen = address.to_string(), .credentials = key, .service_name = "counter"};
    replicas.push_back(
        std::make_unique<CounterReplica>(replication::ReplicaOptions{.server = server, .store = store}));
  }

  crpc::Client client({.credentials = key});
  const replication::ShardedSession service(client, crpc::ServerName({addresses.begin(), addresses.end()}),
                                            "counter");
  const crpc::Session& counter = service.get_shard(0);
  const crpc::CallOptions options{.timeout = std::chrono::seconds(30)};
  std::cout << "added 5: " << kAdd.call_blocking(counter, 5, options).get_response() << '\n';

  replicas.front().reset();  // The first primary fails, and a backup takes over.
  std::cout << "added 7: " << kAdd.call_blocking(counter, 7, options).get_response() << '\n';
  return kGet.call_blocking(counter, 0, options).get_response() == 12;
}

int main() {
  std::string directory = std::filesystem::temp_directory_path() / "crpc-counter-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) return 1;
  const bool is_correct = run_counter(directory);
  std::filesystem::remove_all(directory);
  return is_correct ? 0 : 1;
}
