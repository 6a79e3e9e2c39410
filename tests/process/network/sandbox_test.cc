#include <fmt/format.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "crpc/types.h"
#include "process/network/network_namespace.h"

namespace crpc::test {
namespace {

/// Runs a multi-threaded server, a second one on its port, a client of a closed port, and a load.
/// `shell_prefix` precedes the shell that starts them, and `program_prefix` each program.
void expect_ledger_to_work(const std::string& shell_prefix, const std::string& program_prefix) {
  if (const auto reason = find_skip_reason()) GTEST_SKIP() << *reason;
  if (std::string_view(CRPC_CXX_FLAGS).find("-fsanitize") != std::string_view::npos)
    GTEST_SKIP() << "a sanitizer's shadow memory exceeds what the sandbox can map";
  const NetworkNamespace host;
  const auto run_in_sandbox = [&](const std::string& script) {
    return run_script(fmt::format(R"(timeout -s KILL 100 {} sh -ec 'run="{} $0"; {}' "{}" </dev/null 2>&1)",
                                  shell_prefix, program_prefix, script, CRPC_LEDGER_PATH));
  };
  try {
    run_in_sandbox("$run --help");
  } catch (const Error& error) {
    GTEST_SKIP() << "the sandbox is unavailable: " << error.what();
  }

  const std::string output = run_in_sandbox(R"(
      serve="$run serve --insecure --listen 127.0.0.1:7400 --threads 3 --accounts 1000"
      load="$run load --insecure --accounts 1000 --seconds 1 --rate 500"
      $serve >/dev/null &
      trap "kill -KILL $!" EXIT
      report=$($load --servers 127.0.0.1:7400 --endpoints 8 --bulk-request-bytes 200000 --bulk-rate 2e6 \
          --timeout-ms 20000 --json)
      timeout 10 $serve || true
      $load --servers 127.0.0.1:7401 --timeout-ms 100 || true
      echo "$report" | tail -n 1)");
  EXPECT_THAT(output, ::testing::HasSubstr("cannot bind to 127.0.0.1:7400: Address already in use"));
  const auto report = nlohmann::json::parse(output.substr(output.rfind('\n', output.size() - 2) + 1));
  EXPECT_GT(report["issued"], 0);
  EXPECT_EQ(report["ok"], report["issued"]);
  EXPECT_EQ(report["wrong_responses"], 0);
  EXPECT_GT(report["bulk_issued"], 0);
  EXPECT_EQ(report["bulk_ok"], report["bulk_issued"]);
}

TEST(Sandbox, LedgerWorksUnderQemuUser) { expect_ledger_to_work("", "qemu-$(uname -m)"); }

TEST(Sandbox, LedgerWorksUnderGvisor) { expect_ledger_to_work("runsc --rootless --network=none do", ""); }

}  // namespace
}  // namespace crpc::test
