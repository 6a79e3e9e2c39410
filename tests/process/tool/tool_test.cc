#include <fcntl.h>
#include <fmt/format.h>
#include <sys/wait.h>

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "crpc/method_id.h"
#include "unit/runtime/loopback_fixture.h"

namespace crpc::test {
namespace {

namespace fs = std::filesystem;
using namespace std::string_literals;

struct ToolResult {
  int exit_code;
  std::string output;
  std::string error_output;

  nlohmann::json parse_json() const { return nlohmann::json::parse(output); }
};

class ToolTest : public LoopbackTest {
 protected:
  ToolTest() {
    fs::create_directories(directory);
    key.save_file(directory / "cluster.key");
  }
  ~ToolTest() override { fs::remove_all(directory); }

  std::string read_file(const std::string& name) const {
    std::ifstream file(directory / name);
    return {std::istreambuf_iterator<char>(file), {}};
  }

  ToolResult run_tool(const std::string& arguments) const {
    const std::string command =
        fmt::format("cd '{}' && '{}' >stdout 2>stderr {}", directory.string(), CRPC_TOOL_PATH, arguments);
    const int status = std::system(command.c_str());
    return {WEXITSTATUS(status), read_file("stdout"), read_file("stderr")};
  }

  ToolResult run_on_server(const std::string& command, const std::string& arguments,
                           const std::string& flags = "--key-file cluster.key --timeout-ms 60000") const {
    const bool needs_opt_out = command == "call" && arguments.find(" --service") == std::string::npos;
    return run_tool(fmt::format("{} {} {} {} {}", command, server->get_local_address().to_string(),
                                needs_opt_out ? "--any-service" : "", flags, arguments));
  }

  const fs::path directory = fs::temp_directory_path() / fmt::format("crpc-tool-test-{}", getpid());
};

TEST_F(ToolTest, HelpDescribesCommandsAndExitCodes) {
  const ToolResult result = run_tool("--help");
  EXPECT_EQ(result.exit_code, 0);
  EXPECT_THAT(result.output, AllOf(HasSubstr("ping"), HasSubstr("keygen"), HasSubstr("Exit codes")));
  EXPECT_THAT(run_tool("call --help").output, HasSubstr("--hex"));
  EXPECT_EQ(run_tool("").exit_code, 2);
  EXPECT_THAT(run_tool("pong").error_output, HasSubstr("pong"));
}

TEST_F(ToolTest, UnwritableOutputKeepsTheExitCode) {
  create_server();
  server->register_method(kCustom, [](ServerCall) { throw Error("expected by the test"); });
  server->start();
  std::array<int, 2> pipe_ends{};
  ASSERT_EQ(pipe(pipe_ends.data()), 0);
  close(pipe_ends[0]);
  const std::string closed_pipe = fmt::format(">/dev/fd/{} 2>&1", pipe_ends[1]);
  for (const std::string& redirection : {">/dev/full 2>&1"s, ">&- 2>&-"s, closed_pipe}) {
    SCOPED_TRACE(redirection);
    EXPECT_EQ(run_on_server("stats", redirection).exit_code, 1);
    EXPECT_EQ(run_on_server("ping", "--count 1000000 " + redirection).exit_code, 1);
    EXPECT_EQ(run_on_server("call", "999 " + redirection).exit_code, 1);
    EXPECT_EQ(run_on_server("call", "1 --hex x --json " + redirection).exit_code, 2);
    EXPECT_EQ(run_tool(redirection).exit_code, 2);
    EXPECT_EQ(run_on_server("call", "3 " + redirection).exit_code, 3);
    EXPECT_EQ(run_on_server("call", "3 --json " + redirection).exit_code, 3);
  }
  close(pipe_ends[1]);
}

TEST_F(ToolTest, EmptyValueIsNeitherIgnoredNorReplacedByTheNextArgument) {
  create_server();
  server->start();
  for (const char* option :
       {"--input ''", "--input= --json", "--output ''", "--service ''", "--service= --json"})
    EXPECT_EQ(run_on_server("call", fmt::format("1 {}", option)).exit_code, 2) << option;
  EXPECT_EQ(echo_count, 0U);
  EXPECT_EQ(run_on_server("call", "1 --text= --json").parse_json()["response_bytes"], 0);
  EXPECT_EQ(run_on_server("call", "1 --text=a= --json").parse_json()["response_text"], "a=");
  EXPECT_EQ(run_on_server("call", "1 --text --a= --json").parse_json()["response_text"], "--a=");
}

TEST_F(ToolTest, OptionIsNotTakenAsTheValueOfAnother) {
  create_server();
  server->start();
  for (const char* options :
       {"--text --service=other", "--text --service other", "--text -o file", "-o --json"}) {
    const ToolResult result = run_on_server("call", fmt::format("1 {}", options));
    EXPECT_EQ(result.exit_code, 2) << options;
  }
  EXPECT_THAT(run_on_server("call", "1 --text --json").error_output, HasSubstr("write --text=--json"));
  EXPECT_EQ(echo_count, 0U);
  EXPECT_EQ(run_on_server("call", "1 --json --text=--service=a").parse_json()["response_text"],
            "--service=a");
  EXPECT_EQ(run_on_server("call", "1 --text -5 --json").parse_json()["response_text"], "-5");
}

TEST_F(ToolTest, ClosedStandardStreamAsAFileSendsNoCall) {
  create_server();
  server->start();
  EXPECT_THAT(run_on_server("call", "1 --input - <&-").error_output, HasSubstr("cannot read standard input"));
  for (const char* options : {"--input - <&-", "--input /dev/stdin <&-", "--output /dev/stdout >&-"})
    EXPECT_EQ(run_on_server("call", fmt::format("1 {}", options)).exit_code, 2) << options;
  EXPECT_EQ(echo_count, 0U);
  EXPECT_EQ(run_on_server("call", "1 --input - </dev/null").exit_code, 0);
}

TEST_F(ToolTest, StandardInputIsReadFromItsCurrentOffset) {
  create_server();
  server->start();
  std::ofstream(directory / "input") << "header,request";
  const int descriptor = open((directory / "input").c_str(), O_RDONLY);
  ASSERT_EQ(lseek(descriptor, 7, SEEK_SET), 7);
  const int original_input = dup(STDIN_FILENO);
  dup2(descriptor, STDIN_FILENO);
  EXPECT_EQ(run_on_server("call", "1 --input -").output, "request\n");
  dup2(original_input, STDIN_FILENO);
  close(original_input);
  close(descriptor);
}

TEST_F(ToolTest, NumberWithALeadingZeroIsDecimal) {
  create_server();
  server->start();
  EXPECT_EQ(std::ranges::count(run_on_server("ping", "--count 010 --interval-ms 0").output, '\n'), 10);
}

TEST_F(ToolTest, StatsKeepsTheEscapesOfPrometheusText) {
  create_server();
  server->register_method(kCustom, [](ServerCall call) { call.respond(ByteView{}); },
                          {.name = "a \"b\" \\ \t"});
  server->start();
  ASSERT_EQ(run_on_server("call", "3").exit_code, 0);
  EXPECT_THAT(run_on_server("stats", "").output, HasSubstr(R"(name="a \"b\" \\ \\t")"));
}

TEST_F(ToolTest, StatsAnswersAtTheMemoryLimit) {
  create_server({.limits = {.max_server_memory_bytes = 1 << 20}});
  start_and_connect();
  const std::string request(1000, 'a');
  std::atomic<bool> is_full{false};
  for (int index = 0; index < 1000; ++index) {
    session.call(kDefer, as_bytes(request), kCallOptions, [&](const CallResult& result) {
      if (result.status == Status::kServerOverloaded) is_full = true;
    });
  }
  EXPECT_TRUE(wait_until([&] { return is_full.load(); }));
  // The second call of a method is also checked against the size of its first response.
  for (const char* arguments : {"", "", "--connections", "--connections"}) {
    const ToolResult result = run_on_server("stats", arguments);
    EXPECT_EQ(result.exit_code, 0) << result.error_output;
  }
  client.reset();
}

TEST_F(ToolTest, KeygenCreatesAPrivateFileAndNeverOverwrites) {
  const ToolResult result = run_tool("keygen new.key --json");
  EXPECT_EQ(result.output, "{\"status\":\"ok\",\"key_file\":\"new.key\"}\n");
  EXPECT_EQ(fs::status(directory / "new.key").permissions(), fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_EQ(Credentials::load_file(directory / "new.key").get_keys().size(), 1);
  const std::string content = read_file("new.key");
  EXPECT_EQ(run_tool("keygen new.key").exit_code, 2);
  EXPECT_EQ(read_file("new.key"), content);
}

TEST_F(ToolTest, KeygenWritesTheName) {
  EXPECT_EQ(run_tool("keygen new.key --name 'two words'").exit_code, 2);
  EXPECT_EQ(run_tool("keygen new.key --name gateway").exit_code, 0);
  EXPECT_EQ(Credentials::load_file(directory / "new.key").get_keys().at(0).name, "gateway");
}

TEST_F(ToolTest, PrintsTheVersion) {
  const ToolResult result = run_tool("--version");
  EXPECT_EQ(result.exit_code, 0);
  EXPECT_THAT(result.output, ::testing::MatchesRegex("crpc [0-9]+\\.[0-9]+\\.[0-9]+\n"));
}

TEST_F(ToolTest, CallsAMethodByName) {
  create_server();
  server->register_method(derive_method_id("bank.Shard/Debit"),
                          [](ServerCall call) { call.respond(as_bytes("debited")); });
  start_and_connect();
  EXPECT_THAT(run_on_server("call", "bank.Shard/Debit").output, HasSubstr("debited"));
  EXPECT_THAT(run_on_server("call", "/bank.Shard/Debit").output, HasSubstr("debited"));
}

TEST_F(ToolTest, NameWithTheShortHashOfAnotherMethodIsUnknown) {
  create_server();
  server->register_method(derive_method_id("ledger.Shard/ChargeBalance"),
                          [](ServerCall call) { call.respond(as_bytes("charged")); },
                          {.name = "ledger.Shard/ChargeBalance"});
  start_and_connect();
  EXPECT_THAT(run_on_server("call", "ledger.Shard/ChargeBalance").output, HasSubstr("charged"));
  EXPECT_THAT(run_on_server("call", "ledger.Shard/ReadInterest --json").output,
              AllOf(HasSubstr("unknown_method"), HasSubstr("not_executed")));
}

TEST_F(ToolTest, ServerOfAnotherServiceGetsNoCall) {
  create_server({.service_name = "balances/1"});
  start_and_connect();
  const ToolResult result = run_on_server("call", "1 --service balances/0 --json");
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.output,
              AllOf(HasSubstr("wrong_service"), HasSubstr("balances/0"), HasSubstr("balances/1")));
  EXPECT_EQ(run_on_server("ping", "--service balances/1").exit_code, 0);
}

TEST_F(ToolTest, InvalidInputIsNamedAndSendsNoCall) {
  start_and_connect();
  const std::vector<std::pair<ToolResult, std::string>> cases{
      {run_on_server("call", "1", ""), "--key-file FILE or --insecure"},
      {run_on_server("call", "1", "--key-file missing.key"), "missing.key"},
      {run_on_server("call", "1", "--insecure --timeout-ms 0"), "--timeout-ms"},
      {run_on_server("call", "1 --insecure"), "excludes"},
      {run_on_server("call", "1 --service a --any-service"), "excludes"},
      {run_tool("call --key-file cluster.key " + server->get_local_address().to_string() + " 1"),
       "--service NAME or --any-service"},
      {run_on_server("call", "18446744073709551617"), "64-bit number"},
      {run_on_server("call", "1 --hex abc"), "hexadecimal"},
      {run_on_server("call", "1 --hex 00 --text a"), "excludes"},
      {run_on_server("call", "1 --input missing.bin"), "missing.bin"},
      {run_on_server("call", "1 --input ."), "directory"},
      {run_on_server("call", "1 --output missing/response.bin"), "missing/response.bin"},
      {run_tool("ping 127.0.0.1 --insecure"), "127.0.0.1"},
  };
  for (const auto& [result, expected] : cases) {
    EXPECT_EQ(result.exit_code, 2) << expected;
    EXPECT_THAT(result.error_output, HasSubstr(expected));
  }
  EXPECT_EQ(run_on_server("call", "debit --json").parse_json()["status"], "invalid_input");
  EXPECT_EQ(echo_count, 0);
}

TEST_F(ToolTest, PingsServersAndBareEndpoints) {
  start_and_connect();
  const ToolResult result = run_on_server("ping", "--count 3 --interval-ms 0 --bytes 5000");
  EXPECT_EQ(result.exit_code, 0);
  EXPECT_THAT(result.output, HasSubstr("sequence=3"));

  Endpoint endpoint({.listen = "127.0.0.1:0",
                     .credentials = Credentials::make_insecure(),
                     .service_name = ServiceName::make_unnamed()});
  const std::jthread thread([&] { endpoint.run(); });
  const ToolResult bare =
      run_tool("ping --insecure --json --timeout-ms 60000 " + endpoint.get_local_address().to_string());
  endpoint.stop();
  EXPECT_EQ(bare.exit_code, 0);
  EXPECT_EQ(bare.parse_json()["is_alive"], true);
  EXPECT_EQ(bare.parse_json()["status"], "unknown_method");
}

TEST_F(ToolTest, WrongKeyFailsWithoutRunningAHandler) {
  start_and_connect();
  run_tool("keygen other.key");
  EXPECT_EQ(run_on_server("ping", "", "--key-file other.key --timeout-ms 200").exit_code, 1);
  EXPECT_EQ(run_on_server("stats", "", "--insecure --timeout-ms 200").exit_code, 1);
  EXPECT_EQ(server->get_statistics().handlers_run, 0U);
}

TEST_F(ToolTest, CallsWithTextHexAndFiles) {
  start_and_connect();
  EXPECT_EQ(run_on_server("call", "1 --text 'grüß \"you\"'").output, "grüß \"you\"\n");
  EXPECT_EQ(run_on_server("call", "0xFF00 --hex 00FFa0 --json").parse_json()["response_hex"], "00ffa0");
  const std::string content = std::string(300'000, '\0') + "\xff\r\n";
  std::ofstream(directory / "request.bin") << content;
  EXPECT_EQ(run_on_server("call", "1 --input - --output response.bin <request.bin").exit_code, 0);
  EXPECT_EQ(read_file("response.bin"), content);
  EXPECT_EQ(run_on_server("call", "99 --output response.bin").exit_code, 1);
  EXPECT_EQ(read_file("response.bin"), content);
}

TEST_F(ToolTest, ExitCodeSeparatesRefusalFromUnknownOutcome) {
  start_and_connect();
  const ToolResult refused = run_on_server("call", "99 --json");
  EXPECT_EQ(refused.exit_code, 1);
  EXPECT_EQ(refused.parse_json()["execution"], "not_executed");
  const ToolResult unknown = run_on_server("call", "2", "--key-file cluster.key");
  EXPECT_EQ(unknown.exit_code, 3);
  EXPECT_THAT(unknown.error_output, HasSubstr("timeout (execution: unknown)"));
}

TEST_F(ToolTest, TextFromTheServerStaysText) {
  create_server();
  server->register_method(kCustom, [](ServerCall call) { call.fail(as_text(call.request())); });
  start_and_connect();
  // ESC [2J, CR, an invalid byte, "text", U+009B, LF, "z" and a truncated sequence.
  const std::string request = " --hex 1b5b324a0dff74657874c29b0a7ae2";
  EXPECT_EQ(run_on_server("call", "1" + request).output, "\\x1b[2J\\r\\xfftext\\x9b\nz\\xe2\n");
  EXPECT_THAT(run_on_server("call", "3" + request).error_output,
              HasSubstr("\\x1b[2J\\r\\xfftext\\x9b\\nz\\xe2\n"));
  const ToolResult result = run_on_server("call", "1 --json" + request);
  EXPECT_THAT(result.output, HasSubstr("\\u001b[2J\\r\\ufffdtext\\u009b\\nz\\ufffd"));
  EXPECT_EQ(result.parse_json()["response_bytes"], 15);
}

TEST_F(ToolTest, PrintsStatisticsAndConnectionsOfAllThreads) {
  create_server({.thread_count = 3});
  start_and_connect();
  submit_text(kDefer, "");
  ServerCall call = deferred_calls.take_value();
  EXPECT_THAT(run_on_server("stats", "").output,
              AllOf(HasSubstr("\ncrpc_deferred_calls 1\n"), HasSubstr("le=\"+Inf\"")));
  EXPECT_EQ(run_on_server("stats", "--json").parse_json()["metrics"]["crpc_deferred_calls"], 1);
  EXPECT_THAT(run_on_server("stats", "--connections").output, HasSubstr("127.0.0.1:"));
  const nlohmann::json report = run_on_server("stats", "--connections --json").parse_json();
  EXPECT_EQ(report.at("is_truncated"), false);
  // The deferred call and the tool's own call sort first.
  for (const int index : {0, 1}) EXPECT_EQ(report.at("connections").at(index).at("limited_by"), "handler");
  call.respond(ByteView{});
  EXPECT_THAT(results.take_value(), HasResponse(""));
}

TEST_F(ToolTest, StatsListsSlowCalls) {
  create_server({.tuning = {.slow_call_threshold = 1ms}});
  const auto sleep_and_respond = [](ServerCall call) {
    std::this_thread::sleep_for(5ms);
    call.respond(ByteView{});
  };
  server->register_method(kCustom, sleep_and_respond, {.name = "007 \"a\"  \x1b[0m"});
  server->start();
  ASSERT_EQ(run_on_server("call", fmt::format("{} --text secret", kCustom)).exit_code, 0);
  EXPECT_THAT(
      run_on_server("stats", "--slow-calls").output,
      AllOf(HasSubstr("handler="), HasSubstr(" 007 \"a\"  \\x1b[0m\n"), ::testing::Not(HasSubstr("secret"))));
  const nlohmann::json call =
      run_on_server("stats", "--slow-calls --json").parse_json().at("slow_calls").at(0);
  EXPECT_EQ(call.at("method_name"), "007 \"a\"  \x1b[0m");
  EXPECT_EQ(call.at("method"), std::to_string(kCustom));
  EXPECT_GE(call.at("stages_us").at("handler"), 4900);
  EXPECT_GE(call.at("latency_us"), call.at("stages_us").at("handler"));
  EXPECT_EQ(run_on_server("stats", "--slow-calls --connections").exit_code, 2);
  EXPECT_EQ(run_on_server("stats", "--slow-calls", "--insecure --timeout-ms 100").exit_code, 1);
}

}  // namespace
}  // namespace crpc::test
