#include <fcntl.h>
#include <sys/stat.h>

#include <fstream>

#include "crpc/builtin_methods.h"
#include "process/ledger/ledger_fixture.h"
#include "workload/bulk.h"

namespace ledger {
namespace {

using Serve = LedgerFixture;

TEST_F(Serve, RollingRestartUnderLoadLeavesNoUnknownOutcome) {
  const Arguments arguments{"--threads=2", "--faults=loss=0.01", "--drain-timeout-ms=10000"};
  std::array servers{start_server(arguments), start_server(arguments)};
  ChildProcess load = start_load(servers[0].get_address() + "," + servers[1].get_address(),
                                 {"--seconds=600", "--depth=8", "--endpoints=6", "--timeout-ms=60000",
                                  "--faults=loss=0.01", "--slow-fraction=0.01", "--slow-handler-us=2000"});
  std::uint64_t digest = 0;
  for (int round = 0; round < 3; ++round) {
    for (ServerProcess& server : servers) {
      ASSERT_TRUE(wait_for_statistic(server, "handler_runs", 2000));
      digest += server.stop_process()["balance_digest"].get<std::uint64_t>();
      server.start_process();
    }
  }
  load.send_signal(SIGINT);
  const auto results = finish_load(load);
  for (ServerProcess& server : servers)
    digest += server.stop_process()["balance_digest"].get<std::uint64_t>();
  EXPECT_EQ(results["executions"]["unknown"], 0) << results["error_examples"];
  EXPECT_EQ(results["balance_digest"], digest);
}

TEST_F(Serve, FullStandardOutputDoesNotDisableSignals) {
  const std::string path = directory / "output";
  ASSERT_EQ(mkfifo(path.c_str(), 0600), 0);
  const Descriptor output(open(path.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC), "open");
  while (write(output.get_number(), "x", 1) == 1) {
  }
  const auto start_process = [&](const Arguments& arguments) {
    return ChildProcess(
        "/bin/sh", join_arguments({"-c", R"(exec "$@" 3>&1 >"$0")", path, LEDGER_EXECUTABLE}, arguments));
  };
  const auto is_answering = [](crpc::Endpoint& endpoint, const std::string& address) {
    return endpoint.open_session(address, crpc::kUnnamedSession)
        .call_blocking(crpc::kPingMethod, crpc::ByteView())
        .is_ok();
  };
  const std::string address = make_listen_address();
  const std::string key_path = directory / "key";
  ChildProcess server = start_process({"serve", "--listen", address, "--key-file", key_path});
  ASSERT_TRUE(wait_until([&] { return is_answering(client, address); }));

  const auto new_key = crpc::ClusterKey::generate();
  std::filesystem::remove(key_path);
  new_key.save_file(key_path);
  server.send_signal(SIGUSR1);
  server.send_signal(SIGHUP);
  crpc::Endpoint new_client({.credentials = new_key});
  ASSERT_TRUE(wait_until([&] { return is_answering(new_client, address); }));

  // The end of descriptor 3 shows that a process has exited.
  ChildProcess load =
      start_process({"load", "--servers", address, "--key-file", key_path, "--seconds=0.1",
                     "--warmup-seconds=0", "--rate=1000", "--quiet", "--history", directory / "history"});
  ASSERT_TRUE(wait_until([&] {
    std::error_code error;
    return std::filesystem::file_size(directory / "history", error) > 1000 && !error;
  }));
  ASSERT_TRUE(wait_until([&] {
    load.send_signal(SIGTERM);
    return load.has_output();
  }));
  EXPECT_NE(load.wait_for_exit(), 0);
  server.send_signal(SIGTERM);
  ASSERT_TRUE(wait_until([&] { return server.has_output(); }));
  EXPECT_EQ(server.wait_for_exit(), 0);
}

TEST_F(Serve, SighupReplacesTheKeyButKeepsItIfTheFileIsInvalid) {
  ServerProcess server = start_server();
  std::ofstream(directory / "key") << "not a key\n";
  server.get_process().send_signal(SIGHUP);
  server.query_statistics();  // SIGHUP has the lower number, so it is handled first.
  EXPECT_TRUE(call_server(client, server, {}).is_ok());

  const auto new_key = crpc::ClusterKey::generate();
  std::filesystem::remove(directory / "key");
  new_key.save_file(directory / "key");
  server.get_process().send_signal(SIGHUP);
  server.get_process().read_line("reloaded");
  crpc::Endpoint new_key_client({.credentials = new_key});
  crpc::Endpoint old_key_client({.credentials = key});
  EXPECT_TRUE(call_server(new_key_client, server, {}).is_ok());
  EXPECT_EQ(call_server(old_key_client, server, {}, 200ms).execution, crpc::Execution::kNotExecuted);
}

TEST_F(Serve, LoadForAnotherShardRunsNothing) {
  ServerProcess server = start_server({"--service=ledger/1"});
  const auto run_load = [&](const std::string& service_name) {
    ChildProcess load = start_load(server.get_address(), {"--services", service_name, "--seconds=0.2",
                                                          "--depth=1", "--timeout-ms=60000"});
    return finish_load(load);
  };
  EXPECT_GT(run_load("ledger/0")["errors"]["wrong_service"], 0);
  EXPECT_EQ(server.query_statistics()["handler_runs"], 0);
  EXPECT_GT(run_load("ledger/1")["ok"], 0);
}

TEST(CommandLine, PrintsTheVersion) {
  ChildProcess process(LEDGER_EXECUTABLE, {"--version"});
  EXPECT_THAT(process.read_line("crpc-ledger"),
              testing::MatchesRegex(R"(crpc-ledger [0-9]+\.[0-9]+\.[0-9]+)"));
  EXPECT_EQ(process.wait_for_exit(), 0);
}

TEST_F(Serve, RefusesCorruptRequests) {
  ServerProcess server = start_server();
  const crpc::Session session = client.open_session(server.get_address(), crpc::kUnnamedSession);
  const crpc::Buffer chunk = build_bulk_requests({500'000, 500'000}, {32, 32}).front().message;
  chunk.data()[chunk.size() - 1] ^= std::byte{1};
  for (const crpc::MethodId method : {kAccountMethod, kSlowAccountMethod, kBulkMethod}) {
    for (const crpc::Buffer& request : {crpc::Buffer(), chunk}) {
      EXPECT_EQ(session.call_blocking(method, request, {.timeout = kTestTimeout}).status,
                crpc::Status::kInvalidMessage);
    }
  }
  EXPECT_EQ(server.query_statistics()["invalid_requests"], 6);
}

TEST_F(Serve, SendsChunksToItsPeer) {
  ServerProcess receiver = start_server();
  ServerProcess sender = start_server({"--chunk-peers", receiver.get_address(), "--chunk-rate=5e6",
                                       "--chunk-bytes=65536-200000", "--threads=2"});
  ASSERT_TRUE(wait_for_statistic(sender, "chunk_bytes_sent", 1'000'000));
  const auto statistics = sender.stop_process();
  EXPECT_GE(statistics["chunk_bytes_due"], statistics["chunk_bytes_sent"]);
  EXPECT_GE(receiver.stop_process()["chunk_bytes_received"], statistics["chunk_bytes_sent"]);
}

}  // namespace
}  // namespace ledger
