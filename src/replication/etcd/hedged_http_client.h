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
  /// Without the leading slash.
  std::string path;
  std::string body;
};

/// Returns `origin` with the path "/", or nothing unless `origin` is SCHEME://HOST:PORT.
std::optional<std::string> make_url(const std::string& origin);

/// POSTs idempotent requests to equivalent servers, from a thread of its own. A request goes to the server
/// that answered last, and to further ones while it has no answer. The first answer counts.
class HedgedHttpClient {
 public:
  using ResultCallback = std::function<void(const HttpResult&)>;

  /// Posts `keepalive` to each server whose connection is idle. Throws Error.
  HedgedHttpClient(const std::vector<std::string>& urls, const EtcdOptions& options, HttpRequest keepalive);
  /// Waits for a running callback, and drops the others.
  ~HedgedHttpClient();

  /// Thread-safe, and callbacks may call it.
  void post_request(HttpRequest request, ResultCallback callback);

 private:
  class Loop;
  std::unique_ptr<Loop> loop_;
};

}  // namespace crpc::replication::detail
