#include <netinet/in.h>
#include <sys/socket.h>

#include <set>

#include "unit/core/frame_client.h"
#include "util/file_descriptor.h"

namespace crpc::test {
namespace {

constexpr Limits kLimits{.max_unconfirmed_connections = 64};

/// Returns 1 to 311 random bytes that start with a valid datagram type.
std::string make_random_datagram(std::size_t index) {
  constexpr std::string_view kTypes = "\x01\x02\x03\x04\x20\x21";
  return kTypes[index % kTypes.size()] + make_payload(index % 311, index);
}

class FloodTest : public SimulationTest {
 public:
  /// Returns a HELLO as another client has sent it.
  RecordedDatagram make_hello(std::uint64_t seed, std::optional<std::uint64_t> retry_token = {}) const {
    ConnectionRequest request(key, seed);
    request.parameters.retry_token = retry_token;
    Address source = client->get_address();
    ++source.port;
    return {source, server->get_address(), seal_control(request.hello, key, request.parameters)};
  }

  /// Each key exchange gives its WELCOME another connection id.
  std::size_t count_key_exchanges() const {
    std::set<std::uint64_t> connection_ids;
    for (const RecordedDatagram& datagram : datagrams) {
      if (datagram.get_type() == DatagramType::kWelcome)
        connection_ids.insert(parse_control<detail::Welcome>(datagram).connection_id);
    }
    return connection_ids.size();
  }

  /// Replays HELLOs until the server asks for a retry token, and returns that.
  std::uint64_t request_retry_token() {
    for (std::uint64_t seed = 1; seed <= kLimits.max_unconfirmed_connections + 1; ++seed)
      deliver_datagram(make_hello(seed));
    return parse_control<detail::Notice>(find_last_datagram(DatagramType::kNotice)).value;
  }
};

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

TEST_F(FloodTest, WelcomeEchoesTheTimestampAndIsNoLargerThanItsHello) {
  start_nodes();
  ConnectionRequest request(key, 1);
  request.parameters.timestamp_us = 12'345;
  const RecordedDatagram hello{client->get_address(), server->get_address(),
                               seal_control(request.hello, key, request.parameters)};
  deliver_datagram(hello);
  const RecordedDatagram welcome = find_last_datagram(DatagramType::kWelcome);
  EXPECT_THAT(detail::read_handshake_parameters<detail::Welcome>(as_bytes(welcome.bytes)),
              (::testing::Optional(::testing::Field(&detail::HandshakeParameters::timestamp_us, 12'345U))));
  EXPECT_LE(welcome.bytes.size(), hello.bytes.size());
}

TEST_F(FloodTest, ReplaysOfOneHelloCauseOneKeyExchange) {
  start_nodes({.thread_count = 2});
  RecordedDatagram hello = make_hello(1);
  for (int index = 0; index < 1000; ++index, ++hello.source.port) deliver_datagram(hello);
  EXPECT_EQ(count_key_exchanges(), 1U);
  connect_session();
  hello = find_last_datagram(DatagramType::kHello);
  for (int index = 0; index < 1000; ++index, ++hello.source.port) deliver_datagram(hello);
  EXPECT_EQ(count_key_exchanges(), 2U);
}

// A connection starts without a path challenge, so only its own address may receive its WELCOME.
TEST_F(FloodTest, EarlierCopyOfAHelloDirectsNoDataToItsForgedSource) {
  start_nodes();
  const Address forged_source = add_client().get_address();
  drop_datagrams(DatagramType::kHello);
  const TrackedCall& call = submit_call(kEcho, "a");
  RecordedDatagram hello = wait_for_datagram();
  drop_filter = {};
  hello.source = forged_source;
  deliver_datagram(hello);
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
  for (const RecordedDatagram& datagram : datagrams)
    EXPECT_FALSE(datagram.get_type() == DatagramType::kServerData && datagram.destination == forged_source);
}

TEST_F(FloodTest, ReplaysOfAHelloWithARetryTokenFromOtherAddressesCauseNoKeyExchange) {
  start_nodes({.limits = kLimits});
  RecordedDatagram hello = make_hello(100, request_retry_token());
  deliver_datagram(hello);
  for (int index = 0; index < 10; ++index) {
    hello.source = add_client().get_address();
    deliver_datagram(hello);
    EXPECT_EQ(datagrams.back().get_type(), DatagramType::kNotice);
  }
  EXPECT_EQ(count_key_exchanges(), 65U);
}

TEST_F(FloodTest, ReplayedHellosAreBoundedAndEvictNoClient) {
  for (const auto& [server_limits, replay_limit] :
       {std::pair(kLimits, 64U), {Limits{.max_connections = 66}, 65U}, {Limits{}, 256U}}) {
    const Limits& limits = server_limits;  // Clang 14 cannot capture a structured binding.
    start_nodes({.limits = limits});
    const TrackedCall& existing = start_deferred_call();
    datagrams.clear();
    for (int seed = 0; seed < 500; ++seed) {
      const RecordedDatagram hello = make_hello(seed);
      for (int round = 0; round < 10; ++round) inject_datagram(hello, (500 * round + seed) * 1us);
    }
    simulation.run_for(1ms);
    const Session existing_session = std::exchange(session, add_client().open_session(*server));
    EXPECT_THAT(run_call(kEcho, "a", {.timeout = 1ms}), HasResponse("a"));
    EXPECT_FALSE(simulation.run_until(
        [&] { return get_server_statistics().server_connections > limits.max_connections; }, 10ms));
    // The new client may have evicted one replay, which can then take the freed entry.
    EXPECT_LE(count_key_exchanges(), replay_limit + 2);
    EXPECT_GE(count_key_exchanges(), replay_limit + 1);
    deferred_calls.back().respond(as_bytes("b"));
    EXPECT_THAT(wait_for_completion(existing), HasResponse("b"));
    simulation.run_for(5s);
    EXPECT_EQ(get_server_statistics().server_connections, 2U);
  }
}

TEST_F(FloodTest, ReplayedHellosEvictNoUnconfirmedConnection) {
  start_nodes({.limits = kLimits});
  drop_datagrams(DatagramType::kClientData);
  const TrackedCall& call = submit_call(kEcho, "a");
  wait_until([&] { return get_client_statistics().handshakes_completed == 1; });
  for (int seed = 0; seed < 100; ++seed) deliver_datagram(make_hello(seed));
  drop_filter = {};
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
  EXPECT_EQ(get_client_statistics().handshakes_completed, 1U);
}

TEST_F(FloodTest, RetryTokenExpiresAndIsValidOnlyForItsServer) {
  start_nodes({.limits = kLimits});
  const std::uint64_t token = request_retry_token();
  deliver_datagram(make_hello(100, token));
  EXPECT_EQ(count_key_exchanges(), 65U);
  simulation.run_for(4100ms);
  deliver_datagram(make_hello(101, token));
  EXPECT_EQ(count_key_exchanges(), 65U);
  const std::uint64_t later_token = request_retry_token();
  server->restart();
  request_retry_token();
  datagrams.clear();
  deliver_datagram(make_hello(102, later_token));
  EXPECT_EQ(count_key_exchanges(), 0U);
}

TEST_F(FloodTest, ClientEvictedBeforeConfirmationReconnectsWithoutError) {
  start_nodes({.limits = kLimits});
  const std::uint64_t token = request_retry_token();
  drop_datagrams(DatagramType::kClientData);
  const TrackedCall& call = submit_call(kEcho, "a");
  wait_until([&] { return get_client_statistics().handshakes_completed == 1; });
  for (int seed = 100; seed < 200; ++seed) deliver_datagram(make_hello(seed, token));
  drop_filter = {};
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
  EXPECT_EQ(get_client_statistics().handshakes_completed, 2U);
}

// The simulation does not charge a key exchange, so the first WELCOME of a connection bears its cost.
class HandshakeStormTest : public FloodTest {
 public:
  static constexpr std::uint32_t kConnectionCount = 3000;

  explicit HandshakeStormTest(std::size_t thread_count = 1) {
    start_nodes({.thread_count = thread_count, .hardware = {.cpu_per_datagram = 4us}});
    connect_session();
    drop_filter = [this, thread_count,
                   ids = std::set<std::uint64_t>()](const RecordedDatagram& datagram) mutable {
      if (datagram.get_type() != DatagramType::kWelcome ||
          !ids.insert(parse_control<detail::Welcome>(datagram).connection_id).second)
        return false;
      for (std::size_t index = 0; index < thread_count; ++index) {
        if (&server->get_endpoint(index) == Endpoint::get_current()) server->consume_cpu_time(150us, index);
      }
      return false;
    };
    for (std::uint32_t index = 0; index < kConnectionCount; ++index) {
      if (index % 100 == 0) storm_client = &add_client();
      sessions.push_back(storm_client->open_session(*server, {.connection_index = index}));
    }
  }

  void submit_storm_call(std::size_t index, Duration timeout) {
    sessions[index].call(kEcho, ByteView(), {.timeout = timeout},
                         [this](const CallResult& result) { success_count += result.is_ok() ? 1 : 0; });
  }

  testing::Node* storm_client = nullptr;
  std::vector<Session> sessions;
  std::size_t success_count = 0;
};

TEST_F(HandshakeStormTest, ConnectedClientIsServedWhileThousandsConnect) {
  for (std::size_t index = 0; index < kConnectionCount; ++index) submit_storm_call(index, 3s);
  const TimePoint end_time = simulation.get_time() + 3s;
  // The first HELLOs and their retransmissions fill the socket.
  simulation.run_for(200ms);
  while (success_count < kConnectionCount && simulation.get_time() < end_time) {
    ASSERT_THAT(run_call(kEcho, "a", {.timeout = 5ms}), HasResponse("a"));
    simulation.run_for(1ms);
  }
  EXPECT_EQ(success_count, kConnectionCount);
  EXPECT_EQ(count_key_exchanges(), kConnectionCount + 1);
}

// Each completed call starts the handshake of another client, so half of them wait at any time.
TEST_F(HandshakeStormTest, NewClientsStarveNoPostponedClient) {
  constexpr std::size_t kWaitingCount = kConnectionCount / 2;
  // Twice the time of the key exchanges and datagrams of kWaitingCount clients.
  constexpr Duration kTimeout = 2 * kWaitingCount * 170us;
  const TimePoint end_time = simulation.get_time() + 3s;
  std::size_t submitted_count = 0;
  while (success_count < kConnectionCount && simulation.get_time() < end_time) {
    while (submitted_count < std::min<std::size_t>(kConnectionCount, success_count + kWaitingCount))
      submit_storm_call(submitted_count++, kTimeout);
    simulation.run_for(1ms);
  }
  EXPECT_EQ(success_count, kConnectionCount);
}

// The server would otherwise expire the unconfirmed connections, and the storm would repeat.
TEST_F(HandshakeStormTest, HandshakeThatOutlastsItsCallIsNotRepeated) {
  constexpr std::size_t kClientCount = 500;
  for (std::size_t index = 0; index < kClientCount; ++index) submit_storm_call(index, 5ms);
  simulation.run_for(10s);
  ASSERT_LT(std::exchange(success_count, 0), kClientCount / 2);
  for (std::size_t index = 0; index < kClientCount; ++index) submit_storm_call(index, 1s);
  simulation.run_for(1s);
  EXPECT_EQ(success_count, kClientCount);
  EXPECT_EQ(count_key_exchanges(), kClientCount + 1);
}

class MultiThreadedHandshakeStormTest : public HandshakeStormTest {
 public:
  MultiThreadedHandshakeStormTest() : HandshakeStormTest(2) {}
};

TEST_F(MultiThreadedHandshakeStormTest, KeyExchangesCauseNoBacklogInTheSockets) {
  for (std::size_t index = 0; index < kConnectionCount; ++index) submit_storm_call(index, 3s);
  const TimePoint end_time = simulation.get_time() + 3s;
  while (success_count < kConnectionCount && simulation.get_time() < end_time) {
    ASSERT_THAT(run_call(kEcho, "a", {.timeout = 40ms}), HasResponse("a"));
    simulation.run_for(1ms);
  }
  EXPECT_EQ(success_count, kConnectionCount);
}

TEST_F(HandshakeStormTest, FirstBurstOfHellosDelaysNoConnectedClient) {
  for (std::size_t index = 0; index < kConnectionCount; ++index) submit_storm_call(index, 3s);
  simulation.run_for(20ms);
  const CallResult result = run_call(kEcho, "a", {.timeout = 10ms});
  EXPECT_THAT(result, HasResponse("a"));
}

TEST_F(HandshakeStormTest, ClientsThatAbandonTheirHandshakesAllConnect) {
  for (int round = 0; round < 6; ++round) {
    success_count = 0;
    for (std::size_t index = 0; index < kConnectionCount; ++index) {
      submit_storm_call(index, 5ms);
      simulation.run_for(50us);
    }
  }
  simulation.run_for(5ms);
  EXPECT_GE(success_count, kConnectionCount);
}

TEST_F(FloodTest, LoopbackServerServesNewClientsDuringFlood) {
  start_nodes();
  std::vector<std::string> hellos;
  hellos.reserve(100);
  for (int seed = 0; seed < 100; ++seed) hellos.push_back(make_hello(seed).bytes);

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
      const std::string bytes = count % 2 == 0 ? hellos[datagram_count / 2 % hellos.size()]
                                               : make_random_datagram(datagram_count / 2);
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
