#include "unit/core/frame_client.h"

namespace crpc::test {
namespace {

class KeyChoiceTest : public SimulationTest {
 public:
  KeyChoiceTest() {
    simulation.set_default_link({.latency = 500us});
    client = &add_client({.credentials = all_keys});
  }

  /// kCustom returns the caller's identity.
  testing::Node& add_identity_server(const Credentials& credentials) {
    const auto register_methods = [](Endpoint& endpoint) {
      endpoint.register_method(kCustom, [](ServerCall call) { call.respond(as_bytes(call.get_identity())); });
    };
    return simulation.add_server(register_methods,
                                 {.credentials = credentials, .tuning = {.idle_timeout = 1s}});
  }

  void start_server(const Credentials& credentials) {
    server = &add_identity_server(credentials);
    session = client->open_session(*server);
  }

  void restart_server(const Credentials& credentials) const {
    server->crash();
    server->set_credentials(credentials);
    server->start();
  }

  const ClusterKey gateway_key{{std::byte{2}}, "gateway"};
  const ClusterKey analytics_key{{std::byte{3}}, "analytics"};
  const ClusterKey operator_key{{std::byte{4}}, "operator"};
  const Credentials all_keys{{gateway_key, analytics_key, operator_key}};
};

TEST_F(KeyChoiceTest, FirstKeyIsUsedAfterEveryKeyWasRejected) {
  for (int round = 0; round < 12; ++round) {
    start_server(other_key);
    const TrackedCall& call = submit_call(kCustom, "");
    simulation.run_for(100ms + round * 10ms);
    if (round % 2 == 0) {
      restart_server(all_keys);
    } else {
      server->set_credentials(all_keys);
    }
    EXPECT_THAT(wait_for_completion(call), HasResponse("gateway")) << "round " << round;
  }
}

TEST_F(KeyChoiceTest, RestartedServerGetsTheFirstKeyThatItAccepts) {
  start_server(operator_key);
  ASSERT_THAT(run_call(kCustom, ""), HasResponse("operator"));
  simulation.run_for(2s);
  restart_server(Credentials({operator_key, analytics_key}));
  EXPECT_THAT(run_call(kCustom, ""), HasResponse("analytics"));
  simulation.run_for(2s);
  restart_server(all_keys);
  EXPECT_THAT(run_call(kCustom, ""), HasResponse("gateway"));
}

TEST_F(KeyChoiceTest, ServerAtANewAddressGetsTheFirstKey) {
  MutableServerName name({add_identity_server(operator_key).get_address()});
  session = client->get_endpoint().open_session(name, kUnnamedSession);
  ASSERT_THAT(run_call(kCustom, ""), HasResponse("operator"));
  name.set_addresses({add_identity_server(all_keys).get_address()});
  EXPECT_THAT(run_call(kCustom, ""), HasResponse("gateway"));
}

TEST_F(KeyChoiceTest, RejectionDoesNotOutliveItsConnectionUnderLoss) {
  simulation.set_default_link({.latency = 500us, .faults = {.loss = 0.2, .duplicate = 0.1, .reorder = 0.1}});
  for (int round = 0; round < 50; ++round) {
    start_server(operator_key);
    ASSERT_THAT(run_call(kCustom, "", {.timeout = 5s}), HasResponse("operator"));
    server->set_credentials(all_keys);
    simulation.run_for(3s);
    const std::size_t first_index = calls.size();
    for (int count = 0; count < 40; ++count) {
      submit_call(kCustom, "", {.timeout = 5s});
      simulation.run_for(500us);
    }
    for (std::size_t index = first_index; index < calls.size(); ++index)
      ASSERT_THAT(wait_for_completion(calls[index]), HasResponse("gateway")) << "round " << round;
  }
}

TEST_F(KeyChoiceTest, OpenConnectionChangesToAnEarlierKeyThatTheServerAdds) {
  start_server(analytics_key);
  ASSERT_THAT(run_call(kCustom, ""), HasResponse("analytics"));
  server->set_credentials(all_keys);
  EXPECT_THAT(run_call(kCustom, ""), HasResponse("gateway"));
  EXPECT_EQ(get_client_statistics().handshakes_completed, 1U);
}

// A party without a key can remove the first id from a HELLO under an unknown key, and relay the answer.
TEST_F(KeyChoiceTest, RequestForALaterKeyDoesNotChangeTheIdentity) {
  start_server(all_keys);
  drop_datagrams(DatagramType::kHello);
  const TrackedCall& call = submit_call(kCustom, "");
  RecordedDatagram datagram = wait_for_datagram();
  auto hello = parse_control<detail::Hello>(datagram);
  detail::HandshakeParameters parameters = parse_parameters<detail::Hello>(datagram);
  hello.header.key_id = get_key_id(other_key);
  parameters.key_ids = {get_key_id(operator_key)};
  datagram.bytes = seal_control(hello, other_key, parameters);
  inject_datagram(datagram);
  wait_until([&] { return datagrams.back().get_type() == DatagramType::kNotice; });
  drop_filter = {};
  EXPECT_THAT(wait_for_completion(call), HasResponse("gateway"));
  EXPECT_TRUE(std::ranges::any_of(datagrams, [&](const RecordedDatagram& sent) {
    return sent.get_type() == DatagramType::kHello &&
           parse_control<detail::Hello>(sent).header.key_id == get_key_id(operator_key);
  }));
}

TEST_F(KeyChoiceTest, KeyChangeAtAnyPointOfTheHandshakeApplies) {
  for (int round = 0; round < 20; ++round) {
    client->set_credentials(all_keys);
    start_server(Credentials({analytics_key, operator_key}));
    submit_call(kCustom, "");
    simulation.run_for(round * 200us);
    client->set_credentials(Credentials({operator_key, analytics_key}));
    EXPECT_THAT(run_call(kCustom, "", {.timeout = 10ms}), HasResponse("operator")) << "round " << round;
  }
}

}  // namespace
}  // namespace crpc::test
