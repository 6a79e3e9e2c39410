#pragma once

#include <set>

#include "unit/core/path/path_fixture.h"

namespace crpc::test {

/// Servers that answer kCustom with the name of the shard that they hold.
class NamingTest : public PathTest {
 public:
  enum class Naming : std::uint8_t { kUnnamed, kNamed };

  NamingTest() { client = &add_client(); }

  /// Restarts `node` with the data of `shard`.
  static void start_shard(testing::Node& node, const std::string& shard, Naming naming = Naming::kUnnamed) {
    node.set_service_name(naming == Naming::kNamed ? ServiceName(shard) : ServiceName::make_unnamed());
    node.restart();
    node.get_endpoint().register_method(kCustom, [shard](ServerCall call) { call.respond(as_bytes(shard)); });
  }

  void set_record(const testing::Node& node) { simulation.set_dns_record(kHostName, {node.get_address()}); }

  void open_session(const ServerName& name, SessionOptions options = {}) {
    if (options.service_name.is_missing()) options.service_name = ServiceName::make_unnamed();
    session = client->get_endpoint().open_session(name, options);
  }
  void open_host_session(const SessionOptions& options = {}) {
    open_session(simulation.resolve_name(kHostName), options);
  }
  ServerName make_list() const { return ServerName({first.get_address(), second.get_address()}); }

  /// Issues a call every 10 ms, and returns the shards that answered.
  std::set<std::string> collect_shards(Duration duration) {
    const std::size_t first_index = calls.size();
    for (Duration elapsed{}; elapsed < duration; elapsed += 10ms) {
      submit_call(kCustom, "", {.timeout = 100ms});
      simulation.run_for(10ms);
    }
    std::set<std::string> shards;
    for (std::size_t index = first_index; index < calls.size(); ++index) {
      const CallResult result = wait_for_completion(calls[index]);
      if (result.is_ok()) shards.emplace(as_text(result.response()));
    }
    return shards;
  }

  /// Drops the datagrams from `node` to the client's default source port.
  void drop_default_flow(const testing::Node& node) {
    drop_filter = [this, &node](const RecordedDatagram& datagram) {
      return datagram.source == node.get_address() && datagram.destination == client->get_address();
    };
  }

  static constexpr const char* kHostName = "a.test:7400";
  testing::Node& first = add_server();
  testing::Node& second = add_server();
};

}  // namespace crpc::test
