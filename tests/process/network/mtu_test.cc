#include <thread>

#include "process/network/network_fixture.h"
#include "transport/route_lookup.h"

namespace crpc::test {
namespace {

class KernelMtu : public NetworkTest {
 public:
  void drop_icmp_errors() const {
    for (const Host router : {kClientRouter, kServerRouter})
      set_rules(router, "filter", "output",
                "icmp type destination-unreachable drop; icmpv6 type packet-too-big drop");
  }

  void start_nodes() {
    start_server();
    open_session();
  }

  /// Runs calls, none of which may fail, until the search has found the given MTUs.
  void expect_path_mtu(std::uint32_t send_mtu, std::uint32_t receive_mtu) {
    const TimePoint deadline = client->get_time() + kTimeout;
    ConnectionInfo info;
    while ((info.send_mtu != send_mtu || info.receive_mtu != receive_mtu) && client->get_time() < deadline) {
      expect_calls_to_succeed();
      info = client->list_connections().at(0);
    }
    EXPECT_EQ(info.send_mtu, send_mtu);
    EXPECT_EQ(info.receive_mtu, receive_mtu);
    expect_only_one_connection();
  }

  void expect_transfer_to_survive_lower_mtu(Counter Statistics::*byte_count) {
    start_nodes();
    std::optional<std::string> error;
    submit_call(4'000'000, kTimeout, [&](const CallResult& result) { error = result.get_error_message(); });
    while (!error && client->get_statistics().*byte_count < 1'000'000) poll_client();
    ASSERT_FALSE(error);
    set_mtu(2, 1280);
    while (!error) poll_client();
    EXPECT_EQ(error, "");
    expect_path_mtu(1280, 1280);
  }
};
CRPC_INSTANTIATE_FOR_IP_VERSIONS(KernelMtu);

TEST_P(KernelMtu, OptionStillAppliesAfterAMoveToTheOtherIpVersion) {
  tuning.mtu = 1400;
  start_server("[::]:7400");
  const std::string other_address =
      is_ipv4() ? "[" + get_ip(3, 2, false) + "]:7400" : get_ip(3, 2, true) + ":7400";
  session = client->open_session(
      ServerName({Address::resolve(get_address(3, 2)), Address::resolve(other_address)}), kUnnamedSession);
  expect_calls_to_succeed();
  set_rules(kServerRouter, "filter", "forward", fmt::format("meta protocol {} drop", get_family()));
  expect_calls_to_succeed();
  const ConnectionInfo info = client->list_connections().at(0);
  EXPECT_EQ(info.peer, Address::resolve(other_address));
  EXPECT_LE(std::max(info.send_mtu, info.receive_mtu), 1400U);
  expect_only_one_connection();
}

TEST_P(KernelMtu, SmallLinkOfTheClientCausesNoSendError) {
  set_mtu(1, 1460);
  start_nodes();
  expect_path_mtu(1460, 1460);
  EXPECT_EQ(client->get_statistics().send_errors, 0U);
}

TEST_P(KernelMtu, SmallLinkOfTheServer) {
  set_mtu(3, 1420);
  drop_icmp_errors();
  start_nodes();
  expect_path_mtu(1420, 1420);
}

TEST_P(KernelMtu, SmallLinkBetweenRoutersWithIcmp) {
  set_mtu(2, 1280);
  start_nodes();
  EXPECT_TRUE(run_call(1300).is_ok());
  EXPECT_EQ(client->list_connections().at(0).send_mtu, 1280U) << "the ICMP message replaces the search";
  expect_path_mtu(1280, 1280);
}

TEST_P(KernelMtu, SmallLinkBetweenRoutersWithoutIcmp) {
  set_mtu(2, 1280);
  drop_icmp_errors();
  start_nodes();
  expect_path_mtu(1280, 1280);
}

TEST_P(KernelMtu, VxlanTunnelWithoutIcmp) {
  for (const Host router : {kClientRouter, kServerRouter}) {
    const int other_number = 3 - router;
    run_on_host(router,
                fmt::format("ip link add name tunnel type vxlan id 1 dstport 4789 remote {} dev {}",
                            get_ip(2, other_number, true), router == kClientRouter ? "right" : "left"));
    add_addresses(router, "tunnel", 4, router);
    set_gateway(router, 4, other_number);
  }
  drop_icmp_errors();
  start_nodes();
  expect_path_mtu(1450, 1450);
}

TEST_P(KernelMtu, DirectionsDiffer) {
  run_on_host(kServerRouter, fmt::format("ip route add {} via {} mtu lock 1300", get_ip(1, 1), get_ip(2, 1)));
  drop_icmp_errors();
  start_nodes();
  expect_path_mtu(1500, 1300);
}

TEST_P(KernelMtu, JumboFramesOnTheWholePath) {
  for (const int subnet : {1, 2, 3}) set_mtu(subnet, 9000);
  start_nodes();
  expect_path_mtu(9000, 9000);
}

TEST_P(KernelMtu, JumboFramesOnlyAtTheEnds) {
  for (const int subnet : {1, 3}) set_mtu(subnet, 9000);
  drop_icmp_errors();
  start_nodes();
  expect_path_mtu(1500, 1500);
}

TEST_P(KernelMtu, FallsDuringARequestWithIcmp) {
  expect_transfer_to_survive_lower_mtu(&Statistics::bytes_sent);
}

TEST_P(KernelMtu, FallsDuringAResponseWithoutIcmp) {
  drop_icmp_errors();
  expect_transfer_to_survive_lower_mtu(&Statistics::bytes_received);
}

TEST_P(KernelMtu, IcmpWithATinyMtuStopsNoCall) {
  start_nodes();
  const std::string route = fmt::format("{} via {} mtu lock 300", get_ip(3, 2), get_ip(2, 2));
  run_on_host(kClientRouter, "ip route add " + route);
  wait_for_result([&](const CallResult& /*result*/) {
    run_call(1300, 100ms);
    return run_script("ip route get " + get_ip(3, 2)).find("mtu") != std::string::npos;
  });
  run_on_host(kClientRouter, "ip route delete " + route);
  expect_calls_to_succeed();
}

TEST_P(KernelMtu, PathThatDropsGsoBatches) {
  // Between veth devices a GSO batch stays one packet.
  set_rules(kClientRouter, "filter", "forward", "meta length > 1500 drop");
  start_nodes();
  for (int round = 0; round < 10; ++round) expect_path_mtu(1500, 1500);
  EXPECT_EQ(client->get_statistics().gso_fallbacks, 2U);
}

TEST_P(KernelMtu, RisesAgainWhileTheKernelCachesTheLowerValue) {
  set_mtu(2, 1280);
  start_nodes();
  expect_path_mtu(1280, 1280);
  // This connection starts from the cached value.
  const auto first_client = replace_client();
  open_session();
  expect_path_mtu(1280, 1280);
  set_mtu(2, 1500);
  const TimePoint deadline = client->get_time() + 10s;
  while (client->get_time() < deadline) {
    ASSERT_TRUE(run_call().is_ok());
    std::this_thread::sleep_for(50ms);
  }
  expect_path_mtu(1500, 1500);
  EXPECT_THAT(run_script("ip route get " + get_ip(3, 2)), HasSubstr("mtu 1280"));

  set_mtu(2, 1280);
  expect_path_mtu(1280, 1280);
}

TEST_P(KernelMtu, ConfiguredMtuIsThatOfTheRouteOrElseOfItsInterface) {
  const Address server = Address::resolve(get_address(3, 2));
  set_mtu(1, 1460);
  EXPECT_EQ(detail::look_up_configured_mtu(server), 1460U);
  run_script(fmt::format("ip route add {} via {} mtu 1400", get_ip(3, 2), get_ip(1, 2)));
  EXPECT_EQ(detail::look_up_configured_mtu(server), 1400U);
}

}  // namespace
}  // namespace crpc::test
