#include <cstring>

#include "core/simulation_fixture.h"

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

}  // namespace
}  // namespace crpc::test
