#include <fstream>
#include <set>

#include "process/ledger/ledger_fixture.h"
#include "workload/latency_summary.h"

namespace ledger {
namespace {

using CallIds = std::multiset<std::uint64_t>;

CallIds read_execution_log(const std::filesystem::path& path) {
  CallIds call_ids;
  std::ifstream file(path, std::ios::binary);
  for (std::uint64_t call_id = 0; file.read(reinterpret_cast<char*>(&call_id), sizeof call_id);) {
    if (call_id != 0) call_ids.insert(call_id);
  }
  return call_ids;
}

/// Returns the call ids of a history or resolutions file by the value of the execution column.
std::map<std::string, CallIds> read_history(const std::filesystem::path& path) {
  std::map<std::string, CallIds> call_ids;
  std::ifstream file(path);
  std::string ignored;
  std::getline(file, ignored);
  EXPECT_EQ(ignored, "call_id,status,execution,issued_ns,finished_ns");
  for (std::string call_id, execution; std::getline(file, call_id, ',');) {
    std::getline(file, ignored, ',');
    std::getline(file, execution, ',');
    std::getline(file, ignored);
    call_ids[execution].insert(std::stoull(call_id));
  }
  return call_ids;
}

class Load : public LedgerFixture {
 protected:
  nlohmann::json run_load(const std::string& servers, const Arguments& arguments) {
    ChildProcess load =
        start_load(servers, join_arguments({"--seconds=0.5", "--timeout-ms=60000"}, arguments));
    return finish_load(load);
  }
};

class LoadShapes : public Load, public testing::WithParamInterface<Arguments> {};

TEST_P(LoadShapes, HistoryExecutionLogAndBalancesAgree) {
  const std::string faults = "--faults=loss=0.02,duplicate=0.02,corrupt=0.01,reorder=0.02";
  ServerProcess server = start_server({"--threads=2", faults, "--execution-log", directory / "log"});
  const auto results = run_load(server.get_address(),
                                join_arguments({faults, "--history", directory / "history"}, GetParam()));
  const auto statistics = server.stop_process();

  EXPECT_GT(results["ok"], 0);
  EXPECT_EQ(results["ok"], results["issued"]) << results["error_examples"];
  EXPECT_EQ(results["bulk_ok"], results["bulk_issued"]) << results["error_examples"];
  EXPECT_EQ(results["balance_digest"], statistics["balance_digest"]);
  const CallIds executed = read_execution_log(directory / "log");
  EXPECT_EQ(results["ok"], std::set(executed.begin(), executed.end()).size());
  EXPECT_EQ(read_history(directory / "history")["executed"], executed);
}

INSTANTIATE_TEST_SUITE_P(
    , LoadShapes,
    testing::Values(Arguments{"--depth=1"}, Arguments{"--depth=100", "--sessions=2", "--warmup-seconds=0.1"},
                    Arguments{"--rate=5000", "--threads=2", "--endpoints=21", "--sessions=3",
                              "--churn-rate=500"},
                    Arguments{"--rate=2000", "--slow-fraction=0.02", "--slow-handler-us=5000",
                              "--handler-us=2", "--handler-distribution=exponential"},
                    Arguments{"--depth=2", "--request-bytes=32-70000", "--response-bytes=32-70000"},
                    Arguments{"--rate=1000", "--endpoints=2", "--bulk-request-bytes=65536-1000000",
                              "--bulk-response-bytes=300000", "--bulk-depth=2"},
                    Arguments{"--depth=1", "--bulk-response-bytes=200000", "--bulk-rate=2000000",
                              "--bulk-separate-sessions"}));

TEST_F(Load, ReportsWavesTimelineAndEndpoints) {
  ServerProcess server = start_server();
  const auto results =
      run_load(server.get_address(), {"--wave-calls=7", "--wave-interval-ms=100", "--endpoints=5",
                                      "--threads=2", "--timeline-ms=250", "--per-endpoint"});
  EXPECT_EQ(results["ok"], 5 * 7 * 5);
  EXPECT_EQ(results["wave_durations_us"].size(), 5);
  EXPECT_EQ(results["timeline"].size(), 2);
  EXPECT_EQ(results["endpoint_bytes"].size(), 5);
}

TEST_F(Load, EndsAfterTheCallsOfEachSession) {
  ServerProcess server = start_server();
  ChildProcess load = start_load(server.get_address(), {"--seconds=3600", "--depth=4", "--sessions=3",
                                                        "--calls-per-session=50", "--threads=2"});
  EXPECT_EQ(finish_load(load)["ok"], 2 * 3 * 50);
}

TEST_F(Load, FollowsTheRateAndTheSkew) {
  ServerProcess hot = start_server();
  ServerProcess cold = start_server();
  const auto results = run_load(hot.get_address() + "," + cold.get_address(),
                                {"--rate=2000", "--hot-server-fraction=0.9", "--endpoints=3"});
  EXPECT_NEAR(results["servers"][0]["measured_ok"], 900, 120);
  EXPECT_NEAR(results["servers"][1]["measured_ok"], 100, 40);
  EXPECT_EQ(results["servers"][1]["measured_ok"], cold.stop_process()["handler_runs"]);
}

TEST_F(Load, ReportsInfiniteLatencyAndEndsUnderUnboundedOverload) {
  ServerProcess server = start_server();
  server.pause_process();
  ChildProcess load = start_load(server.get_address(), {"--seconds=0.2", "--rate=1e9", "--timeout-ms=50"});
  const auto results = finish_load(load);
  EXPECT_EQ(results["calls_per_second"], 0);
  EXPECT_EQ(results["p50_us"], kInfiniteLatencyUs);
  EXPECT_NEAR(results["measured_failed"], 2e8, 1e6);
  EXPECT_EQ(results["executions"]["not_executed"], results["issued"]);
  EXPECT_NE(results["error_examples"].value("timeout", ""), "");
}

TEST_F(Load, ResolutionsAfterAPauseMatchTheExecutionLog) {
  ServerProcess server = start_server({"--execution-log", directory / "log"});
  ChildProcess load = start_load(
      server.get_address(), {"--seconds=600", "--depth=8", "--timeout-ms=50", "--resolve-timeout-ms=60000",
                             "--history", directory / "history", "--resolutions", directory / "resolutions"});
  ASSERT_TRUE(wait_for_statistic(server, "handler_runs", 1000));
  server.pause_process();
  const crpc::TimePoint resume_time = read_clock() + 1s;
  ASSERT_TRUE(wait_until([&] { return read_clock() > resume_time; }));
  server.get_process().send_signal(SIGCONT);
  load.send_signal(SIGINT);
  const auto results = finish_load(load);

  EXPECT_GT(results["executions"]["unknown"], 0);
  EXPECT_EQ(results["balance_digest"], server.stop_process()["balance_digest"]);
  auto resolutions = read_history(directory / "resolutions");
  EXPECT_EQ(results["executions"]["unknown"],
            resolutions["executed"].size() + resolutions["not_executed"].size());
  resolutions["executed"].merge(read_history(directory / "history")["executed"]);
  EXPECT_EQ(resolutions["executed"], read_execution_log(directory / "log"));
}

TEST_F(Load, ExecutionLogSurvivesSigkillAndRestart) {
  ServerProcess server = start_server({"--execution-log", directory / "log"});
  CallIds expected;
  for (const char* client_id : {"--client-id=0", "--client-id=1"}) {
    run_load(server.get_address(), {"--rate=1000", client_id, "--history", directory / "history"});
    expected.merge(read_history(directory / "history")["executed"]);
    server.kill_process();
    server.start_process();
  }
  EXPECT_GT(expected.size(), 0);
  EXPECT_EQ(std::adjacent_find(expected.begin(), expected.end()), expected.end());
  EXPECT_EQ(read_execution_log(directory / "log"), expected);
}

}  // namespace
}  // namespace ledger
