#include <deque>

#include "process/network/network_fixture.h"
#include "unit/transport/transport_fixture.h"

namespace crpc::test {
namespace {

/// The hosts of subnet 9 are behind gateways that answer no ARP or neighbor request.
class KernelGateway : public NetworkTest {
 public:
  static constexpr int kDeadHostCount = 6;

  void resolve_live_neighbors() {
    start_server();
    open_session();
    expect_calls_to_succeed();
  }

  /// Sends several times the stock buffer limit to those hosts, between datagrams to the server's host.
  void expect_live_peer_to_get_every_datagram() {
    resolve_live_neighbors();
    detail::TestSocket sender("", detail::SocketApi::get_default(), {.socket_buffer_bytes = 212'992});
    enter_host(kServer);
    detail::TestSocket live_peer(get_address(3, 2, 0));
    enter_host(kClient);
    const std::string payload(1000, 'x');
    for (int round = 0; round < 300; ++round) {
      for (int number = 1; number <= kDeadHostCount; ++number)
        sender.send_batch(Address::resolve(get_address(9, number)), payload);
      sender.send_batch(live_peer.get_address(), "a");
      ASSERT_THAT(live_peer.receive_datagrams(1), ::testing::ElementsAre("a")) << "round " << round;
    }
  }
};
CRPC_INSTANTIATE_FOR_IP_VERSIONS(KernelGateway);

TEST_P(KernelGateway, DeadGatewaysDoNotBlockALivePeer) {
  for (int number = 1; number <= kDeadHostCount; ++number)
    run_script(fmt::format("ip route add {} via {}", get_ip(9, number), get_ip(1, 10 + number)));
  expect_live_peer_to_get_every_datagram();
}

TEST_P(KernelGateway, DeadMembersOfAMultipathRouteBlockOnlyTheirOwnFlows) {
  resolve_live_neighbors();
  run_script(fmt::format(R"(echo 1 | tee /proc/sys/net/ipv[46]/fib_multipath_hash_policy
      ip route add {} nexthop via {} nexthop via {} nexthop via {} nexthop via {})",
                         get_ip(3, 2), get_ip(1, 2), get_ip(1, 11), get_ip(1, 12), get_ip(1, 13)));
  enter_host(kServer);
  std::deque<detail::TestSocket> peers;
  while (peers.size() < 64) peers.emplace_back(get_address(3, 2, 0));
  enter_host(kClient);
  detail::TestSocket sender("", detail::SocketApi::get_default(), {.socket_buffer_bytes = 212'992});
  const std::string payload(1000, 'x');
  for (const detail::TestSocket& peer : peers) sender.send_batch(peer.get_address(), payload);
  std::vector<detail::TestSocket*> live_peers;
  for (detail::TestSocket& peer : peers) {
    if (!peer.wait_for_batch(10).empty()) live_peers.push_back(&peer);
  }
  ASSERT_FALSE(live_peers.empty());
  for (int round = 0; round < 30; ++round) {
    for (const detail::TestSocket& peer : peers) sender.send_batch(peer.get_address(), payload);
    for (detail::TestSocket* peer : live_peers)
      ASSERT_EQ(peer->receive_datagrams(1).size(), 1U) << "round " << round;
  }
}

TEST_P(KernelGateway, LinkLocalGatewayIsDeadOnlyOnItsOwnInterface) {
  run_on_host(kClientRouter, "ip address add fe80::1/64 dev left nodad");
  run_script(fmt::format("ip route add {} via inet6 fe80::1 dev right", get_ip(3, 2)));
  for (int number = 1; number <= kDeadHostCount; ++number) {
    run_script(fmt::format(R"(ip link add name dead{0} type veth peer name peer{0}
        ip link set dead{0} up; ip link set peer{0} up; ip link show dead{0}
        ip route add {1} via inet6 fe80::1 dev dead{0})",
                           number, get_ip(9, number)));
  }
  expect_live_peer_to_get_every_datagram();
}

}  // namespace
}  // namespace crpc::test
