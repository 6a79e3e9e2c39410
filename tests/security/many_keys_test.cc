#include <cstring>

#include "security/key_search_fixture.h"

namespace crpc::test {
namespace {

class ManyKeysTest : public KeySearchTest {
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

TEST_F(ManyKeysTest, ClientWithOneKeyPerServiceConnectsWithItsLastKey) {
  const std::vector<ClusterKey> keys = make_keys(100);
  start_nodes({.credentials = keys.back()}, {.credentials = Credentials(keys)});
  EXPECT_THAT(run_call(kEcho, "a", {.timeout = 50ms}), HasResponse("a"));
}

/// The parameter tells whether the server rejects one key at a time, as earlier releases do.
class ServerReleaseTest : public ManyKeysTest, public ::testing::WithParamInterface<bool> {
 public:
  void SetUp() override {
    simulation.set_default_link({.latency = 5ms});
    if (GetParam()) remove_rejection_ranges(5ms);
  }
};

INSTANTIATE_TEST_SUITE_P(ManyKeys, ServerReleaseTest, ::testing::Bool());

TEST_P(ServerReleaseTest, NextCallContinuesTheSearchForAKey) {
  const std::vector<ClusterKey> keys = make_keys(12);
  // With 1,000 further keys on the server, each range that it rejects holds only one key of the client.
  std::vector<ClusterKey> server_keys = make_keys(GetParam() ? 12 : 1012);
  server_keys.erase(server_keys.begin(), server_keys.begin() + 11);
  start_nodes({.credentials = Credentials(server_keys), .tuning = {.idle_timeout = 1s}},
              {.credentials = Credentials(keys)});
  EXPECT_THAT(run_call(kEcho, "a", {.timeout = 95ms}), match_refusal(Status::kTimeout, "rejected 9 so far"));
  simulation.run_for(2s);
  EXPECT_THAT(run_call(kEcho, "a", {.timeout = 95ms}), HasResponse("a"));
  simulation.run_for(2s);
  EXPECT_THAT(run_call(kEcho, "a", {.timeout = 50ms}), HasResponse("a"));
}

TEST_P(ServerReleaseTest, RotationOfALaterKeyDelaysNoCall) {
  const std::vector<ClusterKey> keys = make_keys(9);
  const ClusterKey& old_key = keys[7];
  const ClusterKey& new_key = keys[8];
  const auto make_client_keys = [&](std::vector<ClusterKey> own_keys) {
    own_keys.insert(own_keys.begin(), keys.begin(), keys.begin() + 7);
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
