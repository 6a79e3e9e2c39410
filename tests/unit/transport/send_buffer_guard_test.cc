#include <net/if.h>
#include <sched.h>

#include <cstdlib>
#include <thread>

#include "transport/neighbor_table.h"
#include "unit/transport/transport_fixture.h"

namespace crpc::detail {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

struct CongestedSocketApi final : SocketApi {
  int read_send_queue_bytes(int /*descriptor*/) override { return queued_bytes; }
  std::vector<Address> list_unresolved_neighbors() override { return unresolved_neighbors; }

  int queued_bytes = 0;
  std::vector<Address> unresolved_neighbors;
};

TEST(SendBufferGuard, BlocksAHostOnlyWhileItIsUnresolvedAndTheBufferIsInUse) {
  CongestedSocketApi api;
  TestSocket sender("127.0.0.1:0", api);
  TestSocket live_peer;
  TestSocket unresolved_peer("127.0.0.2:0");
  const std::string text(60000, 'x');
  const auto count_blocked_datagrams = [&] {
    std::this_thread::sleep_for(25ms);
    sender.statistics.send_errors.set_value(0);
    sender.transport.send_batches({{{unresolved_peer.get_address(), as_bytes(text), 1000},
                                    {live_peer.get_address(), as_bytes("a"), 1}}});
    EXPECT_THAT(live_peer.receive_datagrams(1), ElementsAre("a"));
    return sender.statistics.send_errors.get_value();
  };

  api.unresolved_neighbors = {{.ip = unresolved_peer.get_address().ip, .scope_id = if_nametoindex("lo")}};
  EXPECT_EQ(count_blocked_datagrams(), 0U);
  api.queued_bytes = 200000;
  EXPECT_EQ(count_blocked_datagrams(), 60U);
  api.unresolved_neighbors.clear();
  EXPECT_EQ(count_blocked_datagrams(), 0U);
}

/// Moves the calling thread to a new network namespace with subnets in which no host answers.
bool enter_empty_subnet() {
  // NOLINTNEXTLINE(cert-env33-c,concurrency-mt-unsafe): a constant command in a test.
  return unshare(CLONE_NEWNET) == 0 &&
         std::system(
             "ip link set lo up && ip link add v0 type veth peer name v1 && "
             "ip address add 10.9.0.1/16 dev v0 && ip address add fd09::1/64 dev v0 nodad && "
             "ip link set v0 up && ip link set v1 up") == 0;
}

void send_to_dead_hosts() {
  if (!enter_empty_subnet()) GTEST_SKIP() << "needs CAP_SYS_ADMIN, iproute2, veth and IPv6";
  TestSocket sender("");
  TestSocket live_peer;
  std::vector<Address> dead_hosts;
  for (const char* host :
       {"10.9.1.1:0", "10.9.1.2:0", "10.9.1.3:0", "[fd09::2]:0", "[fd09::3]:0", "[fd09::4]:0"}) {
    dead_hosts.push_back(Address::resolve(host));
  }
  const std::string probe(1000, 'x');
  for (int round = 0; round < 300; ++round) {
    for (const Address& host : dead_hosts) sender.send_batch({.ip = host.ip, .port = 7400}, probe);
    sender.send_batch(live_peer.get_address(), "a");
    ASSERT_THAT(live_peer.receive_datagrams(1), ElementsAre("a")) << "round " << round;
  }
  for (Address& host : dead_hosts) host.scope_id = if_nametoindex("v0");
  EXPECT_THAT(read_unresolved_neighbors(), ::testing::UnorderedElementsAreArray(dead_hosts));
}

TEST(SendBufferGuard, DeadHostsOfTheLocalSubnetDoNotBlockALivePeer) {
  std::thread(send_to_dead_hosts).join();
}

}  // namespace
}  // namespace crpc::detail
