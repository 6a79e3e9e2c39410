#include <poll.h>

#include <future>
#include <thread>

#include "process/network/network_fixture.h"

namespace crpc::test {
namespace {

class KernelAddress : public NetworkTest {
 public:
  void connect_through_source_nat() {
    set_rules(kClientRouter, "nat", "postrouting", "oifname right masquerade random");
    start_server();
    open_session();
    expect_calls_to_succeed();
  }
};
CRPC_INSTANTIATE_FOR_IP_VERSIONS(KernelAddress);

TEST_P(KernelAddress, EveryThreadServesThroughOnePublishedPort) {
  Server& server = start_server(get_address(3, 2), 4);
  publish_port(get_address(3, 2));
  std::vector<std::pair<std::unique_ptr<Endpoint>, Session>> connected_clients;
  for (int count = 0; count < 8; ++count) {
    open_session(get_published_address());
    EXPECT_EQ(run_call().get_error_message(), "");
    connected_clients.emplace_back(replace_client(), session);
  }
  server.run_on_endpoints([](Endpoint& endpoint, std::size_t index) {
    // Another thread may have stolen the calls, but this gauge belongs to the home thread.
    EXPECT_GT(endpoint.get_statistics().server_connections, 0U) << "thread " << index;
  });
}

TEST_P(KernelAddress, WildcardServerRepliesFromTheDialledAddress) {
  add_addresses(kServer, "left", 3, 3);
  set_rules(kClientRouter, "filter", "forward", "iifname right ct state != established drop");
  start_server("[::]:7400");
  for (const int number : {2, 3}) {
    open_session(get_address(3, number));
    expect_calls_to_succeed();
  }
}

TEST_P(KernelAddress, ConnectionSurvivesNatRebinding) {
  connect_through_source_nat();
  run_on_host(kClientRouter, "conntrack -F");
  expect_recovery();
  expect_only_one_connection();
}

TEST_P(KernelAddress, ConnectionSurvivesNatExpiry) {
  run_on_host(kClientRouter, "echo 1 | tee /proc/sys/net/netfilter/nf_conntrack_udp_timeout*");
  connect_through_source_nat();
  while (run_on_host(kClientRouter, "conntrack -L -p udp").find("dport=7400") != std::string::npos)
    std::this_thread::sleep_for(100ms);
  expect_recovery();
  expect_only_one_connection();
}

TEST_P(KernelAddress, ConnectionLeavesASourcePortThatIsDropped) {
  start_server();
  open_session();
  expect_calls_to_succeed();
  set_rules(kClientRouter, "filter", "forward",
            fmt::format("udp sport {} drop", client->get_local_address().port));
  expect_recovery();
  expect_only_one_connection();
}

TEST_P(KernelAddress, ForeignEventLoopSeesRepliesOnANewSourcePort) {
  start_server();
  set_rules(kClientRouter, "filter", "forward",
            fmt::format("udp sport {} drop", client->get_local_address().port));
  pollfd descriptor{.fd = client->get_file_descriptor(), .events = POLLIN};
  open_session();
  expect_recovery();
  const auto wait_until_idle = [&] {
    while (client->poll() || client->get_next_deadline() != TimePoint::max())
      std::this_thread::sleep_for(1ms);
  };
  wait_until_idle();
  submit_call(32, kTimeout, [](const CallResult& /*result*/) {});
  client->poll();
  EXPECT_EQ(poll(&descriptor, 1, kTimeout / 1ms), 1);

  wait_until_idle();
  client->get_socket_descriptor();
  EXPECT_LE(client->get_next_deadline(), client->get_time() + 50ms);
}

TEST_P(KernelAddress, SecondServerOnTheSharedPortIsAnErrorUntilTheFirstStops) {
  Server& server = start_server();
  EXPECT_THAT([&] { start_server(); }, ::testing::ThrowsMessage<Error>(HasSubstr("Address already in use")));
  server.stop();
  start_server();
  open_session();
  expect_calls_to_succeed();
}

TEST_P(KernelAddress, BlockedServerThreadStopsNoNewClient) {
  Server& server = start_server();
  for (const std::size_t index : {0, 1}) {
    std::promise<void> release;
    server.post_task(index,
                     [future = release.get_future().share()](Endpoint& /*endpoint*/) { future.wait(); });
    for (int count = 0; count < 3; ++count) {
      replace_client();
      open_session();
      EXPECT_EQ(run_call().get_error_message(), "");
    }
  }
}

TEST_P(KernelAddress, ReplacedBackendIsReachedDespiteTheConntrackEntry) {
  Server& old_backend = start_server();
  publish_port(get_address(3, 2));
  open_session(get_published_address());
  expect_calls_to_succeed();
  old_backend.stop();
  start_server(get_address(3, 2, 7401));
  publish_port(get_address(3, 2, 7401));
  expect_recovery();
}

TEST_P(KernelAddress, ConntrackEntryFromBeforeThePortWasPublishedIsAvoided) {
  start_server();
  set_rules(kServerRouter, "nat", "prerouting",
            fmt::format("udp dport 1 dnat {} to {}", get_family(), get_address(3, 2)));
  open_session(get_published_address());
  EXPECT_EQ(run_call(32, 600ms).status, Status::kTimeout);
  run_on_host(kServerRouter,
              fmt::format("nft add rule inet nat_prerouting test udp dport 9000 dnat {} to '{}'",
                          get_family(), get_address(3, 2)));
  expect_recovery();
}

TEST_P(KernelAddress, NewAddressOfANameIsFollowed) {
  Server& old_server = start_server();
  set_host_name({get_ip(3, 2)});
  open_session("server.test:7400");
  expect_calls_to_succeed();
  old_server.stop();
  add_addresses(kServer, "left", 3, 3);
  start_server(get_address(3, 3));
  set_host_name({get_ip(3, 3)});
  expect_recovery();
}

TEST_P(KernelAddress, AddressThatLeftItsNameGetsNoNewConnection) {
  set_host_name({get_ip(3, 2)});
  open_session("server.test:7400");
  add_addresses(kServer, "left", 3, 3);
  set_host_name({get_ip(3, 3)});
  submit_call(32, kTimeout, [](const CallResult& /*result*/) {});
  wait_for_result([&](const CallResult& /*result*/) { return client->get_statistics().route_changes > 0; });
  const Server& unrelated_server = start_server();
  EXPECT_EQ(run_call(32, 300ms).status, Status::kTimeout);
  EXPECT_EQ(unrelated_server.get_statistics().datagrams_received, 0U);
}

TEST_P(KernelAddress, ShardThatTakesOverTheAddressOfANameGetsNoCall) {
  service_name = "a";
  add_addresses(kServer, "left", 3, 3);
  Server& old_server = start_server();
  set_host_name({get_ip(3, 2)});
  open_session("server.test:7400");
  expect_calls_to_succeed();
  old_server.stop();
  set_host_name({get_ip(3, 3)});
  service_name = "b";
  const Server& other_shard = start_server();
  service_name = "a";
  start_server(get_address(3, 3));
  expect_recovery();
  EXPECT_EQ(other_shard.get_statistics().handlers_run, 0U);
}

TEST_P(KernelAddress, ConnectionLeavesALossySourcePort) {
  start_server();
  open_session();
  expect_calls_to_succeed();
  set_rules(kClientRouter, "filter", "forward",
            fmt::format("udp sport {} numgen random mod 100 < 60 drop", client->get_local_address().port));
  wait_for_result([&](const CallResult& /*result*/) { return client->get_statistics().route_changes > 0; });
  expect_recovery();
  expect_only_one_connection();
}

TEST_P(KernelAddress, EveryAddressOfANameIsTried) {
  start_server();
  set_host_name({get_ip(3, 8, true), get_ip(3, 9, false), get_ip(3, 2, !is_ipv4()), get_ip(3, 2)});
  open_session("server.test:7400");
  expect_recovery();
}

TEST_P(KernelAddress, NameResolvesToTheIpVersionWithARoute) {
  run_on_host(kClient, is_ipv4() ? "ip -6 route delete default" : "ip -4 route delete default");
  set_host_name({get_ip(3, 2, true), get_ip(3, 2, false)});
  EXPECT_EQ(Address::resolve("server.test:7400").to_string(), get_address(3, 2));
}

TEST_P(KernelAddress, WildcardServerRepliesFromAnAddressOfALocalRoute) {
  run_on_host(kServerRouter, fmt::format("ip route add {} via {}", get_ip(9, 9), get_ip(3, 2)));
  run_on_host(kClientRouter, fmt::format("ip route add {} via {}", get_ip(9, 9), get_ip(2, 2)));
  run_on_host(kServer, fmt::format("ip route add local {} dev lo", get_ip(9, 9)));
  start_server("[::]:7400");
  open_session(get_address(9, 9));
  ASSERT_EQ(run_call().get_error_message(), "");
  expect_calls_to_succeed();
}

TEST_P(KernelAddress, EveryDatagramHasTheDscpOfItsSender) {
  tuning.dscp = 46;
  start_server("[::]:7400");
  tuning.dscp = 10;
  replace_client();
  set_rules(
      kClientRouter, "filter", "forward",
      fmt::format("udp dport 7400 {0} dscp != 10 drop; udp sport 7400 {0} dscp != 46 drop", get_family()));
  open_session();
  ASSERT_EQ(run_call().get_error_message(), "");
  expect_calls_to_succeed();
  // The client opens a further source port.
  set_rules(kServerRouter, "filter", "forward",
            fmt::format("udp sport {} drop", client->get_local_address().port));
  expect_recovery();
}

}  // namespace
}  // namespace crpc::test
