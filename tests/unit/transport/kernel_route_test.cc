#include <thread>

#include "crpc/server.h"
#include "endpoint/environment.h"
#include "unit/transport/transport_fixture.h"
#include "wire/datagram.h"

namespace crpc::detail {
namespace {

using namespace std::chrono_literals;

struct ManualClock final : Clock {
  TimePoint get_time() const override { return time; }

  /// Ahead of every kernel timestamp, so that only this clock runs timers.
  TimePoint time = get_steady_time() + 1h;
};

TEST(KernelRoute, ClosedPortStartsTheSearchAmongAddressesAtOnce) {
  const ClusterKey key = ClusterKey::generate();
  const auto clock = std::make_shared<ManualClock>();
  Endpoint server({.listen = "127.0.0.1:0", .credentials = key, .service_name = ServiceName::make_unnamed()});
  Endpoint client({.credentials = key}, Environment{.clock = clock});
  const TestSocket closed_port;
  closed_port.refuse_datagrams();
  Session session = client.open_session(ServerName({closed_port.get_address(), server.get_local_address()}),
                                        kUnnamedSession);
  session.call(1, as_bytes("a"), {}, [](const CallResult& /*result*/) {});
  for (const TimePoint end_time = clock->time + 100ms; clock->time < end_time; clock->time += 100us) {
    client.poll();
    server.poll();
  }
  EXPECT_EQ(client.get_statistics().route_changes, 1U);
}

TEST(KernelRoute, DatagramThatIsCoalescedBehindOneForAnotherSocketIsServedWithoutAReset) {
  const ClusterKey key = ClusterKey::generate();
  Server server({.listen = "127.0.0.1:0",
                 .thread_count = 2,
                 .credentials = key,
                 .service_name = ServiceName::make_unnamed()});
  server.register_method(1, [](ServerCall call) { call.respond(call.request()); });
  server.start();
  Endpoint client({.credentials = key});
  TestSocket relay;
  Session session = client.open_session(relay.get_address(), kUnnamedSession);
  std::optional<std::string> error;
  session.call(1, as_bytes("a"), {.timeout = 10s},
               [&](const CallResult& result) { error = result.get_error_message(); });

  Address client_address;
  while (!error) {
    client.poll();
    for (const ReceivedBatch& batch : relay.wait_for_batch(1)) {
      const bool is_from_server = batch.source == server.get_local_address();
      if (!is_from_server) client_address = batch.source;
      Datagrams datagrams;
      append_datagrams({&batch, 1}, datagrams);
      for (const std::string& datagram : datagrams) {
        const auto type = static_cast<DatagramType>(datagram.front());
        ASSERT_NE(type, DatagramType::kReset);
        // The kernel steers the batch by its first datagram.
        std::string prefix = type == DatagramType::kClientData ? datagram : "";
        if (!prefix.empty()) ++prefix[kThreadIndexOffset];
        relay.send_batch(is_from_server ? client_address : server.get_local_address(), prefix + datagram,
                         datagram.size());
      }
    }
  }
  EXPECT_EQ(error, "");
  EXPECT_EQ(server.get_statistics().handlers_run, 1U);
}

}  // namespace
}  // namespace crpc::detail
