// Creates a cluster of replicated counters, or serves one of its replicas until standard input ends.

#include <iostream>
#include <limits>

#include "replicated_counter.h"

int main(int argc, char** argv) {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  if (arguments.size() == 4 && arguments[0] == "serve") {
    const test_service::ReplicatedCounter counter(arguments[2], crpc::Credentials::load_file(arguments[3]),
                                                  arguments[1]);
    std::cin.ignore(std::numeric_limits<std::streamsize>::max());
    return 0;
  }
  if (arguments.size() % 3 != 2 || arguments[0] != "create") {
    std::cerr << "usage: " << argv[0]
              << " create STORE (ADDRESS ADDRESS ADDRESS)... | serve STORE ADDRESS KEY_FILE\n";
    return 2;
  }
  std::vector<crpc::replication::ShardAddresses> shards(arguments.size() / 3);
  for (std::size_t index = 0; index < 3 * shards.size(); ++index)
    shards[index / 3][index % 3] = crpc::Address::resolve(arguments[2 + index]);
  crpc::replication::create_cluster(*crpc::replication::open_store(arguments[1]),
                                    test_service::kCounterService, shards);
}
