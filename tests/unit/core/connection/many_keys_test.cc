#include <cstring>

#include "unit/core/frame_client.h"

namespace crpc::test {
namespace {

class ManyKeysTest : public SimulationTest {
 public:
  static std::vector<ClusterKey> make_keys(std::uint32_t key_count) {
    std::vector<ClusterKey> keys;
    for (std::uint32_t number = 1; number <= key_count; ++number) {
      std::array<std::byte, sizeof(ClusterKey::bytes)> bytes{};
      std::memcpy(bytes.data(), &number, sizeof(number));
      keys.push_back(ClusterKey{bytes});
    }
    return keys;
  }
};

TEST_F(ManyKeysTest, ClientOfAServerWithOneKeyPerClientReconnectsAtOnce) {
  const std::vector<ClusterKey> keys = make_keys(400);
  server = &add_server({.credentials = Credentials(keys), .tuning = {.idle_timeout = 100ms}});
  for (std::size_t index = 0; index < keys.size(); index += 20) {
    session = add_client({.credentials = keys[index]}).open_session(*server);
    for (int round = 0; round < 3; ++round) {
      EXPECT_THAT(run_call(kEcho, "a", {.timeout = 20ms}), HasResponse("a")) << "key " << index;
      simulation.run_for(200ms);
    }
  }
  EXPECT_GE(get_server_statistics().resets_sent, 40U);
}

TEST_F(ManyKeysTest, EighthKeyCostsOneRoundTripAndOnlyTheFirstConnection) {
  simulation.set_default_link({.latency = 10ms});
  std::vector<ClusterKey> server_keys = make_keys(1000);
  server_keys.erase(server_keys.begin(), server_keys.begin() + 7);
  start_nodes({.credentials = Credentials(server_keys)}, {.credentials = Credentials(make_keys(8))});
  const auto count_round_trips = [this] {
    const TimePoint start_time = simulation.get_time();
    EXPECT_THAT(run_call(kEcho, "a"), HasResponse("a"));
    return (simulation.get_time() - start_time) / 20ms;
  };
  EXPECT_EQ(count_round_trips(), 4);  // HELLO twice, the confirmation and the call.
  server->restart();
  ASSERT_EQ(run_call(kEcho, "a").status, Status::kServerRestarted);
  EXPECT_EQ(count_round_trips(), 3);
}

TEST_F(ManyKeysTest, AddedKeyDelaysNoCallToAServerWithManyKeys) {
  simulation.set_default_link({.latency = 10ms});
  std::vector<ClusterKey> server_keys = make_keys(1000);
  server_keys.erase(server_keys.begin(), server_keys.begin() + 7);
  std::vector<ClusterKey> client_keys = make_keys(8);
  start_nodes({.credentials = Credentials(server_keys)}, {.credentials = Credentials(client_keys)});
  connect_session();
  client_keys.push_back({key.bytes, "shard"});
  client->set_credentials(Credentials(client_keys));
  EXPECT_THAT(run_call(kEcho, "a", {.timeout = 21ms}), HasResponse("a"));
}

TEST_F(ManyKeysTest, KeyBeyondTheEighthIsNotOfferedAndTheErrorNamesTheLimit) {
  const std::vector<ClusterKey> keys = make_keys(400);
  start_nodes({.credentials = keys[8]}, {.credentials = Credentials(keys)});
  EXPECT_THAT(run_call(kEcho, "a", {.timeout = 100ms}),
              match_refusal(Status::kAuthenticationFailed,
                            "none of the first 8 of this endpoint's 400 cluster keys"));
  EXPECT_LE(std::ranges::count(datagrams, DatagramType::kHello, &RecordedDatagram::get_type), 8);
}

TEST_F(ManyKeysTest, RotationOfALaterKeyDelaysNoCall) {
  simulation.set_default_link({.latency = 5ms});
  const std::vector<ClusterKey> keys = make_keys(8);
  const ClusterKey& old_key = keys[6];
  const ClusterKey& new_key = keys[7];
  const auto make_client_keys = [&](std::vector<ClusterKey> own_keys) {
    own_keys.insert(own_keys.begin(), keys.begin(), keys.begin() + 6);
    return Credentials(own_keys);
  };
  start_nodes({.credentials = old_key}, {.credentials = make_client_keys({old_key})});
  ASSERT_THAT(run_call(kEcho, "a"), HasResponse("a"));
  for (const std::vector<ClusterKey>& step : {std::vector{old_key, new_key}, {new_key, old_key}, {new_key}}) {
    server->set_credentials(Credentials(step));
    client->set_credentials(make_client_keys(step));
    for (int count = 0; count < 30; ++count)
      ASSERT_THAT(run_call(kEcho, "a", {.timeout = 15ms}), HasResponse("a"));
    const std::vector<ConnectionInfo> connections = client->get_endpoint().list_connections();
    ASSERT_EQ(connections.size(), 1U);
    EXPECT_EQ(connections[0].key_id, detail::KeyRing(step.front()).get_key_ids().front());
  }
}

}  // namespace
}  // namespace crpc::test
