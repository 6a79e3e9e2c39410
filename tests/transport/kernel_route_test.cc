#include <thread>

#include "crpc/server.h"
#include "endpoint/environment.h"
#include "transport/transport_fixture.h"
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
  Endpoint server({.listen = "127.0.0.1:0", .credentials = key});
  Endpoint client({.credentials = key}, Environment{.clock = clock});
  const TestSocket closed_port;
  closed_port.refuse_datagrams();
  Session session = client.open_session(ServerName({closed_port.get_address(), server.get_local_address()}));
  session.call(1, as_bytes("a"), {}, [](const CallResult& /*result*/) {});
  for (const TimePoint end_time = clock->time + 100ms; clock->time < end_time; clock->time += 100us) {
    client.poll();
    server.poll();
  }
  EXPECT_EQ(client.get_statistics().route_changes, 1U);
}

TEST(KernelRoute, ThreadSendsNoResetForACoalescedDatagramOfAnotherThread) {
  Server server({.listen = "127.0.0.1:0", .thread_count = 2, .credentials = ClusterKey::generate()});
  server.start();
  TestSocket client;
  const auto send_batch = [&](std::uint8_t second_thread_index) {
    std::string batch;
    for (const std::uint8_t thread_index : {std::uint8_t{0}, second_thread_index}) {
      const DataHeader header{DatagramType::kClientData, thread_index, 0, second_thread_index, 1};
      batch.append(as_text(get_layout_bytes(header))).append(kMinClientDatagramBytes, 'x');
    }
    client.send_batch(server.get_local_address(), batch, batch.size() / 2);
  };
  send_batch(1);
  send_batch(2);
  const Datagrams answers = client.receive_datagrams(1);
  ASSERT_EQ(answers.size(), 1U);
  EXPECT_EQ(std::uint64_t{read_layout<Reset>(as_bytes(answers[0]))->connection_id}, 2U);
}

}  // namespace
}  // namespace crpc::detail
