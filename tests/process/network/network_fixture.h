#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>
#include <map>
#include <mutex>
#include <random>
#include <set>

#include "core/client/client_connection.h"
#include "crpc/endpoint.h"
#include "crpc/server.h"
#include "process/network/network_namespace.h"

namespace crpc::test {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

enum class IpVersion : std::uint8_t { kIpv4, kIpv6 };

/// Real sockets on a chain of four hosts. Subnet n joins the interface `right` of host n - 1, with host
/// number 1, and the interface `left` of host n, with host number 2. The test's thread runs on the client.
///
///     client --1-- client router --2-- server router --3-- server
class NetworkTest : public ::testing::TestWithParam<IpVersion> {
 public:
  enum Host : std::uint8_t { kClient, kClientRouter, kServerRouter, kServer };

  static constexpr MethodId kEcho = 1;
  /// Below give_up_timeout, so that only the mechanism under test can end an outage in time.
  static constexpr Duration kTimeout = 20s;

  void SetUp() override {
    if (const auto reason = find_skip_reason()) GTEST_SKIP() << *reason;
    hosts_.resize(4);
    for (int subnet = 1; subnet <= 3; ++subnet) {
      run_on_host(Host(subnet - 1),
                  "ip link add name right type veth peer name left netns " + hosts_[subnet].get_path());
      add_addresses(Host(subnet - 1), "right", subnet, 1);
      add_addresses(Host(subnet), "left", subnet, 2);
      // A query makes the kernel apply the carrier change, which would otherwise delay IPv6 by a second.
      run_on_host(Host(subnet - 1), "ip link show right");
      run_on_host(Host(subnet), "ip link show left");
    }
    set_gateway(kClient, 1, 2);
    set_gateway(kClientRouter, 2, 2);
    set_gateway(kServerRouter, 2, 1);
    set_gateway(kServer, 3, 1);
    client = std::make_unique<Endpoint>(EndpointOptions{.credentials = key_});
  }

  /// No request ran twice, on one server or on two.
  void TearDown() override {
    client.reset();
    servers_.clear();
    for (const auto& [id, count] : execution_counts_) ASSERT_EQ(count, 1) << "request " << id;
    if (!hosts_path_.empty()) run_script(fmt::format("umount /etc/hosts; rm '{}'", hosts_path_));
  }

  static bool is_ipv4() { return GetParam() == IpVersion::kIpv4; }
  /// Returns the name of the IP version in nftables.
  static std::string get_family() { return is_ipv4() ? "ip" : "ip6"; }
  static std::string get_ip(int subnet, int number, bool as_ipv4 = is_ipv4()) {
    return as_ipv4 ? fmt::format("10.0.{}.{}", subnet, number) : fmt::format("fd00:{}::{}", subnet, number);
  }
  static std::string get_address(int subnet, int number, int port = 7400) {
    const std::string ip = get_ip(subnet, number);
    return fmt::format("{}:{}", is_ipv4() ? ip : "[" + ip + "]", port);
  }

  std::string get_namespace_path(Host host) const { return hosts_[host].get_path(); }
  /// Moves the calling thread to `host`.
  void enter_host(Host host) const { hosts_[host].enter_namespace(); }

  std::string run_on_host(Host host, const std::string& script) const {
    hosts_[host].enter_namespace();
    std::string output = run_script(script);
    hosts_[kClient].enter_namespace();
    return output;
  }

  void add_addresses(Host host, const std::string& interface, int subnet, int number) const {
    run_on_host(
        host,
        fmt::format("ip address add {1}/24 dev {0}; ip address add {2}/64 dev {0} nodad; ip link set {0} up",
                    interface, get_ip(subnet, number, true), get_ip(subnet, number, false)));
  }

  void set_gateway(Host host, int subnet, int number) const {
    run_on_host(host, fmt::format("ip route replace default via {}; ip -6 route replace default via {}",
                                  get_ip(subnet, number, true), get_ip(subnet, number, false)));
  }

  void set_mtu(int subnet, int mtu) const {
    run_on_host(Host(subnet - 1), fmt::format("ip link set right mtu {}", mtu));
    run_on_host(Host(subnet), fmt::format("ip link set left mtu {}", mtu));
  }

  /// Replaces the rules of the chain with `type` and `hook`.
  void set_rules(Host host, const std::string& type, const std::string& hook,
                 const std::string& rules) const {
    run_on_host(host,
                fmt::format("nft 'add table inet {0}_{1}; delete table inet {0}_{1}\n"
                            "table inet {0}_{1} {{ chain test {{ type {0} hook {1} priority 0; {2}; }}; }}'",
                            type, hook, rules));
  }

  /// Forwards port 9000 of the server router to `address`, and drops whatever else leads to the server.
  void publish_port(const std::string& address) const {
    set_rules(kServerRouter, "nat", "prerouting",
              fmt::format("udp dport 9000 dnat {} to {}", get_family(), address));
    set_rules(kServerRouter, "filter", "forward", "ct status dnat accept; drop");
  }
  static std::string get_published_address() { return get_address(2, 2, 9000); }

  /// Makes `ips` the addresses of the name server.test.
  void set_host_name(const std::vector<std::string>& ips) {
    if (hosts_path_.empty()) {
      hosts_path_ = run_script(R"(file=$(mktemp); mount --bind "$file" /etc/hosts; printf %s "$file")");
    }
    std::ofstream file(hosts_path_);
    for (const std::string& ip : ips) file << ip << " server.test\n";
  }

  Server& start_server(const std::string& listen = get_address(3, 2), std::size_t thread_count = 2) {
    hosts_[kServer].enter_namespace();
    Server& server =
        *servers_.emplace_back(std::make_unique<Server>(ServerOptions{.listen = listen,
                                                                      .thread_count = thread_count,
                                                                      .credentials = key_,
                                                                      .tuning = tuning,
                                                                      .service_name = service_name}));
    server.register_method(kEcho, [this](ServerCall call) {
      const std::scoped_lock lock(mutex_);
      ++execution_counts_[std::string(as_text(call.request().first(kIdBytes)))];
      call.respond(call.request());
    });
    server.start();
    hosts_[kClient].enter_namespace();
    return server;
  }

  /// Submits a call with a unique request of at least 8 bytes. `on_result` runs after the response was
  /// verified.
  void submit_call(std::size_t request_bytes, Duration timeout,
                   std::function<void(const CallResult&)> on_result) {
    std::string request = fmt::format("{:0{}}", ++last_id_, kIdBytes);
    while (request.size() < request_bytes) request += static_cast<char>(random_() >> 8);
    session.call(kEcho, as_bytes(request), {.timeout = timeout, .wait_for_ready = true},
                 [request, on_result = std::move(on_result)](const CallResult& result) {
                   EXPECT_TRUE(!result.is_ok() || as_text(result.response()) == request);
                   on_result(result);
                 });
  }

  void poll_client() {
    client->run_once();
    const detail::Peer& peer = *static_cast<detail::ClientSession&>(session.get_backend()).peer;
    if (peer.connection != nullptr && peer.connection->get_channel() != nullptr)
      established_connection_ids_.insert(peer.connection->get_id());
    for (const detail::ClientConnection* connection : peer.connections) {
      if (connection->is_parallel() && connection->get_channel() != nullptr)
        parallel_connection_ids_.insert(connection->get_id());
    }
  }
  /// Parallel connections do not count: the client opens one whenever it saturates a thread of the server.
  void expect_only_one_connection() const {
    EXPECT_EQ(established_connection_ids_.size(), 1U);
    EXPECT_EQ(client->get_statistics().handshakes_completed, 1U + parallel_connection_ids_.size());
    EXPECT_EQ(client->get_statistics().connections_lost, 0U);
  }

  CallResult run_call(std::size_t request_bytes = 32, Duration timeout = kTimeout) {
    std::optional<CallResult> result;
    submit_call(request_bytes, timeout, [&](const CallResult& completion) { result = completion; });
    while (!result) poll_client();
    return *result;
  }

  /// Runs concurrent calls that fill datagrams and GSO batches in both directions.
  void expect_calls_to_succeed() {
    int pending_count = 0;
    for (const std::size_t request_bytes : {32, 500, 1400, 8000, 200'000}) {
      for (int count = 0; count < (request_bytes < 1000 ? 64 : 2); ++count, ++pending_count) {
        submit_call(request_bytes, kTimeout, [&](const CallResult& result) {
          EXPECT_EQ(result.get_error_message(), "");
          --pending_count;
        });
      }
    }
    while (pending_count > 0) poll_client();
  }

  /// Repeats short calls until `condition` holds for a result, and records the time taken in the test report.
  void wait_for_result(const std::function<bool(const CallResult&)>& condition) {
    const TimePoint start_time = client->get_time();
    for (CallResult result = run_call(32, 100ms); !condition(result); result = run_call(32, 100ms))
      ASSERT_LT(client->get_time() - start_time, kTimeout) << "last error: " << result.get_error_message();
    RecordProperty("wait_ms", static_cast<int>((client->get_time() - start_time) / 1ms));
  }
  void expect_recovery() {
    ASSERT_NO_FATAL_FAILURE(wait_for_result(&CallResult::is_ok));
    expect_calls_to_succeed();
  }

  void open_session(const std::string& address = get_address(3, 2)) {
    session = client->open_session(address, {.service_name = service_name});
  }
  /// Replaces `client`, and returns the previous one.
  std::unique_ptr<Endpoint> replace_client() {
    established_connection_ids_.clear();
    parallel_connection_ids_.clear();
    return std::exchange(client,
                         std::make_unique<Endpoint>(EndpointOptions{.credentials = key_, .tuning = tuning}));
  }

  std::unique_ptr<Endpoint> client;
  Session session;
  /// Applies to start_server and replace_client.
  Tuning tuning;
  /// Applies to start_server and open_session.
  ServiceName service_name = ServiceName::make_unnamed();

 private:
  static constexpr std::size_t kIdBytes = 8;

  const ClusterKey key_ = ClusterKey::generate();
  std::vector<NetworkNamespace> hosts_;
  std::string hosts_path_;
  std::minstd_rand random_;
  std::uint32_t last_id_ = 0;
  std::set<std::uint64_t> established_connection_ids_;
  std::set<std::uint64_t> parallel_connection_ids_;
  std::mutex mutex_;
  std::map<std::string, int> execution_counts_;
  std::vector<std::unique_ptr<Server>> servers_;
};

#define CRPC_INSTANTIATE_FOR_IP_VERSIONS(suite)                                            \
  INSTANTIATE_TEST_SUITE_P(, suite, ::testing::Values(IpVersion::kIpv4, IpVersion::kIpv6), \
                           ::testing::PrintToStringParamName())

inline std::ostream& operator<<(std::ostream& stream, IpVersion version) {
  return stream << (version == IpVersion::kIpv4 ? "Ipv4" : "Ipv6");
}

}  // namespace crpc::test
