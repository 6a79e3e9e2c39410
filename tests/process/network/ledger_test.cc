#include <nlohmann/json.hpp>

#include "process/network/network_fixture.h"

namespace crpc::test {
namespace {

nlohmann::json parse_last_line(const std::string& output) {
  return nlohmann::json::parse(output.substr(output.rfind('\n', output.size() - 2) + 1));
}

using KernelLedger = NetworkTest;
CRPC_INSTANTIATE_FOR_IP_VERSIONS(KernelLedger);

TEST_P(KernelLedger, LoadRunsThroughOneTranslatedPortAndASmallLink) {
  set_mtu(2, 1280);
  set_rules(kClientRouter, "nat", "postrouting", "oifname right masquerade random");
  publish_port(get_address(3, 2));
  // The load waits for the server's start.
  const auto report = parse_last_line(
      run_on_host(kServer, fmt::format(R"(
      "{0}" serve --insecure --listen '{1}' --threads 4 --accounts 1000 >/dev/null 2>&1 &
      trap "kill -KILL $!" EXIT
      nsenter --net={2} "{0}" load --insecure --servers '{3}' --accounts 1000 --seconds 1 --rate 2000 \
          --endpoints 8 --bulk-request-bytes 200000 --bulk-rate 2e6 --timeout-ms 20000 --json)",
                                       CRPC_LEDGER_PATH, get_address(3, 2), get_namespace_path(kClient),
                                       get_published_address())));
  EXPECT_GT(report["issued"], 0);
  EXPECT_EQ(report["ok"], report["issued"]);
  EXPECT_EQ(report["wrong_responses"], 0);
  EXPECT_GT(report["bulk_bytes_per_second"], 0);
}

using KernelLedgerCluster = NetworkTest;
INSTANTIATE_TEST_SUITE_P(, KernelLedgerCluster, ::testing::Values(IpVersion::kIpv4));

TEST_P(KernelLedgerCluster, AuditIsCleanWithMultiThreadedServersAtMtu1280) {
  const auto summary = parse_last_line(run_script(fmt::format(R"(ip link set lo mtu 1280
      "{}" cluster --server-count 2 --server-threads 2 --client-count 2 --seconds 1 --rate 1000 \
          --chunk-rate 2e6 --accounts 1000 --endpoints 4 --sessions 3 --json)",
                                                              CRPC_LEDGER_PATH)));
  EXPECT_EQ(summary.at("audit_failures"), nlohmann::json::array());
  EXPECT_GT(summary["clients"][0]["ok"], 0);
}

}  // namespace
}  // namespace crpc::test
