#include <fstream>

#include "process/ledger/ledger_fixture.h"

namespace ledger {
namespace {

class ExecutionLogTest : public LedgerFixture {
 protected:
  void call_with_id(const std::string& address, std::uint64_t call_id) {
    Request request{};
    request.call_id = call_id;
    const crpc::CallResult result =
        client.open_session(address, crpc::kUnnamedSession)
            .call_blocking(kAccountMethod, MessageEncoder().encode_fields(request, kHeaderBytes),
                           {.timeout = kTestTimeout / 4});
    ASSERT_TRUE(result.is_ok()) << result.get_error_message();
  }

  std::vector<std::uint64_t> read_call_ids() const {
    std::ifstream file(log_path, std::ios::binary);
    std::vector<std::uint64_t> call_ids;
    for (std::uint64_t entry = 0; file.read(reinterpret_cast<char*>(&entry), sizeof(entry));) {
      if (entry != 0) call_ids.push_back(entry);
    }
    return call_ids;
  }

  const std::filesystem::path log_path = directory / "execution.log";
};

TEST_F(ExecutionLogTest, ClosedStandardOutputOverwritesNoEntry) {
  const std::string address = make_listen_address();
  ChildProcess server("/bin/sh", {"-c", R"(exec "$0" "$@" >&-)", LEDGER_EXECUTABLE, "serve", "--listen",
                                  address, "--key-file", directory / "key", "--execution-log", log_path});
  call_with_id(address, 1);
  call_with_id(address, 2);
  server.send_signal(SIGTERM);
  EXPECT_EQ(server.wait_for_exit(), 0);
  EXPECT_THAT(read_call_ids(), testing::ElementsAre(1, 2));
}

TEST_F(ExecutionLogTest, FileSizeLimitRefusesCallsAndKeepsTheServerRunning) {
  const auto original_handler = std::signal(SIGXFSZ, SIG_DFL);
  ChildProcess server("/bin/sh",
                      {"-c", R"(ulimit -f 1; exec "$0" "$@")", LEDGER_EXECUTABLE, "serve", "--listen",
                       make_listen_address(), "--key-file", directory / "key", "--execution-log", log_path});
  std::signal(SIGXFSZ, original_handler);
  const crpc::CallResult result =
      client.open_session(server.read_listen_address(), crpc::kUnnamedSession)
          .call_blocking(kAccountMethod, MessageEncoder().encode_fields(Request{}, kHeaderBytes),
                         {.timeout = kTestTimeout});
  EXPECT_THAT(result.get_error_message(), testing::HasSubstr("cannot extend the execution log"));
  server.send_signal(SIGTERM);
  EXPECT_EQ(server.wait_for_exit(), 0);
}

TEST_F(ExecutionLogTest, ServerContinuesAfterATruncation) {
  ServerProcess server = start_server({"--execution-log", log_path});
  call_with_id(server.get_address(), 1);
  std::filesystem::resize_file(log_path, 0);
  call_with_id(server.get_address(), 2);
  call_with_id(server.get_address(), 3);
  EXPECT_THAT(read_call_ids(), testing::ElementsAre(2, 3));
}

}  // namespace
}  // namespace ledger
