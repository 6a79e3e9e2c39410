#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "crpc/replication/configuration_store.h"

/// Link with crpc::etcd, which needs libcurl.
namespace crpc::replication {

/// Any of the PEM files enables TLS, and so does a member that is written as "https://HOST:PORT".
struct EtcdOptions {
  /// The authority that signed the members' certificates. If empty, the system's authorities.
  std::string ca_file{};
  /// This client's certificate and private key, if etcd requires them.
  std::string certificate_file{};
  std::string key_file{};
  /// A request that no member has answered by then fails.
  SaturatingDuration timeout = std::chrono::seconds(2);
  /// Writes compact etcd's history, for all its keys, to between this many revisions and twice as many. Zero
  /// leaves that to etcd's --auto-compaction-retention, without which etcd fills up.
  std::uint64_t retained_revisions = 100'000;
};

/// Opens "etcd:HOST:PORT,...", which lists the members of one etcd cluster, or "file:DIRECTORY". Does not
/// wait for a connection. Throws Error if `location` or `options` is invalid.
std::shared_ptr<ConfigurationStore> open_store(std::string_view location, const EtcdOptions& options);

}  // namespace crpc::replication
