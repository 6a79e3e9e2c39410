// `create STORE A B C` creates a shard with one account. `serve STORE ADDRESS KEY_FILE` runs a replica, which
// answers each line of standard input with whether it is the serving primary.

#include <crpc/replication/replica.h>

#include <iostream>

namespace {

namespace replication = crpc::replication;

/// A command debits one unit. Its result is the new balance, as text.
class Account final : public replication::StateMachine {
  void apply_command(replication::Operation& command) override {
    command.set_result(crpc::as_bytes(std::to_string(--balance_)));
  }
  void run_query(replication::Operation& /*query*/) const override {}
  void write_snapshot(replication::SnapshotWriter& writer) const override { writer.write_message(balance_); }
  void read_snapshot(replication::SnapshotReader& reader) override {
    balance_ = reader.read_message<std::int64_t>();
  }

  std::int64_t balance_ = 0;
};

}  // namespace

int main(int argc, char** argv) {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  const auto store = replication::open_store(arguments.at(1));
  if (arguments[0] == "create") {
    std::vector<replication::ShardAddresses> shards(1);
    for (std::size_t index = 0; index < 3; ++index)
      shards[0][index] = crpc::Address::resolve(arguments.at(2 + index));
    replication::create_cluster(*store, "account", shards);
    return 0;
  }
  Account account;
  replication::Replica replica(account,
                               {.server = {.listen = arguments.at(2),
                                           .credentials = crpc::Credentials::load_file(arguments.at(3)),
                                           .service_name = "account"},
                                .store = store});
  replica.register_command(crpc::MethodId{1});
  replica.start();
  for (std::string line; std::getline(std::cin, line);)
    std::cout << (replica.get_status().is_serving ? "primary\n" : "other\n") << std::flush;
}
