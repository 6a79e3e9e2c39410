// Usage: debit KEY_FILE SEEDS. Makes one debit for each line of standard input, without waiting for earlier
// ones, and prints each status and balance.

#include <crpc/crpc.h>
#include <crpc/replication/sharded_session.h>
#include <fmt/format.h>

#include <iostream>

int main(int argc, char** argv) {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  crpc::Client client({.credentials = crpc::Credentials::load_file(arguments.at(0))});
  const crpc::replication::ShardedSession accounts(client, arguments.at(1), "account");
  for (std::string line; std::getline(std::cin, line);) {
    accounts.get_shard(0).call(
        1, crpc::ByteView{}, {.timeout = std::chrono::seconds(60)}, [](const crpc::CallResult& result) {
          fmt::print("{} {}\n", to_string(result.status), crpc::as_text(result.response()));
          std::fflush(stdout);
        });
  }
}
