// Shards whose log thread is busy with operations.

#include <gtest/gtest-spi.h>

#include "unit/replication/service/busy_log_thread_fixture.h"

namespace crpc::replication::test {
namespace {

using KnownIssueBusyLogThreadTest = BusyLogThreadFixture;

// See journal/bugs/submitted-commands-have-no-limit.md.
TEST_F(KnownIssueBusyLogThreadTest, SubmittedCommandsStayWithinTheMemoryLimit) {
  constexpr std::size_t kMemoryLimitBytes = 4 << 20;
  constexpr std::size_t kInputBytes = 8 << 10;
  constexpr std::size_t kCommandCount = 4000;
  options.replica.server.limits.max_server_memory_bytes = kMemoryLimitBytes;
  start_shard();
  const auto counts = std::make_shared<CallCounts>();
  std::string input = "200";
  input.resize(kInputBytes, ' ');
  for (std::size_t index = 0; index < kCommandCount; ++index) {
    get_replica(0).submit_command(kAppendMethod, as_bytes(input),
                                  [counts](const CallResult& result) { counts->record_result(result); });
  }
  simulation.run_for(50ms);
  ASSERT_GT(counts->success_count, 0);
  const std::size_t queued_bytes =
      (kCommandCount - static_cast<std::size_t>(counts->success_count + counts->failure_count)) * kInputBytes;
  RecordProperty("queued_bytes", static_cast<int>(queued_bytes));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(queued_bytes, kMemoryLimitBytes), "queued_bytes");
}

}  // namespace
}  // namespace crpc::replication::test
