#include "process/network/network_fixture.h"

namespace crpc::test {
namespace {

class KernelError : public NetworkTest {
 public:
  void expect_timeout_message(const std::string& text) {
    if (!session) open_session();
    wait_for_result([&](const CallResult& result) {
      return result.status == Status::kTimeout && result.get_error_message().find(text) != std::string::npos;
    });
  }
};
CRPC_INSTANTIATE_FOR_IP_VERSIONS(KernelError);

TEST_P(KernelError, ClosedPort) { expect_timeout_message("the port is closed"); }

TEST_P(KernelError, FilteredPort) {
  set_rules(kServerRouter, "filter", "forward", "udp dport 7400 drop");
  expect_timeout_message("the port is filtered");
}

TEST_P(KernelError, RejectingFirewall) {
  set_rules(kServerRouter, "filter", "forward", "udp dport 7400 reject with icmpx type admin-prohibited");
  expect_timeout_message("a firewall on the path rejects");
}

TEST_P(KernelError, RouterWithoutARoute) {
  run_on_host(kClientRouter, "ip route add unreachable " + get_ip(3, 2));
  expect_timeout_message("the host or its network is unreachable");
}

TEST_P(KernelError, MissingLocalRoute) {
  run_on_host(kClient, "ip -4 route delete default; ip -6 route delete default");
  expect_timeout_message("this host has no route");
}

TEST_P(KernelError, LocalFirewall) {
  set_rules(kClient, "filter", "output", "udp dport 7400 drop");
  expect_timeout_message("this host's firewall");
}

TEST_P(KernelError, IcmpExplainsATimeoutButEndsNoConnection) {
  start_server();
  open_session();
  expect_calls_to_succeed();
  set_rules(kServerRouter, "filter", "forward", "udp dport 7400 reject");
  std::optional<std::string> error;
  submit_call(32, kTimeout, [&](const CallResult& result) { error = result.get_error_message(); });
  expect_timeout_message("the port is closed");
  set_rules(kServerRouter, "filter", "forward", "accept");
  while (!error) client->run_once();
  EXPECT_EQ(error, "");
  EXPECT_EQ(client->get_statistics().connections_lost, 0U);
}

}  // namespace
}  // namespace crpc::test
