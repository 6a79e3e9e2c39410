#include "process/operations/tool_fixture.h"

namespace crpc::test {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;

auto is_failure(int exit_code, const std::string& text) {
  return ::testing::FieldsAre(exit_code, ::testing::_, HasSubstr(text));
}

TEST_F(ClusterToolTest, CreatedServiceIsDownUntilItsReplicasRun) {
  EXPECT_THAT(run_with_key("cluster status", ""), is_failure(2, "has no service 'bank'"));
  ASSERT_EQ(run_tool("cluster create", format_shard(0) + format_shard(3)).exit_code, 0);
  EXPECT_THAT(run_tool("cluster create", format_shard(0)), is_failure(2, "already exists"));

  const nlohmann::json shards =
      run_with_key("cluster status", "--timeout-ms 50 --json").parse_json()["shards"];
  ASSERT_EQ(shards.size(), 2U);
  EXPECT_EQ(shards[1]["epoch"], 0);
  EXPECT_EQ(shards[1]["primary"], nullptr);
  EXPECT_EQ(shards[1]["is_healthy"], false);
  EXPECT_EQ(shards[1]["replicas"][2]["address"], addresses[5]);
  EXPECT_EQ(shards[1]["replicas"][2]["role"], "unreachable");
  EXPECT_THAT(run_with_key("cluster status", "--timeout-ms 50").output,
              AllOf(HasSubstr("ROLE"), HasSubstr(addresses[4]),
                    HasSubstr("shard 1 refuses calls: no replica answers")));
  EXPECT_THAT(run_with_key("shard transfer", "--timeout-ms 50 --shard 1"), is_failure(1, "has no primary"));
  EXPECT_THAT(run_with_key("shard recover", "--timeout-ms 50 --shard 1 --accept-loss-after 0:0"),
              is_failure(1, "no replica with a usable copy"));

  std::filesystem::remove(directory.get_path("store/bank/shard-00000"));
  EXPECT_THAT(run_with_key("cluster status", "--timeout-ms 50"), is_failure(1, "only 1 of 2 records"));
}

TEST_F(ClusterToolTest, InvalidArgumentsChangeNothing) {
  EXPECT_THAT(run_tool("cluster create", ""), is_failure(2, "--shard is required"));
  EXPECT_THAT(run_tool("cluster create", "--shard " + addresses[0]), is_failure(2, "needs 3 addresses"));
  EXPECT_THAT(run_tool("cluster create", format_shard(0) + ","), is_failure(2, "has 4"));
  EXPECT_THAT(run_tool("cluster create", format_shard(0) + format_shard(2)),
              is_failure(2, "is listed twice"));
  EXPECT_FALSE(std::filesystem::exists(directory.get_path("store")));

  ASSERT_EQ(run_tool("cluster create", format_shard(0)).exit_code, 0);
  const std::string record = read_whole_file(directory.get_path("store/bank/shard-00000"));
  EXPECT_THAT(run_tool("cluster status", ""), is_failure(2, "--key-file"));
  EXPECT_THAT(run_with_key("shard transfer", "--shard 1"), is_failure(2, "has no shard 1"));
  EXPECT_THAT(run_with_key("shard transfer", "--timeout-ms 50 --shard 0 --to " + addresses[3]),
              is_failure(2, "is not a replica of shard 0"));
  EXPECT_THAT(run_with_key("shard transfer", "--shard 0 --to --json"), is_failure(2, "--to needs a value"));
  EXPECT_THAT(run_tool("shard replace", fmt::format("--from {} --to {}", addresses[0], addresses[1])),
              is_failure(2, "belongs to shard 0"));
  EXPECT_EQ(read_whole_file(directory.get_path("store/bank/shard-00000")), record);
}

TEST_F(ClusterToolTest, FailedWriteOfAReplacementHasAnUnknownOutcome) {
  ASSERT_EQ(run_tool("cluster create", format_shard(0)).exit_code, 0);
  const std::string lock_path = directory.get_path("store/bank/shard-00000.lock");
  std::filesystem::remove(lock_path);
  std::filesystem::create_directory(lock_path);
  const std::string arguments = fmt::format("--from {} --to {}", addresses[0], addresses[3]);
  EXPECT_THAT(run_tool("shard replace", arguments), is_failure(3, "the record may still change"));
  std::filesystem::remove(lock_path);
  EXPECT_EQ(run_tool("shard replace", arguments).exit_code, 0);
  EXPECT_THAT(run_tool("shard replace", arguments),
              is_failure(2, "an earlier replacement may have finished"));
}

TEST_F(ClusterToolTest, TlsKeyLogIsReadableOnlyByItsOwner) {
  const std::string path = directory.get_path("tls-keys");
  const std::string line = fmt::format(
      "umask 022; SSLKEYLOGFILE='{}' '{}' cluster create --store etcd:{} --service bank {} 2>/dev/null", path,
      CRPC_TOOL_PATH, addresses[5], format_shard(0));
  EXPECT_NE(std::system(line.c_str()), 0);
  EXPECT_EQ(std::filesystem::status(path).permissions(),
            std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
}

TEST_F(ClusterToolTest, UnreachableStoreIsNotInvalidInput) {
  store = "etcd:" + make_listen_addresses(1)[0];
  const CommandResult result = run_tool("cluster create", "--json" + format_shard(0));
  EXPECT_THAT(result, is_failure(1, "no etcd member answered"));
  EXPECT_EQ(result.parse_json()["status"], "store_error");
}

}  // namespace
}  // namespace crpc::test
