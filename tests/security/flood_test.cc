#include <netinet/in.h>
#include <sys/socket.h>
#include "core/frame_client.h"
#include "util/file_descriptor.h"

namespace crpc::test {
namespace {

using FloodTest = SimulationTest;

constexpr Limits kLimits{.max_unconfirmed_connections = 64};

/// Returns 1 to 211 random bytes that start with a valid datagram type.
std::string make_random_datagram(std::size_t index) {
  constexpr std::string_view kTypes = "\x01\x02\x03\x04\x10\x11";
  return kTypes[index % kTypes.size()] + make_payload(index % 211, index);
}

TEST_F(FloodTest, RandomDatagramsCreateNoStateAndGetNoLargerAnswer) {
  start_nodes();
  const Statistics& statistics = get_server_statistics();
  for (std::size_t index = 0; index < 5000; ++index) {
    const std::uint64_t bytes_sent = statistics.bytes_sent;
    const std::string bytes = make_random_datagram(index);
    deliver_datagram({client->get_address(), server->get_address(), bytes});
    ASSERT_LE(statistics.bytes_sent - bytes_sent, bytes.size());
  }
  EXPECT_EQ(
      statistics.datagrams_malformed + statistics.datagrams_unauthenticated + statistics.datagrams_stale,
      5000U);
  EXPECT_EQ(statistics.server_connections, 0U);
  EXPECT_EQ(log_text, "");
  // An answer is never answered, so a forged source address cannot start a loop.
  EXPECT_GT(get_client_statistics().datagrams_received, 0U);
  EXPECT_EQ(get_client_statistics().datagrams_sent, 0U);
}

TEST_F(FloodTest, ReplayedHellosAreBoundedAndEvictNoClient) {
  for (const Limits& limits : {kLimits, Limits{.max_connections = 66}}) {
    start_nodes({.limits = limits});
    const TrackedCall& existing = start_deferred_call();
    RecordedDatagram hello = find_last_datagram(DatagramType::kHello);
    for (int index = 0; index < 5000; ++index, ++hello.source.port) inject_datagram(hello, index * 1us);
    simulation.run_for(1ms);
    const Session existing_session = std::exchange(session, add_client().open_session(*server));
    EXPECT_THAT(run_call(kEcho, "a", {.timeout = 1ms}), HasResponse("a"));
    EXPECT_FALSE(simulation.run_until([&] { return get_server_statistics().server_connections > 66; }, 10ms));
    EXPECT_EQ(get_server_statistics().server_connections, 66U);
    deferred_calls.back().respond(as_bytes("b"));
    EXPECT_THAT(wait_for_completion(existing), HasResponse("b"));
    simulation.run_for(5s);
    EXPECT_EQ(get_server_statistics().server_connections, 2U);
  }
}

TEST_F(FloodTest, ClientEvictedBeforeConfirmationReconnectsWithoutError) {
  start_nodes({.limits = kLimits});
  const TrackedCall& call = submit_call(kEcho, "a");
  const RecordedDatagram hello = wait_for_datagram();
  ASSERT_EQ(wait_for_datagram().get_type(), DatagramType::kWelcome);
  for (int count = 0; count < 100; ++count) inject_datagram(hello);
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
  EXPECT_EQ(get_client_statistics().handshakes_completed, 2U);
}

TEST_F(FloodTest, LoopbackServerServesNewClientsDuringFlood) {
  start_nodes();
  connect_session();
  const std::string hello = find_last_datagram(DatagramType::kHello).bytes;

  Endpoint listener({.listen = "127.0.0.1:0",
                     .credentials = key,
                     .limits = kLimits,
                     .service_name = ServiceName::make_unnamed()});
  listener.register_method(kEcho, [](ServerCall call) { call.respond(call.request()); });
  const detail::FileDescriptor sender(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address{AF_INET, htons(listener.get_local_address().port), {htonl(INADDR_LOOPBACK)}, {}};
  ASSERT_EQ(connect(sender.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), 0);

  std::size_t datagram_count = 0;
  const auto send_burst = [&] {
    for (int count = 0; count < 40; ++count, ++datagram_count) {
      const std::string bytes = count % 2 == 0 ? hello : make_random_datagram(datagram_count / 2);
      ASSERT_GT(send(sender.get(), bytes.data(), bytes.size(), 0), 0);
    }
  };
  for (int client_index = 0; client_index < 50; ++client_index) {
    std::optional<CallResult> result;
    Endpoint caller({.credentials = key});
    caller.open_session(listener.get_local_address(), kUnnamedSession)
        .call(kEcho, as_bytes("a"), {.timeout = 60s},
              [&](const CallResult& completed) { result = completed; });
    while (!result) {
      send_burst();
      caller.poll();
      while (listener.poll()) ASSERT_LE(listener.get_statistics().server_connections, 65U);
    }
    EXPECT_THAT(*result, HasResponse("a"));
  }
  EXPECT_GT(listener.get_statistics().datagrams_received, 5000U);
  EXPECT_GE(listener.get_statistics().server_connections, 64U);
  EXPECT_EQ(listener.get_statistics().handlers_run, 50U);
}

}  // namespace
}  // namespace crpc::test
