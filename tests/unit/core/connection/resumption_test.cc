#include <set>

#include "crypto/key_log.h"
#include "simulation/resumption_role.h"
#include "unit/core/frame_client.h"

namespace crpc::test {
namespace {

using detail::Hello;
using detail::ResumptionRole;
using detail::Welcome;

class ResumptionTest : public SimulationTest {
 protected:
  /// Opens `standby_`, which keeps secrets.
  void start_with_standby(const testing::NodeOptions& server_options = {},
                          const testing::NodeOptions& client_options = {}) {
    start_nodes(server_options, client_options);
    standby_ = session;
    simulation::set_resumption_role(standby_, ResumptionRole::kKeepsSecrets);
    connect_session();
    server->get_endpoint().register_method(
        kCustom, [](ServerCall call) { call.respond(as_bytes(call.get_identity())); });
    datagrams.clear();
  }
  /// Sets `session` to one with a new connection.
  void open_resuming_session(SessionOptions options = {}) {
    options.connection_index = static_cast<std::uint32_t>(sessions_.size() + 1);
    session = sessions_.emplace_back(client->open_session(*server, options));
    simulation::set_resumption_role(session, ResumptionRole::kResumes);
  }
  /// Returns the handshake datagrams so far.
  std::vector<std::string> describe_handshakes() const {
    std::vector<std::string> texts;
    for (const RecordedDatagram& datagram : datagrams) {
      if (datagram.get_type() == DatagramType::kHello) {
        texts.emplace_back(parse_parameters<Hello>(datagram).is_resumption ? "resume" : "hello");
      } else if (datagram.get_type() == DatagramType::kWelcome) {
        texts.emplace_back(parse_parameters<Welcome>(datagram).is_resumption ? "resumed" : "welcome");
      } else if (datagram.get_type() == DatagramType::kNotice) {
        texts.push_back(
            fmt::format("notice {}", static_cast<int>(parse_control<detail::Notice>(datagram).reason)));
      }
    }
    return texts;
  }
  /// Returns the first HELLO of a new connection, which the server has not received. Its call is
  /// calls.back().
  RecordedDatagram intercept_hello() {
    open_resuming_session();
    drop_datagrams(DatagramType::kHello);
    submit_call(kEcho, "a");
    return wait_for_datagram();
  }
  void expect_fallback_without_timeout() {
    open_resuming_session();
    datagrams.clear();
    const TimePoint start_time = simulation.get_time();
    EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
    EXPECT_THAT(describe_handshakes(), ElementsAre("resume", "notice 1", "hello", "welcome"));
    EXPECT_LT(simulation.get_time() - start_time, 1ms);
  }

  Session standby_;
  std::vector<Session> sessions_;
};

TEST_F(ResumptionTest, ManyConnectionsResumeOnAllSocketsWithDistinctKeys) {
  start_with_standby({.thread_count = 4});
  std::set<detail::TrafficKey> traffic_keys;
  detail::set_thread_key_observer([&](std::uint64_t /*id*/, const detail::ConnectionKeys& keys) {
    traffic_keys.insert({keys.send_key, keys.receive_key});
  });
  constexpr std::size_t kConnectionCount = 2000;
  for (std::size_t count = 0; count < kConnectionCount; ++count) {
    open_resuming_session();
    submit_call(kEcho, "a");
  }
  wait_until([&] { return execution_count == kConnectionCount; });
  simulation.run_for(10ms);
  detail::set_thread_key_observer(nullptr);
  EXPECT_EQ(traffic_keys.size(), 2 * kConnectionCount);
  EXPECT_THAT(describe_handshakes(), ::testing::Each(::testing::AnyOf("resume", "resumed")));
  for (std::size_t index = 0; index < 4; ++index)
    EXPECT_GT(server->get_endpoint(index).get_statistics().server_connections, kConnectionCount / 8);
}

TEST_F(ResumptionTest, InsecureConnectionResumes) {
  start_with_standby({.credentials = Credentials::make_insecure()},
                     {.credentials = Credentials::make_insecure()});
  open_resuming_session();
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  EXPECT_THAT(describe_handshakes(), ElementsAre("resume", "resumed"));
}

TEST_F(ResumptionTest, LostWelcomeIsRepeated) {
  start_with_standby();
  open_resuming_session();
  drop_datagrams(DatagramType::kWelcome);
  const TrackedCall& call = submit_call(kEcho, "a");
  wait_until([&] { return datagrams.size() == 2; });
  drop_filter = {};
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
  EXPECT_THAT(describe_handshakes(), ElementsAre("resume", "resumed", "resume", "resumed"));
  EXPECT_EQ(get_server_statistics().server_connections, 2U);
}

TEST_F(ResumptionTest, ReplayedConversationOpensNoConnectionAndRunsNothing) {
  start_with_standby();
  open_resuming_session();
  ASSERT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  const std::vector<RecordedDatagram> conversation = datagrams;
  const auto replay_conversation = [&](std::uint64_t expected_connection_count) {
    for (const RecordedDatagram& datagram : conversation) deliver_datagram(datagram);
    EXPECT_EQ(get_server_statistics().server_connections, expected_connection_count);
    EXPECT_EQ(execution_count, 1U);
  };
  replay_conversation(2);
  session.close();
  session = {};
  sessions_.clear();
  simulation.run_for(2s);
  replay_conversation(1);
  simulation.run_for(10s);  // The server has forgotten the attempt.
  replay_conversation(1);
  server->restart();
  replay_conversation(0);
}

TEST_F(ResumptionTest, RestartedServerCausesAKeyExchangeWithoutATimeout) {
  start_with_standby();
  server->restart();
  expect_fallback_without_timeout();
}

TEST_F(ResumptionTest, ServerErasesTheSecretsWithTheirConnection) {
  start_with_standby();
  const RecordedDatagram hello = intercept_hello();
  standby_.close();
  standby_ = {};
  wait_until([&] { return get_server_statistics().server_connections == 0; });
  deliver_datagram(hello);
  EXPECT_EQ(get_server_statistics().server_connections, 0U);
  EXPECT_THAT(describe_handshakes(), ::testing::Contains("notice 1"));
}

TEST_F(ResumptionTest, ClientUsesNoSecretOfAnExpiredOrResumedConnection) {
  start_with_standby({.tuning = {.idle_timeout = 1s}});
  open_resuming_session();
  for (int count = 0; count < 15; ++count, simulation.run_for(100ms)) connect_session();
  ASSERT_THAT(describe_handshakes(), ElementsAre("resume", "resumed"));
  datagrams.clear();
  open_resuming_session();
  connect_session();
  EXPECT_THAT(describe_handshakes(), ElementsAre("hello", "welcome"));
}

// A server of an earlier release ignores both parameters.
TEST_F(ResumptionTest, ClientDoesNotResumeUnlessTheServerKeepsSecrets) {
  drop_filter = [this](const RecordedDatagram& datagram) {
    if (datagram.get_type() != DatagramType::kHello) return false;
    detail::HandshakeParameters parameters = parse_parameters<Hello>(datagram);
    if (!std::exchange(parameters.keeps_secrets, false)) return false;
    inject_datagram({datagram.source, datagram.destination,
                     seal_control(parse_control<Hello>(datagram), key, parameters)});
    return true;
  };
  start_with_standby();
  open_resuming_session();
  connect_session();
  EXPECT_THAT(describe_handshakes(), ElementsAre("hello", "welcome"));
}

TEST_F(ResumptionTest, HolderOfTheClusterKeyCannotUseOrEraseTheSecretOfAnotherClient) {
  start_with_standby();
  const RecordedDatagram original = intercept_hello();
  Hello hello = parse_control<Hello>(original);
  hello.handshake.client_nonce[0] ^= std::byte{1};
  deliver_datagram(
      {original.source, original.destination, seal_control(hello, key, parse_parameters<Hello>(original))});
  EXPECT_EQ(get_server_statistics().server_connections, 1U);
  deliver_datagram(original);
  EXPECT_THAT(wait_for_completion(calls.back()), HasResponse("a"));
  EXPECT_THAT(describe_handshakes(), ElementsAre("resume", "notice 1", "resumed"));
}

TEST_F(ResumptionTest, ClientRejectsAWelcomeThatLacksTheSecret) {
  start_with_standby();
  open_resuming_session();
  drop_datagrams(DatagramType::kWelcome);
  const TrackedCall& call = submit_call(kEcho, "a");
  wait_until([&] { return datagrams.size() == 2; });
  const RecordedDatagram welcome = datagrams.back();
  detail::HandshakeParameters parameters = parse_parameters<Welcome>(welcome);
  parameters.key_exchange->front() ^= std::byte{1};
  deliver_datagram(
      {welcome.source, welcome.destination, seal_control(parse_control<Welcome>(welcome), key, parameters)});
  EXPECT_EQ(get_client_statistics().handshakes_completed, 1U);
  deliver_datagram(welcome);
  EXPECT_THAT(wait_for_completion(call), HasResponse("a"));
}

TEST_F(ResumptionTest, IdentityIsThatOfTheCurrentKeyAndNotOfTheEarlierConnection) {
  const ClusterKey admin_key{key.bytes, "admin"};
  const ClusterKey guest_key{other_key.bytes, "guest"};
  start_with_standby({.credentials = Credentials({admin_key, guest_key})}, {.credentials = admin_key});
  client->set_credentials(guest_key);
  open_resuming_session();
  EXPECT_THAT(run_call(kCustom, ""), HasResponse("guest"));
  EXPECT_THAT(describe_handshakes(), ElementsAre("resume", "resumed"));
}

TEST_F(ResumptionTest, KeyThatTheServerHasDroppedDoesNotResume) {
  start_with_standby();
  server->set_credentials(other_key);
  open_resuming_session();
  EXPECT_THAT(run_call(kEcho, "a"), match_refusal(Status::kAuthenticationFailed, "accepts none"));
  EXPECT_THAT(describe_handshakes(), ::testing::Not(::testing::Contains("resumed")));
}

TEST_F(ResumptionTest, ServerChoosesTheFirstOfferedKeyThatItHas) {
  start_with_standby({}, {.credentials = Credentials({other_key, key})});
  open_resuming_session();
  EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  EXPECT_THAT(describe_handshakes(), ElementsAre("resume", "notice 8", "resume", "resumed"));
}

TEST_F(ResumptionTest, ServiceNameDrainAndConnectionLimitApply) {
  start_with_standby({.limits = {.max_connections = 2}, .service_name = "shard/1"});
  open_resuming_session({.service_name = "shard/2"});
  EXPECT_THAT(run_call(kEcho, "a"), match_refusal(Status::kWrongService, "shard/1"));
  open_resuming_session();
  connect_session();
  open_resuming_session();
  EXPECT_THAT(run_call(kEcho, "a"), match_refusal(Status::kServerOverloaded, "max_connections"));
  server->get_endpoint().start_drain();
  open_resuming_session();
  EXPECT_THAT(run_call(kEcho, "a"), match_refusal(Status::kServerDraining, "draining"));
  EXPECT_EQ(execution_count, 0U);
}

TEST_F(ResumptionTest, NoAnswerExceedsItsHello) {
  start_nodes({.service_name = std::string(detail::kMaxServiceNameBytes, 'a')}, {},
              {.service_name = ServiceName::make_unnamed()});
  simulation::set_resumption_role(session, ResumptionRole::kKeepsSecrets);
  standby_ = session;
  connect_session();
  open_resuming_session({.service_name = ServiceName::make_unnamed()});
  connect_session();
  ASSERT_EQ(describe_handshakes().back(), "resumed");
  std::size_t hello_bytes = 0;
  for (const RecordedDatagram& datagram : datagrams) {
    if (datagram.get_type() == DatagramType::kHello) hello_bytes = datagram.bytes.size();
    if (datagram.get_type() <= DatagramType::kNotice) {
      EXPECT_LE(datagram.bytes.size(), hello_bytes);
    }
  }
}

}  // namespace
}  // namespace crpc::test
