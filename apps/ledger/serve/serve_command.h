#pragma once

#include <string>
#include <vector>

#include "common/endpoint_flags.h"
#include "crpc/replication/etcd_store.h"
#include "crpc/replication/replica.h"
#include "workload/load_options.h"

namespace ledger {

/// The flags of `crpc-ledger serve`. main.cc describes each one.
struct ServeCommand {
  ProcessOptions process;
  EndpointFlags endpoint;
  std::string listen;
  std::string http_listen;
  std::uint32_t account_count = kDefaultAccountCount;
  crpc::Duration handler_time{};
  std::uint32_t worker_count = 16;
  std::string execution_log_path;
  /// If empty, the server is not replicated.
  std::string store;
  crpc::replication::EtcdOptions etcd;
  std::string data_directory;
  crpc::Duration election_timeout = crpc::replication::ReplicaOptions().election_timeout;
  std::vector<std::string> operator_identities;
  std::vector<std::string> chunk_peers;
  double chunk_rate = 50e6;
  SizeRange chunk_bytes{64U << 10, 4U << 20};
  crpc::Duration drain_timeout = std::chrono::seconds(2);
};

/// Serves until SIGTERM, SIGINT or SIGQUIT and returns the exit code. Throws on a set-up failure.
int run_serve(const ServeCommand& command);

}  // namespace ledger
