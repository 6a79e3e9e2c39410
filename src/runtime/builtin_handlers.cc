#include "runtime/builtin_handlers.h"

#include <fmt/format.h>

#include <algorithm>

#include "crpc/builtin_methods.h"
#include "endpoint/event_loop.h"

namespace crpc::detail {
namespace {

void answer_ping(ServerCall call) {
  const PoolThread* thread = EventLoop::get_current().get_pool_thread();
  const auto stuck_index = thread != nullptr ? thread->get_pool().find_stuck_thread() : std::nullopt;
  if (!stuck_index) return call.respond(call.share_request());
  call.refuse(fmt::format("server thread {} is stuck in an inline handler, callback or task", *stuck_index));
}

bool is_busier(const ConnectionInfo& left, const ConnectionInfo& right) {
  const auto get_rank = [](const ConnectionInfo& connection) {
    return std::pair(connection.bottleneck != Bottleneck::kApplication,
                     connection.queued_calls + connection.calls_in_flight);
  };
  return get_rank(left) > get_rank(right);
}

/// Collects the connections of every endpoint thread. The last thread to contribute answers the call.
class ConnectionDump {
 public:
  ConnectionDump(ServerCall call, std::size_t thread_count)
      : call_(std::move(call)), remaining_thread_count_(thread_count) {}

  /// `comment` is appended to the table.
  void add_connections(const std::vector<ConnectionInfo>& connections, std::string_view comment = {}) {
    const std::lock_guard lock(mutex_);
    comments_ += comment;
    connections_.insert(connections_.end(), connections.begin(), connections.end());
    if (--remaining_thread_count_ == 0) send_table();
  }

 private:
  void send_table() {
    const std::size_t row_count = std::min(connections_.size(), kMaxListedConnections);
    std::partial_sort(connections_.begin(), connections_.begin() + static_cast<std::ptrdiff_t>(row_count),
                      connections_.end(), is_busier);
    std::string table = format_connections({connections_.data(), row_count});
    if (row_count < connections_.size()) {
      table += fmt::format("# {} more connections are not listed\n", connections_.size() - row_count);
    }
    call_.respond(as_bytes(table + comments_));
  }

  std::mutex mutex_;
  ServerCall call_;
  std::size_t remaining_thread_count_;
  std::vector<ConnectionInfo> connections_;
  std::string comments_;
};

void answer_connections(ServerCall call, const ThreadGroup& threads) {
  const PoolThread* pool_thread = EventLoop::get_current().get_pool_thread();
  const auto dump = std::make_shared<ConnectionDump>(std::move(call), threads.get_threads().size());
  for (std::size_t index = 0; index < threads.get_threads().size(); ++index) {
    if (pool_thread != nullptr && pool_thread->get_pool().get_progress(index).is_stuck()) {
      dump->add_connections({},
                            fmt::format("# thread {} is stuck, so its connections are not listed\n", index));
    } else {
      threads.get_threads()[index]->post_task(
          [dump](Endpoint& source) { dump->add_connections(source.list_connections()); });
    }
  }
}

}  // namespace

void register_builtin_methods(Endpoint& endpoint, const ThreadGroup& threads) {
  endpoint.register_method(kPingMethod, answer_ping);
  endpoint.register_method(kStatisticsMethod, [&threads](ServerCall call) {
    call.respond(as_bytes(format_prometheus(threads.get_statistics()) +
                          EventLoop::get_current().format_extra_metrics()));
  });
  endpoint.register_method(kSlowCallsMethod, [&threads](ServerCall call) {
    call.respond(as_bytes(format_slow_calls(threads.get_statistics())));
  });
  endpoint.register_method(kConnectionsMethod,
                           [&threads](ServerCall call) { answer_connections(std::move(call), threads); });
}

}  // namespace crpc::detail
