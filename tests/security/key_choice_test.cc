#include <gtest/gtest-spi.h>

#include "security/key_search_fixture.h"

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

TEST_F(KeyChoiceTest, NoCallLeavesWhileAnEarlierKeyIsUnanswered) {
  start_server(analytics_key);
  ASSERT_THAT(run_call(kCustom, ""), HasResponse("analytics"));
  server->set_credentials(all_keys);
  simulation.run_for(2s);
  const detail::KeyId first_key_id = detail::KeyRing(gateway_key).get_key_ids().front();
  drop_filter = [first_key_id](const RecordedDatagram& datagram) {
    return datagram.get_type() == DatagramType::kHello &&
           detail::read_layout<detail::Hello>(as_bytes(datagram.bytes))->header.key_id == first_key_id;
  };
  EXPECT_THAT(run_call(kCustom, "", {.timeout = 100ms}), match_refusal(Status::kTimeout, "handshake"));
  simulation.run_for(2s);
  EXPECT_EQ(get_client_statistics().client_connections, 0U);
  drop_filter = {};
  EXPECT_THAT(run_call(kCustom, ""), HasResponse("gateway"));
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

/// The client lists 400 keys of other servers before `key`.
class KeyPerServerTest : public KeySearchTest {
 public:
  KeyPerServerTest() { simulation.set_default_link({.latency = 10ms}); }

  /// Returns `count` keys that depend on `seed`, followed by `key`.
  Credentials make_keys(int count, int seed) const {
    std::vector<ClusterKey> keys;
    keys.reserve(static_cast<std::size_t>(count) + 1);
    for (int index = 0; index < count; ++index) {
      keys.push_back({{static_cast<std::byte>(seed), static_cast<std::byte>(index),
                       static_cast<std::byte>(index >> 8)}});
    }
    keys.push_back(key);
    return Credentials(keys);
  }

  void connect_to_server(int other_key_count) {
    start_nodes({.credentials = make_keys(other_key_count, 2), .tuning = {.idle_timeout = 2s}},
                {.credentials = client_keys});
    ASSERT_THAT(run_call(kEcho, "a", {.timeout = 20s}), HasResponse("a"));
  }

  /// The new name makes calls wait for the next handshake.
  void add_client_key() const {
    std::vector<ClusterKey> keys = client_keys.get_keys();
    keys.push_back({{std::byte{3}}, "shard"});
    client->set_credentials(Credentials(keys));
  }

  std::ptrdiff_t count_hellos() const {
    return std::ranges::count(datagrams, DatagramType::kHello, &RecordedDatagram::get_type);
  }

  const Credentials client_keys = make_keys(400, 1);
};

TEST_F(KeyPerServerTest, ReconnectionSendsFewHellos) {
  connect_to_server(1);
  simulation.run_for(3s);
  datagrams.clear();
  EXPECT_THAT(run_call(kEcho, "a", {.timeout = 120ms}), HasResponse("a"));
  EXPECT_LE(count_hellos(), 20);
}

TEST_F(KeyPerServerTest, RejectionHasNoRangeWithoutTheFeature) {
  connect_to_server(0);
  RecordedDatagram hello = datagrams.front();
  hello.bytes[offsetof(detail::Hello, features)] = 0;
  datagrams.clear();
  inject_datagram(hello);
  simulation.run_for(100ms);
  const RecordedDatagram answer = find_last_datagram(DatagramType::kNotice);
  const auto& notice = *detail::read_layout<detail::Notice>(as_bytes(answer.bytes));
  EXPECT_EQ(notice.reason, detail::NoticeReason::kKeyNotAccepted);
  EXPECT_EQ(std::uint64_t{notice.incarnation}, 0U);
}

TEST_F(KeyPerServerTest, CheckAgainstAnEarlierReleaseHasAWindow) {
  remove_rejection_ranges(10ms);
  connect_to_server(0);
  simulation.run_for(3s);
  const TrackedCall& call = submit_call(kEcho, "a", {.timeout = 400ms});
  while (call.completions.empty()) {
    datagrams.clear();
    simulation.run_for(10ms);
    EXPECT_LE(count_hellos(), 64);
  }
  EXPECT_THAT(call.completions[0], HasResponse("a"));
}

TEST_F(KeyPerServerTest, CheckAgainstAnEarlierReleaseEndsUnderLoss) {
  simulation.set_default_link({.latency = 10ms, .faults = {.loss = 0.05}});
  remove_rejection_ranges(10ms);
  connect_to_server(0);
  simulation.run_for(3s);
  EXPECT_THAT(run_call(kEcho, "a", {.timeout = 1s}), HasResponse("a"));
}

TEST_F(KeyPerServerTest, AddedKeyFailsNoCall) {
  connect_to_server(2);
  add_client_key();
  EXPECT_THAT(run_call(kEcho, "a", {.timeout = 200ms}), HasResponse("a"));
}

using KnownIssueKeyPerServerTest = KeyPerServerTest;

TEST_F(KnownIssueKeyPerServerTest, ReconnectionToAnEarlierReleaseSendsFewHellos) {
  remove_rejection_ranges(10ms);
  connect_to_server(0);
  simulation.run_for(3s);
  datagrams.clear();
  EXPECT_THAT(run_call(kEcho, "a", {.timeout = 1s}), HasResponse("a"));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(count_hellos(), 20), "count_hellos");
}

TEST_F(KnownIssueKeyPerServerTest, AddedKeyFailsNoCallToAServerWithManyKeys) {
  connect_to_server(100);
  add_client_key();
  const CallResult result = run_call(kEcho, "a", {.timeout = 1s});
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(result, HasResponse("a")), "did not find a cluster key");
}

}  // namespace
}  // namespace crpc::test
