#include <sys/prctl.h>

#include <fstream>

#include "cluster/cluster_report.h"
#include "process/ledger/ledger_fixture.h"

namespace ledger {
namespace {

class ClusterRun : public LedgerFixture {
 protected:
  static ChildProcess start_cluster(const Arguments& arguments) {
    return {LEDGER_EXECUTABLE,
            join_arguments({"cluster", "--server-count=2", "--client-count=2", "--rate=1000",
                            "--chunk-rate=2e6", "--accounts=1000", "--endpoints=4", "--sessions=3", "--json"},
                           arguments)};
  }

  std::vector<pid_t> wait_for_children(const ChildProcess& cluster) {
    std::vector<pid_t> pids;
    EXPECT_TRUE(wait_until([&] {
      std::ifstream file(fmt::format("/proc/{0}/task/{0}/children", cluster.get_pid()));
      pids.assign(std::istream_iterator<pid_t>(file), {});
      return pids.size() == 4;
    }));
    return pids;
  }
};

void expect_detected_discrepancies(const nlohmann::json& summary, std::size_t replica_count,
                                   const std::vector<std::string>& pointers) {
  for (const std::string& pointer : pointers) {
    nlohmann::json altered = summary;
    nlohmann::json& value = altered.at(nlohmann::json::json_pointer(pointer));
    value = value.get<std::uint64_t>() + 1;
    EXPECT_EQ(audit_cluster(altered["clients"], altered["servers"], replica_count).size(), 1) << pointer;
  }
}

TEST_F(ClusterRun, AuditIsCleanUnderLossAndDetectsEachDiscrepancy) {
  ChildProcess cluster = start_cluster({"--seconds=1", "--server-threads=2"});
  const auto summary = cluster.read_json();
  ASSERT_EQ(cluster.wait_for_exit(), 0) << summary["audit_failures"];
  EXPECT_THAT(format_cluster_summary(summary), testing::HasSubstr("clean"));
  expect_detected_discrepancies(
      summary, 1,
      {"/clients/0/wrong_responses", "/clients/1/issued", "/clients/0/balance_digest",
       "/clients/0/resolutions/not_executed", "/servers/1/handler_runs", "/servers/0/invalid_requests"});
}

TEST_F(ClusterRun, AuditIsCleanAfterThePrimaryIsKilled) {
  ChildProcess cluster = start_cluster({"--seconds=3", "--replicated", "--kill-primary"});
  const auto summary = cluster.read_json();
  ASSERT_EQ(cluster.wait_for_exit(), 0) << summary["audit_failures"];
  EXPECT_GT(summary["servers"][0]["epoch"], 1);
  expect_detected_discrepancies(summary, 3,
                                {"/clients/0/balance_digest", "/clients/1/answered_updates",
                                 "/servers/3/applied_commands", "/servers/2/balance_digest"});
}

TEST_F(ClusterRun, SigintStopsEveryProcessAndReports) {
  ChildProcess cluster = start_cluster({"--seconds=600"});
  const std::vector<pid_t> pids = wait_for_children(cluster);
  cluster.send_signal(SIGINT);
  EXPECT_EQ(cluster.read_json()["servers"].size(), 2);
  cluster.wait_for_exit();
  for (const pid_t pid : pids) EXPECT_FALSE(std::filesystem::exists(fmt::format("/proc/{}", pid)));
}

TEST_F(ClusterRun, SigkillLeavesNoProcess) {
  ASSERT_EQ(prctl(PR_SET_CHILD_SUBREAPER, 1), 0);
  ChildProcess cluster = start_cluster({"--seconds=600"});
  const std::vector<pid_t> pids = wait_for_children(cluster);
  cluster.send_signal(SIGKILL);
  for (const pid_t pid : pids) EXPECT_TRUE(wait_until([&] { return waitpid(pid, nullptr, WNOHANG) == pid; }));
}

}  // namespace
}  // namespace ledger
