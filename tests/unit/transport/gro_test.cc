#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>

#include <cstdlib>
#include <thread>

#include "crpc/server.h"
#include "unit/transport/transport_fixture.h"

namespace crpc::detail {
namespace {

using namespace std::chrono_literals;

/// Moves the calling thread to a new network namespace, and runs `script` there.
bool enter_new_host(const std::string& script) {
  // NOLINTNEXTLINE(cert-env33-c,concurrency-mt-unsafe): the scripts are the test's own text.
  return unshare(CLONE_NEWNET) == 0 && std::system(("set -e\n" + script).c_str()) == 0;
}

void call_through_gro() {
  // Only the initial user namespace may set gro_flush_timeout. A network namespace needs its own sysfs.
  if (!enter_new_host(R"(ip link add name server type veth peer name client
      ip address add 10.9.0.1/24 dev server; ip link set server up
      ethtool -K server gro on
      unshare -m sh -ec 'mount -t sysfs sysfs /sys; echo 20000 >/sys/class/net/server/gro_flush_timeout')"))
    GTEST_SKIP() << "needs root, iproute2, ethtool and veth";
  const ClusterKey key = ClusterKey::generate();
  Server server({.listen = "10.9.0.1:7400",
                 .thread_count = 4,
                 .credentials = key,
                 .service_name = ServiceName::make_unnamed()});
  server.register_method(1, [](ServerCall call) { call.respond(call.request()); });
  server.start();

  // veth applies GRO only to the packets of a peer without TSO.
  const FileDescriptor server_host(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
  ASSERT_TRUE(enter_new_host(fmt::format(R"(nsenter --net=/proc/{}/fd/{} ip link set client netns $$
      ip address add 10.9.0.2/24 dev client; ip link set client up
      ethtool -K client tso off)",
                                         getpid(), server_host.get())));
  Endpoint client({.credentials = key});
  const Address address = server.get_local_address();
  std::array sessions{
      client.open_session(address, kUnnamedSession),
      client.open_session(ServerName({address, Address::resolve("10.9.0.1:7401")}), kUnnamedSession)};
  std::uint64_t handshake_loss_count = 0;
  const auto count_lost_datagrams = [&] {
    const std::uint64_t sent_count = client.get_statistics().datagrams_sent - handshake_loss_count;
    for (int round = 0; round < 1000 && server.get_statistics().datagrams_received < sent_count; ++round)
      std::this_thread::sleep_for(1ms);
    return sent_count - server.get_statistics().datagrams_received;
  };
  for (int round = 0; round < 500; ++round) {
    std::size_t pending_count = sessions.size();
    for (Session& session : sessions) {
      session.call(1, as_bytes("a"), {.timeout = 10s}, [&](const CallResult& result) {
        EXPECT_EQ(result.get_error_message(), "");
        --pending_count;
      });
    }
    while (pending_count > 0) client.run_once();
    if (round == 0) handshake_loss_count = count_lost_datagrams();
  }
  EXPECT_EQ(client.get_statistics().handshakes_completed, 2U);
  EXPECT_EQ(count_lost_datagrams(), 0U);
  EXPECT_EQ(server.get_statistics().datagrams_stale, 0U);
  EXPECT_EQ(server.get_statistics().datagrams_unauthenticated, 0U);
}

TEST(KernelGro, TwoConnectionsFromOnePortLoseNoDatagram) { std::thread(call_through_gro).join(); }

}  // namespace
}  // namespace crpc::detail
