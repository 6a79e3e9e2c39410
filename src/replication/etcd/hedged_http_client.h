#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "crpc/replication/etcd_store.h"

namespace crpc::replication::detail {

struct HttpResult {
  /// Empty if a server answered with status 200.
  std::string error;
  std::string body;
};

struct HttpRequest {
  friend bool operator==(const HttpRequest&, const HttpRequest&) = default;

  /// Without the leading slash.
  std::string path;
  std::string body;
  /// An etcd member drops a write that it has forwarded to a dead leader, so only a new copy gets an answer
  /// after the election. It repeats or refuses a read, so a second copy of that would only add load.
  bool is_write = false;
  /// It goes to two servers at once, because the server that answered last may be dead.
  bool is_urgent = false;
};

/// Returns `origin` with the path "/", or nothing unless `origin` is SCHEME://HOST:PORT.
std::optional<std::string> make_url(const std::string& origin);

/// POSTs idempotent requests to equivalent servers, from a thread of its own. A request goes to the server
/// that answered last, and to further ones while it has no answer. The first answer counts, unless
/// ClusterVote rejects its server. Equal requests share their copies, so that a caller's repetitions add no
/// load to slow servers.
class HedgedHttpClient {
 public:
  using ResultCallback = std::function<void(const HttpResult&)>;

  /// Returns the id of the cluster that has sent a response body, or nothing if the body is invalid.
  using ClusterIdParser = std::optional<std::uint64_t> (*)(const std::string& body);

  /// Posts `keepalive` to each server whose connection is idle. Throws Error.
  HedgedHttpClient(const std::vector<std::string>& urls, const EtcdOptions& options, HttpRequest keepalive,
                   ClusterIdParser parse_cluster_id);
  /// Waits for a running callback, and drops the others.
  ~HedgedHttpClient();

  /// The answer is to a copy that was sent after this call. Thread-safe, and callbacks may call it.
  void post_request(HttpRequest request, ResultCallback callback);

 private:
  class Loop;
  std::unique_ptr<Loop> loop_;
};

}  // namespace crpc::replication::detail
